package coop.cirrane.consensus.evidence;

import coop.cirrane.consensus.host.EpochContext;
import coop.cirrane.consensus.protocol.SharedSet;
import coop.cirrane.core.ballot.BallotLeaf;
import coop.cirrane.core.ballot.BallotRecord;
import coop.cirrane.core.ballot.BallotSet;
import coop.cirrane.core.ballot.BatchBallots;
import coop.cirrane.core.ballot.SparseChoices;
import coop.cirrane.core.block.BlockBody;
import java.util.ArrayList;
import java.util.List;
import java.util.function.ObjIntConsumer;
import java.util.stream.Stream;

/**
 * Keeps newly arrived sets as they are. A final block holds nearly all of them within a second,
 * whole or through aggregates, and then every conflict with them shows in the chain. Only the
 * others need the index and the log of {@link BallotClaims}, which cost microseconds for each leaf.
 */
final class RecentSets {
  private static final long MAX_AGE_MS = 1_000;
  private static final int MAX_BYTES_PER_SIGNER = 32 << 10;

  private static final class Arrival {
    final SharedSet shared;
    final int senderIndex;
    final int byteCount;
    final long timeMs;

    /** One bit per leaf that a final aggregate holds. */
    int aggregatedLeaves;

    Arrival(SharedSet shared, int senderIndex, long timeMs) {
      this.shared = shared;
      this.senderIndex = senderIndex;
      this.timeMs = timeMs;
      byteCount = shared.estimateByteCount();
    }

    /** Notes an aggregate of the signer, and returns whether aggregates now hold all leaves. */
    boolean addAggregate(BallotLeaf recorded) {
      List<BallotLeaf> leaves = shared.set().leaves();
      int leafIndex =
          shared.shares().isEmpty() ? -1 : shared.set().findLeafIndex(recorded.openingHash());
      if (leafIndex >= 0 && leaves.get(leafIndex).equals(recorded)) {
        aggregatedLeaves |= 1 << leafIndex;
      }
      return Integer.bitCount(aggregatedLeaves) == leaves.size();
    }
  }

  private final EpochContext context;
  private final ObjIntConsumer<SharedSet> holdSet;
  private final List<List<Arrival>> arrivalsBySigner;

  /** Most nodes receive no set for minutes. */
  private boolean isEmpty = true;

  /** {@code holdSet} takes, with its sender, each set that no block has recorded in time. */
  RecentSets(EpochContext context, ObjIntConsumer<SharedSet> holdSet) {
    this.context = context;
    this.holdSet = holdSet;
    arrivalsBySigner =
        Stream.<List<Arrival>>generate(ArrayList::new).limit(context.getNodeCount()).toList();
  }

  void addSet(SharedSet received, int senderIndex) {
    if (received.set().signerIndex() >= arrivalsBySigner.size()) {
      return;
    }
    List<Arrival> arrivals = arrivalsBySigner.get(received.set().signerIndex());
    SharedSet shared = received;
    int byteCount = 0;
    boolean hasRival = false;
    for (Arrival earlier : arrivals) {
      if (earlier.shared.hasSameSet(received)
          && earlier.shared.shares().equals(received.shares())) {
        if (earlier.senderIndex == senderIndex) {
          return;
        }
        shared = earlier.shared; // The second relay's copy need not survive a collection.
      } else {
        hasRival |= mayConflict(earlier.shared.set(), received.set());
      }
      byteCount += earlier.byteCount;
    }
    arrivals.add(new Arrival(shared, senderIndex, context.getNowMs()));
    isEmpty = false;
    for (byteCount += arrivals.getLast().byteCount;
        byteCount > (hasRival ? 0 : MAX_BYTES_PER_SIGNER); ) {
      Arrival oldest = arrivals.removeFirst();
      byteCount -= oldest.byteCount;
      holdSet.accept(oldest.shared, oldest.senderIndex);
    }
  }

  /**
   * The large sets of deferred choices name the same batches all the time, so they are compared
   * later.
   */
  private static boolean mayConflict(BallotSet earlier, BallotSet later) {
    if (Math.max(earlier.leaves().size(), later.leaves().size()) > SharedSet.MAX_SHARE_COUNT) {
      return false;
    }
    for (BallotLeaf leaf : later.leaves()) {
      int leafIndex = earlier.findLeafIndex(leaf.openingHash());
      if (leafIndex >= 0
          && HeldBallots.toSheet(leaf)
              .conflictsWith(HeldBallots.toSheet(earlier.leaves().get(leafIndex)))) {
        return true;
      }
    }
    return false;
  }

  void onCommitted(BlockBody body) {
    if (isEmpty) {
      return;
    }
    for (BallotSet set : body.ballotSets()) {
      List<Arrival> arrivals = arrivalsBySigner.get(set.signerIndex());
      if (!arrivals.isEmpty()) {
        SharedSet recorded = new SharedSet(set);
        arrivals.removeIf(arrival -> arrival.shared.hasSameSet(recorded));
      }
    }
    for (BatchBallots batch : body.ballots()) {
      for (BallotRecord record : batch.records()) {
        BallotLeaf recorded =
            new BallotLeaf(batch.openingHash(), SparseChoices.of(record.choices()));
        record
            .attestation()
            .streamSigners()
            .forEach(
                signerIndex ->
                    arrivalsBySigner
                        .get(signerIndex)
                        .removeIf(arrival -> arrival.addAggregate(recorded)));
      }
    }
  }

  void passOnOldSets() {
    passOnSets(context.getNowMs() - MAX_AGE_MS);
  }

  void passOnAllSets() {
    passOnSets(Long.MAX_VALUE);
  }

  private void passOnSets(long cutoffMs) {
    if (!isEmpty) {
      arrivalsBySigner.forEach(arrivals -> passOnSets(arrivals, cutoffMs));
      isEmpty = arrivalsBySigner.stream().allMatch(List::isEmpty);
    }
  }

  void passOnSetsOf(int signerIndex) {
    if (signerIndex >= 0 && signerIndex < arrivalsBySigner.size()) {
      passOnSets(arrivalsBySigner.get(signerIndex), Long.MAX_VALUE);
    }
  }

  private void passOnSets(List<Arrival> arrivals, long cutoffMs) {
    while (!arrivals.isEmpty() && arrivals.getFirst().timeMs <= cutoffMs) {
      Arrival oldest = arrivals.removeFirst();
      holdSet.accept(oldest.shared, oldest.senderIndex);
    }
  }
}
