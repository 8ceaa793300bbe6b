/** The policy file and its evaluation, which the node and {@code policy test} share. */
package coop.cirrane.node.policy.rules;
