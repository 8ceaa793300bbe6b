package coop.cirrane.consensus.signing;

import coop.cirrane.core.codec.ByteReader;
import coop.cirrane.core.codec.ByteWriter;
import coop.cirrane.core.codec.Encodable;
import coop.cirrane.crypto.BlsSignature;
import coop.cirrane.crypto.Ed25519Signature;
import java.util.Optional;

/** The signature that a request yields, or the reason for its refusal. */
public record SigningResult(
    Optional<Ed25519Signature> ed25519, Optional<BlsSignature> bls, Optional<String> refusal)
    implements Encodable {
  private static final int MAX_REFUSAL_BYTES = 1_024;

  static SigningResult createRefusal(String reason) {
    return new SigningResult(Optional.empty(), Optional.empty(), Optional.of(reason));
  }

  static SigningResult createSigned(Ed25519Signature signature) {
    return new SigningResult(Optional.of(signature), Optional.empty(), Optional.empty());
  }

  public static SigningResult read(ByteReader reader) {
    return new SigningResult(
        reader.readOptional(ByteReader::readEd25519Signature),
        reader.readOptional(ByteReader::readUncompressedBlsSignature),
        reader.readOptional(input -> input.readString(MAX_REFUSAL_BYTES)));
  }

  @Override
  public void write(ByteWriter writer) {
    writer
        .writeOptional(
            ed25519.<Encodable>map(signature -> output -> output.writeFixed(signature.toBytes())))
        .writeOptional(
            bls.<Encodable>map(signature -> output -> output.writeFixed(signature.toBytes())))
        .writeOptional(refusal.<Encodable>map(reason -> output -> output.writeString(reason)));
  }
}
