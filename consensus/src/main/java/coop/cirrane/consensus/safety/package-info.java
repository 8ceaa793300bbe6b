/**
 * The rules and state that agreement depends on: certificates, the block tree, voting and commit.
 * Nothing here depends on time, tuning or message delivery.
 */
package coop.cirrane.consensus.safety;
