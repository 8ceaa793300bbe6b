/** Read barriers, which order a read after every commit that a client has seen. */
package coop.cirrane.consensus.read;
