package coop.cirrane.consensus.protocol;

import static com.google.common.base.Preconditions.checkArgument;

import coop.cirrane.core.block.Block;
import coop.cirrane.core.block.BlockHeader;
import coop.cirrane.core.block.BodyPart;
import coop.cirrane.core.block.PartsBody;
import coop.cirrane.core.block.SignedBlock;
import coop.cirrane.core.codec.ByteReader;
import coop.cirrane.core.codec.ByteWriter;
import coop.cirrane.crypto.Ed25519Signature;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * A block whose body is the {@link BodySegment}s of its view from {@code firstIndex} to before
 * {@code endIndex}, followed by {@code lastParts}.
 */
public record SegmentedBlock(
    BlockHeader header,
    Ed25519Signature signature,
    int firstIndex,
    int endIndex,
    List<BodyPart> lastParts)
    implements BlockOutline {
  public SegmentedBlock {
    checkArgument(
        firstIndex < endIndex, "firstIndex must be < endIndex %s, got %s", endIndex, firstIndex);
    lastParts = List.copyOf(lastParts);
  }

  public static SegmentedBlock read(ByteReader reader) {
    return new SegmentedBlock(
        BlockHeader.read(reader),
        reader.readEd25519Signature(),
        reader.readCount(PartId.COMPACT_BLOCK_INDEX),
        reader.readCount(PartId.COMPACT_BLOCK_INDEX),
        reader.readList(PartsBody.MAX_PART_COUNT, BodyPart::read));
  }

  @Override
  public void write(ByteWriter writer) {
    writer.write(header).writeFixed(signature.toBytes());
    writer.writeCount(firstIndex).writeCount(endIndex).writeList(lastParts);
  }

  @Override
  public List<PartId> partIds() {
    return IntStream.range(firstIndex, endIndex)
        .mapToObj(index -> new PartId(header.view(), index))
        .toList();
  }

  /**
   * Returns nothing unless the segments of {@link #partIds} give the body that the header names.
   */
  public Optional<SignedBlock> assemble(List<BodySegment> segments) {
    List<BodyPart> parts = new ArrayList<>();
    segments.forEach(segment -> parts.addAll(segment.parts()));
    parts.addAll(lastParts);
    return Block.assemble(header, parts).map(block -> new SignedBlock(block, signature));
  }
}
