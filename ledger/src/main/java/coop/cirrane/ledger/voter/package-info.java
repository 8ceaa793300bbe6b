/** The fences of rules version 4, by voter. */
package coop.cirrane.ledger.voter;
