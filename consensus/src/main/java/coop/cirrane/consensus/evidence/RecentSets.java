package coop.cirrane.consensus.evidence;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.MultimapBuilder;
import coop.cirrane.consensus.host.EpochContext;
import coop.cirrane.consensus.protocol.SharedSet;
import coop.cirrane.core.ballot.BallotSet;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.ledger.Batch;
import coop.cirrane.ledger.ExecutedBlock;
import java.util.Collection;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.ObjIntConsumer;
import java.util.function.Predicate;

/**
 * Keeps newly arrived sets of many leaves as they are. A block records nearly all of them within a
 * second, and then they never need the index by batch of {@link BallotClaims}, which would cost a
 * leader microseconds for each of 120,000 leaves a second. No set is dropped uncompared.
 */
final class RecentSets {
  private static final long MAX_AGE_MS = 1_000;
  private static final int MAX_BYTES_PER_SIGNER = 32 << 10;

  private record Arrival(BallotSet set, int senderIndex, int byteCount, long timeMs) {}

  private final EpochContext context;
  private final ObjIntConsumer<SharedSet> holdSet;
  private final ListMultimap<Integer, Arrival> arrivalsBySigner =
      MultimapBuilder.linkedHashKeys().arrayListValues().build();

  /**
   * {@code holdSet} takes, with its sender, each set that no block has recorded without
   * contradiction in time.
   */
  RecentSets(EpochContext context, ObjIntConsumer<SharedSet> holdSet) {
    this.context = context;
    this.holdSet = holdSet;
  }

  void addSet(SharedSet shared, int senderIndex) {
    BallotSet set = shared.set();
    if (set.leaves().size() <= SharedSet.MAX_SHARE_COUNT
        || set.signerIndex() >= context.getNodeCount()) {
      holdSet.accept(shared, senderIndex);
      return;
    }
    List<Arrival> arrivals = arrivalsBySigner.get(set.signerIndex());
    if (arrivals.stream()
        .noneMatch(arrival -> arrival.senderIndex == senderIndex && isSame(arrival.set, set))) {
      arrivals.add(
          new Arrival(set, senderIndex, SharedSet.estimateByteCount(set), context.getNowMs()));
    }
    while (arrivals.stream().mapToInt(Arrival::byteCount).sum() > MAX_BYTES_PER_SIGNER) {
      Arrival oldest = arrivals.removeFirst();
      holdSet.accept(new SharedSet(oldest.set), oldest.senderIndex);
    }
  }

  private static boolean isSame(BallotSet first, BallotSet second) {
    return first.signature().equals(second.signature()) && first.equals(second);
  }

  void onCommitted(ExecutedBlock executed) {
    Map<Digest, Optional<Batch>> batches = new HashMap<>();
    for (BallotSet set : executed.block().getBody().ballotSets()) {
      if (!executed.block().header().closesEpoch()
          && arrivalsBySigner.containsKey(set.signerIndex())
          && set.leaves().stream()
              .allMatch(
                  leaf ->
                      batches
                          .computeIfAbsent(leaf.openingHash(), executed.state()::findBatch)
                          .filter(
                              batch ->
                                  leaf.choices()
                                      .isPartOf(batch.getRecordedChoices(set.signerIndex())))
                          .isPresent())) {
        arrivalsBySigner.get(set.signerIndex()).removeIf(arrival -> isSame(arrival.set, set));
      }
    }
  }

  void passOnOldSets() {
    long cutoffMs = context.getNowMs() - MAX_AGE_MS;
    passOnSets(arrivalsBySigner.values(), arrival -> arrival.timeMs <= cutoffMs);
  }

  void passOnAllSets() {
    passOnSets(arrivalsBySigner.values(), _ -> true);
  }

  void passOnSetsOf(int signerIndex) {
    passOnSets(arrivalsBySigner.get(signerIndex), _ -> true);
  }

  private void passOnSets(Collection<Arrival> arrivals, Predicate<Arrival> isDue) {
    for (Iterator<Arrival> iterator = arrivals.iterator(); iterator.hasNext(); ) {
      Arrival arrival = iterator.next();
      if (isDue.test(arrival)) {
        iterator.remove();
        holdSet.accept(new SharedSet(arrival.set), arrival.senderIndex);
      }
    }
  }
}
