/** Turns the proposals that edit the snapshot into changes. */
package coop.cirrane.ledger.governance;
