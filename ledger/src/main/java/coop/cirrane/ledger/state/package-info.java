/** The immutable state after a block, with its caches, admission checks and commitment. */
package coop.cirrane.ledger.state;
