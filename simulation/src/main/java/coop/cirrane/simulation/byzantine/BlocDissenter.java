package coop.cirrane.simulation.byzantine;

import coop.cirrane.consensus.protocol.Message;
import coop.cirrane.consensus.protocol.SubmittedRecord;
import coop.cirrane.core.ballot.Choice;
import coop.cirrane.core.epoch.Snapshot;
import coop.cirrane.core.range.RangeChoices;
import coop.cirrane.ledger.page.PageView;
import coop.cirrane.simulation.cluster.Behavior;
import coop.cirrane.simulation.cluster.NodeProcess;
import java.util.List;

/**
 * Abstains on everything, in the names of all faulty nodes and in one message, so that their valid
 * BLS signatures form one aggregate. That aggregate is invalid if their keys sum to zero.
 */
public final class BlocDissenter implements Behavior {
  private static final long INTERVAL_MS = 40;

  @Override
  public void onStart(NodeProcess process) {
    Adversary adversary = new Adversary(process);
    adversary.repeat(
        INTERVAL_MS, () -> RecordForger.find(adversary).ifPresent(BlocDissenter::sendRecords));
  }

  private static void sendRecords(RecordForger forger) {
    Adversary adversary = forger.adversary();
    Snapshot snapshot = adversary.getEpoch().snapshot();
    for (PageView page : forger.listOpenPages()) {
      if (page.getRecordedChoice(adversary.getIndex(), 0) == Choice.BLANK) {
        RangeChoices choices = RecordForger.createChoices(page, _ -> Choice.ABSTAIN);
        adversary.sendToLeader(
            forger.createMessage(
                adversary.process().getFaultyKeys().entrySet().stream()
                    .filter(faulty -> snapshot.indexOf(faulty.getKey()) >= 0)
                    .limit(Message.Records.MAX_RECORD_COUNT)
                    .map(
                        faulty ->
                            forger.signRecord(
                                forger.findAnchor(page),
                                choices,
                                snapshot.getVoterNumber(snapshot.indexOf(faulty.getKey())),
                                faulty.getValue()))
                    .toArray(SubmittedRecord[]::new)));
        return;
      }
    }
  }

  @Override
  public void send(NodeProcess process, List<String> peerIds, Message message) {
    if (!new Adversary(process).hasOwnBallots(message)) {
      process.transmit(peerIds, message);
    }
  }
}
