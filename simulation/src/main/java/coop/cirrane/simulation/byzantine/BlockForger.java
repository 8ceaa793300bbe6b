package coop.cirrane.simulation.byzantine;

import coop.cirrane.consensus.protocol.Message;
import coop.cirrane.consensus.protocol.Message.BlockProposal;
import coop.cirrane.core.block.Block;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.vote.Views;
import coop.cirrane.ledger.BlockBuilder;
import coop.cirrane.ledger.InvalidBlockException;
import coop.cirrane.ledger.Ledger;
import coop.cirrane.ledger.LedgerState;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;

/** Builds valid alternatives to the blocks that a faulty leader's replica proposes. */
final class BlockForger {
  private final Map<Digest, Block> blocks = new HashMap<>();

  void addBlock(Message message) {
    if (message instanceof BlockProposal proposal) {
      blocks.put(proposal.block().block().hash(), proposal.block().block());
    }
  }

  /**
   * Returns a valid child of {@code parentHash} without inputs, if the parent descends from the
   * finalized block.
   */
  Optional<Block> buildChild(Adversary adversary, Digest parentHash, long view, long timestampMs) {
    return buildChild(adversary, parentHash, view, timestampMs, _ -> {});
  }

  Optional<Block> buildChild(
      Adversary adversary,
      Digest parentHash,
      long view,
      long timestampMs,
      Consumer<BlockBuilder> addInputs) {
    Ledger ledger = adversary.process().getLedger();
    return findState(ledger, parentHash)
        .filter(
            parent ->
                parent.epoch().number() == adversary.getEpoch().number()
                    && parent.view() < view
                    && (Views.isWindowStart(view) || parent.view() == view - 1))
        .map(
            parent -> {
              BlockBuilder builder =
                  ledger.startBlock(
                      parent,
                      view,
                      adversary.getIndex(),
                      Math.max(timestampMs, parent.timestampMs()));
              addInputs.accept(builder);
              return builder.build().block();
            });
  }

  private Optional<LedgerState> findState(Ledger ledger, Digest blockHash) {
    if (blockHash.equals(ledger.getFinalizedState().blockHash())) {
      return Optional.of(ledger.getFinalizedState());
    }
    Block block = blocks.get(blockHash);
    if (block == null
        || block.header().isTail()
        || block.header().epoch() != ledger.getFinalizedState().epoch().number()
        || block.header().height() <= ledger.getFinalizedState().height()) {
      return Optional.empty();
    }
    return findState(ledger, block.header().parentHash())
        .filter(parent -> parent.epoch().number() == block.header().epoch())
        .flatMap(
            parent -> {
              try {
                return Optional.of(ledger.execute(parent, block).state());
              } catch (InvalidBlockException _) {
                return Optional.empty();
              }
            });
  }
}
