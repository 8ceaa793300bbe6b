package coop.cirrane.simulation.byzantine;

import coop.cirrane.consensus.protocol.Message;
import coop.cirrane.consensus.protocol.Message.BlockProposal;
import coop.cirrane.consensus.protocol.SubmittedRecord;
import coop.cirrane.core.Limits;
import coop.cirrane.core.ballot.Choice;
import coop.cirrane.core.block.Block;
import coop.cirrane.core.block.BlockHeader;
import coop.cirrane.core.block.BodyPart;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.epoch.NodeSet;
import coop.cirrane.core.range.RangeRecord;
import coop.cirrane.core.range.VoterAttestation;
import coop.cirrane.core.vote.Views;
import coop.cirrane.ledger.BlockBuilder;
import coop.cirrane.ledger.engine.BlockExecutor;
import coop.cirrane.ledger.engine.EngineBuilder;
import coop.cirrane.ledger.page.PageView;
import coop.cirrane.simulation.cluster.Behavior;
import coop.cirrane.simulation.cluster.NodeProcess;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * Replaces some of its blocks by correctly signed ones that break a rule, and proposes out of turn.
 */
public final class InvalidBlockLeader implements Behavior {
  private static final long ONE_DAY_MS = 86_400_000;

  private final BlockForger forger = new BlockForger();

  @Override
  public void receive(NodeProcess process, String peerId, Message message) {
    forger.addBlock(message);
    Adversary adversary = new Adversary(process);
    if (message instanceof BlockProposal proposal
        && adversary.getIndex() >= 0
        && adversary.drawInt(8) == 0) {
      Block parent = proposal.block().block();
      long view =
          adversary.drawBoolean()
              ? parent.view() + 1
              : Views.getFirstView(Views.getWindow(parent.view()) + 1);
      if (view < Views.MAX_VIEW) {
        forger
            .buildChild(adversary, parent.hash(), view, process.getWallTimeMs())
            .ifPresent(block -> adversary.sendToSubset(adversary.signBlock(block, List.of())));
      }
    }
    Behavior.super.receive(process, peerId, message);
  }

  @Override
  public void send(NodeProcess process, List<String> peerIds, Message message) {
    forger.addBlock(message);
    Adversary adversary = new Adversary(process);
    if (message instanceof BlockProposal proposal
        && adversary.isOwnBlock(proposal)
        && proposal.block().block().getBodyByteCount() < Limits.MAX_BODY_BYTES
        && adversary.drawInt(3) == 0) {
      corruptBlock(adversary, proposal.block().block())
          .ifPresent(
              block ->
                  process.transmit(
                      adversary.getPeerIds(), adversary.signBlock(block, proposal.certificates())));
    } else {
      process.transmit(peerIds, message);
    }
  }

  private Optional<Block> corruptBlock(Adversary adversary, Block block) {
    BlockHeader header = block.header();
    return switch (adversary.drawInt(4)) {
      case 0 ->
          forger.buildChild(
              adversary, header.parentHash(), block.view(), header.timestampMs() + ONE_DAY_MS);
      case 1 ->
          forger.buildChild(
              adversary,
              header.parentHash(),
              block.view(),
              header.timestampMs(),
              builder -> addForgedBallots(adversary, builder));
      case 2 -> MessageMutator.mutate(adversary, block, Block::read);
      default ->
          !block.hasParts()
              ? Optional.empty()
              : MessageMutator.mutate(adversary, block.getParts().getLast(), BodyPart::read)
                  .map(part -> Block.create(List.of(part), hash -> replaceBodyHash(header, hash)));
    };
  }

  private static void addForgedRecords(RecordForger forger, BlockExecutor executor) {
    int nodeCount = forger.adversary().getEpoch().snapshot().nodeCount();
    for (PageView page : forger.listOpenPages()) {
      SubmittedRecord own =
          forger.signRecord(
              forger.findAnchor(page), RecordForger.createChoices(page, _ -> Choice.YES));
      var _ =
          executor.addRecord(
              new RangeRecord(
                  own.record().anchor(),
                  own.record().choices(),
                  new VoterAttestation.Aggregate(
                      NodeSet.of(nodeCount, IntStream.range(0, nodeCount)),
                      forger.adversary().aggregate(own.blsSignature().stream().toList()))));
    }
  }

  /** Adds yes ballots in the name of all nodes. */
  public static void addForgedBallots(Adversary adversary, BlockBuilder builder) {
    if (builder instanceof EngineBuilder engineBuilder) {
      RecordForger.find(adversary)
          .ifPresent(forger -> addForgedRecords(forger, engineBuilder.executor()));
    }
  }

  private static BlockHeader replaceBodyHash(BlockHeader header, Digest bodyHash) {
    return new BlockHeader(
        header.epoch(),
        header.snapshotHash(),
        header.view(),
        header.height(),
        header.parentView(),
        header.parentHash(),
        header.leaderIndex(),
        header.timestampMs(),
        bodyHash,
        header.batchSize(),
        header.batchRoot(),
        header.ledgerSize(),
        header.ledgerRoot(),
        header.stateHash(),
        header.nextSnapshotHash(),
        header.boundaryHash(),
        header.extension());
  }
}
