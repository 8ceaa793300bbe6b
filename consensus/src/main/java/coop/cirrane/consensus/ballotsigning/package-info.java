/**
 * Signs fences and range records, from rules version 4 on, without trusting the node that asks. See
 * docs/internals/ballot-signer.md.
 */
package coop.cirrane.consensus.ballotsigning;
