package coop.cirrane.simulation.cluster;

import coop.cirrane.crypto.BlsPrivateKey;
import coop.cirrane.crypto.Ed25519PrivateKey;
import coop.cirrane.crypto.ModelledSignatureScheme;
import coop.cirrane.crypto.NativeSignatureScheme;
import coop.cirrane.crypto.SignatureScheme;

/** Derives the signing keys of a node or member from its name. */
public final class SimulatedKeys {
  private SimulatedKeys() {}

  public static Keys derive(SignatureScheme scheme, String name) {
    byte[] ed25519Seed = Keys.hashText(name + "/ed25519").toBytes();
    byte[] blsSeed = Keys.hashText(name + "/bls").toBytes();
    return scheme == NativeSignatureScheme.INSTANCE
        ? new Keys(Ed25519PrivateKey.fromSeed(ed25519Seed), BlsPrivateKey.fromSeed(blsSeed))
        : new Keys(
            ModelledSignatureScheme.createEd25519Signer(ed25519Seed),
            ModelledSignatureScheme.createBlsSigner(blsSeed));
  }
}
