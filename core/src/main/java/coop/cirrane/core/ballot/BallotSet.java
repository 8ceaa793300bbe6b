package coop.cirrane.core.ballot;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Comparators;
import coop.cirrane.core.Limits;
import coop.cirrane.core.codec.ByteReader;
import coop.cirrane.core.codec.ByteWriter;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.codec.Domain;
import coop.cirrane.core.epoch.Attestation;
import coop.cirrane.core.epoch.Epoch;
import coop.cirrane.core.epoch.EpochId;
import coop.cirrane.core.merkle.MerkleNodeSource;
import coop.cirrane.core.merkle.MerkleTree;
import coop.cirrane.crypto.Ed25519Check;
import coop.cirrane.crypto.Ed25519Signature;
import coop.cirrane.crypto.SignatureScheme;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A node's ballots on many batches, under one Ed25519 signature of their Merkle root. Immutable.
 * See journal/ballot-sets.md.
 */
public final class BallotSet {
  public static final int MAX_LEAF_COUNT = 256;

  /** The encoded size of the leaves' choices. */
  public static final int MAX_CHOICE_BYTES = 8_192;

  private static final int MAX_TABLE_SIZE = 1 << 16;

  private final int signerIndex;
  private final PackedLeaves leaves;
  private final Ed25519Signature signature;

  /** {@code leaves} has one leaf per batch, ordered by opening hash. */
  public BallotSet(int signerIndex, List<BallotLeaf> leaves, Ed25519Signature signature) {
    checkArgument(signerIndex >= 0, "signerIndex must be >= 0, got %s", signerIndex);
    this.signerIndex = signerIndex;
    this.leaves = PackedLeaves.copyOf(leaves);
    this.signature = signature;
  }

  /** Throws {@link IllegalArgumentException} unless {@code leaves} can form a set. */
  public static void checkLeaves(List<BallotLeaf> leaves) {
    var _ = PackedLeaves.copyOf(leaves);
  }

  public int signerIndex() {
    return signerIndex;
  }

  /** Returns a view that creates each leaf on access. */
  public List<BallotLeaf> leaves() {
    return leaves;
  }

  public Ed25519Signature signature() {
    return signature;
  }

  public int getLeafCount() {
    return leaves.size();
  }

  public Digest getOpeningHash(int leafIndex) {
    return leaves.getOpeningHash(leafIndex);
  }

  public SparseChoices getChoices(int leafIndex) {
    return leaves.getChoices(leafIndex);
  }

  /** Returns the encoded size of the leaves' choices. */
  public int getChoiceByteCount() {
    return leaves.getChoiceByteCount();
  }

  /** Hashes the leaves of a set only once, however often they are passed. */
  public static byte[] toSignedBytes(EpochId epochId, List<BallotLeaf> leaves) {
    MerkleTree tree =
        leaves instanceof PackedLeaves packed ? packed.getTree() : new MerkleTree(leaves);
    return toSignedBytes(epochId, leaves.size(), tree.computeRoot());
  }

  static byte[] toSignedBytes(EpochId epochId, int leafCount, Digest root) {
    return epochId.startMessage(Domain.BALLOT_SET).writeInt(leafCount).write(root).toBytes();
  }

  /** Returns the tree of the leaves. The set keeps it, at 16 bytes per leaf. */
  public MerkleTree buildTree() {
    return leaves.getTree();
  }

  public boolean verify(SignatureScheme scheme, Epoch epoch) {
    return verifyAll(scheme, epoch, List.of(this));
  }

  /** Returns whether every set is signed by its node. A list costs less than its sets singly. */
  public static boolean verifyAll(SignatureScheme scheme, Epoch epoch, List<BallotSet> sets) {
    List<Ed25519Check> checks = new ArrayList<>(sets.size());
    for (BallotSet set : sets) {
      if (set.signerIndex >= epoch.snapshot().nodeCount()) {
        return false;
      }
      checks.add(
          new Ed25519Check(
              epoch.snapshot().getNode(set.signerIndex).ed25519Key(),
              toSignedBytes(epoch.id(), set.leaves),
              set.signature));
    }
    return scheme.verifyAllEd25519(checks);
  }

