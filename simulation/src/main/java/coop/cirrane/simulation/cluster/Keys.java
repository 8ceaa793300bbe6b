package coop.cirrane.simulation.cluster;

import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.epoch.NodeInfo;
import coop.cirrane.crypto.BlsSigner;
import coop.cirrane.crypto.Ed25519Signer;
import java.nio.charset.StandardCharsets;

/** The signing keys of a node or member. */
public record Keys(Ed25519Signer ed25519, BlsSigner bls) {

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
        computeTlsKeyHash());
  }

  public Digest computeTlsKeyHash() {
    return hashText(ed25519.getPublicKey().toHex());
  }

  static Digest hashText(String text) {
    return Digest.hash(text.getBytes(StandardCharsets.UTF_8));
  }
}
