package coop.cirrane.crypto;

import java.util.HexFormat;

/** An RFC 8032 signature. */
public final class Ed25519Signature extends EncodedValue {
  public static final int LENGTH = 64;

  private Ed25519Signature(byte[] bytes) {
    super(bytes);
  }

  /** Checks only the length; {@link SignatureScheme} checks the contents. */
  public static Ed25519Signature fromBytes(byte[] bytes) {
    return new Ed25519Signature(copyWithLength("Ed25519 signature", bytes, LENGTH));
  }

  public static Ed25519Signature fromHex(String hex) {
    return fromBytes(HexFormat.of().parseHex(hex));
  }
}
