/**
 * The messages between nodes, and the schedule of leaders and collectors that every node derives
 * from a snapshot.
 */
package coop.cirrane.consensus.protocol;
