package coop.cirrane.core.receipt;

import static java.util.Objects.requireNonNull;

import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import com.google.common.util.concurrent.Futures;
import coop.cirrane.core.Limits;
import coop.cirrane.core.ballot.BallotRecord;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.epoch.Epoch;
import coop.cirrane.core.epoch.EpochId;
import coop.cirrane.crypto.SignatureScheme;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;

/**
 * Remembers the valid ballot records of recent batches. Threads that verify the same records share
 * the checks: each runs those that no thread has started, and then waits for the others.
 */
final class BallotSignatureCache {
  private static final int MAX_BATCH_COUNT = 128;
  private static final int MAX_RECORDS_PER_BATCH = 2 * Limits.MAX_NODE_COUNT;

  private final SignatureScheme scheme;
  private final LoadingCache<BatchKey, Map<BallotRecord, FutureTask<Boolean>>> checksByBatch =
      CacheBuilder.newBuilder()
          .concurrencyLevel(1)
          .maximumSize(MAX_BATCH_COUNT)
          .build(CacheLoader.from(() -> new ConcurrentHashMap<>()));

  /** Together with a record, this is all that the record's signature covers. */
  private record BatchKey(EpochId epochId, Digest openingHash) {}

  BallotSignatureCache(SignatureScheme scheme) {
    this.scheme = scheme;
  }

  boolean verifyAll(Epoch epoch, Digest openingHash, List<BallotRecord> records) {
    Map<BallotRecord, FutureTask<Boolean>> checks =
        checksByBatch.getUnchecked(new BatchKey(epoch.id(), openingHash));
    if (checks.size() > MAX_RECORDS_PER_BATCH) {
      checks.clear();
    }
    List<FutureTask<Boolean>> results = new ArrayList<>(records.size());
    for (BallotRecord record : records) {
      FutureTask<Boolean> check = checks.get(record);
      if (check == null) {
        check =
            checks.computeIfAbsent(
                record, _ -> new FutureTask<>(() -> record.verify(scheme, epoch, openingHash)));
        check.run(); // Returns at once if another thread has started it.
      }
      if (check.isDone() && !awaitResult(check)) {
        return false;
      }
      results.add(check);
    }
    return results.stream().allMatch(BallotSignatureCache::awaitResult);
  }

  private static boolean awaitResult(Future<Boolean> check) {
    return requireNonNull(Futures.getUnchecked(check));
  }
}
