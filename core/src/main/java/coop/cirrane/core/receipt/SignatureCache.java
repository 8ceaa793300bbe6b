package coop.cirrane.core.receipt;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Suppliers;
import com.google.common.util.concurrent.Futures;
import coop.cirrane.core.codec.ByteWriter;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.receipt.FingerprintSet.Fingerprint;
import java.security.SecureRandom;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.StreamSupport;

/**
 * Remembers valid ballot signatures. Threads that verify the same ballots share the work: each runs
 * the checks that no thread has started, and then waits for the others.
 */
final class SignatureCache {
  /**
   * 100 s of the sets of 600 nodes at their highest rate, in at most 32 MB. A receipt whose sets
   * are forgotten costs 500 checks, and thousands of old ones are due when paused nodes return.
   */
  private static final int MIN_REMEMBERED_COUNT = 1 << 19;

  /** So many checks take over a millisecond, and use the common pool too. */
  private static final int MIN_PARALLEL_COUNT = 32;

  private final FingerprintSet validChecks = new FingerprintSet(MIN_REMEMBERED_COUNT);
  private final Map<Fingerprint, FutureTask<Boolean>> sharedChecks = new ConcurrentHashMap<>();

  /** Secret, so that nobody can search for two checks with one fingerprint. */
  private final Supplier<byte[]> salt = Suppliers.memoize(SignatureCache::createSalt);

  private static byte[] createSalt() {
    byte[] bytes = new byte[Digest.LENGTH];
    new SecureRandom().nextBytes(bytes);
    return bytes;
  }

  /**
   * Returns whether {@code isValid} holds for all items.
   *
   * @param writeInputs writes all that the result for an item depends on, starting with a hash that
   *     names the kind of signature and the keys
   */
  <T> boolean verifyAll(
      List<T> items, BiConsumer<T, ByteWriter> writeInputs, Predicate<T> isValid) {
    ByteWriter buffer = new ByteWriter();
    Map<Fingerprint, FutureTask<Boolean>> checks = new LinkedHashMap<>();
    try {
      for (T item : items) {
        writeInputs.accept(item, buffer.clear().writeFixed(salt.get()));
        Digest hash = buffer.toDigest();
        Fingerprint fingerprint = new Fingerprint(hash.word0(), hash.word1());
        if (!validChecks.contains(fingerprint)) {
          checks.put(
              fingerprint,
              sharedChecks.computeIfAbsent(
                  fingerprint, _ -> createCheck(fingerprint, () -> isValid.test(item))));
        }
      }
      return runChecks(List.copyOf(checks.values()));
    } finally {
      checks.forEach(sharedChecks::remove);
    }
  }

  private FutureTask<Boolean> createCheck(Fingerprint fingerprint, BooleanSupplier check) {
    return new FutureTask<>(
        () -> {
          if (validChecks.contains(fingerprint)) {
            return true;
          }
          boolean isValid = check.getAsBoolean();
          if (isValid) {
            validChecks.add(fingerprint);
          }
          return isValid;
        });
  }

  /** Stops at the first failure. */
  private static boolean runChecks(List<FutureTask<Boolean>> checks) {
    return StreamSupport.stream(checks.spliterator(), checks.size() >= MIN_PARALLEL_COUNT)
            .allMatch(
                check -> {
                  check.run(); // It returns at once if another thread has started the check.
                  return !check.isDone() || awaitResult(check);
                })
        && checks.stream().allMatch(SignatureCache::awaitResult);
  }

  private static boolean awaitResult(Future<Boolean> task) {
    return requireNonNull(Futures.getUnchecked(task));
  }
}
