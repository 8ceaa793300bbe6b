package coop.cirrane.node.storage;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.AbstractIterator;
import com.google.common.collect.Iterators;
import com.google.common.collect.Streams;
import coop.cirrane.core.entry.Entry;
import coop.cirrane.core.evidence.EpochRecord;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.core.receipt.ChainSource;
import coop.cirrane.core.receipt.OpenSelection;
import coop.cirrane.core.receipt.RecordSelection;
import coop.cirrane.core.receipt.RecordSelector;
import coop.cirrane.core.receipt.RecordedBlock;
import coop.cirrane.node.storage.RecordIndex.Opening;
import java.util.Collections;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Reads the records on pages up to one height, for one request. It searches the index once per
 * page, and reads a block only when the count needs it. Not thread-safe.
 */
final class PageReader {
  private static final int MAX_RETAINED_BYTE_COUNT = 32 << 20;

  private final DiskLedgerStore store;
  private final ChainSource source;
  private final long lastHeight;
  private final NavigableMap<Long, PageBlocks> pagesByLastNumber = new TreeMap<>();
  private final Map<Long, RecordedBlock> retainedBlocks = new HashMap<>();
  private long retainedByteCount;

  /**
   * @param endHeight the first height that was not held at the search, or the one after {@link
   *     #lastHeight}
   */
  private record PageBlocks(
      Opening opening, List<Long> heights, RecordIndex.PartialVotes partialVotes, long endHeight) {}

  PageReader(DiskLedgerStore store, ChainSource source, long lastHeight) {
    this.store = store;
    this.source = source;
    this.lastHeight = lastHeight;
  }

  /**
   * A selection that has the prepared ballots of its proposal, if there are any.
   *
   * @param heights of the further blocks that voted on its page
   */
  record DecisionSource(
      SignedProposal proposal, RecordSelector.PartialSelection selection, Iterator<Long> heights) {}

  DecisionSource locateDecision(RecordSelector selector, Entry entry) {
    long number = getNumber(entry);
    PreparedReceipts.Prepared prepared = store.getPreparedReceipts().findProposal(number);
    if (prepared == null) {
      DecodedBlockCache.Batch batch = getBatch(number);
      SignedProposal proposal = getProposal(batch, entry);
      return new DecisionSource(
          proposal,
          selector.startSelection(proposal, entry, batch.header()),
          iterateHeights(number, proposal));
    }
    RecordSelector.PartialSelection selection =
        selector.startSelection(prepared.proposal(), entry, prepared.opening());
    selection.addBallots(prepared.ballots());
    return new DecisionSource(
        prepared.proposal(),
        selection,
        selection.needsBallots()
            ? Iterators.filter(
                iterateHeights(number, prepared.proposal()),
                height -> height > prepared.lastHeight())
            : Collections.emptyIterator());
  }

  RecordSelection selectRecords(RecordSelector selector, Entry entry, boolean addsLateRecords) {
    if (!addsLateRecords) {
      DecisionSource located = locateDecision(selector, entry);
      located.selection.addBlocks(() -> Iterators.transform(located.heights, this::getRecords));
      return located.selection.finishSelection();
    }
    long number = getNumber(entry);
    DecodedBlockCache.Batch batch = getBatch(number);
    SignedProposal proposal = getProposal(batch, entry);
    return selector.selectRecords(
        proposal,
        entry,
        batch.header(),
        () -> Iterators.transform(iterateHeights(number, proposal), this::retainRecords),
        true);
  }

  private static long getNumber(Entry entry) {
    checkArgument(
        entry.content() instanceof Entry.Decision decision && decision.count().isPresent(),
        "entry %s is not a decision of rules version 4",
        entry.index());
    return ((Entry.Decision) entry.content()).count().orElseThrow().proposalNumber();
  }

  private DecodedBlockCache.Batch getBatch(long number) {
    return store.getDecodedBlocks().getBatch(getPage(number).opening.height());
  }

  private static SignedProposal getProposal(DecodedBlockCache.Batch batch, Entry entry) {
    return batch.proposals().get(((Entry.Decision) entry.content()).position());
  }

