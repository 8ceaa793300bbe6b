package coop.cirrane.crypto;

import static coop.cirrane.crypto.Blst.FP12_SIZE;
import static coop.cirrane.crypto.Blst.P1_AFFINE_SIZE;
import static coop.cirrane.crypto.Blst.P1_SIZE;
import static coop.cirrane.crypto.Blst.P2_AFFINE_SIZE;
import static coop.cirrane.crypto.Blst.P2_SIZE;
import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.Objects.requireNonNull;

import com.google.common.base.Throwables;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.security.SecureRandom;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import supranational.blst.P2;

/**
 * The proof-of-possession ciphersuite of draft-irtf-cfrg-bls-signature with signatures in G1, as
 * sequences of blst calls.
 */
final class Bls12381 {
  static final byte[] SIGNATURE_DOMAIN =
      "BLS_SIG_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_".getBytes(US_ASCII);
  static final byte[] POSSESSION_DOMAIN =
      "BLS_POP_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_".getBytes(US_ASCII);

  private static final int COMPRESSION_FLAG = 0x80;
  private static final long COEFFICIENT_BIT_COUNT = 96;
  private static final SecureRandom RANDOM = new SecureRandom();
  private static final MessageHashCache SIGNED_HASHES = new MessageHashCache();
  private static final long LIMB_ALIGNMENT = 8;
  private static final byte[] NEGATED_GENERATOR =
      requireNonNull(parsePublicKey(P2.generator().neg().compress()));

  private Bls12381() {}

  /** Returns the little-endian scalar that the draft's KeyGen derives from {@code seed}. */
  static byte[] deriveSecret(byte[] seed) {
    return callNative(
        arena -> {
          MemorySegment secret = allocate(arena, Blst.SCALAR_SIZE);
          MemorySegment input = copy(arena, seed);
          Blst.KEYGEN.invokeExact(secret, input, input.byteSize(), MemorySegment.NULL, 0L);
          byte[] result = secret.toArray(JAVA_BYTE);
          input.fill((byte) 0);
          secret.fill((byte) 0);
          return result;
        });
  }

  static BlsPublicKey derivePublicKey(byte[] secret) {
    return callNative(
        arena -> {
          MemorySegment scalar = copy(arena, secret);
          MemorySegment point = allocate(arena, P2_SIZE);
          Blst.SK_TO_PK.invokeExact(point, scalar);
          scalar.fill((byte) 0);
          MemorySegment encoding = allocate(arena, BlsPublicKey.LENGTH);
          Blst.P2_COMPRESS.invokeExact(encoding, point);
          return BlsPublicKey.fromBytes(encoding.toArray(JAVA_BYTE));
        });
  }

  /** Returns an uncompressed signature. */
  static BlsSignature sign(byte[] secret, byte[] message, byte[] domain) {
    return callNative(
        arena -> {
          MemorySegment scalar = copy(arena, secret);
          MemorySegment point = allocate(arena, P1_SIZE);
          MemorySegment hash = hashToG1(arena, message, domain);
          SIGNED_HASHES.addHash(message, domain, hash.toArray(JAVA_BYTE));
          Blst.SIGN.invokeExact(point, hash, scalar);
          scalar.fill((byte) 0);
          MemorySegment encoding = allocate(arena, BlsSignature.UNCOMPRESSED_LENGTH);
          Blst.P1_SERIALIZE.invokeExact(encoding, point);
          return BlsSignature.fromBytes(encoding.toArray(JAVA_BYTE));
        });
  }

  /** Returns the affine point, or null for the identity or an invalid encoding. */
  static byte @Nullable [] parsePublicKey(byte[] encoding) {
    return callNative(
            arena -> {
              MemorySegment point = allocate(arena, P2_AFFINE_SIZE);
              boolean isValid =
                  (int) Blst.P2_UNCOMPRESS.invokeExact(point, copy(arena, encoding)) == Blst.SUCCESS
                      && !(boolean) Blst.P2_AFFINE_IS_INF.invokeExact(point);
              return isValid ? Optional.of(point.toArray(JAVA_BYTE)) : Optional.<byte[]>empty();
            })
        .orElse(null);
  }

