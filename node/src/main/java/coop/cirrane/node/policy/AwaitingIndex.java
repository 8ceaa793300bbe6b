package coop.cirrane.node.policy;

import com.google.common.base.Ascii;
import com.google.common.collect.Lists;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.node.policy.AwaitingBatch.State;
import coop.cirrane.node.policy.rules.Action;
import coop.cirrane.node.policy.rules.LedgerView;
import coop.cirrane.node.policy.rules.Verdict;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.TreeMap;
import java.util.function.LongSupplier;
import java.util.function.Predicate;

/**
 * The ballots that the rules have deferred, in the order of the chain. It is rebuilt after a
 * restart. An operation costs in proportion to the positions that it names or returns.
 */
final class AwaitingIndex {
  /** How long a batch without open positions stays, for late ballots. */
  static final long LATE_RETENTION_MS = 60_000;

  /** Bounds the batches that are kept longer, by their positions. */
  static final int MAX_RETAINED_POSITION_COUNT = 262_144;

  /** What a retained batch counts at least. */
  private static final int MIN_RETAINED_SIZE = 64;

  /** A failed rule's message can quote a proposal, so the reasons need a bound. */
  private static final int MAX_REASON_COUNT = 2_048;

  private static final int MAX_REASON_LENGTH = 400;
  private static final String UNKNOWN_REASON = "not stored; policy test shows it";

  private final NavigableMap<Long, AwaitingBatch> openBatches = new TreeMap<>();
  private final Map<Digest, AwaitingBatch> batchesByHash = new HashMap<>();

  /** The removal times of the batches without open positions, earliest first. */
  private final SequencedMap<AwaitingBatch, Long> closedBatches = new LinkedHashMap<>();

  private final int[] openCounts = new int[State.values().length];
  private final List<String> reasons = Lists.newArrayList(UNKNOWN_REASON);
  private final Map<String, Integer> reasonIndexes = new HashMap<>();
  private final LongSupplier clockMs;
  private int retainedPositionCount;

  /** The outcomes of the entries below this index are in {@link AwaitingBatch#decidedPositions}. */
  private long knownLedgerSize;

  /** An open position, as the operator sees it. */
  record Item(BallotCursor cursor, State state, String reason) {}

  AwaitingIndex(LongSupplier clockMs) {
    this.clockMs = clockMs;
  }

  /**
   * Adds a batch with the positions that await the rules. A known batch keeps its states, since a
   * choice on a blank position may be on its way to the replica. Returns whether the batch is new.
   */
  boolean addBatch(AwaitingBatch candidate, BitSet positions) {
    AwaitingBatch known = batchesByHash.putIfAbsent(candidate.openingHash, candidate);
    AwaitingBatch batch = known == null ? candidate : known;
    candidate.decidedPositions.stream().forEach(position -> markDecided(batch, position));
    if (known == null) {
      positions.stream().forEach(position -> setState(batch, position, State.RULES));
      batch.wasDecidedWhenAdded = batch.openCount == 0;
    }
    return known == null;
  }

  Optional<AwaitingBatch> findBatch(Digest openingHash) {
    return Optional.ofNullable(batchesByHash.get(openingHash));
  }

  /** Returns the first batch with an open position above {@code height}. */
  Optional<AwaitingBatch> findOpenBatchAfter(long height) {
    return Optional.ofNullable(openBatches.higherEntry(height)).map(Map.Entry::getValue);
  }

  List<AwaitingBatch> listClosedBatches() {
    return List.copyOf(closedBatches.keySet());
  }

  long getLastOpenHeight() {
    return openBatches.isEmpty() ? 0 : openBatches.lastKey();
  }

  void defer(AwaitingBatch batch, int position, Verdict verdict) {
    setState(batch, position, verdict.action() == Action.WEBHOOK ? State.WEBHOOK : State.OPERATOR);
    batch.reasonIndexes[position] = (char) storeReason(verdict.reason());
  }

  private int storeReason(String fullReason) {
    String reason = Ascii.truncate(fullReason, MAX_REASON_LENGTH, "...");
    Integer index = reasonIndexes.get(reason);
    if (index == null && reasons.size() < MAX_REASON_COUNT) {
      index = reasons.size();
      reasons.add(reason);
      reasonIndexes.put(reason, index);
    }
    return index == null ? 0 : index;
  }

