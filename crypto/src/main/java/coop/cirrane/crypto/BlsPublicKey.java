package coop.cirrane.crypto;

import java.util.HexFormat;
import org.jspecify.annotations.Nullable;

/** A BLS12-381 public key: a compressed G2 point. */
public final class BlsPublicKey extends EncodedValue {
  public static final int LENGTH = 96;

  private volatile byte @Nullable [] point;

  private BlsPublicKey(byte[] bytes) {
    super(bytes);
  }

  /** Checks only the length; {@link SignatureScheme} checks the contents. */
  public static BlsPublicKey fromBytes(byte[] bytes) {
    return new BlsPublicKey(copyWithLength("BLS public key", bytes, LENGTH));
  }

  public static BlsPublicKey fromHex(String hex) {
    return fromBytes(HexFormat.of().parseHex(hex));
  }

  /** Returns the affine point, or null if the encoding is invalid or denotes the identity. */
  byte @Nullable [] getPoint() {
    byte[] result = point;
    if (result == null) {
      result = Bls12381.parsePublicKey(bytes);
      point = result;
    }
    return result;
  }
}
