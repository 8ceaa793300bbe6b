package coop.cirrane.consensus.ballot;

import com.google.common.collect.Lists;
import coop.cirrane.consensus.dissemination.LeaderRoute;
import coop.cirrane.consensus.host.EpochContext;
import coop.cirrane.consensus.host.LeaderTargets;
import coop.cirrane.consensus.protocol.Message;
import coop.cirrane.consensus.protocol.SharedSet;
import coop.cirrane.core.ballot.BallotSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.OptionalInt;
import java.util.function.Supplier;

/**
 * Sends a light node's sets to the leader through the relay that delivers its blocks. A message
 * costs the leader about as much as a signature check, and a relay turns its group's messages into
 * a few. What a relay withholds is resent directly. See journal/leader-load.md.
 */
public final class BallotRelay {
  private static final long LINGER_MS = 15;

  /** What a relay passes on for one node between two maintenance steps. */
  private static final int MAX_BYTES_PER_SENDER = 64 << 10;

  private final EpochContext context;
  private final LeaderRoute route;
  private final Supplier<LeaderTargets> getTargets;
  private final List<SharedSet> bufferedSets = new ArrayList<>();
  private final BitSet bufferedSenders = new BitSet();
  private final int[] byteCountsBySender;
  private long flushCount;

  public BallotRelay(EpochContext context, LeaderRoute route, Supplier<LeaderTargets> getTargets) {
    this.context = context;
    this.route = route;
    this.getTargets = getTargets;
    byteCountsBySender = new int[context.getNodeCount()];
  }

  /** Returns false if this node has no relay, or must send directly. */
  boolean sendThroughRelay(SharedSet shared) {
    OptionalInt relayIndex = route.findBallotRelay();
    relayIndex.ifPresent(
        index ->
            context.send(
                index, new Message.Ballots(context.getEpochNumber(), true, List.of(shared))));
    return relayIndex.isPresent();
  }

  /** Passes on a group member's own sets. The leader holds this node responsible for signatures. */
  public void forwardSets(int senderIndex, List<SharedSet> sets) {
    for (SharedSet shared : sets) {
      if (!route.isRelayFor(senderIndex)
          || shared.set().signerIndex() != senderIndex
          || byteCountsBySender[senderIndex] >= MAX_BYTES_PER_SENDER) {
        return;
      }
      byteCountsBySender[senderIndex] += shared.estimateByteCount();

      addSet(senderIndex, shared);
    }
  }

  private void addSet(int senderIndex, SharedSet shared) {
    bufferedSets.add(shared);
    bufferedSenders.set(senderIndex);
    if (bufferedSets.size() == Message.Ballots.MAX_SET_COUNT
        || bufferedSenders.cardinality() >= route.countRelayedSenders()) {
      flushSets();
    } else if (bufferedSets.size() == 1) {
      long expectedFlushCount = flushCount;
      context.runLater(
          LINGER_MS,
          () -> {
            if (flushCount == expectedFlushCount) {
              flushSets();
            }
          });
    }
  }

  private void flushSets() {
    if (!BallotSet.verifyAll(
        context.replica.scheme(), context.epoch, Lists.transform(bufferedSets, SharedSet::set))) {
      bufferedSets.removeIf(shared -> !verifySet(shared.set()));
    }
    if (!bufferedSets.isEmpty()) {
      context.send(
          getTargets.get().streamLeadersAfter(-1, context.schedule),
          new Message.Ballots(context.getEpochNumber(), false, List.copyOf(bufferedSets)));
    }
    bufferedSets.clear();
    bufferedSenders.clear();
    flushCount++;
  }

  /** Ignores the signer of an invalid set, which is also its sender. */
  private boolean verifySet(BallotSet set) {
    if (context.isIgnored(set.signerIndex())) {
      return false;
    }
    boolean isValid = set.verify(context.replica.scheme(), context.epoch);
    if (!isValid) {
      context.ignoreNode(set.signerIndex(), "invalid signature on a ballot set");
    }
    return isValid;
  }

  public void runMaintenance() {
    Arrays.fill(byteCountsBySender, 0);
  }
}
