package coop.cirrane.consensus.protocol;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.primitives.ImmutableIntArray;
import coop.cirrane.core.Limits;
import coop.cirrane.core.block.Block;
import coop.cirrane.core.block.BlockBody;
import coop.cirrane.core.block.BlockHeader;
import coop.cirrane.core.block.SignedBlock;
import coop.cirrane.core.codec.ByteReader;
import coop.cirrane.core.codec.ByteWriter;
import coop.cirrane.crypto.Ed25519Signature;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * A signed block without the inputs that its leader has sent in {@link BlockPart}s.
 *
 * @param remainder the body without those inputs
 * @param inputIndexes for each of the block's {@link StreamedInputs}, its index among those of the
 *     parts in {@code partIds}, followed by those of {@code remainder}
 */
public record CompactBlock(
    BlockHeader header,
    Ed25519Signature signature,
    List<PartId> partIds,
    BlockBody remainder,
    ImmutableIntArray inputIndexes)
    implements BlockOutline {
  public static final int MAX_PART_COUNT = PartId.LIFETIME_VIEW_COUNT * PartId.COMPACT_BLOCK_INDEX;

  public CompactBlock {
    checkArgument(
        partIds.stream().allMatch(id -> id.isUsableAt(header.view()))
            && Set.copyOf(partIds).size() == partIds.size(),
        "partIds must be distinct and usable at view %s",
        header.view());
  }

  public static CompactBlock read(ByteReader reader) {
    return new CompactBlock(
        BlockHeader.read(reader),
        reader.readEd25519Signature(),
        reader.readList(MAX_PART_COUNT, PartId::read),
        BlockBody.read(reader),
        ImmutableIntArray.copyOf(
            reader.readList(
                3 * Limits.MAX_BATCH_SIZE, _ -> reader.readCount(Limits.MAX_BODY_BYTES))));
  }

  @Override
  public void write(ByteWriter writer) {
    writer.write(header).writeFixed(signature.toBytes()).writeList(partIds).write(remainder);
    writer.writeCount(inputIndexes.length());
    inputIndexes.forEach(writer::writeCount);
  }

  /**
   * Returns the block, or nothing unless the inputs give the body that the header names.
   *
   * @param partInputs the inputs of each of {@link #partIds}
   */
  public Optional<SignedBlock> assemble(List<List<Object>> partInputs) {
    List<Object> candidates = new ArrayList<>();
    partInputs.forEach(candidates::addAll);
    candidates.addAll(StreamedInputs.listInputs(remainder));
    // An input is used at most once, so the body is no larger than what has been received.
    boolean[] isUsed = new boolean[candidates.size()];
    List<Object> inputs = new ArrayList<>(inputIndexes.length());
    for (int position = 0; position < inputIndexes.length(); position++) {
      int index = inputIndexes.get(position);
      if (index >= isUsed.length || isUsed[index]) {
        return Optional.empty();
      }
      isUsed[index] = true;
      inputs.add(candidates.get(index));
    }
    return Optional.of(StreamedInputs.replaceInputs(remainder, inputs))
        .filter(StreamedInputs::hasValidCounts)
        .flatMap(body -> Block.assemble(header, body))
        .map(block -> new SignedBlock(block, signature));
  }
}
