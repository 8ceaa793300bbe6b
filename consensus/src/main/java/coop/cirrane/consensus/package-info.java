/**
 * One node of the consensus protocol. {@link coop.cirrane.consensus.Replica} is the entry point;
 * the step loop in this package drives the components of the subpackages.
 */
package coop.cirrane.consensus;
