package coop.cirrane.consensus.signing;

import coop.cirrane.core.ballot.BallotSet;
import coop.cirrane.core.codec.ByteReader;
import coop.cirrane.core.codec.ByteWriter;
import coop.cirrane.core.codec.Encodable;
import coop.cirrane.crypto.BlsSignature;
import coop.cirrane.crypto.Ed25519Signature;
import java.util.List;
import java.util.Optional;

/** The signatures that a request yields, or the reason for its refusal. */
public record SigningResult(
    Optional<Ed25519Signature> ed25519,
    Optional<BlsSignature> bls,
    List<BlsSignature> shares,
    Optional<String> refusal)
    implements Encodable {
  private static final int MAX_REFUSAL_BYTES = 1_024;

  static SigningResult createRefusal(String reason) {
    return new SigningResult(Optional.empty(), Optional.empty(), List.of(), Optional.of(reason));
  }

  static SigningResult createSigned(Ed25519Signature signature, List<BlsSignature> shares) {
    return new SigningResult(Optional.of(signature), Optional.empty(), shares, Optional.empty());
  }

  public static SigningResult read(ByteReader reader) {
    return new SigningResult(
        reader.readOptional(ByteReader::readEd25519Signature),
        reader.readOptional(ByteReader::readUncompressedBlsSignature),
        reader.readList(BallotSet.MAX_LEAF_COUNT, ByteReader::readUncompressedBlsSignature),
        reader.readOptional(input -> input.readString(MAX_REFUSAL_BYTES)));
  }

  @Override
  public void write(ByteWriter writer) {
    writer
        .writeOptional(
            ed25519.<Encodable>map(signature -> output -> output.writeFixed(signature.toBytes())))
        .writeOptional(
            bls.<Encodable>map(signature -> output -> output.writeFixed(signature.toBytes())))
        .writeList(
            shares.stream()
                .<Encodable>map(share -> output -> output.writeFixed(share.toBytes()))
                .toList())
        .writeOptional(refusal.<Encodable>map(reason -> output -> output.writeString(reason)));
  }
}
