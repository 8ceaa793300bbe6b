package coop.cirrane.consensus.safety;

import coop.cirrane.core.block.Block;
import coop.cirrane.core.block.BodyPart;
import coop.cirrane.ledger.ExecutedBlock;
import coop.cirrane.ledger.InvalidBlockException;
import coop.cirrane.ledger.engine.BlockExecutor;
import coop.cirrane.ledger.engine.EngineState;
import java.util.List;

/** An executor on {@code parent} that has taken the first {@code partCount} parts of a block. */
public record PartialExecution(EngineState parent, BlockExecutor executor, int partCount) {
  ExecutedBlock finishBlock(Block block) throws InvalidBlockException {
    List<BodyPart> parts = block.getParts();
    for (BodyPart part : parts.subList(partCount, parts.size())) {
      executor.addPart(part);
    }
    return executor.finish(block);
  }
}
