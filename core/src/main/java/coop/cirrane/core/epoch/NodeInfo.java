package coop.cirrane.core.epoch;

import static com.google.common.base.Preconditions.checkArgument;

import coop.cirrane.core.Limits;
import coop.cirrane.core.codec.ByteReader;
import coop.cirrane.core.codec.ByteWriter;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.codec.Encodable;
import coop.cirrane.crypto.BlsPublicKey;
import coop.cirrane.crypto.BlsSignature;
import coop.cirrane.crypto.Ed25519PublicKey;
import coop.cirrane.crypto.SignatureScheme;
import java.util.regex.Pattern;

/**
 * A voting node in a snapshot.
 *
 * @param address the host and port of its peer listener, as {@code host:port}
 * @param tlsKeyHash the SHA-256 hash of its TLS key's DER SubjectPublicKeyInfo
 */
public record NodeInfo(
    String nodeId,
    String memberId,
    int weight,
    String region,
    String address,
    BlsPublicKey blsKey,
    BlsSignature proofOfPossession,
    Ed25519PublicKey ed25519Key,
    Digest tlsKeyHash)
    implements Encodable {
  private static final Pattern ADDRESS =
      Pattern.compile("([A-Za-z0-9._-]+|\\[[0-9A-Fa-f]*:[0-9A-Fa-f:.]+\\]):[1-9][0-9]{0,4}");

  public NodeInfo {
    Limits.checkIdentifier("node_id", nodeId);
    Limits.checkIdentifier("member_id", memberId);
    Limits.checkIdentifier("region", region);
    checkArgument(
        weight >= 1 && weight <= Limits.MAX_WEIGHT,
        "weight of node %s must be in 1..%s, got %s",
        nodeId,
        Limits.MAX_WEIGHT,
        weight);
    checkAddress(nodeId, address);
    checkArgument(
        proofOfPossession.isCompressed(),
        "proof of possession of node %s must be compressed",
        nodeId);
  }

  public static void checkAddress(String nodeId, String address) {
    checkArgument(
        address.length() <= Limits.MAX_ADDRESS_LENGTH
            && ADDRESS.matcher(address).matches()
            && Integer.parseInt(address.substring(address.lastIndexOf(':') + 1)) <= 65_535,
        "address of node %s must be host:port, got \"%s\"",
        nodeId,
        address);
  }

  public static NodeInfo read(ByteReader reader) {
    return new NodeInfo(
        reader.readString(Limits.MAX_IDENTIFIER_LENGTH),
        reader.readString(Limits.MAX_IDENTIFIER_LENGTH),
        reader.readInt(),
        reader.readString(Limits.MAX_IDENTIFIER_LENGTH),
        reader.readString(Limits.MAX_ADDRESS_LENGTH),
        BlsPublicKey.fromBytes(reader.readFixed(BlsPublicKey.LENGTH)),
        reader.readCompressedBlsSignature(),
        reader.readEd25519PublicKey(),
        Digest.read(reader));
  }

  @Override
  public void write(ByteWriter writer) {
    writer
        .writeString(nodeId)
        .writeString(memberId)
        .writeInt(weight)
        .writeString(region)
        .writeString(address)
        .writeFixed(blsKey.toBytes())
        .writeFixed(proofOfPossession.toBytes())
        .writeFixed(ed25519Key.toBytes())
        .write(tlsKeyHash);
  }

  public NodeInfo withWeight(int newWeight) {
    return new NodeInfo(
        nodeId,
        memberId,
        newWeight,
        region,
        address,
        blsKey,
        proofOfPossession,
        ed25519Key,
        tlsKeyHash);
  }

  public boolean hasSigningKeysOf(NodeInfo other) {
    return blsKey.equals(other.blsKey) && ed25519Key.equals(other.ed25519Key);
  }

  /** Throws {@link IllegalArgumentException} unless both signing keys are usable. */
  public void verifyKeys(SignatureScheme scheme) {
    checkArgument(
        scheme.verifyPossession(blsKey, proofOfPossession),
        "BLS key of node %s is invalid or lacks a valid proof of possession",
        nodeId);
    checkArgument(scheme.isValidKey(ed25519Key), "Ed25519 key of node %s is invalid", nodeId);
  }
}
