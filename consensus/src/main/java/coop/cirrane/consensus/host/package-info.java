/**
 * What a replica receives from its host (time, network, disk, signer, policy), and the contexts
 * through which components reach it.
 */
package coop.cirrane.consensus.host;
