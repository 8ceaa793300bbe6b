/** Executes the blocks of rules version 4. docs/reference/ledger.md states the rules. */
package coop.cirrane.ledger.engine;