  static boolean isInSubgroup(BlsPublicKey key) {
    byte[] point = key.getPoint();
    return point != null
        && callNative(arena -> (boolean) Blst.P2_AFFINE_IN_G2.invokeExact(copy(arena, point)));
  }

  static Optional<BlsSignature> aggregate(List<BlsSignature> signatures) {
    return callNative(
        arena -> {
          MemorySegment points = allocate(arena, (long) signatures.size() * P1_AFFINE_SIZE);
          MemorySegment encoding = allocate(arena, BlsSignature.UNCOMPRESSED_LENGTH);
          long offset = 0;
          for (BlsSignature signature : signatures) {
            if (!parseSignature(signature, encoding, points.asSlice(offset))) {
              return Optional.empty();
            }
            offset += P1_AFFINE_SIZE;
          }
          MemorySegment sum = allocate(arena, P1_SIZE);
          Blst.P1S_ADD.invokeExact(sum, wrapContiguous(arena, points), (long) signatures.size());
          Blst.P1_COMPRESS.invokeExact(encoding, sum);
          return Optional.of(
              BlsSignature.fromBytes(
                  encoding.asSlice(0, BlsSignature.COMPRESSED_LENGTH).toArray(JAVA_BYTE)));
        });
  }

  /**
   * Checks that e(sum of r * signature, -generator) times the product of e(r * H(message), sum of
   * keys) is 1, in one Miller loop. The first r is 1 and the others are random, so that invalid
   * signatures cannot cancel.
   */
  static boolean verify(List<BlsCheck> checks, byte[] domain) {
    return callNative(
        arena -> {
          long count = checks.size();
          MemorySegment g1Points = allocate(arena, (count + 1) * P1_AFFINE_SIZE);
          MemorySegment g2Points = allocate(arena, (count + 1) * P2_AFFINE_SIZE);
          MemorySegment signatureSum = allocate(arena, P1_SIZE); // All zeros is the identity.
          MemorySegment signature = allocate(arena, P1_SIZE);
          MemorySegment affine = g1Points.asSlice(count * P1_AFFINE_SIZE);
          MemorySegment encoding = allocate(arena, BlsSignature.UNCOMPRESSED_LENGTH);
          long index = 0;
          for (BlsCheck check : checks) {
            if (check.keys().isEmpty()
                || !parseSignature(check.signature(), encoding, affine)
                || (boolean) Blst.P1_AFFINE_IS_INF.invokeExact(affine)
                || !(boolean) Blst.P1_AFFINE_IN_G1.invokeExact(affine)
                || !sumKeys(arena, check.keys(), g2Points.asSlice(index * P2_AFFINE_SIZE))) {
              return false;
            }
            Blst.P1_FROM_AFFINE.invokeExact(signature, affine);
            byte[] knownHash = SIGNED_HASHES.findHash(check.message(), domain);
            MemorySegment hash =
                knownHash != null
                    ? copy(arena, knownHash)
                    : hashToG1(arena, check.message(), domain);
            if (index > 0) {
              MemorySegment coefficient = copy(arena, drawCoefficient());
              Blst.P1_MULT.invokeExact(signature, signature, coefficient, COEFFICIENT_BIT_COUNT);
              Blst.P1_MULT.invokeExact(hash, hash, coefficient, COEFFICIENT_BIT_COUNT);
            }
            Blst.P1_ADD_OR_DOUBLE.invokeExact(signatureSum, signatureSum, signature);
            Blst.P1_TO_AFFINE.invokeExact(g1Points.asSlice(index * P1_AFFINE_SIZE), hash);
            index++;
          }
          Blst.P1_TO_AFFINE.invokeExact(affine, signatureSum);
          MemorySegment.copy(
              NEGATED_GENERATOR, 0, g2Points, JAVA_BYTE, count * P2_AFFINE_SIZE, P2_AFFINE_SIZE);
          MemorySegment product = allocate(arena, FP12_SIZE);
          Blst.MILLER_LOOP_N.invokeExact(
              product, wrapContiguous(arena, g2Points), wrapContiguous(arena, g1Points), count + 1);
          Blst.FINAL_EXP.invokeExact(product, product);
          return (boolean) Blst.FP12_IS_ONE.invokeExact(product);
        });
  }

