/**
 * Casts a node's ballots from its member's rules, webhook and operator.
 *
 * <p>{@link coop.cirrane.node.policy.rules} turns one proposal into a verdict. On the replica
 * thread, {@link coop.cirrane.node.policy.PolicyEngine} only does that. The policy thread owns
 * whatever the rules defer, and remembers a position in a page, never a proposal's content. Only
 * manual votes are stored: the replica asks each process again about what has no choice.
 */
package coop.cirrane.node.policy;
