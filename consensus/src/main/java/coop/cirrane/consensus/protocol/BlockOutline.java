package coop.cirrane.consensus.protocol;

import static com.google.common.base.Preconditions.checkArgument;

import coop.cirrane.core.block.Block;
import coop.cirrane.core.block.BlockHeader;
import coop.cirrane.core.block.BodyPart;
import coop.cirrane.core.block.PartsBody;
import coop.cirrane.core.block.SignedBlock;
import coop.cirrane.core.codec.ByteReader;
import coop.cirrane.core.codec.ByteWriter;
import coop.cirrane.core.codec.Encodable;
import coop.cirrane.core.evidence.SignedClaim;
import coop.cirrane.crypto.Ed25519Signature;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * A signed block whose body is the {@link BodySegment}s of its view from {@code firstIndex} to
 * before {@code endIndex}, followed by {@code lastParts}.
 */
public record BlockOutline(
    BlockHeader header,
    Ed25519Signature signature,
    int firstIndex,
    int endIndex,
    List<BodyPart> lastParts)
    implements Encodable {
  public BlockOutline {
    checkArgument(
        firstIndex < endIndex, "firstIndex must be < endIndex %s, got %s", endIndex, firstIndex);
    lastParts = List.copyOf(lastParts);
  }

  public static BlockOutline read(ByteReader reader) {
    return new BlockOutline(
        BlockHeader.read(reader),
        reader.readEd25519Signature(),
        reader.readCount(PartId.OUTLINE_INDEX),
        reader.readCount(PartId.OUTLINE_INDEX),
        reader.readList(PartsBody.MAX_PART_COUNT, BodyPart::read));
  }

  /** Returns the {@link #toClaim} of an encoded outline, if its start is well formed. */
  public static Optional<SignedClaim.OfVote> findClaim(byte[] encoded) {
    try {
      ByteReader reader = new ByteReader(encoded);
      BlockHeader header = BlockHeader.read(reader);
      return Optional.of(
          SignedBlock.createClaim(header, header.computeHash(), reader.readEd25519Signature()));
    } catch (IllegalArgumentException e) {
      return Optional.empty();
    }
  }

  @Override
  public void write(ByteWriter writer) {
    writer.write(header).writeFixed(signature.toBytes());
    writer.writeCount(firstIndex).writeCount(endIndex).writeList(lastParts);
  }

  public SignedClaim.OfVote toClaim() {
    return SignedBlock.createClaim(header, header.computeHash(), signature);
  }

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
