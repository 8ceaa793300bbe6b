package coop.cirrane.crypto;

import java.util.Arrays;
import java.util.HexFormat;
import org.jspecify.annotations.Nullable;

/** An immutable key or signature that is identified by its encoding. */
public abstract sealed class EncodedValue
    permits BlsPublicKey, BlsSignature, Ed25519PublicKey, Ed25519Signature {
  /** Never modified and never exposed outside this package. */
  final byte[] bytes;

  EncodedValue(byte[] bytes) {
    this.bytes = bytes;
  }

  static byte[] copyWithLength(String typeName, byte[] bytes, int length) {
    if (bytes.length != length) {
      throw new IllegalArgumentException(
          typeName + " must have " + length + " bytes, got " + bytes.length);
    }
    return bytes.clone();
  }

  public final byte[] toBytes() {
    return bytes.clone();
  }

  public final String toHex() {
    return HexFormat.of().formatHex(bytes);
  }

  @Override
  public final boolean equals(@Nullable Object other) {
    return other instanceof EncodedValue value
        && value.getClass() == getClass()
        && Arrays.equals(bytes, value.bytes);
  }

  @Override
  public final int hashCode() {
    return Arrays.hashCode(bytes);
  }

  @Override
  public final String toString() {
    return toHex();
  }
}
