/**
 * Casts a node's ballots from its member's rules, webhook and operator.
 *
 * <p>{@link coop.cirrane.node.policy.rules} turns one proposal into a verdict. On the replica
 * thread, {@link coop.cirrane.node.policy.PolicyEngine} only does that. The policy thread owns
 * whatever the rules defer, and remembers a position in a block, never a proposal's content.
 */
package coop.cirrane.node.policy;
