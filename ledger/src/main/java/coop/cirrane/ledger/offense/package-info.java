/** Finds the conflicting choices that only the stored history shows. */
package coop.cirrane.ledger.offense;
