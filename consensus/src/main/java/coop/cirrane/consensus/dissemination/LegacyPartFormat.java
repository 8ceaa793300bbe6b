package coop.cirrane.consensus.dissemination;

import coop.cirrane.consensus.host.EpochContext;
import coop.cirrane.consensus.protocol.BlockOutline;
import coop.cirrane.consensus.protocol.CompactBlock;
import coop.cirrane.consensus.protocol.StreamedInputs;
import coop.cirrane.core.block.Block;
import coop.cirrane.core.block.BlockBody;
import coop.cirrane.core.block.SignedBlock;
import coop.cirrane.core.codec.ByteReader;
import java.util.List;
import java.util.Optional;

/** Under rules versions 1 to 3, a part holds loose inputs, which a compact block puts in order. */
record LegacyPartFormat(EpochContext context) implements PartFormat {
  @Override
  public Content readContent(ByteReader reader) {
    List<Object> inputs = StreamedInputs.listInputs(BlockBody.read(reader));
    return new Content(
        inputs,
        estimateMemoryBytes(inputs),
        !inputs.isEmpty(),
        () ->
            context
                .replica
                .ledger()
                .verifyInputs(
                    context.epoch, StreamedInputs.replaceInputs(BlockBody.EMPTY, inputs)));
  }

  static int estimateMemoryBytes(List<Object> inputs) {
    return inputs.stream().mapToInt(StreamedInputs::estimateMemoryBytes).sum();
  }

  @Override
  public BlockOutline readOutline(ByteReader reader) {
    return CompactBlock.read(reader);
  }

  @Override
  public Optional<SignedBlock> assembleBlock(BlockOutline outline, List<Content> contents) {
    return ((CompactBlock) outline)
        .assemble(
            contents.stream().map(each -> List.<Object>copyOf((List<?>) each.value())).toList());
  }

  @Override
  public boolean verifyRemainder(BlockOutline outline, Block block) {
    return context
        .replica
        .ledger()
        .verifyRemainder(context.epoch, block, ((CompactBlock) outline).remainder());
  }
}
