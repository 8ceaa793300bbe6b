package coop.cirrane.simulation.byzantine;

import coop.cirrane.consensus.protocol.Message;
import coop.cirrane.consensus.protocol.Message.BlockProposal;
import coop.cirrane.core.block.Block;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.vote.Statement;
import coop.cirrane.core.vote.Views;
import coop.cirrane.core.vote.VoteKind;
import coop.cirrane.simulation.cluster.Behavior;
import coop.cirrane.simulation.cluster.NodeProcess;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Leads two valid chains, each for a part of the nodes, and votes for both. The second chain
 * sometimes starts at the finalized block, skipping notarized views.
 */
public final class EquivocatingLeader implements Behavior {
  private final BlockForger forger = new BlockForger();
  private final Map<Digest, Digest> alternativeHashes = new HashMap<>();
  private List<String> secondPeerIds = List.of();

  @Override
  public void receive(NodeProcess process, String peerId, Message message) {
    forger.addBlock(message);
    Behavior.super.receive(process, peerId, message);
  }

  @Override
  public void send(NodeProcess process, List<String> peerIds, Message message) {
    forger.addBlock(message);
    Adversary adversary = new Adversary(process);
    if (message instanceof BlockProposal proposal && adversary.isOwnBlock(proposal)) {
      Block block = proposal.block().block();
      if (!alternativeHashes.containsKey(block.hash())) {
        sendAlternative(adversary, proposal);
      }
      process.transmit(
          peerIds.stream().filter(peerId -> !secondPeerIds.contains(peerId)).toList(), message);
      process.schedule(
          adversary.drawInt(300),
          () -> process.transmit(adversary.drawSubset(secondPeerIds), message));
    } else {
      process.transmit(peerIds, message);
    }
  }

  private void sendAlternative(Adversary adversary, BlockProposal proposal) {
    Block block = proposal.block().block();
    Digest parentHash = block.header().parentHash();
    if (Views.isWindowStart(block.view())) {
      secondPeerIds = adversary.getPeerIds().stream().filter(_ -> adversary.drawBoolean()).toList();
      parentHash =
          adversary.drawBoolean()
              ? parentHash
              : adversary.process().getLedger().getFinalizedState().blockHash();
    } else if (adversary.drawInt(4) != 0) {
      parentHash = alternativeHashes.getOrDefault(parentHash, parentHash);
    }
    forger
        .buildChild(adversary, parentHash, block.view(), block.header().timestampMs() + 1)
        .ifPresent(
            alternative -> {
              alternativeHashes.put(block.hash(), alternative.hash());
              BlockProposal signed = adversary.signBlock(alternative, proposal.certificates());
              forger.addBlock(signed);
              adversary.process().transmit(secondPeerIds, signed);
              for (VoteKind kind : List.of(VoteKind.NOTARIZE, VoteKind.FINALIZE)) {
                adversary
                    .process()
                    .transmit(
                        secondPeerIds,
                        adversary.signVote(new Statement(kind, block.view(), alternative.hash())));
              }
            });
  }
}
