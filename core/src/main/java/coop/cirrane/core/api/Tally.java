package coop.cirrane.core.api;

import com.fasterxml.jackson.annotation.JsonIgnore;
import coop.cirrane.core.ballot.Choice;
import coop.cirrane.core.ballot.ChoiceVector;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.entry.Entry;
import coop.cirrane.core.entry.Outcome;
import coop.cirrane.core.epoch.Epoch;
import coop.cirrane.core.epoch.NodeInfo;
import coop.cirrane.core.epoch.Snapshot;
import coop.cirrane.core.proposal.SignedProposal;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The ballots on one proposal. The weights of a decided proposal are those that its entry counted.
 *
 * @param outcome null while the proposal is open
 * @param epoch the epoch whose weights count, which can precede that of the entry
 * @param outstandingWeight the weight of the nodes without a counted ballot
 * @param provenance set by the client
 */
public record Tally(
    Digest proposalId,
    @Nullable Outcome outcome,
    @Nullable Long ledgerIndex,
    long epoch,
    long yesWeight,
    long noWeight,
    long abstainWeight,
    long outstandingWeight,
    long requiredWeight,
    long totalWeight,
    List<Vote> votes,
    @JsonIgnore @Nullable Provenance provenance) {

  /**
   * One node's ballot.
   *
   * @param lateChoice a ballot that the chain recorded after the outcome, and that counts for
   *     nothing
   */
  public record Vote(
      String nodeId, String memberId, int weight, Choice choice, @Nullable Choice lateChoice) {

    /** Returns the counted or else the late choice. */
    public Choice findRecordedChoice() {
      return lateChoice == null ? choice : lateChoice;
    }
  }

  /** Both vectors hold one choice per node index. {@code entry} is null for an open proposal. */
  public static Tally create(
      Epoch epoch,
      SignedProposal signed,
      @Nullable Entry entry,
      ChoiceVector countedChoices,
      ChoiceVector recordedChoices) {
    Snapshot snapshot = epoch.snapshot();
    List<Vote> votes = new ArrayList<>();
    long[] weightsByChoice = new long[Choice.values().length];
    for (int nodeIndex = 0; nodeIndex < snapshot.nodeCount(); nodeIndex++) {
      NodeInfo node = snapshot.getNode(nodeIndex);
      Choice counted = countedChoices.get(nodeIndex);
      Choice recorded = recordedChoices.get(nodeIndex);
      weightsByChoice[counted.ordinal()] += node.weight();
      votes.add(
          new Vote(
              node.nodeId(),
              node.memberId(),
              node.weight(),
              counted,
              counted == Choice.BLANK && recorded != Choice.BLANK ? recorded : null));
    }
    return new Tally(
        signed.id(),
        entry != null && entry.content() instanceof Entry.Decision decision
            ? decision.outcome()
            : null,
        entry == null ? null : entry.index(),
        epoch.number(),
        weightsByChoice[Choice.YES.ordinal()],
        weightsByChoice[Choice.NO.ordinal()],
        weightsByChoice[Choice.ABSTAIN.ordinal()],
        weightsByChoice[Choice.BLANK.ordinal()],
        epoch.getRequiredWeight(signed.proposal()),
        snapshot.totalWeight(),
        votes,
        null);
  }

  public Tally withProvenance(Provenance newProvenance) {
    return new Tally(
        proposalId,
        outcome,
        ledgerIndex,
        epoch,
        yesWeight,
        noWeight,
        abstainWeight,
        outstandingWeight,
        requiredWeight,
        totalWeight,
        votes,
        newProvenance);
  }
}
