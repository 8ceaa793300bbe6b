/** Holds the signatures that no block records, and turns conflicting ones into evidence. */
package coop.cirrane.consensus.evidence;
