/**
 * Range records between their signer and a block: the routes to a leader, and the leader's pool.
 */
package coop.cirrane.consensus.records;
