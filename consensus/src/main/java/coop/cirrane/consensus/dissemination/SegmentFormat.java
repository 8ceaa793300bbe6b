package coop.cirrane.consensus.dissemination;

import coop.cirrane.consensus.host.EpochContext;
import coop.cirrane.consensus.protocol.BlockOutline;
import coop.cirrane.consensus.protocol.BodySegment;
import coop.cirrane.consensus.protocol.SegmentedBlock;
import coop.cirrane.core.block.Block;
import coop.cirrane.core.block.BodyPart;
import coop.cirrane.core.block.SignedBlock;
import coop.cirrane.core.codec.ByteReader;
import coop.cirrane.core.range.RangeRecord;
import coop.cirrane.core.range.VoterAttestation;
import java.util.List;
import java.util.Optional;

/** From rules version 4 on, a leader's stream is the body itself, in order. */
record SegmentFormat(EpochContext context) implements PartFormat {
  /** Covers the objects of a decoded input, apart from a record's words. */
  private static final int INPUT_OVERHEAD_BYTES = 512;

  private static final int BYTES_PER_WORD = Integer.BYTES + Long.BYTES;

  /** Only execution bounds a block's aggregates, so their pairings wait for it. */
  @Override
  public Content readContent(ByteReader reader) {
    BodySegment segment = BodySegment.read(reader);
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
    return new Content(segment, memoryBytes, isCheap, () -> verifyParts(segment.parts()));
  }

  @Override
  public BlockOutline readOutline(ByteReader reader) {
    return SegmentedBlock.read(reader);
  }

  @Override
  public Optional<SignedBlock> assembleBlock(BlockOutline outline, List<Content> contents) {
    List<BodySegment> segments =
        contents.stream().flatMap(content -> findSegment(content).stream()).toList();
    return segments.size() == contents.size()
        ? ((SegmentedBlock) outline).assemble(segments)
        : Optional.empty();
  }

  static Optional<BodySegment> findSegment(Content content) {
    return content.value() instanceof BodySegment segment ? Optional.of(segment) : Optional.empty();
  }

  @Override
  public boolean verifyRemainder(BlockOutline outline, Block block) {
    return verifyParts(((SegmentedBlock) outline).lastParts());
  }

  private boolean verifyParts(List<BodyPart> parts) {
    return context.replica.ledger().verifyParts(context.epoch, parts);
  }
}
