package coop.cirrane.core.receipt;

import com.google.common.primitives.Longs;
import coop.cirrane.core.block.BlockHeader;
import coop.cirrane.core.block.Head;
import coop.cirrane.core.codec.ByteWriter;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Iterator;
import java.util.List;
import java.util.NavigableSet;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * Encodes the receipts of one connection, so that it sends each record, header and snapshot once
 * while receipts use it. Every bundle must reach one {@link BundleReader}, in order, and after an
 * exception the connection must end. It omits late records. Not thread-safe.
 */
public final class BundleWriter {
  /** A bundle ends with the receipt that takes its encoding or its new values past this size. */
  private static final int TARGET_BUNDLE_SIZE = 8 << 20;

  /** A verifier remembers twice as many epochs, since its other connections can be ahead. */
  private static final int REMEMBERED_EPOCH_COUNT = 32;

  /** A bundle also ends with the receipt that takes its snapshots to this count. */
  private static final int MAX_PINNED_COUNT = 4;

  private final ChainSource source;
  private final ProofAssembler assembler;
  private final SentValues values;
  private final long firstKnownEpoch;
  private final BitSet recordIndexes = new BitSet();
  private long knownEpoch;

  /** The receipts of one batch in the present bundle. */
  private static final class Group {
    final BlockHeader opening;
    final SortedMap<Integer, byte[]> itemsByPosition = new TreeMap<>();
    final NavigableSet<Long> anchorHeights = new TreeSet<>();

    /** Some of {@link #anchorHeights}, by their low bits. Hundreds of records share each. */
    private final long[] recentHeights = new long[128];

    Group(BlockHeader opening) {
      this.opening = opening;
    }

    void addAnchor(long height) {
      int slot = (int) height & (recentHeights.length - 1);
      if (recentHeights[slot] != height) {
        recentHeights[slot] = height;
        anchorHeights.add(height);
      }
    }
  }

  /** {@code knownEpoch} is one that the reader's verifier knows. */
  public BundleWriter(ChainSource source, long knownEpoch) {
    this.source = source;
    assembler = new ProofAssembler(source);
    values = new SentValues(source);
    firstKnownEpoch = knownEpoch;
    this.knownEpoch = knownEpoch;
  }

  /**
   * Returns as few bundles as the limits allow.
   *
   * @param head holds all entries, and is of no earlier epoch than the previous one
   */
  public List<byte[]> writeBundles(Head head, List<RecordSelection> selections) {
    List<byte[]> bundles = new ArrayList<>();
    for (Iterator<RecordSelection> rest = selections.iterator(); rest.hasNext(); ) {
      bundles.add(writeBundle(head, rest));
    }
    return bundles;
  }

  private byte[] writeBundle(Head head, Iterator<RecordSelection> selections) {
    BlockHeader header = head.header();
    ByteWriter writer = new ByteWriter();
    writer
        .writeByte(RangeBundle.FORMAT_VERSION)
        .writeList(assembler.listTransitions(knownEpoch, head))
        .write(head);
    // The verifier passes through the epochs of the transitions, however many they are.
    long firstUnpinnedEpoch =
        Math.min(knownEpoch, Math.max(firstKnownEpoch, header.epoch() - REMEMBERED_EPOCH_COUNT));
    knownEpoch = header.epoch();
    values.startBundle(header.timestampMs());

    SortedMap<Long, Group> groups = new TreeMap<>();
    SortedSet<Long> entryIndexes = new TreeSet<>();
    SortedSet<Long> epochNumbers = new TreeSet<>();
    long itemBytes = 0;
    while (selections.hasNext()
        && itemBytes + values.getNewSize() < TARGET_BUNDLE_SIZE
        && entryIndexes.size() < ReceiptBundle.MAX_RECEIPT_COUNT
        && epochNumbers.headSet(firstUnpinnedEpoch).size() < MAX_PINNED_COUNT) {
      RecordSelection selection = selections.next();
      Group group =
          groups.computeIfAbsent(selection.opening.height(), _ -> new Group(selection.opening));
      byte[] item = encodeItem(selection, header.epoch());
      group.itemsByPosition.put(selection.decision().position(), item);
      addAnchorsAndEpochs(selection, group, epochNumbers);
      entryIndexes.add(selection.entry.index());
      itemBytes += item.length;
    }

    // The pins and the groups add values, which precede them.
    ByteWriter references = new ByteWriter((int) itemBytes);
    writePins(assembler.pinSnapshots(epochNumbers, firstUnpinnedEpoch, head), references);
    references.writeCount(groups.size());
    groups.values().forEach(group -> writeGroup(group, references));
    values.finishBundle(header.timestampMs(), writer);
    return writer
        .writeFixed(references)
        .writeList(
            source.getLedgerTree().proveInclusion(Longs.toArray(entryIndexes), header.ledgerSize()))
        .toBytes();
  }

  private static void addAnchorsAndEpochs(
      RecordSelection selection, Group group, Set<Long> epochNumbers) {
    long previousEpoch = selection.getWeightEpoch();
    epochNumbers.add(previousEpoch);
    for (RecordSelection.Reference reference : selection.records) {
      if (reference.block().header().epoch() != previousEpoch) {
        previousEpoch = reference.block().header().epoch();
        epochNumbers.add(previousEpoch);
      }
      group.addAnchor(reference.block().getAnchorHeight(reference.recordIndex()));
    }
  }

  private byte[] encodeItem(RecordSelection selection, long headEpoch) {
    ByteWriter writer = new ByteWriter(selection.proposal.byteCount() + 1_024);
    writer.write(selection.proposal).write(selection.entry).write(selection.column);
    writer.writeCount(selection.records.size());
    recordIndexes.clear();
    values.addRecords(selection.records, headEpoch, recordIndexes);
    int previousEnd = 0;
    for (int start = recordIndexes.nextSetBit(0);
        start >= 0;
        start = recordIndexes.nextSetBit(previousEnd)) {
      int end = recordIndexes.nextClearBit(start);
      writer.writeCount(2 * (start - previousEnd) + (end - start > 1 ? 1 : 0));
      if (end - start > 1) {
        writer.writeCount(end - start - 2);
      }
      previousEnd = end;
    }
    return writer.toBytes();
  }

  private void writePins(List<PinnedSnapshot> snapshots, ByteWriter writer) {
    writer.writeCount(snapshots.size());
    for (PinnedSnapshot pinned : snapshots) {
      writer
          .writeCount(values.addSnapshot(pinned.snapshot()))
          .writeCount(values.addHeader(pinned.header().height()))
          .writeList(pinned.path());
    }
  }

  private void writeGroup(Group group, ByteWriter writer) {
    BlockHeader opening = group.opening;
    List<AnchorLink> links = assembler.linkAnchors(opening, group.anchorHeights);
    writer.writeCount(values.addHeader(opening.height())).writeCount(links.size());
    for (AnchorLink link : links) {
      writer.writeCount(values.addHeader(link.header().height())).writeOptional(link.logPath());
    }
    writer.writeCount(group.itemsByPosition.size());
    group.itemsByPosition.values().forEach(writer::writeFixed);
    writer.writeList(
        source
            .getBatchTree(opening)
            .proveInclusion(Longs.toArray(group.itemsByPosition.keySet()), opening.batchSize()));
  }
}
