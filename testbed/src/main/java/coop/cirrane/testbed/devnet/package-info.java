/** Creates test networks, and starts and signals their node processes. */
package coop.cirrane.testbed.devnet;
