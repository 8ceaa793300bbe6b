package coop.cirrane.consensus.evidence;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.SetMultimap;
import coop.cirrane.consensus.collect.PeerByteQuota;
import coop.cirrane.consensus.protocol.SubmittedRecord;
import coop.cirrane.core.range.RangeRecord;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The records of other voters that no final block is known to hold, in memory and in the log. Each
 * copy counts against its sender, so no node can displace what another has delivered. A leader in a
 * backlog holds tens of thousands, so no arrival, commit or check visits more than it needs.
 */
final class HeldRecords {
  /** What a sender may have relayed of one signer. */
  private static final int MAX_RELAYED_BYTES = 32 << 10;

  /** What stays of a sender's records that are compared and forwarded. The oldest are dropped. */
  private static final int MAX_FINISHED_BYTES = 8 << 10;

  private static final Comparator<HeldRecord> DUE_ORDER =
      Comparator.<HeldRecord>comparingLong(held -> held.dueMs)
          .thenComparingLong(held -> held.sequence);

  /**
   * One voter's records from one sender. Its quota bounds their hash collisions. An empty route
   * stays until {@link #removeEmptyRoutes}, since the voter's next record usually follows within a
   * block.
   */
  static final class Route {
    private final Map<RangeRecord, HeldRecord> records = new LinkedHashMap<>();

    /** Omits the finished records. */
    private int byteCount;
  }

  private final SignatureLog log;
  private final Map<Integer, Map<String, Route>> routesByVoter = new HashMap<>();

  /** By {@link #createKey}. A collision adds a comparison. */
  private final ListMultimap<Long, HeldRecord> recordsByMessage = ArrayListMultimap.create(16, 1);

  /** The records whose comparison has started, which a conflicting ballot must restart. */
  private final SetMultimap<Integer, HeldRecord> comparedByVoter = LinkedHashMultimap.create();

  private final Map<String, NavigableSet<HeldRecord>> queuesBySender = new LinkedHashMap<>();
  private final Map<String, Deque<HeldRecord>> finishedBySender = new HashMap<>();
  private final PeerByteQuota ownQuota =
      new PeerByteQuota(32 << 10, SubmittedRecord.MAX_BYTES_PER_SIGNER, 16 << 20);
  private final PeerByteQuota relayQuota = new PeerByteQuota(32 << 10, 256 << 10, 16 << 20);
  private long byteCount;

  /** The records that this node has sent to the leaders, and that could count at the last check. */
  final Set<HeldRecord> forwardedRecords = new LinkedHashSet<>();

  HeldRecords(SignatureLog log) {
    this.log = log;
  }

  long getByteCount() {
    return byteCount;
  }

  Stream<HeldRecord> streamRecords() {
    return queuesBySender.values().stream().flatMap(Collection::stream);
  }

  List<HeldRecord> listRecords(int voterNumber) {
    return routesByVoter.getOrDefault(voterNumber, Map.of()).values().stream()
        .flatMap(route -> route.records.values().stream())
        .toList();
  }

  static int hashMessage(RangeRecord record) {
    return 31 * record.choices().hashCode() + record.anchor().hashCode();
  }

  private static long createKey(int voterNumber, int messageHash) {
    return (long) voterNumber << Integer.SIZE | Integer.toUnsignedLong(messageHash);
  }

  /** Returns a voter's records whose {@link #hashMessage} is {@code messageHash}. */
  List<HeldRecord> listCandidates(int voterNumber, int messageHash) {
    long key = createKey(voterNumber, messageHash);
    return recordsByMessage.containsKey(key) ? List.copyOf(recordsByMessage.get(key)) : List.of();
  }

  Collection<HeldRecord> getComparedRecords(int voterNumber) {
    return comparedByVoter.containsKey(voterNumber) ? comparedByVoter.get(voterNumber) : Set.of();
  }

  void markCompared(HeldRecord held) {
    comparedByVoter.put(held.voterNumber, held);
  }

  /** Returns the queues, in the order of due times, of the senders that have a due record. */
  List<NavigableSet<HeldRecord>> listDueQueues(long nowMs) {
    queuesBySender.values().removeIf(Set::isEmpty);
    return queuesBySender.values().stream()
        .filter(queue -> queue.first().dueMs <= nowMs)
        .sorted(Comparator.comparing(NavigableSet::first, DUE_ORDER))
        .toList();
  }

