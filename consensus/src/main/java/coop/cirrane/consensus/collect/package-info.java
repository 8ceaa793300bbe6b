/** Data structures that know nothing of the protocol. */
package coop.cirrane.consensus.collect;
