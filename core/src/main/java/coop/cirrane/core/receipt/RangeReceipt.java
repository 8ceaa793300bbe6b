package coop.cirrane.core.receipt;

import coop.cirrane.core.ballot.ChoiceVector;
import coop.cirrane.core.block.BlockHeader;
import coop.cirrane.core.block.EpochTransition;
import coop.cirrane.core.block.Head;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.entry.Entry;
import coop.cirrane.core.evidence.EpochRecord;
import coop.cirrane.core.proposal.SignedProposal;
import java.util.List;
import java.util.stream.Stream;

/**
 * A receipt from rules version 4 on.
 *
 * @param column the counted choice of each node index of the entry's {@code weight_epoch}
 * @param anchors the links from {@code openingHeader} up to the highest anchor of a record
 * @param records signatures for all counted ballots, in any order
 * @param lateRecords signatures of voters without a counted ballot
 */
public record RangeReceipt(
    SignedProposal proposal,
    Entry entry,
    BlockHeader openingHeader,
    List<Digest> batchPath,
    ChoiceVector column,
    List<AnchorLink> anchors,
    List<EpochRecord> records,
    List<EpochRecord> lateRecords,
    List<Digest> inclusionPath,
    ProofBase base)
    implements Receipt {
  /** No connection holds more headers; see {@link SharedTable}. */
  public static final int MAX_ANCHOR_COUNT = 1 << 19;

  public RangeReceipt {
    batchPath = List.copyOf(batchPath);
    anchors = List.copyOf(anchors);
    records = List.copyOf(records);
    lateRecords = List.copyOf(lateRecords);
    inclusionPath = List.copyOf(inclusionPath);
  }

  public RangeReceipt withBase(ProofBase replacement) {
    return new RangeReceipt(
        proposal,
        entry,
        openingHeader,
        batchPath,
        column,
        anchors,
        records,
        lateRecords,
        inclusionPath,
        replacement);
  }

  @Override
  public Head head() {
    return base.head();
  }

  @Override
  public List<EpochTransition> transitions() {
    return base.transitions();
  }

  @Override
  public RangeReceipt withTransitions(List<EpochTransition> replacement) {
    return withBase(base.withTransitions(replacement));
  }

  /** Omits the late records of the epochs after {@code otherHead}, which {@code chain} lacks. */
  @Override
  public RangeReceipt withHead(Head otherHead, List<Digest> path, List<EpochTransition> chain) {
    List<EpochRecord> reachedRecords =
        lateRecords.stream().filter(late -> late.epoch() <= otherHead.header().epoch()).toList();
    long lastHeight =
        Stream.concat(records.stream(), reachedRecords.stream())
            .mapToLong(signed -> signed.record().anchor().height())
            .max()
            .orElse(0);
    return new RangeReceipt(
        proposal,
        entry,
        openingHeader,
        batchPath,
        column,
        anchors.stream().takeWhile(link -> link.header().height() <= lastHeight).toList(),
        records,
        reachedRecords,
        path,
        new ProofBase(otherHead, chain, List.of()));
  }

  RangeBundle toBundle() {
    List<SharedRecord> counted = records.stream().map(SharedRecord::new).toList();
    List<SharedRecord> late = lateRecords.stream().map(SharedRecord::new).toList();
    var group =
        new RangeBundle.Group(
            new SharedHeader(openingHeader),
            anchors.stream()
                .map(link -> new RangeBundle.Link(new SharedHeader(link.header()), link.logPath()))
                .toList(),
            List.of(new RangeBundle.Item(proposal, entry, column, counted, late)),
            batchPath);
    return new RangeBundle(
        base,
        Stream.concat(counted.stream(), late.stream()).toList(),
        List.of(group),
        inclusionPath);
  }
}
