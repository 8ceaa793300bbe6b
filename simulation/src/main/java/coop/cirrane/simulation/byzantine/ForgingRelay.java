package coop.cirrane.simulation.byzantine;

import coop.cirrane.consensus.protocol.Message;
import coop.cirrane.consensus.protocol.Message.SheetVote;
import coop.cirrane.core.ballot.Choice;
import coop.cirrane.core.ballot.ChoiceVector;
import coop.cirrane.core.ballot.Sheet;
import coop.cirrane.simulation.cluster.Behavior;
import coop.cirrane.simulation.cluster.NodeProcess;
import java.util.List;

/**
 * Passes on sheets with altered choices or signatures, and invents sheets in the names of other
 * nodes.
 */
public final class ForgingRelay implements Behavior {
  @Override
  public void receive(NodeProcess process, String peerId, Message message) {
    Adversary adversary = new Adversary(process);
    if (message instanceof SheetVote vote && adversary.getEpoch().snapshot().indexOf(peerId) >= 0) {
      sendForgery(adversary, adversary.getEpoch().snapshot().indexOf(peerId), vote);
    }
    Behavior.super.receive(process, peerId, message);
  }

  @Override
  public void send(NodeProcess process, List<String> peerIds, Message message) {
    Adversary adversary = new Adversary(process);
    if (message instanceof SheetVote vote) {
      for (int count = 0; count < 3; count++) {
        sendForgery(
            adversary, adversary.drawInt(adversary.getEpoch().snapshot().nodeCount() + 1), vote);
      }
    }
    if (!(message instanceof Message.SheetBundle)) {
      process.transmit(peerIds, message);
    }
  }

  private static void sendForgery(Adversary adversary, int signerIndex, SheetVote vote) {
    ChoiceVector choices = vote.sheet().choices();
    Sheet opposite =
        new Sheet(
            vote.sheet().openingHash(),
            ChoiceVector.create(
                choices.size(), index -> choices.get(index) == Choice.NO ? Choice.YES : Choice.NO));
    SheetVote forged = adversary.signSheet(adversary.getEpoch().id(), opposite);
    Message.SheetBundle.Item item =
        new Message.SheetBundle.Item(
            signerIndex,
            adversary.drawBoolean() ? choices : opposite.choices(),
            (adversary.drawBoolean() ? vote : forged).blsSignature(),
            (adversary.drawBoolean() ? vote : forged).ed25519Signature());
    Message bundle = new Message.SheetBundle(vote.epoch(), opposite.openingHash(), List.of(item));
    adversary
        .process()
        .transmit(List.of(adversary.process().getReplica().getStatus().leaderId()), bundle);
    adversary.process().schedule(adversary.drawInt(500), () -> adversary.sendToSubset(bundle));
  }
}