  void setDueMs(HeldRecord held, long dueMs) {
    if (!held.isReleased) {
      NavigableSet<HeldRecord> queue = getQueue(held);
      queue.remove(held);
      held.dueMs = dueMs;
      queue.add(held);
    }
  }

  private NavigableSet<HeldRecord> getQueue(HeldRecord held) {
    return queuesBySender.computeIfAbsent(held.senderId, _ -> new TreeSet<>(DUE_ORDER));
  }

  private @Nullable Route findRoute(HeldRecord held) {
    return routesByVoter.getOrDefault(held.voterNumber, Map.of()).get(held.senderId);
  }

  /** Compares whole records, since an unverified one may carry the signature of a valid one. */
  boolean containsCopy(HeldRecord added) {
    Route route = findRoute(added);
    return route != null && route.records.containsKey(added.record);
  }

  /** Returns the unfinished records with the signer and sender of {@code added}, oldest first. */
  List<HeldRecord> listRoute(HeldRecord added) {
    return Stream.ofNullable(findRoute(added))
        .flatMap(route -> route.records.values().stream())
        .filter(held -> !held.isFinished)
        .toList();
  }

  /** Returns whether the signer's records from that sender leave no capacity for {@code added}. */
  boolean isRouteFull(HeldRecord added) {
    Route route = findRoute(added);
    return route != null && isFull(route, added);
  }

  private static boolean isFull(Route route, HeldRecord added) {
    return added.isOwn
        ? route.byteCount + added.estimateByteCount() > SubmittedRecord.MAX_BYTES_PER_SIGNER
        : route.byteCount >= MAX_RELAYED_BYTES;
  }

  /** Returns false, and changes nothing, for a copy or for a record that exceeds a quota. */
  boolean tryAddRecord(HeldRecord added) {
    int addedByteCount = added.estimateByteCount();
    Route route = findRoute(added);
    if ((route != null && (isFull(route, added) || route.records.containsKey(added.record)))
        || !getQuota(added).tryAcquire(added.senderId, addedByteCount)) {
      return false;
    }
    if (route == null) {
      route = new Route();
      routesByVoter
          .computeIfAbsent(added.voterNumber, _ -> new LinkedHashMap<>())
          .put(added.senderId, route);
    }
    added.route = route;
    route.records.put(added.record, added);
    route.byteCount += addedByteCount;
    byteCount += addedByteCount;
    added.messageHash = hashMessage(added.record);
    recordsByMessage.put(createKey(added.voterNumber, added.messageHash), added);
    getQueue(added).add(added);
    if (!added.isLogged) {
      log.addRecord(added);
    }
    return true;
  }

  private PeerByteQuota getQuota(HeldRecord held) {
    return held.isOwn ? ownQuota : relayQuota;
  }

  private void releaseQuota(HeldRecord held) {
    getQuota(held).releaseBytes(held.senderId, held.estimateByteCount());
    requireNonNull(held.route).byteCount -= held.estimateByteCount();
  }

  /** Takes a record that needs no further work until a conflicting one appears. */
  void markFinished(HeldRecord held) {
    if (held.isFinished || held.isReleased) {
      return;
    }
    releaseQuota(held);
    markCompared(held);
    held.isFinished = true;
    Deque<HeldRecord> finished =
        finishedBySender.computeIfAbsent(held.senderId, _ -> new ArrayDeque<>());
    finished.add(held);
    if (held.nextNumber < 0) {
      log.addRecord(held);
    }
    while (finished.stream().mapToInt(HeldRecord::estimateByteCount).sum() > MAX_FINISHED_BYTES) {
      releaseRecord(finished.getFirst());
    }
  }

  /** Does nothing for a record that has been released, or was never added. */
  void releaseRecord(HeldRecord held) {
    held.isReleased = true;
    if (held.route == null) {
      return;
    }
    held.route.records.remove(held.record);
    if (held.isFinished) {
      requireNonNull(finishedBySender.get(held.senderId)).remove(held);
    } else {
      releaseQuota(held);
    }
    held.route = null;
    byteCount -= held.estimateByteCount();
    recordsByMessage.remove(createKey(held.voterNumber, held.messageHash), held);
    comparedByVoter.remove(held.voterNumber, held);
    forwardedRecords.remove(held);
    getQueue(held).remove(held);
    log.removeRecord(held);
  }

  void removeEmptyRoutes() {
    for (Map<String, Route> routes : routesByVoter.values()) {
      routes.values().removeIf(route -> route.records.isEmpty());
    }
    routesByVoter.values().removeIf(Map::isEmpty);
  }
}
