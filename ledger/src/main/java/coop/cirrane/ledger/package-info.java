/** The interfaces of the deterministic state machine, as consensus and storage use them. */
package coop.cirrane.ledger;
