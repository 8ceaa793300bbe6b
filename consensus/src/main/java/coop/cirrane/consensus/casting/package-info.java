/**
 * Takes a node's own choices from its policy to the final tally, from rules version 4 on. See
 * docs/internals/ballots.md.
 */
package coop.cirrane.consensus.casting;
