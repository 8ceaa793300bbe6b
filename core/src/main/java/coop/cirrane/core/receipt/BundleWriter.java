package coop.cirrane.core.receipt;

import com.google.common.primitives.Longs;
import coop.cirrane.core.block.BlockHeader;
import coop.cirrane.core.block.EpochTransition;
import coop.cirrane.core.block.Head;
import coop.cirrane.core.codec.ByteWriter;
import java.util.BitSet;
import java.util.Iterator;
import java.util.List;
import java.util.NavigableSet;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.UnaryOperator;

/**
 * Encodes the receipts of one connection, so that it sends each record, header and snapshot once
 * while receipts use it. Every bundle must reach one {@link BundleReader}, in order. It omits late
 * records. Not thread-safe.
 */
public final class BundleWriter {
  /**
   * A bundle ends with the receipt that takes its encoding past this size. So it usually stays
   * below 512 KiB, from which on G1 allocates an array in the old generation.
   */
  private static final int TARGET_BYTE_COUNT = 256 << 10;

  /** It also ends with the receipt that takes the size of its new values past this one. */
  private static final int TARGET_NEW_SIZE = 8 << 20;

  /** A verifier remembers twice as many epochs, since its other connections can be ahead. */
  private static final int REMEMBERED_EPOCH_COUNT = 32;

  /** A bundle also ends with the receipt that takes its snapshots to this count. */
  private static final int MAX_PINNED_COUNT = 4;

  private final ChainSource source;
  private final ProofAssembler assembler;
  private final UnaryOperator<List<EpochTransition>> editTransitions;
  private final BitSet recordIndexes = new BitSet();
  private SentValues values;
  private long firstKnownEpoch = Long.MAX_VALUE;

  /** The highest epoch of a head that the reader has got. */
  private long sentEpoch;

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

  /** {@code editTransitions} can omit the transitions that the reader gets in another way. */
  public BundleWriter(ChainSource source, UnaryOperator<List<EpochTransition>> editTransitions) {
    this.source = source;
    this.editTransitions = editTransitions;
    assembler = new ProofAssembler(source);
    values = new SentValues(source, 0);
  }

  /**
   * Takes at least one of {@code selections}, and as many as the limits allow. After an exception,
   * the next bundle replaces all of the reader's values.
   *
   * @param head holds all entries, and is of no earlier epoch than the previous one
   * @param knownEpoch the highest epoch that the reader has reported as verified
   */
  public byte[] writeBundle(Head head, long knownEpoch, Iterator<RecordSelection> selections) {
    long startEpoch = Math.min(Math.max(knownEpoch, sentEpoch), head.header().epoch());
    int heldCount = values.countHeldValues();
    firstKnownEpoch = Math.min(firstKnownEpoch, startEpoch);
    try {
      byte[] bundle = encodeBundle(head, startEpoch, selections);
      sentEpoch = head.header().epoch();
      return bundle;
    } catch (RuntimeException e) {
      values = new SentValues(source, heldCount);
      throw e;
    }
  }

  private byte[] encodeBundle(Head head, long knownEpoch, Iterator<RecordSelection> selections) {
    BlockHeader header = head.header();
    ByteWriter prefix = new ByteWriter();
    prefix
        .writeByte(RangeBundle.FORMAT_VERSION)
        .writeList(editTransitions.apply(assembler.listTransitions(knownEpoch, head)))
        .write(head);
    // The verifier passes through the epochs of the transitions, however many they are.
    long firstUnpinnedEpoch =
        Math.min(knownEpoch, Math.max(firstKnownEpoch, header.epoch() - REMEMBERED_EPOCH_COUNT));
    values.startBundle(header.timestampMs());

    SortedMap<Long, Group> groups = new TreeMap<>();
    SortedSet<Long> entryIndexes = new TreeSet<>();
    SortedSet<Long> epochNumbers = new TreeSet<>();
    long itemBytes = 0;
    while (itemBytes + values.getEncodedByteCount() < TARGET_BYTE_COUNT
        && values.getNewSize() < TARGET_NEW_SIZE
        && entryIndexes.size() < ReceiptBundle.MAX_RECEIPT_COUNT
        && epochNumbers.headSet(firstUnpinnedEpoch).size() < MAX_PINNED_COUNT
        && selections.hasNext()) {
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
    ByteWriter references = new ByteWriter((int) itemBytes + 1_024 * groups.size());
    writePins(assembler.pinSnapshots(epochNumbers, firstUnpinnedEpoch, head), references);
    references.writeCount(groups.size());
    groups.values().forEach(group -> writeGroup(group, references));
    references.writeList(
        source.getLedgerTree().proveInclusion(Longs.toArray(entryIndexes), header.ledgerSize()));
    ByteWriter writer =
        new ByteWriter(prefix.size() + values.getEncodedByteCount() + references.size());
    values.finishBundle(header.timestampMs(), writer.writeFixed(prefix));
    return writer.writeFixed(references).toBytes();
  }

  private static void addAnchorsAndEpochs(
      RecordSelection selection, Group group, Set<Long> epochNumbers) {
    long previousEpoch = selection.getWeightEpoch();
    epochNumbers.add(previousEpoch);
    for (EncodedRecord record : selection.records) {
      if (record.epoch != previousEpoch) {
        previousEpoch = record.epoch;
        epochNumbers.add(previousEpoch);
      }
      group.addAnchor(record.anchor.height());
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
