package coop.cirrane.consensus.recovery;

import coop.cirrane.consensus.safety.RestartRules;
import coop.cirrane.core.vote.Views;
import coop.cirrane.ledger.engine.EngineState;

/**
 * What a recovering node waits for.
 *
 * @param description one or two sentences for the operator
 * @param lostJournalWeight that of the nodes that report no usable journal, this one included
 * @param silentWeight that of the nodes that have not answered
 * @param maxToleratedPercent the share of the total weight that may lie in a forced recovery, or -1
 *     if this node cannot be forced now
 */
public record RecoveryStatus(
    String description,
    boolean hasJournal,
    boolean isForced,
    long totalWeight,
    long commitQuorumWeight,
    long readyWeight,
    long lostJournalWeight,
    long silentWeight,
    int maxToleratedPercent) {
  /** The protocol as a whole tolerates less than a third. */
  private static final int MAX_TOLERATED_PERCENT = 33;

  static RecoveryStatus create(
      RecoveryState state,
      EpochParts parts,
      PeerAnswers answers,
      boolean hasJournal,
      long journalEpoch) {
    boolean isLedgerBehind = parts.context().getEpochNumber() < journalEpoch;
    RestartRules.Quorum quorum = parts.getQuorum();
    RestartRules.Answers weights = answers.getWeights();
    long toleratedWeight =
        RestartRules.computeToleratedWeight(
            quorum, answers.getWitnessWeight(parts.certificates().getCurrentWindow()));
    boolean isForceable =
        !hasJournal
            && !isLedgerBehind
            && answers.isStalled()
            && toleratedWeight >= 0
            && !(state instanceof RecoveryState.Rejoined);
    int maxToleratedPercent =
        isForceable
            ? (int) Math.min(MAX_TOLERATED_PERCENT, 100 * toleratedWeight / quorum.totalWeight())
            : -1;
    return new RecoveryStatus(
        isLedgerBehind
            ? "The signing journal is of epoch %s, and the ledger of epoch %s. The node waits for a peer that has the later blocks."
                .formatted(journalEpoch, parts.context().getEpochNumber())
            : describeWait(state, parts, answers, hasJournal),
        hasJournal,
        state instanceof RecoveryState.ForcePending || state instanceof RecoveryState.Forced,
        quorum.totalWeight(),
        quorum.commitWeight(),
        weights.readyWeight(),
        answers.getLostJournalWeight(),
        quorum.totalWeight() - weights.answeredWeight(),
        maxToleratedPercent);
  }

  private static String describeWait(
      RecoveryState state, EpochParts parts, PeerAnswers answers, boolean hasJournal) {
    return switch (state) {
      case RecoveryState.Querying _ -> describeQuerying(parts, answers, hasJournal);
      case RecoveryState.ForcePending pending ->
          "The forced recovery waits for enough voting nodes to tolerate %s%% lying weight."
              .formatted(pending.toleratedPercent());
      case RecoveryState.Forced(int toleratedPercent, ForcedNullifier nullifier) ->
          parts.certificates().getCurrentView() < nullifier.getFirstVotingView()
              ? ("The forced recovery, which tolerates %s%% lying weight, waits for the other nodes"
                      + " to end window %s. This node votes from window %s on.")
                  .formatted(
                      toleratedPercent,
                      parts.certificates().getCurrentWindow(),
                      Views.getWindow(nullifier.getFirstVotingView()))
              : "The forced recovery waits for a commit quorum to commit this node's fence.";
      case RecoveryState.Rejoined rejoined ->
          "The fence is final. The node waits for the end of window %s."
              .formatted(Views.getWindow(rejoined.rejoinView().view()));
      case RecoveryState.Complete _ ->
          "The signing journal follows final blocks that the ledger of height %s lacks. The node waits for a peer that has the later blocks; keep that peer's data."
              .formatted(parts.context().replica.getFinalizedState().height());
    };
  }

  private static String describeQuerying(
      EpochParts parts, PeerAnswers answers, boolean hasJournal) {
    RestartRules.Quorum quorum = parts.getQuorum();
    RestartRules.Answers weights = answers.getWeights();
    if (!answers.hasQuorumAnswered()) {
      return "The node waits for answers from nodes with a weight of %s, and has %s."
          .formatted(quorum.commitWeight(), weights.answeredWeight());
    }
    if (!parts.isCaughtUp()) {
      return "The node is fetching the final blocks after height %s."
          .formatted(parts.context().replica.getFinalizedState().height());
    }
    if (!(parts.context().replica.getFinalizedState() instanceof EngineState)) {
      if (hasJournal) {
        return "The node waits for the upgrade to rules version 4, or resumes from its journal after 4 s without a commit.";
      }
      if (weights.readyWeight() >= quorum.commitWeight()) {
        return "The node waits for the upgrade to rules version 4, before which it cannot rejoin.";
      }
    }
    if (hasJournal || !answers.isStalled()) {
      return "The node waits for the other nodes to commit its fence.";
    }
    String wait =
        ("The node has no usable signing journal, and waits for other nodes with a weight of %s to"
                + " commit its fence. Nodes with %s vote, %s have no journal, and %s have"
                + " not answered. ")
            .formatted(
                quorum.commitWeight(),
                weights.readyWeight(),
                answers.getLostJournalWeight(),
                quorum.totalWeight() - weights.answeredWeight());
    if (quorum.totalWeight() - answers.getLostJournalWeight() >= quorum.commitWeight()) {
      return wait + "Start the missing nodes.";
    }
    return parts.isLedgerNew() && weights.readyWeight() == 0
        ? wait + "If the ledger is new, run 'cirrane recover --new-ledger' once on each node."
        : wait + "Too many journals are lost for that; see 'cirrane recover'.";
  }
}
