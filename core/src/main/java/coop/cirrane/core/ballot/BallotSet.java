package coop.cirrane.core.ballot;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Comparators;
import com.google.common.collect.ImmutableList;
import com.google.common.collect.Lists;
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
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * A node's ballots on many batches, under one Ed25519 signature of their Merkle root. See
 * journal/ballot-sets.md.
 *
 * @param leaves one per batch, ordered by opening hash
 */
public record BallotSet(int signerIndex, List<BallotLeaf> leaves, Ed25519Signature signature) {
  public static final int MAX_LEAF_COUNT = 256;

  /** The encoded size of the leaves' choices. */
  public static final int MAX_CHOICE_BYTES = 8_192;

  private static final int MAX_TABLE_SIZE = 1 << 16;

  public BallotSet {
    checkArgument(signerIndex >= 0, "signerIndex must be >= 0, got %s", signerIndex);
    leaves = ImmutableList.copyOf(leaves);
    checkLeaves(leaves);
  }

  /** Throws {@link IllegalArgumentException} unless {@code leaves} can form a set. */
  public static void checkLeaves(List<BallotLeaf> leaves) {
    checkArgument(
        !leaves.isEmpty() && leaves.size() <= MAX_LEAF_COUNT,
        "the leaf count must be in 1..%s, got %s",
        MAX_LEAF_COUNT,
        leaves.size());
    int byteCount = 0;
    for (int index = 0; index < leaves.size(); index++) {
      byteCount += leaves.get(index).choices().getByteCount();
      checkArgument(
          index == 0
              || leaves.get(index - 1).openingHash().compareTo(leaves.get(index).openingHash()) < 0,
          "the leaves must have distinct opening hashes in ascending order");
    }
    checkArgument(
        byteCount <= MAX_CHOICE_BYTES,
        "the choices of a set must have at most %s bytes, got %s",
        MAX_CHOICE_BYTES,
        byteCount);
  }

  public static byte[] toSignedBytes(EpochId epochId, List<BallotLeaf> leaves) {
    return toSignedBytes(epochId, leaves.size(), buildTree(leaves).computeRoot());
  }

  static byte[] toSignedBytes(EpochId epochId, int leafCount, Digest root) {
    return epochId.startMessage(Domain.BALLOT_SET).writeInt(leafCount).write(root).toBytes();
  }

  private static MerkleTree buildTree(List<BallotLeaf> leaves) {
    Digest[] leafHashes = new Digest[leaves.size()];
    Arrays.setAll(leafHashes, index -> leaves.get(index).computeHash());
    return new MerkleTree(leafHashes);
  }

  public MerkleTree buildTree() {
    return buildTree(leaves);
  }

  public boolean verify(SignatureScheme scheme, Epoch epoch) {
    return verifyAll(scheme, epoch, List.of(this));
  }

  /** Returns whether every set is signed by its node. A list costs less than its sets singly. */
  public static boolean verifyAll(SignatureScheme scheme, Epoch epoch, List<BallotSet> sets) {
    List<Ed25519Check> checks = new ArrayList<>(sets.size());
    for (BallotSet set : sets) {
      if (set.signerIndex < 0 || set.signerIndex >= epoch.snapshot().nodeCount()) {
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
    return Math.max(
        -1,
        Collections.binarySearch(Lists.transform(leaves, BallotLeaf::openingHash), openingHash));
  }

  /**
   * Returns one leaf with its path in {@code tree}, which holds the nodes of {@link #buildTree}.
   */
  public LeafProof proveLeaf(int leafIndex, MerkleNodeSource tree) {
    return new LeafProof(
        leaves.get(leafIndex).choices(),
        leafIndex,
        leaves.size(),
        tree.proveInclusion(leafIndex, leaves.size()),
        new Attestation.Single(signerIndex, signature));
  }

  /** Returns an upper bound on the set's encoded size, without the table of opening hashes. */
  public int getByteCount() {
    int byteCount = 4 + Ed25519Signature.LENGTH;
    for (BallotLeaf leaf : leaves) {
      byteCount += 3 + leaf.choices().getByteCount();
    }
    return byteCount;
  }

  /** Writes the sets after one sorted table of their opening hashes, to which the leaves refer. */
  public static void writeAll(ByteWriter writer, List<BallotSet> sets) {
    Map<Digest, Integer> tableIndexes = new HashMap<>();
    sets.forEach(
        set -> set.leaves.forEach(leaf -> tableIndexes.putIfAbsent(leaf.openingHash(), 0)));
    List<Digest> table = tableIndexes.keySet().stream().sorted().toList();
    for (int index = 0; index < table.size(); index++) {
      tableIndexes.put(table.get(index), index);
    }
    writer.writeList(table).writeCount(sets.size());
    for (BallotSet set : sets) {
      writer.writeCount(set.signerIndex).writeCount(set.leaves.size());
      int previousIndex = -1;
      for (BallotLeaf leaf : set.leaves) {
        int tableIndex = requireNonNull(tableIndexes.get(leaf.openingHash()));
        writer.writeCount(tableIndex - previousIndex - 1).write(leaf.choices());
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
    BitSet usedIndexes = new BitSet();
    List<BallotSet> sets = reader.readList(maxCount, _ -> read(reader, table, usedIndexes));
    checkArgument(
        usedIndexes.cardinality() == table.size(),
        "no leaf refers to opening hash %s",
        usedIndexes.nextClearBit(0));
    return sets;
  }

  private static BallotSet read(ByteReader reader, List<Digest> table, BitSet usedIndexes) {
    int signerIndex = reader.readCount(Limits.MAX_NODE_COUNT - 1);
    BallotLeaf[] leaves = new BallotLeaf[reader.readCount(MAX_LEAF_COUNT)];
    for (int index = 0, tableIndex = -1; index < leaves.length; index++) {
      tableIndex += 1 + reader.readCount(table.size() - tableIndex - 2);
      usedIndexes.set(tableIndex);
      leaves[index] = new BallotLeaf(table.get(tableIndex), SparseChoices.read(reader));
    }
    return new BallotSet(signerIndex, ImmutableList.copyOf(leaves), reader.readEd25519Signature());
  }
}
