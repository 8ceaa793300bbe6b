package coop.cirrane.simulation.byzantine;

import coop.cirrane.consensus.protocol.Message;
import coop.cirrane.consensus.protocol.Message.SheetVote;
import coop.cirrane.core.ballot.Choice;
import coop.cirrane.core.ballot.ChoiceVector;
import coop.cirrane.core.ballot.Sheet;
import coop.cirrane.simulation.cluster.Behavior;
import coop.cirrane.simulation.cluster.NodeProcess;
import java.util.List;

/** Follows each sheet with the opposite one, sent to the same node or to others. */
public final class BallotEquivocator implements Behavior {
  @Override
  public void send(NodeProcess process, List<String> peerIds, Message message) {
    process.transmit(peerIds, message);
    if (message instanceof SheetVote vote) {
      Adversary adversary = new Adversary(process);
      ChoiceVector choices = vote.sheet().choices();
      Sheet opposite =
          new Sheet(
              vote.sheet().openingHash(),
              ChoiceVector.create(
                  choices.size(),
                  index -> choices.get(index) == Choice.NO ? Choice.YES : Choice.NO));
      process.transmit(
          adversary.drawBoolean() ? peerIds : adversary.drawSubset(adversary.getPeerIds()),
          adversary.signSheet(adversary.getEpoch().id(), opposite));
    }
  }
}
