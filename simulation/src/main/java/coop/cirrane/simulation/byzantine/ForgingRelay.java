package coop.cirrane.simulation.byzantine;

import coop.cirrane.consensus.protocol.Message;
import coop.cirrane.consensus.protocol.SubmittedRecord;
import coop.cirrane.core.range.RangeRecord;
import coop.cirrane.core.range.VoterAttestation;
import coop.cirrane.simulation.cluster.Behavior;
import coop.cirrane.simulation.cluster.NodeProcess;
import java.util.List;

/**
 * Passes on records with altered choices or signatures, and invents records in the names of other
 * nodes.
 */
public final class ForgingRelay implements Behavior {
  @Override
  public void receive(NodeProcess process, String peerId, Message message) {
    Adversary adversary = new Adversary(process);
    // Faulty relays that answered each other's forgeries would multiply them without bound.

    if (message instanceof Message.Records sent && !adversary.isFaulty(peerId)) {
      sent.records().stream()
          .limit(1)
          .forEach(each -> sendForgery(adversary, each.getVoterNumber(), each));
    }
    Behavior.super.receive(process, peerId, message);
  }

  @Override
  public void send(NodeProcess process, List<String> peerIds, Message message) {
    Adversary adversary = new Adversary(process);
    if (message instanceof Message.Records sent) {
      if (RecordForger.find(adversary)
          .filter(forger -> !forger.listOwnRecords(sent).isEmpty())
          .isPresent()) {
        int voterCount = adversary.getEpoch().snapshot().nextVoterNumber();
        for (int count = 0; count < 3; count++) {
          sendForgery(adversary, adversary.drawInt(voterCount + 1), sent.records().getFirst());
        }
        process.transmit(peerIds, message);
      }
    } else {
      process.transmit(peerIds, message);
    }
  }

  private static void sendForgery(Adversary adversary, int voterNumber, SubmittedRecord genuine) {
    RecordForger forger = RecordForger.find(adversary).orElse(null);
    if (forger == null) {
      return;
    }
    SubmittedRecord forged = forger.signOpposite(genuine.record());
    RangeRecord content = (adversary.drawInt(4) > 0 ? genuine : forged).record();
    VoterAttestation.Single signed =
        (VoterAttestation.Single)
            (adversary.drawInt(4) > 0 ? genuine : forged).record().attestation();
    Message message =
        forger.createMessage(
            new SubmittedRecord(
                new RangeRecord(
                    content.anchor(),
                    content.choices(),
                    new VoterAttestation.Single(voterNumber, signed.signature())),
                (adversary.drawBoolean() ? genuine : forged).blsSignature()));
    adversary.sendToLeader(message);
    adversary.process().schedule(adversary.drawInt(500), () -> adversary.sendToSubset(message));
  }
}
