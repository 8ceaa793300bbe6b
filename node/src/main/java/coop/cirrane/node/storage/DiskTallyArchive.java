package coop.cirrane.node.storage;

import com.google.common.collect.ImmutableList;
import coop.cirrane.core.api.EntryBallots;
import coop.cirrane.core.api.Tally;
import coop.cirrane.core.api.TallyResponse;
import coop.cirrane.core.block.BlockHeader;
import coop.cirrane.core.block.Head;
import coop.cirrane.core.block.HeaderExtension;
import coop.cirrane.core.block.ReadPoint;
import coop.cirrane.core.entry.Entry;
import coop.cirrane.core.epoch.Epoch;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.core.receipt.ChainSource;
import coop.cirrane.core.receipt.OpenSelection;
import coop.cirrane.core.receipt.ProofAssembler;
import coop.cirrane.core.receipt.RangeReceipt;
import coop.cirrane.core.receipt.RecordSelection;
import coop.cirrane.core.receipt.RecordSelector;
import coop.cirrane.ledger.Ledger;
import coop.cirrane.ledger.archive.HistoryUnavailableException;
import coop.cirrane.ledger.archive.TallyArchive;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Builds the answers of {@link TallyArchive} from a {@link DiskLedgerStore}. */
final class DiskTallyArchive implements TallyArchive {
  private final DiskLedgerStore store;
  private final Ledger ledger;
  private final ChainSource source;
  private final ProofAssembler assembler;

  DiskTallyArchive(DiskLedgerStore store, Ledger ledger) {
    this.store = store;
    this.ledger = ledger;
    source = new DiskChainSource(store, ledger);
    assembler = new ProofAssembler(source);
  }

  @Override
  public ReadPoint getReadPoint(long height) {
    if (height == 0) {
      return ReadPoint.GENESIS;
    }
    // A checkpoint brings its head without the block.
    BlockHeader latest = store.findLatestHead().orElseThrow().header();
    return ReadPoint.create(latest.height() == height ? latest : source.getHeader(height));
  }

  @Override
  public BlockHeader getOpeningHeader(long proposalNumber) {
    return source.getHeader(store.getOpening(proposalNumber).height());
  }

  @Override
  public List<SignedProposal> readProposals(long openingHeight) {
    return store.getDecodedBlocks().getBatch(openingHeight).proposals();
  }

  @Override
  public TallyResponse createOpenTally(
      long openingHeight, int position, ReadPoint point, long knownEpoch) {
    DecodedBlockCache.Batch opening = store.getDecodedBlocks().getBatch(openingHeight);
    SignedProposal proposal = opening.proposals().get(position);
    RecordSelector selector = new RecordSelector(source);
    long number = point.hasRecords() ? getFirstNumber(opening.header()) + position : 0;
    OpenSelection selection =
        point.hasRecords()
            ? new PageReader(store, source, point.height())
                .selectOpenRecords(selector, number, point.epoch())
            : selector.selectOpenRecords(proposal, number, point.epoch(), List.of());
    return new TallyResponse(
        Tally.create(
            getEpoch(point.epoch()), proposal, null, selection.column(), selection.column()),
        null,
        assembler.createOpenBallots(
            proposal,
            opening.header(),
            position,
            number,
            selection.listRecords(),
            point,
            knownEpoch),
        List.of(),
        selection.listHeights(),
        point.height());
  }

  private long getFirstNumber(BlockHeader opening) {
    return opening
        .extension()
        .map(HeaderExtension::firstProposalNumber)
        .or(
            () ->
                store
                    .getRecordIndex()
                    .findCarriedPage(opening.height())
                    .map(RecordIndex.Opening::firstNumber))
        .orElseThrow(
            () ->
                new HistoryUnavailableException(
                    "the block that carried batch " + opening.height() + " over is not held"));
  }

  @Override
  public TallyResponse createFinalTally(Entry entry, ReadPoint point, long knownEpoch) {
    RecordSelection selection =
        new PageReader(store, source, point.height())
            .selectRecords(new RecordSelector(source), entry, true);
    Head head = store.findLatestHead().orElseThrow();
    RangeReceipt receipt =
        assembler.createReceipt(selection, head, Math.min(knownEpoch, head.header().epoch()));
    return new TallyResponse(
        Tally.create(
            getEpoch(entry.getWeightEpoch()),
            receipt.proposal(),
            entry,
            selection.column(),
            selection.lateColumn()),
        receipt,
        null,
        List.of(),
        selection.listLateHeights(),
        point.height());
  }

  @Override
  public Map<Long, EntryBallots> readBallots(List<Entry> decisions, long lastHeight) {
    Map<Long, EntryBallots> ballotsByIndex = new HashMap<>();
    RecordSelector selector = new RecordSelector(source);
    PageReader pages = new PageReader(store, source, lastHeight);
    long pageNumber = -1;
    for (Entry entry :
        ImmutableList.sortedCopyOf(
            Comparator.comparingLong(DiskTallyArchive::getPageNumber), decisions)) {
      if (pages.isFull() && getPageNumber(entry) != pageNumber) {
        pages = new PageReader(store, source, lastHeight);
      }
      pageNumber = getPageNumber(entry);
      RecordSelection selection = pages.selectRecords(selector, entry, true);
      ballotsByIndex.put(
          entry.index(), EntryBallots.create(selection.column(), selection.lateColumn()));
    }
    return ballotsByIndex;
  }

  /** Returns the first number of a decision's page. */
  private static long getPageNumber(Entry entry) {
    Entry.Decision decision = (Entry.Decision) entry.content();
    return decision.count().orElseThrow().proposalNumber() - decision.position();
  }

  private Epoch getEpoch(long number) {
    return ledger.findEpoch(number).orElseThrow();
  }
}
