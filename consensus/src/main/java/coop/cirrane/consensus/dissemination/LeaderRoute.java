package coop.cirrane.consensus.dissemination;

import coop.cirrane.consensus.host.EpochContext;
import coop.cirrane.consensus.host.LeaderTargets;
import coop.cirrane.consensus.host.ReplicaContext;
import coop.cirrane.consensus.host.Tuning;
import coop.cirrane.consensus.protocol.Message;
import coop.cirrane.core.block.BlockBody;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.proposal.SignedProposal;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.OptionalInt;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * Sends single proposals, and tells where to send ballots, to the leader through the relay that
 * delivers its blocks. A message costs the leader about as much as a signature check, and a relay
 * turns its group's messages into a few. What a relay withholds is resent directly. See
 * journal/leader-load.md.
 */
public final class LeaderRoute {

  /** A larger submission amortizes its own message. */
  private static final int MAX_RELAYED_PROPOSAL_COUNT = 2;

  private static final int MAX_BUFFERED_PROPOSAL_COUNT = 64;

  /** A node with this fraction of the total weight sends directly, since decisions wait for it. */
  private static final int DIRECT_WEIGHT_DIVISOR = 200;

  private final EpochContext context;
  private final Supplier<LeaderTargets> getTargets;

  /** The nodes that got this node's newest relayed block, and those that got any. */
  private final BitSet currentSenders = new BitSet();

  private final BitSet servedNodes = new BitSet();

  private final List<SignedProposal> bufferedProposals = new ArrayList<>();
  private Digest lastRelayedHash = Digest.ZERO;
  private int lastRelayIndex = -1;

  private long lastReceivedMs = ReplicaContext.NEVER_MS;
  private long lastRelayedMs = ReplicaContext.NEVER_MS;

  public LeaderRoute(EpochContext context, Supplier<LeaderTargets> getTargets) {
    this.context = context;
    this.getTargets = getTargets;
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

  /**
   * Returns the relay for a first submission of {@code proposalCount} proposals, if it should use
   * one.
   */
  public OptionalInt findProposalRelay(int proposalCount) {
    // An idle leader has time for each message, so a relay would only add a delay.
    boolean isUseful =
        context.load.isHigh()
            && proposalCount <= MAX_RELAYED_PROPOSAL_COUNT
            && context.getNowMs() - lastReceivedMs <= Tuning.RELAY_FRESHNESS_MS;
    return isUseful ? OptionalInt.of(lastRelayIndex) : OptionalInt.empty();
  }

  /**
   * Passes proposals on if this node is a relay. It verifies them, because the leader holds it
   * responsible for what it sends.
   */
  public void onProposals(int senderIndex, List<SignedProposal> proposals) {
    if (proposals.isEmpty()
        || proposals.size() > MAX_RELAYED_PROPOSAL_COUNT
        || context.getNowMs() - lastRelayedMs > Tuning.RELAY_SERVICE_MS
        || bufferedProposals.size() >= MAX_BUFFERED_PROPOSAL_COUNT) {
      return;
    }
    if (!SignedProposal.verifyAll(
        context.replica.scheme(), context.epoch.genesis().ledgerId(), proposals)) {
      context.ignoreNode(senderIndex, "invalid signature on a proposal");
      return;
    }
    if (bufferedProposals.isEmpty()) {
      context.runLater(
          Tuning.RELAY_LINGER_MS,
          () -> {
            context.send(
                getTargets.get().streamLeadersAfter(-1, context.schedule),
                new Message.Submission(
                    context.getEpochNumber(), BlockBody.ofProposals(bufferedProposals)));
            bufferedProposals.clear();
          });
    }
    bufferedProposals.addAll(proposals);
  }

  private boolean isDirectSender(int nodeIndex) {
    return (long) context.getWeight(nodeIndex) * DIRECT_WEIGHT_DIVISOR
        >= context.epoch.snapshot().totalWeight();
  }
}
