/**
 * The signer: it checks each request against its journal, and records a vote before it returns the
 * signature.
 */
package coop.cirrane.consensus.signing;
