/** Ballot sheets: signing this node's own, and turning received ones into ballot records. */
package coop.cirrane.consensus.ballot;
