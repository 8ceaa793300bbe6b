/** Executes the blocks of rules version 4. docs/reference/rules-4.md states the rules. */
package coop.cirrane.ledger.engine;
