package coop.cirrane.core.receipt;

import coop.cirrane.core.ballot.BallotProof;
import coop.cirrane.core.ballot.BallotRecord;
import coop.cirrane.core.ballot.BallotSet;
import coop.cirrane.core.ballot.SetLeaf;
import coop.cirrane.core.ballot.SparseChoices;
import coop.cirrane.core.block.BlockBody;
import coop.cirrane.core.block.BlockHeader;
import coop.cirrane.core.codec.ByteReader;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.entry.Entry;
import coop.cirrane.core.epoch.Snapshot;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The unverified ballots of one block, indexed by batch. A busy stream gets them once, in place of
 * a proof per node in each receipt. Immutable.
 */
public final class SharedBallots {
  /** A reference is a mask of positions modulo 32, then a set's index, then a leaf's in 8 bits. */
  private static final class BatchIndex {
    final List<BallotRecord> records = new ArrayList<>();
    long[] references = new long[0];
    int referenceCount;

    void addLeaf(int setIndex, int leafIndex, SparseChoices choices) {
      if (referenceCount == references.length) {
        references = Arrays.copyOf(references, Math.max(8, 2 * referenceCount));
      }
      references[referenceCount++] =
          (long) choices.foldPositionsToInt() << Integer.SIZE | setIndex << Byte.SIZE | leafIndex;
    }
  }

  private final List<SetLeaf.Source> sources = new ArrayList<>();
  private final Map<Digest, BatchIndex> batchesByHash = new HashMap<>();

  /** Decodes a block body, or throws {@link DecodingException}. */
  SharedBallots(byte[] bodyBytes) {
    BlockBody body = ByteReader.decode(bodyBytes, BlockBody::read);
    body.ballots().forEach(batch -> getBatch(batch.openingHash()).records.addAll(batch.records()));
    for (BallotSet set : body.ballotSets()) {
      for (int index = 0; index < set.getLeafCount(); index++) {
        getBatch(set.getOpeningHash(index)).addLeaf(sources.size(), index, set.getChoices(index));
      }
      sources.add(new SetLeaf.Source(set));
    }
  }

  private BatchIndex getBatch(Digest openingHash) {
    return batchesByHash.computeIfAbsent(openingHash, _ -> new BatchIndex());
  }

  /**
   * Returns {@code group} with the ballots of {@code blocks} that its decisions count. It checks
   * nothing: a wrong selection fails the checks of the group.
   */
  static ReceiptBundle.Group addCountedBallots(
      ReceiptBundle.Group group, List<SharedBallots> blocks, Snapshot snapshot) {
    BlockHeader opening = group.openingHeader();
    Digest openingHash = opening.computeHash();
    List<Entry.Decision> decisions =
        group.items().stream()
            .map(ReceiptBundle.Item::decision)
            .filter(
                decision -> decision.position() >= 0 && decision.position() < opening.batchSize())
            .toList();
    int positionMask = 0;
    for (Entry.Decision decision : decisions) {
      positionMask |= 1 << decision.position();
    }
    List<BallotProof> candidates = new ArrayList<>();
    for (SharedBallots block : blocks) {
      block.addCandidates(openingHash, positionMask, candidates);
    }
    candidates.removeIf(
        proof ->
            !proof.fitsBatchSize(opening.batchSize())
                || !proof.attestation().fitsNodeCount(snapshot.nodeCount()));
    BitSet counted = new BitSet();
    for (Entry.Decision decision : decisions) {
      counted.or(BallotColumn.count(snapshot, candidates, decision).countedRecords());
    }
    return new ReceiptBundle.Group(
        opening, BallotColumn.selectRecords(candidates, counted), group.items());
  }

  /** The chain counts a block's sheets before its sets. */
  private void addCandidates(Digest openingHash, int positionMask, List<BallotProof> candidates) {
    BatchIndex batch = batchesByHash.get(openingHash);
    if (batch == null) {
      return;
    }
    candidates.addAll(batch.records);
    for (int index = 0; index < batch.referenceCount; index++) {
      long reference = batch.references[index];
      if (((int) (reference >>> Integer.SIZE) & positionMask) != 0) {
        candidates.add(sources.get((int) reference >>> Byte.SIZE).getLeaf((int) reference & 0xff));
      }
    }
  }
}