  OpenSelection selectOpenRecords(RecordSelector selector, long number, long weightEpoch) {
    PageBlocks page = getPage(number);
    SignedProposal proposal =
        store
            .getDecodedBlocks()
            .getBatch(page.opening.height())
            .proposals()
            .get((int) (number - page.opening.firstNumber()));
    return selector.selectOpenRecords(
        proposal,
        number,
        weightEpoch,
        () -> Iterators.transform(iterateHeights(number, proposal), this::getRecords));
  }

  /** Returns a voter's records with a choice on {@code number} up to the deadline, in order. */
  Stream<EpochRecord> streamRecords(long number, int voterNumber) {
    PageBlocks page = getPage(number);
    SignedProposal proposal =
        store
            .getDecodedBlocks()
            .getBatch(page.opening.height())
            .proposals()
            .get((int) (number - page.opening.firstNumber()));
    return Streams.stream(iterateHeights(number, proposal))
        .map(this::getRecords)
        .takeWhile(block -> block.header().timestampMs() <= proposal.proposal().deadlineMs())
        .flatMap(
            block ->
                block
                    .listRecords(
                        number,
                        source.getSnapshot(block.header().epoch()).indexOfVoter(voterNumber))
                    .stream());
  }

  private PageBlocks getPage(long number) {
    Map.Entry<Long, PageBlocks> known = pagesByLastNumber.ceilingEntry(number);
    if (known != null && known.getValue().opening.firstNumber() <= number) {
      return known.getValue();
    }
    Opening opening = store.getOpening(number);
    // The manifest comes first, since a backfill writes a block's rows before it.
    Manifest manifest = store.getManifest();

    long heldHeight =
        opening.height() > manifest.getLastMissing().height()
            ? lastHeight
            : Math.min(lastHeight, manifest.getContiguous().height());
    List<Long> heights = store.getRecordIndex().listHeights(opening, heldHeight);
    RecordIndex.PartialVotes partialVotes =
        store.getRecordIndex().readPartialVotes(opening, heights.isEmpty() ? 0 : heights.getLast());
    if (!store.getManifest().holdsBlock(opening.height())) {
      throw EntryReader.createMissingBlockError(opening.height());
    }

    PageBlocks page = new PageBlocks(opening, heights, partialVotes, heldHeight + 1);
    pagesByLastNumber.put(opening.lastNumber(), page);
    return page;
  }

  /** The iterator throws where it would skip a missing block that can be before the deadline. */
  private Iterator<Long> iterateHeights(long number, SignedProposal proposal) {
    PageBlocks page = getPage(number);
    int position = (int) (number - page.opening.firstNumber());
    Iterator<Long> heights =
        Iterators.filter(
            page.heights.iterator(), height -> page.partialVotes.mayHaveBallot(height, position));
    return new AbstractIterator<>() {
      @Override
      protected @Nullable Long computeNext() {
        if (heights.hasNext()) {
          return heights.next();
        }
        if (page.endHeight <= lastHeight
            && source.getHeader(page.endHeight - 1).timestampMs()
                <= proposal.proposal().deadlineMs()) {
          throw EntryReader.createMissingBlockError(page.endHeight);
        }
        return endOfData();
      }
    };
  }

  /**
   * Late ballots take every block of a page for each of its decisions. The shared cache would evict
   * them in that order, so this reader keeps the first ones itself.
   */
  private RecordedBlock retainRecords(long height) {
    RecordedBlock block = retainedBlocks.get(height);
    if (block == null) {
      store.countBallotBlockRead();
      block = getRecords(height);
      if (!isFull()) {
        retainedBlocks.put(height, block);
        retainedByteCount += block.getByteCount();
      }
    }
    return block;
  }

  /** Returns whether this reader retains no further block. */
  boolean isFull() {
    return retainedByteCount >= MAX_RETAINED_BYTE_COUNT;
  }

  private RecordedBlock getRecords(long height) {
    return store.getDecodedBlocks().getRecords(height, source);
  }
}
