package coop.cirrane.core.receipt;

import coop.cirrane.core.ballot.BallotProof;
import coop.cirrane.core.ballot.ChoiceVector;
import coop.cirrane.core.block.Head;
import coop.cirrane.core.entry.Entry;
import coop.cirrane.core.epoch.Snapshot;
import coop.cirrane.core.proposal.SignedProposal;

/** An authentic outcome of rules versions 1 to 3, as {@link ReceiptVerifier} returns it. */
public final class VerifiedLegacyReceipt implements VerifiedReceipt {
  private final ReceiptBundle bundle;
  private final ReceiptBundle.Group group;
  private final ReceiptBundle.Item item;
  private final BallotColumn column;
  private final Snapshot snapshot;
  private final long requiredWeight;

  VerifiedLegacyReceipt(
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

  @Override
  public SignedProposal proposal() {
    return item.proposal();
  }

  @Override
  public Entry entry() {
    return item.entry();
  }

  @Override
  public Head head() {
    return bundle.head();
  }

  @Override
  public Snapshot snapshot() {
    return snapshot;
  }

  @Override
  public ChoiceVector choicesByNode() {
    return column.choicesByNode();
  }

  @Override
  public long requiredWeight() {
    return requiredWeight;
  }

  @Override
  public LegacyReceipt toReceipt() {
    return new LegacyReceipt(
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
}
