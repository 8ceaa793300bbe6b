package coop.cirrane.consensus;

import static com.google.common.base.Preconditions.checkState;

import coop.cirrane.consensus.host.ReplicaContext;
import coop.cirrane.consensus.protocol.EpochCertificate;
import coop.cirrane.consensus.protocol.Message;
import coop.cirrane.consensus.safety.CommitRule;
import coop.cirrane.consensus.safety.PendingBlock;
import coop.cirrane.consensus.sync.ChainComparator;
import coop.cirrane.core.block.Block;
import coop.cirrane.core.block.ChainSegment;
import coop.cirrane.core.block.Head;
import coop.cirrane.core.vote.Certificate;
import coop.cirrane.ledger.ExecutedBlock;
import coop.cirrane.ledger.InvalidBlockException;
import coop.cirrane.ledger.Ledger;
import coop.cirrane.ledger.LedgerState;
import java.util.List;
import java.util.Optional;

/**
 * Appends finalized blocks to the ledger and notifies the components. A boundary block closes the
 * instance, which the step loop replaces when the step ends.
 */
final class Committer {
  private final ReplicaContext replica;
  private final SharedComponents shared;

  Committer(SharedComponents shared) {
    this.shared = shared;
    replica = shared.replica;
  }

  /** Commits the executed blocks that {@link CommitRule} allows. */
  void commitFinalizedBlocks(EpochInstance instance) {
    for (CommitRule.Commit next : CommitRule.findCommits(instance.certificates, instance.tree)) {
      if (!instance.context.isOpen()) {
        return;
      }
      shared.blockServer.addCommitted(next.signed(), next.head().isPresent());
      commitBlock(instance, next.executed(), next.head());
    }
  }

  /** Requires a segment that the epoch of {@code instance} has finalized. */
  void commitSegment(EpochInstance instance, ChainSegment segment) {
    Certificate finalization = segment.head().toCertificate();
    instance.certificateReceiver.addVerifiedCertificate(finalization);
    for (Block block : segment.blocks()) {
      LedgerState state = replica.getFinalizedState();
      if (shared.findFork().isPresent()
          || !instance.context.isOpen()
          || block.header().height() > state.height() + 1) {
        break;
      }
      if (block.header().height() <= state.height()) {
        continue;
      }
      if (!block.header().parentHash().equals(state.blockHash())) {
        Ledger ledger = replica.ledger();
        shared.reportFork(
            new ChainComparator.Fork(
                EpochCertificate.fromStoredHead(ledger, ledger.findLatestHead().orElseThrow()),
                new EpochCertificate(instance.context.epoch, finalization),
                List.of(new Message.HeadAnnouncement(segment))));
        return;
      }
      PendingBlock pending = instance.tree.find(block.hash());
      commitBlock(
          instance,
          pending != null && pending.getExecuted() != null
              ? pending.getExecuted()
              : executeFinalized(block),
          segment.findHead(block));
    }
    instance.context.requestAdvance();
  }

  private ExecutedBlock executeFinalized(Block block) {
    try {
      return replica.ledger().executeFinal(block);
    } catch (InvalidBlockException e) {
      throw new IllegalStateException(
          "the finalized block at height "
              + block.header().height()
              + " is invalid: "
              + e.getMessage(),
          e);
    }
  }

  /** Returns the blocks with valid signatures whose views the commit of {@code block} passes. */
  private static List<Block> listAbandonedBlocks(EpochInstance instance, Block block) {
    return instance.tree.getBlocksFrom(block.header().parentView() + 1).stream()
        .filter(
            pending ->
                (pending.view() <= block.view() || block.header().closesEpoch())
                    && !pending.hash().equals(block.hash())
                    && pending.hasValidSignatures())
        .map(PendingBlock::block)
        .toList();
  }

  private void commitBlock(EpochInstance instance, ExecutedBlock executed, Optional<Head> head) {
    Block block = executed.block();
    checkState(
        block.header().parentHash().equals(replica.getFinalizedState().blockHash()),
        "the block at view %s does not extend the ledger",
        block.view());

    replica.ledger().commit(executed, head);
    shared.forkDetector.onCommitted(block, instance.certificates.getUncommittedFinalizations());
    shared.outbox.onCommitted(executed);
    shared.offenses.onCommitted(executed);
    shared.offenses.onAbandoned(listAbandonedBlocks(instance, block));

    shared.blockClock.onCommitted();
    shared.backlog.onCommitted(block);
    shared.clientShare.onCommitted(block.header().batchSize());
    shared.fence.onCommitted(executed, head.isPresent());
    shared.recovery.onCommitted(block, head);
    replica.listener().onCommitted(executed, head);
    if (block.header().closesEpoch()) {
      instance.onBoundaryCommitted(executed);
    } else {
      instance.onCommitted(executed, head);
    }
  }
}
