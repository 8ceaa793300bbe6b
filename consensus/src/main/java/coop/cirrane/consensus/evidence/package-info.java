/** Detection of conflicting signed statements, and their conversion to evidence. */
package coop.cirrane.consensus.evidence;
