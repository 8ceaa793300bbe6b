/**
 * What only blocks of rules version 1 need. Audits and upgrades execute such blocks, so nothing
 * here may change its results.
 */
package coop.cirrane.ledger.v1;
