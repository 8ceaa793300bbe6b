package coop.cirrane.simulation.byzantine;

import coop.cirrane.consensus.protocol.Inputs;
import coop.cirrane.consensus.protocol.Message;
import coop.cirrane.consensus.protocol.SubmittedRecord;
import coop.cirrane.core.ballot.Choice;
import coop.cirrane.ledger.page.PageView;
import coop.cirrane.simulation.cluster.Behavior;
import coop.cirrane.simulation.cluster.NodeProcess;
import java.util.List;

/**
 * Records yes on the first proposal of a batch, and then no on all of them. The ballots travel as
 * valid shares of sets with an invalid signature, or as escalations.
 */
public final class CovertBallotEquivocator implements Behavior {
  private static final long INTERVAL_MS = 300;

  @Override
  public void onStart(NodeProcess process) {
    Adversary adversary = new Adversary(process);
    boolean usesShares = adversary.drawBoolean();
    adversary.repeat(
        INTERVAL_MS,
        () -> RecordForger.find(adversary).ifPresent(forger -> sendNextRecord(forger, usesShares)));
  }

  private static void sendNextRecord(RecordForger forger, boolean usesShares) {
    Adversary adversary = forger.adversary();
    for (PageView page : forger.listOpenPages()) {
      if (page.layout().size() > 1
          && page.getRecordedChoice(adversary.getIndex(), 1) == Choice.BLANK) {
        boolean isFirst = page.getRecordedChoice(adversary.getIndex(), 0) == Choice.BLANK;
        SubmittedRecord signed =
            forger.signRecord(
                forger.findAnchor(page),
                RecordForger.createChoices(
                    page,
                    position -> !isFirst ? Choice.NO : position == 0 ? Choice.YES : Choice.BLANK));
        adversary
            .process()
            .transmit(
                adversary.getPeerIds(),
                usesShares
                    ? forger.createMessage(RecordForger.invalidateSignature(adversary, signed))
                    : new Message.InputEscalation(
                        adversary.getEpoch().number(), Inputs.ofRecord(signed.record())));
        return;
      }
    }
  }

  @Override
  public void send(NodeProcess process, List<String> peerIds, Message message) {
    if (!new Adversary(process).hasOwnBallots(message)
        && !(message instanceof Message.ForwardedVotes)) {
      process.transmit(peerIds, message);
    }
  }
}
