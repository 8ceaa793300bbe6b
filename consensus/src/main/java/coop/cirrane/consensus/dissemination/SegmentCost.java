package coop.cirrane.consensus.dissemination;

import coop.cirrane.consensus.protocol.BodySegment;
import coop.cirrane.core.block.BodyPart;
import coop.cirrane.core.range.RangeRecord;
import coop.cirrane.core.range.VoterAttestation;
import java.util.List;

/**
 * What a decoded segment costs a follower.
 *
 * @param memoryBytes the estimated memory of its inputs
 * @param isCheckedAhead whether its signatures are cheap enough to verify without a valid block
 */
record SegmentCost(int memoryBytes, boolean isCheckedAhead) {
  /** Covers the objects of a decoded input, apart from a record's words. */
  private static final int INPUT_OVERHEAD_BYTES = 512;

  private static final int BYTES_PER_WORD = Integer.BYTES + Long.BYTES;

  /** Only execution bounds a block's aggregates, so their pairings wait for it. */
  static SegmentCost estimate(BodySegment segment) {
    int memoryBytes = 0;
    boolean isCheap = true;
    for (BodyPart part : segment.parts()) {
      memoryBytes += INPUT_OVERHEAD_BYTES * part.inputs().size();
      if (part instanceof BodyPart.Records(List<RangeRecord> records)) {
        for (RangeRecord record : records) {
          memoryBytes += BYTES_PER_WORD * record.choices().wordCount();
          isCheap &= record.attestation() instanceof VoterAttestation.Single;
        }
      } else {
        isCheap &= part instanceof BodyPart.Proposals;
      }
    }
    return new SegmentCost(memoryBytes, isCheap);
  }
}
