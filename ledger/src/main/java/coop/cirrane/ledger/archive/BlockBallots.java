package coop.cirrane.ledger.archive;

import com.google.common.primitives.Ints;
import coop.cirrane.core.ballot.BallotRecord;
import coop.cirrane.core.ballot.BallotSet;
import coop.cirrane.core.ballot.LeafProof;
import coop.cirrane.core.ballot.SparseChoices;
import coop.cirrane.core.block.BlockBody;
import coop.cirrane.core.codec.ByteReader;
import coop.cirrane.core.codec.ByteWriter;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.merkle.MerklePathWriter;
import coop.cirrane.core.merkle.MerkleTree;
import coop.cirrane.crypto.Ed25519Signature;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The ballots of one block in a range of a byte array, indexed by batch. A late proposal's receipt
 * draws on every block of several seconds, so these must cost the garbage collector nothing, and a
 * search must touch only the leaves of its batch. Immutable while the array is.
 *
 * <pre>
 * set       = signature leafCount:u32 (batch:u16 choicesEnd:u16 summary:u32)* choices*
 * records   = count BallotRecord*            one list per batch that has sheets
 * reference = positionMask:u32 signer:12 set:12 leaf:8       by batch, in block order
 * batch     = openingHash referenceOffset:u32 referenceCount:u32 recordOffset:u32
 * </pre>
 *
 * The sets and the records are followed by the references, the offsets of the sets, the batches in
 * order of appearance, and their numbers in the order of their hashes.
 */
public final class BlockBallots {
  private static final int REFERENCE_BYTES = 2 * Integer.BYTES;
  private static final int BATCH_BYTES = Digest.LENGTH + 3 * Integer.BYTES;
  private static final int LEAVES_OFFSET = Ed25519Signature.LENGTH + Integer.BYTES;
  private static final int LEAF_BYTES = 2 * Integer.BYTES;
  private static final int NO_RECORDS = -1;

  /** Where the sections of an encoding start, relative to its own start. */
  public record Layout(int setOffsetsOffset, int batchesOffset, int batchCount) {}

  private final byte[] bytes;
  private final int baseOffset;
  private final Layout layout;

  /** {@code bytes} holds, from {@code baseOffset} on, what {@link #write} wrote. */
  public BlockBallots(byte[] bytes, int baseOffset, Layout layout) {
    this.bytes = bytes;
    this.baseOffset = baseOffset;
    this.layout = layout;
  }

  /** Encodes the ballots of {@code body} into an empty {@code writer}. */
  public static Layout write(BlockBody body, ByteWriter writer) {
    return new Packer(writer).writeBody(body);
  }

  /** Returns the bit of a position in a reference's mask. */
  static int toMask(int position) {
    return 1 << position;
  }

  /** Offers a batch's sheets, and at least its leaves with a position in {@code positionMask}. */
  void offerBallots(Digest openingHash, int positionMask, BallotCollector collector) {
    int batchOffset = findBatchOffset(openingHash);
    if (batchOffset < 0) {
      return;
    }
    int recordOffset = getInt(batchOffset + Digest.LENGTH + 2 * Integer.BYTES);
    if (recordOffset != NO_RECORDS) {
      ByteReader reader = new ByteReader(bytes);
      reader.skipFixed(baseOffset + recordOffset);
      reader.readList(Integer.MAX_VALUE, BallotRecord::read).forEach(collector::offerRecord);
    }
    PackedSet set = new PackedSet();
    int offset = getInt(batchOffset + Digest.LENGTH);
    int endOffset = offset + REFERENCE_BYTES * getInt(batchOffset + Digest.LENGTH + Integer.BYTES);
    for (; offset < endOffset; offset += REFERENCE_BYTES) {
      if ((getInt(offset) & positionMask) != 0) {
        offerLeaf(getInt(offset + Integer.BYTES), set, collector);
      }
    }
  }

  private void offerLeaf(int reference, PackedSet set, BallotCollector collector) {
    int signerIndex = reference >>> 20;
    if (!collector.needsSigner(signerIndex)) {
      return;
    }
    set.moveTo((reference >> Byte.SIZE) & 0xfff);
    int leafIndex = reference & 0xff;
    SparseChoices choices = set.getChoices(leafIndex);
    if (collector.offerLeaf(signerIndex, choices)) {
      MerklePathWriter paths = collector.getPathWriter();
      paths.setTree(set, set.leafCount);
      ByteWriter writer = collector.startProof();
      LeafProof.writePrefix(writer, choices, leafIndex, set.leafCount);
      paths.writePath(leafIndex, writer);
      writer
          .writeCount(signerIndex)
          .writeFixed(bytes, baseOffset + set.offset, Ed25519Signature.LENGTH);
    }
  }

