package coop.cirrane.crypto;

/** The inputs of one Ed25519 verification. */
public record Ed25519Check(Ed25519PublicKey key, byte[] message, Ed25519Signature signature) {}
