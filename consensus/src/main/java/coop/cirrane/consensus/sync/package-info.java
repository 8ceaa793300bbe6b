/** Fetching and serving missed blocks and certificates, and comparing chains with peers. */
package coop.cirrane.consensus.sync;
