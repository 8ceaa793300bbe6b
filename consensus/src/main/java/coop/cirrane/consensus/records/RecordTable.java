package coop.cirrane.consensus.records;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import coop.cirrane.consensus.protocol.SubmittedRecord;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A pool's records in the order of their arrival, within limits on their memory. Each copy counts
 * against its sender, so no node can displace a record by sending others in its signer's name.
 */
final class RecordTable {
  /** What a sender may forward of one signer, and in total whatever other senders use. */
  private static final int RESERVED_FORWARDED_BYTES = 32 << 10;

  private static final int MAX_FORWARDED_BYTES_PER_SENDER = 1 << 20;
  private static final int MAX_FORWARDED_BYTES = 16 << 20;

  private final int nodeCount;
  private final Map<PooledRecord.Key, PooledRecord> recordsByKey = new LinkedHashMap<>();
  private final Multiset<Integer> byteCountsByRoute = HashMultiset.create();
  private final Multiset<Integer> forwardedByteCountsBySender = HashMultiset.create();

  RecordTable(int nodeCount) {
    this.nodeCount = nodeCount;
  }

  Collection<PooledRecord> getRecords() {
    return Collections.unmodifiableCollection(recordsByKey.values());
  }

  /** Returns {@code pooled} or the sender's earlier copy of it, or null beyond a limit. */
  @Nullable PooledRecord addRecord(PooledRecord pooled) {
    PooledRecord held = recordsByKey.get(pooled.key);
    if (held != null || !hasCapacity(pooled)) {
      return held;
    }
    recordsByKey.put(pooled.key, pooled);
    int byteCount = pooled.submitted.estimateMemoryBytes();
    byteCountsByRoute.add(getRoute(pooled), byteCount);
    forwardedByteCountsBySender.add(pooled.senderIndex, pooled.isRelayed() ? byteCount : 0);
    return pooled;
  }

  private boolean hasCapacity(PooledRecord pooled) {
    int routeByteCount = byteCountsByRoute.count(getRoute(pooled));
    if (!pooled.isRelayed()) {
      return routeByteCount < SubmittedRecord.MAX_BYTES_PER_SIGNER;
    }
    int senderLimit =
        forwardedByteCountsBySender.size() < MAX_FORWARDED_BYTES
            ? MAX_FORWARDED_BYTES_PER_SENDER
            : RESERVED_FORWARDED_BYTES;
    return routeByteCount < RESERVED_FORWARDED_BYTES
        && forwardedByteCountsBySender.count(pooled.senderIndex) < senderLimit;
  }

  void removeRecord(PooledRecord pooled) {
    if (recordsByKey.remove(pooled.key, pooled)) {
      int byteCount = pooled.submitted.estimateMemoryBytes();
      byteCountsByRoute.remove(getRoute(pooled), byteCount);
      forwardedByteCountsBySender.remove(pooled.senderIndex, pooled.isRelayed() ? byteCount : 0);
    }
  }

  void removeRecords(Predicate<PooledRecord> isRemoved) {
    recordsByKey.values().stream().filter(isRemoved).toList().forEach(this::removeRecord);
  }

  /** Returns a number for the pair of the record's sender and signer. */
  int getRoute(PooledRecord pooled) {
    return pooled.senderIndex * nodeCount + pooled.signerIndex;
  }
}
