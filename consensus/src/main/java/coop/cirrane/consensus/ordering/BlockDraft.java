package coop.cirrane.consensus.ordering;

import coop.cirrane.consensus.dissemination.BodyStreamer;
import coop.cirrane.consensus.host.EpochContext;
import coop.cirrane.consensus.mempool.Mempool;
import coop.cirrane.consensus.records.RecordPacker;
import coop.cirrane.consensus.records.RecordPool;
import coop.cirrane.core.block.Block;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.core.range.RangeRecord;
import coop.cirrane.ledger.ExecutedBlock;
import coop.cirrane.ledger.LedgerState;
import coop.cirrane.ledger.engine.EngineBuilder;
import coop.cirrane.ledger.engine.RecordRefusal;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/** A leader's next block. It executes each input as it takes it, and sends the inputs ahead. */
final class BlockDraft {
  final EngineBuilder builder;
  final BodyStreamer.OutgoingBody body;
  final long startMs;
  private final long timestampMs;
  private final Mempool mempool;
  private final RecordPacker records;
  private final Consumer<Block> onBuilt;
  private boolean hasProposals;

  BlockDraft(
      EpochContext context,
      Mempool mempool,
      RecordPool recordPool,
      BodyStreamer streamer,
      LedgerState parent,
      long view,
      long timestampMs,
      BiConsumer<Block, BodyStreamer.OutgoingBody> onBuilt) {
    this.timestampMs = timestampMs;
    startMs = context.getNowMs();
    this.mempool = mempool;
    builder =
        (EngineBuilder)
            context.replica.ledger().startBlock(parent, view, context.selfIndex, timestampMs);
    body = streamer.startBody(builder, timestampMs);
    records = recordPool.createPacker(builder.parent(), this::addRecord);
    this.onBuilt = block -> onBuilt.accept(block, body);
  }

  private Optional<RecordRefusal> addRecord(RangeRecord record) {
    body.reserveBytes(RecordPacker.estimateByteCount(record));
    return builder.executor().addRecord(record);
  }

  private void reserveBytes(SignedProposal proposal) {
    body.reserveBytes(proposal.byteCount());
  }

  boolean isEmpty() {
    return !hasProposals && records.isEmpty();
  }

  boolean hasOverdueRecords() {
    return records.hasOverdueRecords();
  }

  /** Takes the inputs that {@link #restoreInputs} can return, and that gain nothing by waiting. */
  void takeInputsAhead(boolean isBatchDue) {
    records.takeSingles();
    hasProposals |=
        isBatchDue
            && !builder.isBatchFull()
            && mempool.proposals.offerStagedProposals(builder, timestampMs, this::reserveBytes);
  }

  /** Returns the inputs to their pools, because this block will not be built. */
  void restoreInputs() {
    records.restoreRecords();
    mempool.proposals.restoreOfferedProposals();
  }

  /**
   * Returns whether the inputs that the block has taken need it.
   *
   * @param isLastBlock whether the next block is another leader's, which lacks earlier ballots
   */
  boolean takeInputs(boolean isLastBlock, boolean isBatchDue) {
    // The block that converts the state of an earlier rules version would refuse and lose them.
    if (builder.parent().needsConversion()) {
      return false;
    }
    boolean hasContent =
        (isBatchDue || hasProposals)
            && mempool.proposals.takeProposals(builder, timestampMs, this::reserveBytes);
    records.takeSingles();
    // Followers check aggregates only with the whole block, and summing them here takes long.
    body.flushInputs();
    hasContent |= mempool.takeOtherItems(builder);
    records.takeRecords(isLastBlock || builder.isBoundary());
    return mempool.fences.takeFences(builder.executor()) || hasContent || !isEmpty();
  }

  ExecutedBlock buildBlock() {
    body.flushInputs();
    ExecutedBlock executed = builder.build();
    onBuilt.accept(executed.block());
    return executed;
  }
}
