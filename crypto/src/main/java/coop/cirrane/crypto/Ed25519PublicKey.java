package coop.cirrane.crypto;

import java.util.HexFormat;

/** An RFC 8032 public key. */
public final class Ed25519PublicKey extends EncodedValue {
  public static final int LENGTH = 32;

  private Ed25519PublicKey(byte[] bytes) {
    super(bytes);
  }

  /** Checks only the length; {@link SignatureScheme} checks the contents. */
  public static Ed25519PublicKey fromBytes(byte[] bytes) {
    return new Ed25519PublicKey(copyWithLength("Ed25519 public key", bytes, LENGTH));
  }

  public static Ed25519PublicKey fromHex(String hex) {
    return fromBytes(HexFormat.of().parseHex(hex));
  }
}
