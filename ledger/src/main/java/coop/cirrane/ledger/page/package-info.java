/** The ballots of rules version 4: one page per opening block, in rows under a bounded cache. */
package coop.cirrane.ledger.page;