  void setState(AwaitingBatch batch, int position, State state) {
    countPosition(batch, position, -1);
    batch.states[position] = (byte) state.ordinal();
    countPosition(batch, position, 1);
    updateMembership(batch);
  }

  void markDecided(AwaitingBatch batch, int position) {
    countPosition(batch, position, -1);
    batch.decidedPositions.set(position);
    countPosition(batch, position, 1);
    updateMembership(batch);
  }

  private void countPosition(AwaitingBatch batch, int position, int increment) {
    if (batch.isOpenAndAwaiting(position)) {
      batch.openCount += increment;
      openCounts[batch.states[position]] += increment;
    }
  }

  private void updateMembership(AwaitingBatch batch) {
    if (batch.isRemoved || (batch.isListed && batch.openCount > 0)) {
      return;
    }
    batch.isListed = batch.openCount > 0;
    if (batch.isListed) {
      closedBatches.remove(batch);
      openBatches.put(batch.height, batch);
    } else if (!closedBatches.containsKey(batch)) {
      openBatches.remove(batch.height);
      batch.closedMs = clockMs.getAsLong();
      closedBatches.put(batch, batch.closedMs + LATE_RETENTION_MS);
    }
  }

  void onLedgerSize(long ledgerSize) {
    knownLedgerSize = Math.max(knownLedgerSize, ledgerSize);
  }

  /** Returns the view by which the rules and the webhook judge the proposal at {@code position}. */
  LedgerView createView(
      LedgerViews.FinalView ledger, AwaitingBatch batch, int position, SignedProposal proposal) {
    return new LedgerViews.DeferredView(ledger, batch, position, proposal, knownLedgerSize);
  }

  /**
   * Forgets the batches that have had no open position for {@link #LATE_RETENTION_MS}. It keeps
   * those that match {@code needsChoice} for another such interval, while there is space.
   */
  void removeClosedBatches(Predicate<AwaitingBatch> needsChoice) {
    long nowMs = clockMs.getAsLong();
    while (!closedBatches.isEmpty() && closedBatches.firstEntry().getValue() <= nowMs) {
      AwaitingBatch batch = closedBatches.pollFirstEntry().getKey();
      int size = Math.max(batch.size(), MIN_RETAINED_SIZE);
      retainedPositionCount -= batch.isRetained ? size : 0;
      batch.isRetained =
          retainedPositionCount + size <= MAX_RETAINED_POSITION_COUNT && needsChoice.test(batch);
      if (batch.isRetained) {
        retainedPositionCount += size;
        closedBatches.put(batch, nowMs + LATE_RETENTION_MS);
      } else {
        batch.isRemoved = true;
        batchesByHash.remove(batch.openingHash);
      }
    }
    if (batchesByHash.isEmpty() && !reasonIndexes.isEmpty()) {
      reasons.subList(1, reasons.size()).clear();
      reasonIndexes.clear();
    }
  }

  int countOpen(State state) {
    return openCounts[state.ordinal()];
  }

  int countOpen() {
    return Arrays.stream(openCounts).sum();
  }

  /**
   * Returns up to {@code limit} open positions that follow {@code after} and {@code offset} more.
   */
  List<Item> listOpen(BallotCursor after, int offset, int limit) {
    List<Item> items = new ArrayList<>();
    int skipCount = offset;
    for (AwaitingBatch batch : openBatches.tailMap(after.height(), true).values()) {
      boolean isPartial = batch.height == after.height();
      if (!isPartial && skipCount >= batch.openCount) {
        skipCount -= batch.openCount;
        continue;
      }
      for (int position = isPartial ? after.position() + 1 : 0;
          position < batch.size();
          position++) {
        if (!batch.isOpenAndAwaiting(position)) {
          continue;
        }
        if (skipCount > 0) {
          skipCount--;
          continue;
        }
        items.add(
            new Item(
                new BallotCursor(batch.height, position),
                batch.getState(position),
                reasons.get(batch.reasonIndexes[position])));
        if (items.size() == limit) {
          return items;
        }
      }
    }
    return items;
  }
}
