package coop.cirrane.simulation.byzantine;

import coop.cirrane.consensus.protocol.Message;
import coop.cirrane.consensus.protocol.Message.BlockProposal;
import coop.cirrane.core.block.Block;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.vote.Statement;
import coop.cirrane.core.vote.VoteKind;
import coop.cirrane.simulation.cluster.Behavior;
import coop.cirrane.simulation.cluster.NodeProcess;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Notarizes, finalizes and nullifies every block that it sees, valid or not, and notarizes an
 * unknown one.
 */
public final class DoubleVoter implements Behavior {
  private final Set<Digest> seenHashes = new HashSet<>();

  @Override
  public void receive(NodeProcess process, String peerId, Message message) {
    if (message instanceof BlockProposal proposal
        && seenHashes.add(proposal.block().block().hash())) {
      Adversary adversary = new Adversary(process);
      Block block = proposal.block().block();
      for (Statement statement :
          List.of(
              new Statement(VoteKind.NOTARIZE, block.view(), block.hash()),
              new Statement(VoteKind.FINALIZE, block.view(), block.hash()),
              Statement.createNullify(block.view()),
              new Statement(VoteKind.NOTARIZE, block.view(), adversary.drawDigest()))) {
        adversary.sendToSubset(adversary.signVote(statement));
      }
    }
    Behavior.super.receive(process, peerId, message);
  }
}
