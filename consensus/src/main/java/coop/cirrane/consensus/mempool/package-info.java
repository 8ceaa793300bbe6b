/** Submissions on their way to a block: at the node that accepted them, and at the leader. */
package coop.cirrane.consensus.mempool;
