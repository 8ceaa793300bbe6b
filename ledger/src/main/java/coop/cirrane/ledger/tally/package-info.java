/** Counts the ballots of a batch by weight. */
package coop.cirrane.ledger.tally;
