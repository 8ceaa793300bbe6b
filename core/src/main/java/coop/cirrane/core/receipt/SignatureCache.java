package coop.cirrane.core.receipt;

import com.google.common.base.Suppliers;
import com.google.common.collect.Lists;
import coop.cirrane.core.codec.ByteWriter;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.receipt.FingerprintSet.Fingerprint;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.StreamSupport;

/**
 * Remembers valid ballot signatures. Threads that verify the same ballots share the work: each runs
 * the checks that no other thread has taken, and then waits for the others.
 */
final class SignatureCache {
  /**
   * 100 s of the sets of 600 nodes at their highest rate, in at most 32 MB. A receipt whose sets
   * are forgotten costs 500 checks, and thousands of old ones are due when paused nodes return.
   */
  private static final int MIN_REMEMBERED_COUNT = 1 << 19;

  /** A scheme can check a list faster than its items. Several lists use the common pool too. */
  private static final int CHUNK_SIZE = 32;

  private final FingerprintSet validChecks = new FingerprintSet(MIN_REMEMBERED_COUNT);
  private final Map<Fingerprint, CompletableFuture<Void>> runningChecks = new ConcurrentHashMap<>();

  /** Secret, so that nobody can search for two checks with one fingerprint. */
  private final Supplier<byte[]> salt = Suppliers.memoize(SignatureCache::createSalt);

  private static byte[] createSalt() {
    byte[] bytes = new byte[Digest.LENGTH];
    new SecureRandom().nextBytes(bytes);
    return bytes;
  }

  private record Check<T>(Fingerprint fingerprint, T item) {}

  /**
   * Returns whether all items are valid.
   *
   * @param writeInputs writes all that the result for an item depends on, starting with a hash that
   *     names the kind of signature and the keys
   * @param areValid returns whether each item of a list is valid
   */
  <T> boolean verifyAll(
      List<T> items, BiConsumer<T, ByteWriter> writeInputs, Predicate<List<T>> areValid) {
    ByteWriter buffer = new ByteWriter();
    CompletableFuture<Void> ownEnd = new CompletableFuture<>();
    List<CompletableFuture<Void>> awaitedEnds = new ArrayList<>();
    List<Check<T>> ownChecks = new ArrayList<>();
    List<Check<T>> awaitedChecks = new ArrayList<>();
    try {
      for (T item : items) {
        writeInputs.accept(item, buffer.clear().writeFixed(salt.get()));
        Digest hash = buffer.toDigest();
        var check = new Check<>(new Fingerprint(hash.word0(), hash.word1()), item);
        if (!validChecks.contains(check.fingerprint)) {
          CompletableFuture<Void> end = runningChecks.putIfAbsent(check.fingerprint, ownEnd);
          if (end == null) {
            ownChecks.add(check);
          } else {
            awaitedChecks.add(check);
            awaitedEnds.add(end);
          }
        }
      }
      if (!runChecks(ownChecks, areValid)) {
        return false;
      }
    } finally {
      ownChecks.forEach(check -> runningChecks.remove(check.fingerprint));
      ownEnd.complete(null);
    }
    awaitedEnds.forEach(CompletableFuture::join);
    // Another thread can have stopped at an invalid item that is not among these.
    return runChecks(awaitedChecks, areValid);
  }

  /** Skips the checks that are known to be valid, and stops at the first failure. */
  private <T> boolean runChecks(List<Check<T>> checks, Predicate<List<T>> areValid) {
    List<Check<T>> unknown =
        checks.stream().filter(check -> !validChecks.contains(check.fingerprint)).toList();
    return StreamSupport.stream(
            Lists.partition(unknown, CHUNK_SIZE).spliterator(), unknown.size() > CHUNK_SIZE)
        .allMatch(
            chunk -> {
              boolean isValid = areValid.test(Lists.transform(chunk, Check::item));
              if (isValid) {
                chunk.forEach(check -> validChecks.add(check.fingerprint));
              }
              return isValid;
            });
  }
}
