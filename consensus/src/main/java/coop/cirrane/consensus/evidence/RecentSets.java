package coop.cirrane.consensus.evidence;

import coop.cirrane.consensus.host.EpochContext;
import coop.cirrane.consensus.host.ReplicaContext;
import coop.cirrane.consensus.host.Tuning;
import coop.cirrane.consensus.protocol.SharedSet;
import coop.cirrane.core.ballot.BallotLeaf;
import coop.cirrane.core.ballot.BallotRecord;
import coop.cirrane.core.ballot.BallotSet;
import coop.cirrane.core.ballot.BatchBallots;
import coop.cirrane.core.ballot.SparseChoices;
import coop.cirrane.core.block.BlockBody;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * Keeps newly arrived sets as they are. A final block holds nearly all of them within a second,
 * whole or through aggregates, and then every conflict with them shows in the chain. Only the
 * others need the index and the log of {@link BallotClaims}, which cost microseconds for each leaf.
 */
final class RecentSets {
  /** The wait in an idle cluster. In a busy one it is longer, so that late blocks add no work. */
  private static final long IDLE_AGE_MS = 1_000;

  private static final int MAX_BYTES_PER_SIGNER = 32 << 10;

  private static final class Arrival {
    final SharedSet shared;
    final List<Integer> senderIndexes = new ArrayList<>(2);
    final int byteCount;
    final long timeMs;

    /** One bit per leaf that a final aggregate holds. */
    int aggregatedLeaves;

    Arrival(SharedSet shared, int senderIndex, long timeMs) {
      this.shared = shared;
      senderIndexes.add(senderIndex);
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
  private final BallotClaims claims;
  private final List<List<Arrival>> arrivalsBySigner;

  private long lastCommitMs = ReplicaContext.NEVER_MS;

  /** Most nodes receive no set for minutes. */
  private boolean isEmpty = true;

  RecentSets(EpochContext context, BallotClaims claims) {
    this.context = context;
    this.claims = claims;
    arrivalsBySigner =
        Stream.<List<Arrival>>generate(ArrayList::new).limit(context.getNodeCount()).toList();
  }

  void addSet(SharedSet received, int senderIndex) {
    if (received.set().signerIndex() >= arrivalsBySigner.size()) {
      return;
    }
    List<Arrival> arrivals = arrivalsBySigner.get(received.set().signerIndex());
    Arrival arrival = new Arrival(received, senderIndex, context.getNowMs());
    int byteCount = arrival.byteCount;
    boolean hasRival = false;
    for (Arrival earlier : arrivals) {
      if (earlier.senderIndexes.size() == 1
          && earlier.shared.hasSameSet(received)
          && earlier.shared.shares().equals(received.shares())) {
        earlier.senderIndexes.add(senderIndex); // Usually the second relay.
        return;
      }
      hasRival |= mayConflict(earlier.shared.set(), received.set());
      byteCount += earlier.byteCount;
    }
    arrivals.add(arrival);
    isEmpty = false;
    while (byteCount > (hasRival ? 0 : MAX_BYTES_PER_SIGNER)) {
      byteCount -= arrivals.getFirst().byteCount;
      passOnSet(arrivals.removeFirst());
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
          && HeldBallots.toVector(leaf.choices())
              .conflictsWith(HeldBallots.toVector(earlier.getChoices(leafIndex)))) {
        return true;
      }
    }
    return false;
  }

  void onCommitted(BlockBody body) {
    lastCommitMs = context.getNowMs();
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
    long busyAgeMs = Tuning.CLAIM_FORWARD_DELAY_MS;
    passOnSets(
        context.getNowMs()
            - (context.getNowMs() - lastCommitMs < busyAgeMs ? busyAgeMs : IDLE_AGE_MS));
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

  private void passOnSet(Arrival arrival) {
    arrival.senderIndexes.forEach(
        sender ->
            claims.addBallots(
                arrival.shared, sender, BallotClaims.Source.SIGNER_OR_RELAY, arrival.timeMs));
  }

  void passOnSetsOf(int signerIndex) {
    if (signerIndex >= 0 && signerIndex < arrivalsBySigner.size()) {
      passOnSets(arrivalsBySigner.get(signerIndex), Long.MAX_VALUE);
    }
  }

  private void passOnSets(List<Arrival> arrivals, long cutoffMs) {
    while (!arrivals.isEmpty() && arrivals.getFirst().timeMs <= cutoffMs) {
      passOnSet(arrivals.removeFirst());
    }
  }
}
