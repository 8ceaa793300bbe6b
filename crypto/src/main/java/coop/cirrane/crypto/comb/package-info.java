/**
 * Verifies Ed25519 signatures of known keys with precomputed tables. It handles only public values,
 * so it runs in variable time and must never sign. See journal/comb-verifier.md.
 */
package coop.cirrane.crypto.comb;
