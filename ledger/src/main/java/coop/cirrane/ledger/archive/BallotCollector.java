package coop.cirrane.ledger.archive;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.LinkedListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.primitives.Ints;
import coop.cirrane.core.ballot.BallotProof;
import coop.cirrane.core.ballot.BallotRecord;
import coop.cirrane.core.ballot.BallotSet;
import coop.cirrane.core.ballot.Choice;
import coop.cirrane.core.ballot.SparseChoices;
import coop.cirrane.core.block.BlockHeader;
import coop.cirrane.core.codec.ByteReader;
import coop.cirrane.core.codec.ByteWriter;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.merkle.MerklePathWriter;
import coop.cirrane.ledger.AddedBallots;
import java.util.Arrays;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;

/**
 * Takes the ballots of a batch block by block, and keeps the sheets and leaves that hold a node's
 * first ballot at one of the requested positions. So it holds at most one per node and position.
 */
public final class BallotCollector {
  /** Up to this many positions are looked up one by one in a list of gaps. */
  private static final int MAX_LOOKUP_COUNT = 4;

  private final Digest openingHash;
  private final int batchSize;

  /** The requested positions in order. The index of a position here is its rank. */
  private final int[] positions;

  /** By rank, the last height that counts. */
  private final long[] lastHeights;

  private final int wordCount;

  /** The ranks that count in the current block. */
  private final long[] activeRanks;

  /** For each node, {@link #wordCount} words with the ranks at which it has a ballot. */
  private final long[] filledRanks;

  /** The ranks at which the offered sheet or leaf has a ballot. */
  private final long[] votedRanks;

  private final MerklePathWriter pathWriter = new MerklePathWriter(BallotSet.MAX_LEAF_COUNT);
  private final ByteWriter proofs;
  private int proofCount;

  /** By height, the number of proofs that the block gave. */
  private final SequencedMap<Long, Integer> proofCounts = new LinkedHashMap<>();

  /** The encoded proofs go to {@code buffer}, which must be empty. */
  public BallotCollector(
      BlockHeader opening,
      int nodeCount,
      Map<Integer, Long> lastHeightsByPosition,
      ByteWriter buffer) {
    proofs = buffer;
    openingHash = opening.computeHash();
    batchSize = opening.batchSize();

    positions = Ints.toArray(lastHeightsByPosition.keySet());
    Arrays.sort(positions);
    lastHeights = new long[positions.length];
    Arrays.setAll(lastHeights, rank -> requireNonNull(lastHeightsByPosition.get(positions[rank])));
    wordCount = Math.ceilDiv(positions.length, Long.SIZE);
    activeRanks = new long[wordCount];
    votedRanks = new long[wordCount];
    filledRanks = new long[nodeCount * wordCount];
  }

  /** Returns the filter for the blocks that {@link #addBlock} needs. */
  public AddedBallots createFilter() {
    BitSet filter = new BitSet();
    for (int position : positions) {
      filter.set(position);
    }
    return AddedBallots.forPositions(openingHash, filter);
  }

  /** Requires blocks of one epoch, in order. */
  public void addBlock(long height, BlockBallots block) {
    Arrays.fill(activeRanks, 0);
    int positionMask = 0;
    for (int rank = 0; rank < positions.length; rank++) {
      if (height <= lastHeights[rank]) {
        activeRanks[rank / Long.SIZE] |= 1L << rank;
        positionMask |= BlockBallots.toMask(positions[rank]);
      }
    }
    int previousCount = proofCount;
    block.offerBallots(openingHash, positionMask, this);
    proofCounts.put(height, proofCount - previousCount);
  }

  /** Writes the list of the proofs, in chain order. */
  public void writeProofs(ByteWriter writer) {
    writer.writeCount(proofCount).writeFixed(proofs);
  }

  /** Returns the proofs by the height of their block, in chain order. */
  public ListMultimap<Long, BallotProof> decodeProofs() {
    ListMultimap<Long, BallotProof> proofsByHeight = LinkedListMultimap.create();
    ByteReader reader = new ByteReader(proofs.copyBytes());
    proofCounts.forEach(
        (height, count) -> {
          for (int index = 0; index < count; index++) {
            proofsByHeight.put(height, BallotProof.read(reader));
          }
        });
    return proofsByHeight;
  }

  /** Returns the encoded size of the proofs. */
  public int getByteCount() {
    return proofs.size();
  }

  void offerRecord(BallotRecord record) {
    Arrays.fill(votedRanks, 0);
    for (int rank = 0; rank < positions.length; rank++) {
      markIfVoted(rank, record.getChoice(positions[rank]));
    }
    boolean isNeeded = false;
    for (int signerIndex : record.attestation().streamSigners().toArray()) {
      isNeeded |= fillRanks(signerIndex);
    }
    if (isNeeded) {
      startProof().write(record);
    }
  }

  boolean needsSigner(int signerIndex) {
    for (int word = 0; word < wordCount; word++) {
      if ((activeRanks[word] & ~filledRanks[signerIndex * wordCount + word]) != 0) {
        return true;
      }
    }
    return false;
  }

  /** Returns whether the caller must add the leaf's proof. */
  boolean offerLeaf(int signerIndex, SparseChoices choices) {
    if (choices.getEndPosition() > batchSize) {
      return false;
    }
    Arrays.fill(votedRanks, 0);
    if (choices.isRange() || positions.length <= MAX_LOOKUP_COUNT) {
      for (int rank = 0; rank < positions.length; rank++) {
        markIfVoted(rank, choices.get(positions[rank]));
      }
    } else {
      choices.forEachBallot(
          (position, choice) -> markIfVoted(Arrays.binarySearch(positions, position), choice));
    }
    return fillRanks(signerIndex);
  }

  /** Returns the writer for one more proof. */
  ByteWriter startProof() {
    proofCount++;
    return proofs;
  }

  MerklePathWriter getPathWriter() {
    return pathWriter;
  }

  private void markIfVoted(int rank, Choice choice) {
    if (rank >= 0 && choice != Choice.BLANK) {
      votedRanks[rank / Long.SIZE] |= 1L << rank;
    }
  }

  /** Returns whether the node had no ballot yet at some voted rank that counts. */
  private boolean fillRanks(int signerIndex) {
    long newRanks = 0;
    for (int word = 0, index = signerIndex * wordCount; word < wordCount; word++, index++) {
      newRanks |= votedRanks[word] & activeRanks[word] & ~filledRanks[index];
      filledRanks[index] |= votedRanks[word];
    }
    return newRanks != 0;
  }
}
