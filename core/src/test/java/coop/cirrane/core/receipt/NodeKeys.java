package coop.cirrane.core.receipt;

import static java.util.Objects.requireNonNull;

import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.epoch.Attestation;
import coop.cirrane.core.epoch.NodeInfo;
import coop.cirrane.core.epoch.NodeSet;
import coop.cirrane.core.epoch.Snapshot;
import coop.cirrane.crypto.BlsPrivateKey;
import coop.cirrane.crypto.BlsPublicKey;
import coop.cirrane.crypto.BlsSignature;
import coop.cirrane.crypto.BlsSigner;
import coop.cirrane.crypto.Ed25519PublicKey;
import coop.cirrane.crypto.Ed25519Signer;
import coop.cirrane.crypto.ModelledSignatureScheme;
import coop.cirrane.crypto.NativeSignatureScheme;
import coop.cirrane.crypto.SignatureScheme;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Derives keys from labels, and signs for any node that it has created. */
final class NodeKeys {
  static final String MEMBER_ID = "member";

  private final SignatureScheme scheme;
  private final Map<BlsPublicKey, BlsSigner> blsSigners = new HashMap<>();
  private final Map<Ed25519PublicKey, Ed25519Signer> ed25519Signers = new HashMap<>();

  NodeKeys(SignatureScheme scheme) {
    this.scheme = scheme;
  }

  Ed25519Signer deriveSigner(String label) {
    Ed25519Signer signer = scheme.deriveEd25519Signer(deriveSeed("ed25519 " + label));
    ed25519Signers.put(signer.getPublicKey(), signer);
    return signer;
  }

  private static byte[] deriveSeed(String label) {
    return Digest.hash(label.getBytes(StandardCharsets.UTF_8)).toBytes();
  }

  NodeInfo createNode(String nodeId, int weight, int keyGeneration) {
    String label = nodeId + " " + keyGeneration;
    byte[] seed = deriveSeed("bls " + label);
    BlsSigner signer =
        scheme instanceof NativeSignatureScheme
            ? BlsPrivateKey.fromSeed(seed)
            : ModelledSignatureScheme.createBlsSigner(seed);
    blsSigners.put(signer.getPublicKey(), signer);
    return new NodeInfo(
        nodeId,
        MEMBER_ID,
        weight,
        "region",
        nodeId + ".invalid:1",
        signer.getPublicKey(),
        signer.provePossession(),
        deriveSigner(label).getPublicKey(),
        Digest.fromBytes(deriveSeed("tls " + label)));
  }

  Ed25519Signer getSigner(NodeInfo node) {
    return requireNonNull(ed25519Signers.get(node.ed25519Key()));
  }

  Attestation.Aggregate signAggregate(Snapshot snapshot, byte[] message, int... nodeIndexes) {
    List<BlsSignature> signatures =
        Arrays.stream(nodeIndexes)
            .mapToObj(
                index ->
                    requireNonNull(blsSigners.get(snapshot.getNode(index).blsKey())).sign(message))
            .toList();
    return new Attestation.Aggregate(
        NodeSet.of(snapshot.nodeCount(), Arrays.stream(nodeIndexes)),
        scheme.aggregate(signatures).orElseThrow());
  }
}
