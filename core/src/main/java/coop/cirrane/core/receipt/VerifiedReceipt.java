package coop.cirrane.core.receipt;

import coop.cirrane.core.ballot.BallotProof;
import coop.cirrane.core.ballot.ChoiceVector;
import coop.cirrane.core.block.Head;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.entry.Entry;
import coop.cirrane.core.entry.Outcome;
import coop.cirrane.core.epoch.Snapshot;
import coop.cirrane.core.proposal.SignedProposal;

/** An authentic outcome, as {@link ReceiptVerifier} returns it. */
public final class VerifiedReceipt {
  private final ReceiptBundle bundle;
  private final ReceiptBundle.Group group;
  private final ReceiptBundle.Item item;
  private final BallotColumn column;
  private final Snapshot snapshot;
  private final long requiredWeight;

  VerifiedReceipt(
      ReceiptBundle bundle,
      ReceiptBundle.Group group,
      ReceiptBundle.Item item,
      BallotColumn column,
      Snapshot snapshot,
      long requiredWeight) {
    this.bundle = bundle;
    this.group = group;
    this.item = item;
    this.column = column;
    this.snapshot = snapshot;
    this.requiredWeight = requiredWeight;
  }

  public SignedProposal proposal() {
    return item.proposal();
  }

  public Digest proposalId() {
    return item.proposal().id();
  }

  public Entry entry() {
    return item.entry();
  }

  public Entry.Decision decision() {
    return item.decision();
  }

  public Outcome outcome() {
    return item.decision().outcome();
  }

  public Head head() {
    return bundle.head();
  }

  /** Returns the snapshot under which the ballots were counted. */
  public Snapshot snapshot() {
    return snapshot;
  }

  /** Returns the counted choice of each node index of {@link #snapshot}. */
  public ChoiceVector choicesByNode() {
    return column.choicesByNode();
  }

  public Summary toSummary() {
    Entry.Decision decision = decision();
    return new Summary(
        proposalId(),
        decision.outcome(),
        entry().index(),
        entry().epoch(),
        decision.yesWeight(),
        decision.noWeight(),
        decision.abstainWeight(),
        requiredWeight,
        snapshot.totalWeight(),
        decision.reason(),
        decision.keyVersion());
  }

  /** Returns the stand-alone receipt. It holds the transitions that its bundle held. */
  public Receipt toReceipt() {
    return new Receipt(
        item.proposal(),
        group.openingHeader(),
        item.batchPath(),
        BallotColumn.selectRecords(group.ballots(), column.countedRecords()).stream()
            .map(BallotProof::toStandalone)
            .toList(),
        item.entry(),
        item.inclusionPath(),
        bundle.head(),
        bundle.transitions());
  }

  /** The fields that the commands print for an outcome. */
  public record Summary(
      Digest proposalId,
      Outcome outcome,
      long ledgerIndex,
      long epoch,
      long yesWeight,
      long noWeight,
      long abstainWeight,
      long requiredWeight,
      long totalWeight,
      String reason,
      long keyVersion) {}
}
