package coop.cirrane.consensus.dissemination;

import coop.cirrane.consensus.host.EpochContext;
import coop.cirrane.consensus.host.ReplicaContext;
import coop.cirrane.consensus.host.Tuning;
import coop.cirrane.core.codec.Digest;
import java.util.BitSet;
import java.util.OptionalInt;
import java.util.stream.IntStream;

/**
 * Tells where to send ballots: to the leader through the relay that delivers its blocks. A message
 * costs the leader about as much as a signature check, and a relay turns its group's messages into
 * a few. What a relay withholds is resent directly. See journal/leader-load.md.
 */
public final class LeaderRoute {

  /** A node with this fraction of the total weight sends directly, since decisions wait for it. */
  private static final int DIRECT_WEIGHT_DIVISOR = 200;

  private final EpochContext context;

  /** The nodes that got this node's newest relayed block, and those that got any. */
  private final BitSet currentSenders = new BitSet();

  private final BitSet servedNodes = new BitSet();

  private Digest lastRelayedHash = Digest.ZERO;
  private int lastRelayIndex = -1;

  private long lastReceivedMs = ReplicaContext.NEVER_MS;
  private long lastRelayedMs = ReplicaContext.NEVER_MS;

  public LeaderRoute(EpochContext context) {
    this.context = context;
  }

  /** Notes that another node relayed a block to this one. */
  public void onBlockReceived(int relayIndex) {

    lastRelayIndex = relayIndex;

    lastReceivedMs = context.getNowMs();
  }

  /** Returns the relay through which this node sends a new ballot set, if it should use one. */
  public OptionalInt findBallotRelay() {
    return !isDirectSender(context.selfIndex)
            && context.getNowMs() - lastReceivedMs <= Tuning.RELAY_FRESHNESS_MS
        ? OptionalInt.of(lastRelayIndex)
        : OptionalInt.empty();
  }

  /** Notes that this node relayed a block to {@code targets}. */
  void onBlockRelayed(Digest blockHash, IntStream targets) {
    if (context.getNowMs() - lastRelayedMs > Tuning.RELAY_SERVICE_MS) {
      servedNodes.clear();
    }
    if (!blockHash.equals(lastRelayedHash)) {
      currentSenders.clear();
    }
    lastRelayedHash = blockHash;
    lastRelayedMs = context.getNowMs();
    targets.filter(nodeIndex -> !isDirectSender(nodeIndex)).forEach(currentSenders::set);
    servedNodes.or(currentSenders);
  }

  public boolean isRelayFor(int nodeIndex) {
    return servedNodes.get(nodeIndex)
        && context.getNowMs() - lastRelayedMs <= Tuning.RELAY_SERVICE_MS;
  }

  /** Returns the number of nodes that answer a block through this relay. */
  public int countRelayedSenders() {
    return currentSenders.cardinality();
  }

  private boolean isDirectSender(int nodeIndex) {
    return (long) context.getWeight(nodeIndex) * DIRECT_WEIGHT_DIVISOR
        >= context.epoch.snapshot().totalWeight();
  }
}
