/** Proposing, receiving and voting on blocks, and collecting votes into certificates. */
package coop.cirrane.consensus.ordering;
