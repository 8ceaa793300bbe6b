/** Delivery of blocks from the leader through gateways and relays. */
package coop.cirrane.consensus.dissemination;
