/**
 * The ordered, authenticated map from type and key to the versions that are or will be in force.
 * See docs/reference/value-proofs.md and journal/value-map.md.
 */
package coop.cirrane.ledger.values;
