package coop.cirrane.consensus.evidence;

import coop.cirrane.consensus.host.EpochContext;
import coop.cirrane.consensus.host.ReplicaContext;
import coop.cirrane.consensus.host.Tuning;
import coop.cirrane.consensus.protocol.SharedSet;
import coop.cirrane.core.ballot.BallotSet;
import coop.cirrane.core.block.BlockBody;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.ledger.Batch;
import coop.cirrane.ledger.LedgerState;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.stream.Stream;

/**
 * Keeps newly arrived sets as they are. The chain counts nearly all their ballots within a second,
 * and then every conflict with them shows there. Only the others need the index of {@link
 * BallotClaims}, which cost microseconds for each leaf.
 */
final class RecentSets {
  /** The wait in an idle cluster. In a busy one it is longer, so that late blocks add no work. */
  private static final long IDLE_AGE_MS = 1_000;

  private static final int MAX_BYTES_PER_SIGNER = 32 << 10;

  /** The hash and the sizes spare a leader the cache misses of reading each set again. */
  private record Arrival(
      SharedSet shared,
      int senderIndex,
      int signatureHash,
      int byteCount,
      long firstLeafWord,
      long timeMs) {
    boolean holds(BallotSet set, int otherSignatureHash) {
      return signatureHash == otherSignatureHash && shared.set().equals(set);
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

  void addSet(SharedSet shared, int senderIndex, long nowMs) {
    BallotSet set = shared.set();
    if (set.signerIndex() >= arrivalsBySigner.size()) {
      return;
    }
    List<Arrival> arrivals = arrivalsBySigner.get(set.signerIndex());
    Arrival arrival =
        new Arrival(
            shared,
            senderIndex,
            set.signature().hashCode(),
            shared.estimateByteCount(),
            set.getOpeningHash(0).word0(),
            nowMs);
    int byteCount = arrival.byteCount;
    boolean hasRival = false;
    for (Arrival earlier : arrivals) {
      if (earlier.senderIndex == senderIndex
          && earlier.holds(set, arrival.signatureHash)
          && earlier.shared.equals(shared)) {
        return;
      }
      // A conflict on the first leaves is proved at once, and any other when the sets are passed
      // on.
      hasRival |=
          earlier.firstLeafWord == arrival.firstLeafWord
              && HeldBallots.toVector(set.getChoices(0))
                  .conflictsWith(HeldBallots.toVector(earlier.shared.set().getChoices(0)));
      byteCount += earlier.byteCount;
    }
    arrivals.add(arrival);
    isEmpty = false;
    while (byteCount > (hasRival ? 0 : MAX_BYTES_PER_SIGNER)) {
      byteCount -= arrivals.getFirst().byteCount;
      passOnSet(arrivals.removeFirst());
    }
  }

  void onCommitted(BlockBody body) {
    lastCommitMs = context.getNowMs();
    if (isEmpty) {
      return;
    }
    for (BallotSet set : body.ballotSets()) {
      List<Arrival> arrivals = arrivalsBySigner.get(set.signerIndex());
      if (!arrivals.isEmpty()) {
        int signatureHash = set.signature().hashCode();
        arrivals.removeIf(arrival -> arrival.holds(set, signatureHash));
      }
    }
    if (!body.ballots().isEmpty()) {
      Map<Digest, Optional<Batch>> batches = new HashMap<>();
      for (List<Arrival> arrivals : arrivalsBySigner) {
        while (!arrivals.isEmpty() && isCounted(arrivals.getFirst(), batches)) {
          arrivals.removeFirst();
        }
      }
    }
  }

  /** Returns whether the final tallies of this epoch that are in memory hold every ballot. */
  private boolean isCounted(Arrival arrival, Map<Digest, Optional<Batch>> batches) {
    LedgerState state = context.replica.getFinalizedState();
    if (state.epoch().number() != context.getEpochNumber()) {
      return false;
    }
    BallotSet set = arrival.shared.set();
    for (int index = 0; index < set.getLeafCount(); index++) {
      Batch batch =
          batches.computeIfAbsent(set.getOpeningHash(index), state::findBatch).orElse(null);
      if (batch == null
          || !batch.isTallyLoaded()
          || !batch.hasSheet(set.signerIndex())
          || !set.getChoices(index).isPartOf(batch.getRecordedChoices(set.signerIndex()))) {
        return false;
      }
    }
    return true;
  }

  /** Drops the counted sets, and passes on the old ones: one per signer if ballots are late. */
  void runMaintenance(boolean areBallotsLate) {
    long busyAgeMs = Tuning.CLAIM_FORWARD_DELAY_MS;
    long maxAgeMs = context.getNowMs() - lastCommitMs < busyAgeMs ? busyAgeMs : IDLE_AGE_MS;
    passOnSets(context.getNowMs() - maxAgeMs, areBallotsLate ? 1 : Integer.MAX_VALUE);
  }

  void passOnAllSets() {
    passOnSets(Long.MAX_VALUE, Integer.MAX_VALUE);
  }

  boolean isEmpty() {
    return isEmpty;
  }

  /** Applies {@code mapper} to each set and the index of its sender. */
  <T> Stream<T> mapSets(BiFunction<Integer, SharedSet, T> mapper) {
    return arrivalsBySigner.stream()
        .flatMap(List::stream)
        .map(arrival -> mapper.apply(arrival.senderIndex, arrival.shared));
  }

  private void passOnSets(long cutoffMs, int maxCountPerSigner) {
    if (isEmpty) {
      return;
    }
    Map<Digest, Optional<Batch>> batches = new HashMap<>();
    // A commit will very likely remove a younger set.
    long checkedMs = Math.max(cutoffMs, context.getNowMs() - Tuning.MAINTENANCE_INTERVAL_MS);
    isEmpty = true;
    for (List<Arrival> arrivals : arrivalsBySigner) {
      arrivals.removeIf(arrival -> arrival.timeMs <= checkedMs && isCounted(arrival, batches));
      for (int count = 0;
          count < maxCountPerSigner
              && !arrivals.isEmpty()
              && arrivals.getFirst().timeMs <= cutoffMs;
          count++) {
        passOnSet(arrivals.removeFirst());
      }
      isEmpty &= arrivals.isEmpty();
    }
  }

  void passOnSetsOf(int signerIndex) {
    while (signerIndex >= 0 && !arrivalsBySigner.get(signerIndex).isEmpty()) {
      passOnSet(arrivalsBySigner.get(signerIndex).removeFirst());
    }
  }

  private void passOnSet(Arrival arrival) {
    claims.addBallots(
        arrival.shared, arrival.senderIndex, BallotClaims.Source.SIGNER_OR_RELAY, arrival.timeMs);
  }
}
