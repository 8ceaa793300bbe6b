package coop.cirrane.core.receipt;

import com.google.common.collect.Lists;
import coop.cirrane.core.ballot.ChoiceVector;
import coop.cirrane.core.block.BlockHeader;
import coop.cirrane.core.block.Head;
import coop.cirrane.core.entry.Entry;
import coop.cirrane.core.epoch.Snapshot;
import coop.cirrane.core.merkle.PartialMerkleTree;
import coop.cirrane.core.proposal.SignedProposal;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** An authentic outcome from rules version 4 on, as {@link ReceiptVerifier} returns it. */
public final class VerifiedRangeReceipt implements VerifiedReceipt {
  /** What the receipts of one group of a bundle share. */
  record Context(
      ProofBase base,
      PartialMerkleTree ledger,
      PartialMerkleTree batch,
      BlockHeader opening,
      List<RangeBundle.Link> links) {}

  private final Context context;
  private final RangeBundle.Item item;
  private final int linkCount;
  private final Snapshot snapshot;
  private final long requiredWeight;
  private final ChoiceVector allChoices;

  VerifiedRangeReceipt(
      Context context,
      RangeBundle.Item item,
      int linkCount,
      Snapshot snapshot,
      long requiredWeight,
      ChoiceVector allChoices) {
    this.context = context;
    this.item = item;
    this.linkCount = linkCount;
    this.snapshot = snapshot;
    this.requiredWeight = requiredWeight;
    this.allChoices = allChoices;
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
    return context.base.head();
  }

  @Override
  public Snapshot snapshot() {
    return snapshot;
  }

  @Override
  public ChoiceVector choicesByNode() {
    return item.column();
  }

  @Override
  public long requiredWeight() {
    return requiredWeight;
  }

  /** Returns the counted or else the late choice of each node index of {@link #snapshot}. */
  public ChoiceVector allChoicesByNode() {
    return allChoices;
  }

  @Override
  public RangeReceipt toReceipt() {
    Set<Long> epochNumbers = new HashSet<>();
    RangeVerifier.addEpochNumbers(item, epochNumbers);
    return new RangeReceipt(
        item.proposal(),
        item.entry(),
        context.opening,
        context.batch.getPath(decision().position()),
        item.column(),
        context.links.subList(0, linkCount).stream()
            .map(link -> new AnchorLink(link.header().header(), link.logPath()))
            .toList(),
        Lists.transform(item.records(), SharedRecord::toEpochRecord),
        Lists.transform(item.lateRecords(), SharedRecord::toEpochRecord),
        context.ledger.getPath(item.entry().index()),
        new ProofBase(
            head(),
            context.base.transitions(),
            context.base.snapshots().stream()
                .filter(pinned -> epochNumbers.contains(pinned.snapshot().epoch()))
                .toList()));
  }
}
