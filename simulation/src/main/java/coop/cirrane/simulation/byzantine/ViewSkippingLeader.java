package coop.cirrane.simulation.byzantine;

import coop.cirrane.consensus.protocol.Message;
import coop.cirrane.consensus.protocol.Message.BlockProposal;
import coop.cirrane.consensus.protocol.Message.Vote;
import coop.cirrane.core.block.BlockHeader;
import coop.cirrane.core.vote.Views;
import coop.cirrane.core.vote.VoteKind;
import coop.cirrane.simulation.cluster.Behavior;
import coop.cirrane.simulation.cluster.NodeProcess;
import java.util.List;

/**
 * Starts each of its windows on its last finalized block, skipping the notarized views above it.
 */
public final class ViewSkippingLeader implements Behavior {
  @Override
  public void send(NodeProcess process, List<String> peerIds, Message message) {
    Adversary adversary = new Adversary(process);
    if (message instanceof BlockProposal proposal
        && adversary.isOwnBlock(proposal)
        && Views.isWindowStart(proposal.block().block().view())) {
      BlockHeader header = proposal.block().block().header();
      new BlockForger()
          .buildChild(
              adversary,
              process.getLedger().getFinalizedState().blockHash(),
              header.view(),
              header.timestampMs())
          .ifPresent(
              block ->
                  process.transmit(
                      adversary.getPeerIds(), adversary.signBlock(block, proposal.certificates())));
    } else if (!(message instanceof Vote vote && vote.statement().kind() == VoteKind.FINALIZE)) {
      process.transmit(peerIds, message);
    }
  }
}
