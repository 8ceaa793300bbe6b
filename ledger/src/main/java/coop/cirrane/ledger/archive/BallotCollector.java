package coop.cirrane.ledger.archive;

import coop.cirrane.core.ballot.BallotProof;
import coop.cirrane.core.ballot.BallotRecord;
import coop.cirrane.core.ballot.BatchBallots;
import coop.cirrane.core.ballot.LeafProof;
import coop.cirrane.core.ballot.SparseChoices;
import coop.cirrane.core.block.BlockHeader;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.crypto.Ed25519Signature;
import coop.cirrane.ledger.AddedBallots;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * Takes the ballots of a batch block by block, and keeps the sheets and leaves that hold a node's
 * first ballot at one of the requested positions. So it holds at most one per node and position.
 */
public final class BallotCollector {
  private final Digest openingHash;
  private final int batchSize;
  private final List<BallotProof> proofs = new ArrayList<>();

  /** The requested positions at which each node has no ballot yet. */
  private final BitSet[] missingPositions;

  /** The last height that counts for each requested position. */
  private final NavigableMap<Long, BitSet> positionsByLastHeight = new TreeMap<>();

  private final BitSet positions = new BitSet();
  private final List<Long> heights = new ArrayList<>();
  private long byteCount;

  public BallotCollector(
      BlockHeader opening, int nodeCount, Map<Integer, Long> lastHeightsByPosition) {
    openingHash = opening.computeHash();
    batchSize = opening.batchSize();
    lastHeightsByPosition.forEach(
        (position, height) -> {
          positions.set(position);
          positionsByLastHeight.computeIfAbsent(height, _ -> new BitSet()).set(position);
        });
    missingPositions = new BitSet[nodeCount];
    Arrays.setAll(missingPositions, _ -> (BitSet) positions.clone());
  }

  /** Returns the filter for the blocks that {@link #addBlock} needs. */
  public AddedBallots createFilter() {
    return AddedBallots.forPositions(openingHash, (BitSet) positions.clone());
  }

  /** Requires blocks of one epoch, in order. */
  public void addBlock(long height, BlockBallots block) {
    Map<Long, BitSet> ended = positionsByLastHeight.headMap(height);
    for (BitSet endedPositions : ended.values()) {
      Arrays.stream(missingPositions).forEach(missing -> missing.andNot(endedPositions));
    }
    ended.clear();
    for (BatchBallots batch : block.records) {
      if (batch.openingHash().equals(openingHash)) {
        batch.records().forEach(this::addRecord);
      }
    }
    int tableIndex = block.findTableIndex(openingHash);
    long positionMask = BlockBallots.foldPositions(positions);
    for (BlockBallots.PackedSet set : block.sets) {
      int signerIndex = set.attestation.signerIndex();
      int leafIndex =
          tableIndex < 0 || missingPositions[signerIndex].isEmpty()
              ? -1
              : set.findLeafIndex(tableIndex, positionMask);
      SparseChoices choices = leafIndex < 0 ? null : set.getChoices(leafIndex);
      if (choices != null
          && choices.getEndPosition() <= batchSize
          && fillPositions(signerIndex, choices.listPositions())) {
        LeafProof proof = set.proveLeaf(leafIndex, choices);
        addProof(proof, choices.getByteCount() + Digest.LENGTH * proof.setPath().size());
      }
    }
    heights.addAll(Collections.nCopies(proofs.size() - heights.size(), height));
  }

  private void addRecord(BallotRecord record) {
    BitSet votedPositions = SparseChoices.of(record.choices()).listPositions();
    boolean isNeeded = false;
    for (int signerIndex : record.attestation().streamSigners().toArray()) {
      isNeeded |= fillPositions(signerIndex, votedPositions);
    }
    if (isNeeded) {
      addProof(record, batchSize / 4 + missingPositions.length / Byte.SIZE);
    }
  }

  private boolean fillPositions(int signerIndex, BitSet votedPositions) {
    boolean isNew = missingPositions[signerIndex].intersects(votedPositions);
    missingPositions[signerIndex].andNot(votedPositions);
    return isNew;
  }

  private void addProof(BallotProof proof, int unsignedByteCount) {
    proofs.add(proof);
    byteCount += unsignedByteCount + Ed25519Signature.LENGTH;
  }

  /** Returns the proofs in chain order. */
  public List<BallotProof> getProofs() {
    return proofs;
  }

  /** Returns the height of each proof's block. */
  public List<Long> getHeights() {
    return heights;
  }

  /** Returns about the encoded size of the proofs. */
  public long getByteCount() {
    return byteCount;
  }
}
