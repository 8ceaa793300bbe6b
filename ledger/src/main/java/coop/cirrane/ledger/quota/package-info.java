/** The limits that keep members, and proposal types, from exhausting one another. */
package coop.cirrane.ledger.quota;
