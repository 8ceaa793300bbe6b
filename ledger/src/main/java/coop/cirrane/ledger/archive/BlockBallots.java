package coop.cirrane.ledger.archive;

import com.google.common.base.Suppliers;
import coop.cirrane.core.ballot.BallotLeaf;
import coop.cirrane.core.ballot.BallotRecord;
import coop.cirrane.core.ballot.BallotSet;
import coop.cirrane.core.ballot.BatchBallots;
import coop.cirrane.core.ballot.LeafProof;
import coop.cirrane.core.ballot.SparseChoices;
import coop.cirrane.core.block.BlockBody;
import coop.cirrane.core.codec.ByteReader;
import coop.cirrane.core.codec.ByteWriter;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.epoch.Attestation;
import coop.cirrane.core.merkle.MerkleHashes;
import coop.cirrane.core.merkle.MerkleNodeSource;
import java.nio.LongBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;

/**
 * The ballots of one block, in the form from which receipts are built. A late proposal's receipt
 * draws on every block of several seconds, so a leaf takes about 40 bytes here, against 250 as
 * objects with their tree. Thread-safe.
 */
public final class BlockBallots {
  private static final int BYTES_PER_LEAF = 28;
  private static final int BYTES_PER_RECORD = 320;

  /** The Merkle nodes below this level are computed for each proof, from at most four leaves. */
  private static final int MIN_STORED_LEVEL = 2;

  final List<BatchBallots> records;
  final List<PackedSet> sets = new ArrayList<>();
  private final Map<Digest, Integer> tableIndexes = new HashMap<>();
  private final List<Digest> table = new ArrayList<>();

  public BlockBallots(BlockBody body) {
    records = body.ballots();
    body.ballotSets()
        .forEach(
            set -> set.leaves().forEach(leaf -> tableIndexes.putIfAbsent(leaf.openingHash(), 0)));
    table.addAll(tableIndexes.keySet());
    table.sort(null);
    for (int index = 0; index < table.size(); index++) {
      tableIndexes.put(table.get(index), index);
    }
    body.ballotSets().forEach(set -> sets.add(new PackedSet(set)));
  }

  /** Returns the number by which the sets of this block name a batch, or -1. */
  int findTableIndex(Digest openingHash) {
    return tableIndexes.getOrDefault(openingHash, -1);
  }

  /** Returns the union of the 64-bit words of {@code positions}. */
  static long foldPositions(BitSet positions) {
    long mask = 0;
    for (long word : positions.toLongArray()) {
      mask |= word;
    }
    return mask;
  }

  /** Estimates the heap size with all trees built. */
  public int estimateByteCount() {
    int byteCount = BYTES_PER_RECORD * (1 + table.size());
    for (BatchBallots batch : records) {
      for (BallotRecord record : batch.records()) {
        byteCount += BYTES_PER_RECORD + record.choices().size() / 4;
      }
    }
    for (PackedSet set : sets) {
      byteCount += BYTES_PER_RECORD + set.choices.length + BYTES_PER_LEAF * set.batchIndexes.length;
    }
    return byteCount;
  }

  /** One set in a few arrays. */
  final class PackedSet implements MerkleNodeSource {
    final Attestation.Single attestation;
    private final char[] batchIndexes;
    private final char[] offsets;
    private final long[] positionMasks;
    private final byte[] choices;

    /** The four words of each node from {@link #MIN_STORED_LEVEL} on, level by level. */
    private final Supplier<long[]> upperNodes = Suppliers.memoize(this::buildUpperNodes);

    private PackedSet(BallotSet set) {
      attestation = new Attestation.Single(set.signerIndex(), set.signature());
      int leafCount = set.leaves().size();
      batchIndexes = new char[leafCount];
      offsets = new char[leafCount + 1];
      positionMasks = new long[leafCount];
      ByteWriter writer = new ByteWriter(set.getByteCount());
      for (int index = 0; index < leafCount; index++) {
        BallotLeaf leaf = set.leaves().get(index);
        batchIndexes[index] = (char) findTableIndex(leaf.openingHash());
        offsets[index + 1] = (char) writer.write(leaf.choices()).size();
        positionMasks[index] = leaf.choices().foldPositions();
      }
      choices = writer.toBytes();
    }

    /**
     * Returns the index of the batch's leaf if it may have one of the folded positions, else -1.
     */
    int findLeafIndex(int tableIndex, long positionMask) {
      int index = Arrays.binarySearch(batchIndexes, (char) tableIndex);
      return index >= 0 && (positionMasks[index] & positionMask) != 0 ? index : -1;
    }

    SparseChoices getChoices(int leafIndex) {
      return SparseChoices.read(
          new ByteReader(Arrays.copyOfRange(choices, offsets[leafIndex], offsets[leafIndex + 1])));
    }

    LeafProof proveLeaf(int leafIndex, SparseChoices leafChoices) {
      int leafCount = batchIndexes.length;
      return new LeafProof(
          leafChoices, leafIndex, leafCount, proveInclusion(leafIndex, leafCount), attestation);
    }

    @Override
    public Digest getNode(int level, long index) {
      if (level < MIN_STORED_LEVEL) {
        return computeNode(level, (int) index);
      }
      int offset = (int) index;
      for (int lower = MIN_STORED_LEVEL; lower < level; lower++) {
        offset += batchIndexes.length >> lower;
      }
      long[] words = upperNodes.get();
      return new Digest(
          words[4 * offset], words[4 * offset + 1], words[4 * offset + 2], words[4 * offset + 3]);
    }

    private Digest computeNode(int level, int index) {
      if (level > 0) {
        return MerkleHashes.hashChildren(
            computeNode(level - 1, 2 * index), computeNode(level - 1, 2 * index + 1));
      }
      int byteCount = offsets[index + 1] - offsets[index];
      return MerkleHashes.hashLeaf(
          writer ->
              writer
                  .write(table.get(batchIndexes[index]))
                  .writeFixed(choices, offsets[index], byteCount),
          Digest.LENGTH + byteCount);
    }

    private long[] buildUpperNodes() {
      List<Digest> nodes = new ArrayList<>();
      for (int index = 0; index < batchIndexes.length >> MIN_STORED_LEVEL; index++) {
        nodes.add(computeNode(MIN_STORED_LEVEL, index));
      }
      for (int start = 0, count = nodes.size(); count > 1; start += count, count /= 2) {
        for (int index = start; index + 1 < start + count; index += 2) {
          nodes.add(MerkleHashes.hashChildren(nodes.get(index), nodes.get(index + 1)));
        }
      }
      LongBuffer words = LongBuffer.allocate(4 * nodes.size());
      nodes.forEach(
          node -> words.put(node.word0()).put(node.word1()).put(node.word2()).put(node.word3()));
      return words.array();
    }
  }
}
