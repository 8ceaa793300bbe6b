/** Decides when a started node, whose disk may have been rolled back, may sign again. */
package coop.cirrane.consensus.recovery;
