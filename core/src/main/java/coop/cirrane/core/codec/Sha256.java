package coop.cirrane.core.codec;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.security.DigestException;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;

/** One thread's JDK SHA-256 instance, with a buffer so that a hash allocates only its result. */
public final class Sha256 {
  private static final ThreadLocal<Sha256> INSTANCES = ThreadLocal.withInitial(Sha256::new);

  private final MessageDigest messageDigest;
  private final byte[] buffer = new byte[2 * Digest.LENGTH];

  private Sha256() {
    try {
      messageDigest = MessageDigest.getInstance("SHA-256");
    } catch (NoSuchAlgorithmException e) {
      throw new AssertionError("every JDK provides SHA-256", e);
    }
  }

  /** Returns the calling thread's instance. */
  public static Sha256 getInstance() {
    return INSTANCES.get();
  }

  /** Writes the hash of a range of {@code input} to {@code output} at {@code outputOffset}. */
  public void hashInto(byte[] input, int offset, int length, byte[] output, int outputOffset) {
    messageDigest.reset();
    messageDigest.update(input, offset, length);
    finishInto(output, outputOffset);
  }

  /** Starts a hash whose input begins with the given range. */
  static Sha256 start(byte[] bytes, int offset, int length) {
    Sha256 sha256 = INSTANCES.get();
    sha256.messageDigest.reset();
    sha256.messageDigest.update(bytes, offset, length);
    return sha256;
  }

  @CanIgnoreReturnValue
  Sha256 append(byte[] bytes) {
    messageDigest.update(bytes);
    return this;
  }

  @CanIgnoreReturnValue
  Sha256 append(Digest digest) {
    digest.copyTo(buffer, 0);
    messageDigest.update(buffer, 0, Digest.LENGTH);
    return this;
  }

  @CanIgnoreReturnValue
  Sha256 append(Digest first, Digest second) {
    first.copyTo(buffer, 0);
    second.copyTo(buffer, Digest.LENGTH);
    return append(buffer);
  }

  Digest finish() {
    finishInto(buffer, 0);
    return Digest.fromBytes(buffer, 0);
  }

  private void finishInto(byte[] output, int offset) {
    try {
      messageDigest.digest(output, offset, Digest.LENGTH);
    } catch (DigestException e) {
      throw new AssertionError("the output has the length of a SHA-256 hash", e);
    }
  }
}