  private int findBatchOffset(Digest openingHash) {
    int orderOffset = layout.batchesOffset + BATCH_BYTES * layout.batchCount;
    for (int low = 0, high = layout.batchCount; low < high; ) {
      int middle = (low + high) >>> 1;
      int offset =
          layout.batchesOffset + BATCH_BYTES * getInt(orderOffset + Integer.BYTES * middle);
      Digest hash = Digest.fromBytes(bytes, baseOffset + offset);
      if (hash.equals(openingHash)) {
        return offset;
      }
      if (hash.compareTo(openingHash) < 0) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return -1;
  }

  private int getInt(int offset) {
    int index = baseOffset + offset;
    return Ints.fromBytes(bytes[index], bytes[index + 1], bytes[index + 2], bytes[index + 3]);
  }

  /** A cursor over the sets. */
  private final class PackedSet implements MerkleTree.LeafSource {
    int offset;
    int leafCount;

    void moveTo(int setIndex) {
      offset = getInt(layout.setOffsetsOffset + Integer.BYTES * setIndex);
      leafCount = getInt(offset + Ed25519Signature.LENGTH);
    }

    SparseChoices getChoices(int leafIndex) {
      return SparseChoices.wrap(
          bytes,
          baseOffset + getChoicesOffset(leafIndex),
          baseOffset + getChoicesOffset(leafIndex + 1),
          getInt(offset + LEAVES_OFFSET + LEAF_BYTES * leafIndex + Integer.BYTES));
    }

    /** An index of {@link #leafCount} gives the end of the choices. */
    int getChoicesOffset(int leafIndex) {
      return offset
          + LEAVES_OFFSET
          + LEAF_BYTES * leafCount
          + (leafIndex == 0 ? 0 : getLeafWord(leafIndex - 1) & 0xffff);
    }

    private int getLeafWord(int leafIndex) {
      return getInt(offset + LEAVES_OFFSET + LEAF_BYTES * leafIndex);
    }

    @Override
    public void writeLeaf(int index, ByteWriter writer) {
      int hashOffset = layout.batchesOffset + BATCH_BYTES * (getLeafWord(index) >>> Short.SIZE);
      int startOffset = getChoicesOffset(index);
      writer
          .writeFixed(bytes, baseOffset + hashOffset, Digest.LENGTH)
          .writeFixed(bytes, baseOffset + startOffset, getChoicesOffset(index + 1) - startOffset);
    }
  }

  /** What one block holds for one batch. */
  private static final class BatchContents {
    final int number;
    final Digest openingHash;
    final List<BallotRecord> records = new ArrayList<>();
    long[] references = new long[0];
    int referenceCount;
    int referenceOffset;
    int recordOffset = NO_RECORDS;

    BatchContents(int number, Digest openingHash) {
      this.number = number;
      this.openingHash = openingHash;
    }

    void addReference(long reference) {
      if (referenceCount == references.length) {
        references = Arrays.copyOf(references, Math.max(16, 4 * referenceCount));
      }
      references[referenceCount++] = reference;
    }
  }

  private static final class Packer {
    private final ByteWriter writer;
    private final Map<Digest, BatchContents> batchesByHash = new HashMap<>();
    private final List<BatchContents> batches = new ArrayList<>();

    /** Answers nearly every lookup, at a fraction of the map's cost. */
    private final @Nullable BatchContents[] recentBatches = new BatchContents[2_048];

    private final SparseChoices[] choices = new SparseChoices[BallotSet.MAX_LEAF_COUNT];

    Packer(ByteWriter writer) {
      this.writer = writer;
    }

    Layout writeBody(BlockBody body) {
      // The batches of the sets come first, since only their numbers must fit 16 bits.
      int[] setOffsets = new int[body.ballotSets().size()];
      for (int setIndex = 0; setIndex < setOffsets.length; setIndex++) {
        setOffsets[setIndex] = writer.size();
        writeSet(setIndex, body.ballotSets().get(setIndex));
      }
      body.ballots()
          .forEach(batch -> getBatch(batch.openingHash()).records.addAll(batch.records()));
      batches.forEach(this::writeContents);
      int setOffsetsOffset = writer.size();
      for (int offset : setOffsets) {
        writer.writeInt(offset);
      }
      int batchesOffset = writer.size();
      for (BatchContents batch : batches) {
        writer
            .write(batch.openingHash)
            .writeInt(batch.referenceOffset)
            .writeInt(batch.referenceCount)
            .writeInt(batch.recordOffset);
      }
      batches.sort(Comparator.comparing(batch -> batch.openingHash));
      batches.forEach(batch -> writer.writeInt(batch.number));
      return new Layout(setOffsetsOffset, batchesOffset, batches.size());
    }

    private void writeSet(int setIndex, BallotSet set) {
      int leafCount = set.getLeafCount();
      writer.writeFixed(set.signature().toBytes()).writeInt(leafCount);
      int firstReference = set.signerIndex() << 20 | setIndex << Byte.SIZE;
      for (int index = 0, choicesEnd = 0; index < leafCount; index++) {
        BatchContents batch = getBatch(set.getOpeningHash(index));
        choices[index] = set.getChoices(index);
        choicesEnd += choices[index].getByteCount();
        writer.writeLong(
            (long) (batch.number << Short.SIZE | choicesEnd) << Integer.SIZE
                | choices[index].getSummary());
        batch.addReference(
            (long) choices[index].foldPositionsToInt() << Integer.SIZE | (firstReference + index));
      }
      for (int index = 0; index < leafCount; index++) {
        choices[index].write(writer);
      }
    }

    private void writeContents(BatchContents batch) {
      if (!batch.records.isEmpty()) {
        batch.recordOffset = writer.size();
        writer.writeList(batch.records);
      }
      batch.referenceOffset = writer.size();
      for (int index = 0; index < batch.referenceCount; index++) {
        writer.writeLong(batch.references[index]);
      }
    }

    private BatchContents getBatch(Digest openingHash) {
      int slot = (int) openingHash.word0() & (recentBatches.length - 1);
      BatchContents batch = recentBatches[slot];
      if (batch != null && batch.openingHash.equals(openingHash)) {
        return batch;
      }
      batch = batchesByHash.get(openingHash);
      if (batch == null) {
        batch = new BatchContents(batches.size(), openingHash);
        batchesByHash.put(openingHash, batch);
        batches.add(batch);
      }
      recentBatches[slot] = batch;
      return batch;
    }
  }
}
