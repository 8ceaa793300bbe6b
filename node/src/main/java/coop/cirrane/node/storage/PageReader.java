package coop.cirrane.node.storage;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.AbstractIterator;
import com.google.common.collect.Iterators;
import com.google.common.collect.Streams;
import com.google.common.primitives.Ints;
import coop.cirrane.core.ballot.Choice;
import coop.cirrane.core.entry.Entry;
import coop.cirrane.core.epoch.Snapshot;
import coop.cirrane.core.evidence.EpochRecord;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.core.receipt.ChainSource;
import coop.cirrane.core.receipt.RecordSelection;
import coop.cirrane.core.receipt.RecordSelector;
import coop.cirrane.core.receipt.RecordedBlock;
import coop.cirrane.node.storage.RecordIndex.Opening;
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
  private final DiskLedgerStore store;
  private final ChainSource source;
  private final long lastHeight;
  private final NavigableMap<Long, PageBlocks> pagesByLastNumber = new TreeMap<>();
  private final Map<Long, RecordedBlock> blocksByHeight = new HashMap<>();
  private long heldByteCount;

  /**
   * @param endHeight the first height that was not held at the search, or the one after {@link
   *     #lastHeight}
   */
  private record PageBlocks(
      Opening opening, DecodedBlock openingBlock, List<Long> heights, long endHeight) {}

  PageReader(DiskLedgerStore store, ChainSource source, long lastHeight) {
    this.store = store;
    this.source = source;
    this.lastHeight = lastHeight;
  }

  /** Returns about the memory of the blocks that this reader and its selections refer to. */
  long getHeldByteCount() {
    return heldByteCount;
  }

  RecordSelection selectRecords(RecordSelector selector, Entry entry, boolean addsLateRecords) {
    checkArgument(
        entry.content() instanceof Entry.Decision decision && decision.count().isPresent(),
        "entry %s is not a decision of rules version 4",
        entry.index());
    Entry.Decision decision = (Entry.Decision) entry.content();
    PageBlocks page = getPage(decision.count().orElseThrow().proposalNumber());
    SignedProposal proposal = page.openingBlock.getProposal(decision.position());
    return selector.selectRecords(
        proposal,
        entry,
        page.openingBlock.getHeader(),
        () -> Iterators.transform(iterateHeights(page, proposal), this::getRecordedBlock),
        addsLateRecords);
  }

  /** Returns a voter's records with a choice on {@code number} up to the deadline, in order. */
  Stream<EpochRecord> streamRecords(long number, int voterNumber) {
    PageBlocks page = getPage(number);
    SignedProposal proposal =
        page.openingBlock.getProposal((int) (number - page.opening.firstNumber()));
    return Streams.stream(iterateHeights(page, proposal))
        .map(store.getDecodedBlocks()::getBlock)
        .takeWhile(block -> block.getHeader().timestampMs() <= proposal.proposal().deadlineMs())
        .flatMap(block -> streamRecords(block, number, voterNumber));
  }

  private Stream<EpochRecord> streamRecords(DecodedBlock block, long number, int voterNumber) {
    Snapshot snapshot = source.getSnapshot(block.getHeader().epoch());
    int nodeIndex = snapshot.indexOfVoter(voterNumber);
    return block.getRecords().stream()
        .filter(record -> record.choices().get(number) != Choice.BLANK)
        .filter(record -> Ints.contains(record.attestation().listNodeIndexes(snapshot), nodeIndex))
        .map(record -> new EpochRecord(snapshot.epoch(), record));
  }

  private PageBlocks getPage(long number) {
    Map.Entry<Long, PageBlocks> known = pagesByLastNumber.ceilingEntry(number);
    if (known != null && known.getValue().opening.firstNumber() <= number) {
      return known.getValue();
    }
    Opening opening = store.getOpening(number);
    // The manifest comes first, since a backfill writes a block's rows before it.
    Manifest manifest = store.getManifest();
    DecodedBlock openingBlock = store.getDecodedBlocks().getBlock(opening.height());
    long heldHeight =
        opening.height() > manifest.getLastMissing().height()
            ? lastHeight
            : Math.min(lastHeight, manifest.getContiguous().height());
    List<Long> heights = store.getRecordIndex().listHeights(opening, heldHeight);
    if (!store.getManifest().holdsBlock(opening.height())) {
      throw EntryReader.createMissingBlockError(opening.height());
    }
    heldByteCount += openingBlock.getEstimatedByteCount();
    PageBlocks page = new PageBlocks(opening, openingBlock, heights, heldHeight + 1);
    pagesByLastNumber.put(opening.lastNumber(), page);
    return page;
  }

  /** The iterator throws where it would skip a missing block that can be before the deadline. */
  private Iterator<Long> iterateHeights(PageBlocks page, SignedProposal proposal) {
    Iterator<Long> heights = page.heights.iterator();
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

  private RecordedBlock getRecordedBlock(long height) {
    RecordedBlock block = blocksByHeight.get(height);
    if (block == null) {
      DecodedBlock decoded = store.getDecodedBlocks().getBlock(height);
      block = decoded.getRecordedBlock(source::getSnapshot);
      blocksByHeight.put(height, block);
      heldByteCount += decoded.getEstimatedByteCount();
    }
    return block;
  }
}
