package coop.cirrane.ledger.offense;

import coop.cirrane.core.ballot.BallotRecord;
import coop.cirrane.core.ballot.BallotSet;
import coop.cirrane.core.ballot.BatchBallots;
import coop.cirrane.core.ballot.ChoiceVector;
import coop.cirrane.core.ballot.SparseChoices;
import coop.cirrane.core.block.Block;
import coop.cirrane.core.block.BlockBody;
import coop.cirrane.core.codec.Digest;
import java.util.List;
import java.util.function.ObjIntConsumer;

/** The sheets and sets of one final block, without its proposals and entries. */
record BlockBallots(long height, long epoch, List<BatchBallots> sheets, List<BallotSet> sets) {
  private static final int BYTES_PER_OBJECT = 256;
  private static final int BYTES_PER_LEAF = 16;

  static BlockBallots create(Block block) {
    BlockBody body = block.getBody();
    return new BlockBallots(
        block.header().height(), block.header().epoch(), body.ballots(), body.ballotSets());
  }

  /** Passes on each sheet and leaf on the batch, with each of its signers. */
  void visitBallots(Digest openingHash, int batchSize, ObjIntConsumer<ChoiceVector> visitor) {
    for (BatchBallots batch : sheets) {
      if (batch.openingHash().equals(openingHash)) {
        for (BallotRecord record : batch.records()) {
          record
              .attestation()
              .streamSigners()
              .forEach(index -> visitor.accept(record.choices(), index));
        }
      }
    }
    for (BallotSet set : sets) {
      int leafIndex = set.findLeafIndex(openingHash);
      SparseChoices choices = leafIndex < 0 ? null : set.getChoices(leafIndex);
      if (choices != null && choices.getEndPosition() <= batchSize) {
        visitor.accept(choices.toVector(batchSize), set.signerIndex());
      }
    }
  }

  /** Estimates the heap size. */
  int getByteCount() {
    return BYTES_PER_OBJECT
        + sheets.stream()
            .flatMap(batch -> batch.records().stream())
            .mapToInt(record -> BYTES_PER_OBJECT + record.choices().size() / 4)
            .sum()
        + sets.stream()
            .mapToInt(
                set -> BYTES_PER_OBJECT + set.getByteCount() + BYTES_PER_LEAF * set.getLeafCount())
            .sum();
  }
}
