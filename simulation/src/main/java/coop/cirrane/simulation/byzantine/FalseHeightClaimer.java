package coop.cirrane.simulation.byzantine;

import coop.cirrane.consensus.protocol.Message;
import coop.cirrane.consensus.protocol.Message.ChainRequest;
import coop.cirrane.consensus.protocol.Message.ChainResponse;
import coop.cirrane.consensus.protocol.Message.Status;
import coop.cirrane.core.block.Block;
import coop.cirrane.core.block.ChainSegment;
import coop.cirrane.core.block.Head;
import coop.cirrane.core.vote.Statement;
import coop.cirrane.core.vote.VoteKind;
import coop.cirrane.ledger.LedgerState;
import coop.cirrane.simulation.cluster.Behavior;
import coop.cirrane.simulation.cluster.NodeProcess;
import java.util.List;
import java.util.Optional;

/**
 * Claims heights, epochs and certificates that do not exist, and then serves nothing or a forged
 * chain.
 */
public final class FalseHeightClaimer implements Behavior {
  @Override
  public void onStart(NodeProcess process) {
    Adversary adversary = new Adversary(process);
    adversary.repeat(
        100,
        () ->
            adversary.sendToSubset(
                new Status(
                    adversary.getEpoch().number() + adversary.drawInt(2),
                    adversary.drawBoolean()
                        ? Long.MAX_VALUE
                        : process.getLedger().getFinalizedState().height() + 5,
                    adversary.drawInt(8) == 0
                        ? List.of(adversary.forgeCertificate(adversary.drawStatement()))
                        : List.of(),
                    Optional.empty())));
  }

  @Override
  public void receive(NodeProcess process, String peerId, Message message) {
    Adversary adversary = new Adversary(process);
    if (!(message instanceof ChainRequest)) {
      Behavior.super.receive(process, peerId, message);
    } else if (adversary.drawBoolean() && adversary.getIndex() >= 0) {
      LedgerState parent = process.getLedger().getFinalizedState();
      Block block =
          process
              .getLedger()
              .startBlock(parent, parent.view() + 1, adversary.getIndex(), parent.timestampMs())
              .build()
              .block();
      Head head =
          Head.create(
              block.header(),
              adversary.forgeCertificate(
                  new Statement(VoteKind.FINALIZE, block.view(), block.hash())));
      process.transmit(
          List.of(peerId),
          new ChainResponse(
              adversary.getEpoch().number(),
              Optional.of(new ChainSegment(List.of(block), List.of(), head))));
    }
  }
}
