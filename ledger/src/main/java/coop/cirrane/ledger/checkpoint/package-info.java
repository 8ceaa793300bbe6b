/** Exports, verifies and imports the state at one head, and restores the skipped history. */
package coop.cirrane.ledger.checkpoint;
