/** What the rules need to know about open proposals without their keys and values. */
package coop.cirrane.ledger.terms;
