package coop.cirrane.crypto;

import java.util.HexFormat;

/** A BLS12-381 signature: a G1 point. Its compressed and uncompressed encodings are not equal. */
public final class BlsSignature extends EncodedValue {
  public static final int COMPRESSED_LENGTH = 48;
  public static final int UNCOMPRESSED_LENGTH = 96;

  private BlsSignature(byte[] bytes) {
    super(bytes);
  }

  /** Checks only the length; {@link SignatureScheme} checks the contents. */
  public static BlsSignature fromBytes(byte[] bytes) {
    if (bytes.length != COMPRESSED_LENGTH && bytes.length != UNCOMPRESSED_LENGTH) {
      throw new IllegalArgumentException(
          "BLS signature must have 48 or 96 bytes, got " + bytes.length);
    }
    return new BlsSignature(bytes.clone());
  }

  public static BlsSignature fromHex(String hex) {
    return fromBytes(HexFormat.of().parseHex(hex));
  }

  public boolean isCompressed() {
    return bytes.length == COMPRESSED_LENGTH;
  }
}
