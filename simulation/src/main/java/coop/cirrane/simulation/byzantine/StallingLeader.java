package coop.cirrane.simulation.byzantine;

import coop.cirrane.consensus.ReplicaStatus;
import coop.cirrane.consensus.protocol.Message;
import coop.cirrane.consensus.protocol.Message.BlockProposal;
import coop.cirrane.consensus.protocol.Message.Status;
import coop.cirrane.consensus.protocol.Message.Vote;
import coop.cirrane.core.block.Block;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.vote.Views;
import coop.cirrane.simulation.cluster.Behavior;
import coop.cirrane.simulation.cluster.NodeProcess;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Keeps its whole window, by proposing an empty block shortly before each timeout. */
public final class StallingLeader implements Behavior {
  private static final long BLOCK_INTERVAL_MS = 350;

  private final BlockForger forger = new BlockForger();
  private @Nullable Block lastBlock;

  @Override
  public void onStart(NodeProcess process) {
    process.schedule(BLOCK_INTERVAL_MS, () -> proposeNextBlock(process));
  }

  private void proposeNextBlock(NodeProcess process) {
    onStart(process);
    Adversary adversary = new Adversary(process);
    ReplicaStatus status = process.getReplica().getStatus();
    if (status.leaderId().equals(process.getNodeId())) {

      Digest parentHash =
          lastBlock == null || Views.isWindowStart(status.view())
              ? process.getLedger().getFinalizedState().blockHash()
              : lastBlock.hash();
      forger
          .buildChild(adversary, parentHash, status.view(), process.getWallTimeMs())
          .ifPresent(
              block -> {
                lastBlock = block;
                BlockProposal proposal = adversary.signBlock(block, List.of());
                forger.addBlock(proposal);
                process.transmit(adversary.getPeerIds(), proposal);
              });
    }
  }

  @Override
  public void send(NodeProcess process, List<String> peerIds, Message message) {
    if (!(message instanceof BlockProposal
        || message instanceof Vote
        || (message instanceof Status status && status.proposal().isPresent()))) {
      process.transmit(peerIds, message);
    }
  }
}
