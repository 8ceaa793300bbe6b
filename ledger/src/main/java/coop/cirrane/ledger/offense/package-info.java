/** The stored votes and the comparisons from which a node forms evidence. */
package coop.cirrane.ledger.offense;