  private static byte[] drawCoefficient() {
    byte[] coefficient = new byte[(int) COEFFICIENT_BIT_COUNT / 8];
    RANDOM.nextBytes(coefficient);
    coefficient[0] |= 1;
    return coefficient;
  }

  /** Writes the affine sum to {@code output}. Fails on an invalid key or an identity sum. */
  private static boolean sumKeys(Arena arena, List<BlsPublicKey> keys, MemorySegment output)
      throws Throwable {
    List<byte[]> addends = BlsKeyTable.listAddends(keys);
    if (addends == null) {
      return false;
    }
    sumPoints(arena, addends, output);
    return !(boolean) Blst.P2_AFFINE_IS_INF.invokeExact(output);
  }

  /** Returns the sum of affine G2 points. The identity is all zeros, as an addend too. */
  static byte[] sumPoints(List<byte[]> addends) {
    return callNative(
        arena -> {
          MemorySegment output = allocate(arena, P2_AFFINE_SIZE);
          sumPoints(arena, addends, output);
          return output.toArray(JAVA_BYTE);
        });
  }

  private static void sumPoints(Arena arena, List<byte[]> addends, MemorySegment output)
      throws Throwable {
    MemorySegment points = allocate(arena, (long) addends.size() * P2_AFFINE_SIZE);
    long offset = 0;
    for (byte[] point : addends) {
      MemorySegment.copy(point, 0, points, JAVA_BYTE, offset, P2_AFFINE_SIZE);
      offset += P2_AFFINE_SIZE;
    }
    MemorySegment sum = allocate(arena, P2_SIZE);
    Blst.P2S_ADD.invokeExact(sum, wrapContiguous(arena, points), (long) addends.size());
    Blst.P2_TO_AFFINE.invokeExact(output, sum);
  }

  private static boolean parseSignature(
      BlsSignature signature, MemorySegment scratch, MemorySegment output) throws Throwable {
    // blst selects the encoding by this flag and would ignore the tail of a 96-byte input.
    if (((signature.bytes[0] & COMPRESSION_FLAG) != 0) != signature.isCompressed()) {
      return false;
    }
    MemorySegment.copy(signature.bytes, 0, scratch, JAVA_BYTE, 0, signature.bytes.length);
    return (int) Blst.P1_DESERIALIZE.invokeExact(output, scratch) == Blst.SUCCESS;
  }

  private static MemorySegment hashToG1(Arena arena, byte[] message, byte[] domain)
      throws Throwable {
    MemorySegment point = allocate(arena, P1_SIZE);
    Blst.HASH_TO_G1.invokeExact(
        point,
        copy(arena, message),
        (long) message.length,
        copy(arena, domain),
        (long) domain.length,
        MemorySegment.NULL,
        0L);
    return point;
  }

  /** Returns the pointer array {points, NULL}, which blst reads as one contiguous array. */
  private static MemorySegment wrapContiguous(Arena arena, MemorySegment points) {
    MemorySegment pointers = arena.allocate(ADDRESS, 2);
    pointers.set(ADDRESS, 0, points);
    return pointers;
  }

  private static MemorySegment allocate(Arena arena, long size) {
    return arena.allocate(size, LIMB_ALIGNMENT);
  }

  private static MemorySegment copy(Arena arena, byte[] bytes) {
    return allocate(arena, bytes.length).copyFrom(MemorySegment.ofArray(bytes));
  }

  private static <T> T callNative(NativeOperation<T> operation) {
    try (Arena arena = Arena.ofConfined()) {
      return operation.run(arena);
    } catch (Throwable e) {
      Throwables.throwIfUnchecked(e);
      throw new IllegalStateException("blst call failed", e);
    }
  }

  private interface NativeOperation<T> {
    T run(Arena arena) throws Throwable;
  }
}
