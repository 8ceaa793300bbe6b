package coop.cirrane.consensus.ordering;

import coop.cirrane.consensus.mempool.FencePool;
import coop.cirrane.consensus.mempool.Mempool;
import coop.cirrane.consensus.records.RecordPool;
import coop.cirrane.consensus.records.RecordSelection;
import coop.cirrane.ledger.ExecutedBlock;
import coop.cirrane.ledger.engine.EngineBuilder;

/** A leader's next block. It executes each input as it takes it. */
final class BlockDraft implements InputPipeline.Draft {
  private final EngineBuilder builder;
  private final long timestampMs;
  private final Mempool mempool;
  private final FencePool fences;
  private final RecordSelection records;

  BlockDraft(
      EngineBuilder builder,
      long timestampMs,
      Mempool mempool,
      FencePool fences,
      RecordPool recordPool) {
    this.builder = builder;
    this.timestampMs = timestampMs;
    this.mempool = mempool;
    this.fences = fences;
    records = recordPool.startSelection(builder.parent(), builder.executor()::addRecord);
  }

  @Override
  public boolean takeInputs(boolean isLastBlock, boolean isBatchDue) {
    // The inputs would be lost to the block that converts the state of an earlier rules version.
    if (builder.parent().needsConversion()) {
      return false;
    }
    boolean hasContent = mempool.takeOtherItems(builder, builder.parent());
    records.takeRecords(isLastBlock || builder.isBoundary());
    hasContent |=
        isBatchDue
            && mempool.proposals.takeProposals(builder, builder.parent(), timestampMs, _ -> {});
    return fences.takeFences(builder.executor()) || hasContent || !records.isEmpty();
  }

  @Override
  public ExecutedBlock buildBlock() {
    return builder.build();
  }
}
