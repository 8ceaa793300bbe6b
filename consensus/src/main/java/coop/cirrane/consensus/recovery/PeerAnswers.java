package coop.cirrane.consensus.recovery;

import coop.cirrane.consensus.host.EpochContext;
import coop.cirrane.consensus.host.ReplicaContext;
import coop.cirrane.consensus.host.Tuning;
import coop.cirrane.consensus.protocol.Message;
import coop.cirrane.consensus.safety.RestartRules;
import java.util.BitSet;
import java.util.OptionalLong;
import java.util.function.IntPredicate;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * Queries the nodes of one epoch in rounds, and keeps what they report about themselves. Waits are
 * counted in rounds, so that a pause of this process does not count as time to answer.
 */
final class PeerAnswers {
  /**
   * Ready nodes are asked again only this often, to notice those that have restarted. So are the
   * silent nodes after a recovery, since they may hold a lost signature.
   */
  private static final int FULL_ROUND_PERIOD = 10;

  /**
   * A forced node ends each reported window in turn, so one lie must not cost it unbounded time.
   */
  private static final int MAX_WITNESS_WINDOW_LEAD = 64;

  /**
   * A round asks at most this many nodes that have answered. After a restart of all nodes, their
   * repeated answers would delay the connections to the others.
   */
  private static final int MAX_REPEATED_QUERY_COUNT = 64;

  private final EpochContext context;
  private final long nonce;
  private final BitSet answeredNodes = new BitSet();
  private final BitSet readyNodes = new BitSet();
  private final BitSet recoveringNodes = new BitSet();

  /** By node, {@link Message.RecoveryReply#highestWindow}. */
  private final long[] highestWindows;

  private long roundMs = ReplicaContext.NEVER_MS;
  private long roundCount;
  private long roundsSinceQuorum;
  private long roundsSinceCommit;

  PeerAnswers(EpochContext context) {
    this.context = context;
    nonce = context.nextRandomLong();
    highestWindows = new long[context.getNodeCount()];
  }

  /** Starts a round if one is due, and returns whether it did. */
  boolean startRoundIfDue(boolean isReady) {
    if (context.getNowMs() - roundMs < Tuning.RECOVERY_ROUND_MS) {
      return false;
    }
    roundMs = context.getNowMs();
    roundsSinceCommit++;
    if (hasQuorumAnswered()) {
      roundsSinceQuorum++;
    }
    boolean isFullRound = ++roundCount % FULL_ROUND_PERIOD == 0;
    if (!isReady || isFullRound || roundsSinceQuorum <= Tuning.RECOVERY_DISCOVERY_ROUND_COUNT) {
      sendQueries(isReady, isFullRound);
    }
    return true;
  }

  private void sendQueries(boolean isReady, boolean isFullRound) {
    BitSet skippedNodes =
        isReady ? answeredNodes : isFullRound && isStalled() ? new BitSet() : readyNodes;
    BitSet repeatedNodes = (BitSet) answeredNodes.clone();
    repeatedNodes.andNot(skippedNodes);
    int[] repeatedIndexes = repeatedNodes.stream().toArray();
    int period = Math.ceilDiv(repeatedIndexes.length, MAX_REPEATED_QUERY_COUNT);
    for (int position = 0; position < repeatedIndexes.length; position++) {
      repeatedNodes.set(
          repeatedIndexes[position], isFullRound || (position + roundCount) % period == 0);
    }
    context.send(
        context
            .schedule
            .streamNodesByWeight()
            .filter(index -> !answeredNodes.get(index) || repeatedNodes.get(index)),
        new Message.RecoveryQuery(context.getEpochNumber(), nonce, isReady));
  }

  /** Notes the state of a peer that has started too. */
  void onQuery(int senderIndex, Message.RecoveryQuery query) {
    if (!query.isReady()) {
      recoveringNodes.set(senderIndex);
    }
  }

  boolean isAnswerToOwnQuery(Message.RecoveryReply reply) {
    return reply.nonce() == nonce;
  }

  boolean hasAnswered(int nodeIndex) {
    return answeredNodes.get(nodeIndex);
  }

  void addAnswer(int senderIndex, Message.RecoveryReply reply) {
    answeredNodes.set(senderIndex);
    readyNodes.set(senderIndex, reply.isReady());
    highestWindows[senderIndex] = reply.highestWindow();
    if (!reply.isReady()) {
      recoveringNodes.set(senderIndex);
    }
  }

  void onCommitted() {
    roundsSinceCommit = 0;
    recoveringNodes.clear();
  }

  boolean hasQuorumAnswered() {
    return sumWeight(answeredNodes::get) >= context.epoch.getCommitQuorum();
  }

  /** Returns whether nothing has committed for the stall timeout since a quorum answered. */
  boolean isStalled() {
    return Math.min(roundsSinceQuorum, roundsSinceCommit) > Tuning.RECOVERY_STALL_ROUND_COUNT;
  }

  long getRoundCount() {
    return roundCount;
  }

  RestartRules.Answers getWeights() {
    return new RestartRules.Answers(
        sumWeight(answeredNodes::get), sumWeight(readyNodes::get), sumWeight(recoveringNodes::get));
  }

  long getLostJournalWeight() {
    return sumWeight(index -> highestWindows[index] == Message.RecoveryReply.NO_JOURNAL);
  }

  /** A witness votes, has a journal, and has reported the highest window that it has entered. */
  long getWitnessWeight(long currentWindow) {
    return sumWitnessWeight(currentWindow + MAX_WITNESS_WINDOW_LEAD);
  }

  /**
   * Returns the lowest window such that the witnesses which report no higher one satisfy {@code
   * isWitnessSet}. A report that the set does not need thus costs no time.
   */
  OptionalLong findWitnessedWindow(long currentWindow, LongPredicate isWitnessSet) {
    return LongStream.rangeClosed(currentWindow, currentWindow + MAX_WITNESS_WINDOW_LEAD)
        .filter(window -> isWitnessSet.test(sumWitnessWeight(window)))
        .findFirst();
  }

  private long sumWitnessWeight(long maxWindow) {
    return sumWeight(
        index ->
            readyNodes.get(index)
                && highestWindows[index] != Message.RecoveryReply.NO_JOURNAL
                && highestWindows[index] <= maxWindow);
  }

  private long sumWeight(IntPredicate isIncluded) {
    return IntStream.range(0, highestWindows.length)
        .filter(isIncluded)
        .mapToLong(context::getWeight)
        .sum();
  }
}
