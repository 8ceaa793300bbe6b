package coop.cirrane.simulation.cluster;

import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.epoch.NodeInfo;
import coop.cirrane.crypto.BlsPrivateKey;
import coop.cirrane.crypto.BlsSigner;
import coop.cirrane.crypto.Ed25519PrivateKey;
import coop.cirrane.crypto.Ed25519Signer;
import coop.cirrane.crypto.ModelledSignatureScheme;
import coop.cirrane.crypto.NativeSignatureScheme;
import coop.cirrane.crypto.SignatureScheme;
import java.nio.charset.StandardCharsets;

/** The signing keys of a node or member, derived from its name. */
public record Keys(Ed25519Signer ed25519, BlsSigner bls) {
  public static Keys derive(SignatureScheme scheme, String name) {
    byte[] ed25519Seed = hashText(name + "/ed25519").toBytes();
    byte[] blsSeed = hashText(name + "/bls").toBytes();
    return scheme == NativeSignatureScheme.INSTANCE
        ? new Keys(Ed25519PrivateKey.fromSeed(ed25519Seed), BlsPrivateKey.fromSeed(blsSeed))
        : new Keys(
            ModelledSignatureScheme.createEd25519Signer(ed25519Seed),
            ModelledSignatureScheme.createBlsSigner(blsSeed));
  }

  public NodeInfo toNodeInfo(String nodeId, String memberId, int weight, String region) {
    return new NodeInfo(
        nodeId,
        memberId,
        weight,
        region,
        nodeId + ":1",
        bls.getPublicKey(),
        bls.provePossession(),
        ed25519.getPublicKey(),
        hashText(ed25519.getPublicKey().toHex()));
  }

  private static Digest hashText(String text) {
    return Digest.hash(text.getBytes(StandardCharsets.UTF_8));
  }
}
