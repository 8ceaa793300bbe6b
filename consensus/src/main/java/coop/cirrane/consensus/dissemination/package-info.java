/**
 * Delivery of blocks from the leader through relays, and of inputs to the leader through the same
 * relays.
 */
package coop.cirrane.consensus.dissemination;