  /** Returns the index of the leaf for a batch, or -1. */
  public int findLeafIndex(Digest openingHash) {
    return leaves.findIndex(openingHash);
  }

  public LeafProof proveLeaf(int leafIndex) {
    return proveLeaf(leafIndex, buildTree());
  }

  /**
   * Returns one leaf with its path in {@code tree}, which holds the nodes of {@link #buildTree}.
   */
  public LeafProof proveLeaf(int leafIndex, MerkleNodeSource tree) {
    return new LeafProof(
        getChoices(leafIndex),
        leafIndex,
        leaves.size(),
        tree.proveInclusion(leafIndex, leaves.size()),
        new Attestation.Single(signerIndex, signature));
  }

  public int countBallots() {
    return leaves.countBallots();
  }

  /** Returns an upper bound on the set's encoded size, without the table of opening hashes. */
  public int getByteCount() {
    return 4 + Ed25519Signature.LENGTH + 3 * leaves.size() + leaves.getChoiceByteCount();
  }

  /** Writes the sets after one sorted table of their opening hashes, to which the leaves refer. */
  public static void writeAll(ByteWriter writer, List<BallotSet> sets) {
    // One lookup per leaf finds the cell into which the sort then writes the table index.
    Map<Digest, int[]> cellsByHash = new HashMap<>();
    List<int[]> cells = new ArrayList<>(sets.stream().mapToInt(BallotSet::getLeafCount).sum());
    int byteCount = 0;
    for (BallotSet set : sets) {
      byteCount += set.getByteCount();
      for (int index = 0; index < set.getLeafCount(); index++) {
        int[] cell = cellsByHash.get(set.getOpeningHash(index));
        if (cell == null) {
          cell = new int[1];
          cellsByHash.put(set.getOpeningHash(index), cell);
        }
        cells.add(cell);
      }
    }
    List<Digest> table = cellsByHash.keySet().stream().sorted().toList();
    for (int index = 0; index < table.size(); index++) {
      requireNonNull(cellsByHash.get(table.get(index)))[0] = index;
    }
    writer.ensureCapacity(byteCount + Digest.LENGTH * table.size());
    writer.writeList(table).writeCount(sets.size());
    int cellIndex = 0;
    for (BallotSet set : sets) {
      writer.writeCount(set.signerIndex).writeCount(set.getLeafCount());
      for (int index = 0, previousIndex = -1; index < set.getLeafCount(); index++) {
        int tableIndex = cells.get(cellIndex++)[0];
        set.leaves.writeChoices(index, writer.writeCount(tableIndex - previousIndex - 1));
        previousIndex = tableIndex;
      }
      writer.writeFixed(set.signature.toBytes());
    }
  }

  public static List<BallotSet> readAll(ByteReader reader, int maxCount) {
    List<Digest> table =
        reader.readList(Math.min(MAX_TABLE_SIZE, maxCount * MAX_LEAF_COUNT), Digest::read);
    checkArgument(
        Comparators.isInStrictOrder(table, Comparator.naturalOrder()),
        "the opening hashes must be distinct and in ascending order");
    Digest[] openingHashes = table.toArray(Digest[]::new);
    boolean[] isUsed = new boolean[table.size()];
    List<BallotSet> sets =
        reader.readList(
            maxCount,
            _ ->
                new BallotSet(
                    reader.readCount(Limits.MAX_NODE_COUNT - 1),
                    PackedLeaves.read(reader, openingHashes, isUsed),
                    reader.readEd25519Signature()));
    for (int index = 0; index < isUsed.length; index++) {
      checkArgument(isUsed[index], "no leaf refers to opening hash %s", index);
    }
    return sets;
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof BallotSet set
        && signerIndex == set.signerIndex
        && signature.equals(set.signature)
        && leaves.equals(set.leaves);
  }

  @Override
  public int hashCode() {
    return Objects.hash(signerIndex, signature);
  }

  @Override
  public String toString() {
    return "BallotSet[signerIndex=" + signerIndex + ", leaves=" + leaves + "]";
  }
}
