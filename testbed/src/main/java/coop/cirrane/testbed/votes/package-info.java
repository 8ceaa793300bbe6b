/** The vote patterns of a devnet, and the policy rules and the webhook that cast them. */
package coop.cirrane.testbed.votes;
