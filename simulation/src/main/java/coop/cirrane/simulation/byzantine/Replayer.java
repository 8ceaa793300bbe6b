package coop.cirrane.simulation.byzantine;

import coop.cirrane.consensus.protocol.Message;
import coop.cirrane.consensus.protocol.Message.Status;
import coop.cirrane.consensus.protocol.Message.Vote;
import coop.cirrane.consensus.protocol.SubmittedRecord;
import coop.cirrane.core.codec.ByteReader;
import coop.cirrane.core.epoch.EpochId;
import coop.cirrane.core.range.RangeRecord;
import coop.cirrane.simulation.cluster.Behavior;
import coop.cirrane.simulation.cluster.NodeProcess;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/**
 * Resends old messages of any node, unchanged or labelled with the current epoch, and signs votes
 * and records under another ledger's ID or an earlier epoch.
 */
public final class Replayer implements Behavior {
  private final List<Message> messages = new ArrayList<>();

  @Override
  public void onStart(NodeProcess process) {
    Adversary adversary = new Adversary(process);
    adversary.repeat(
        30,
        () -> {
          if (!messages.isEmpty()) {
            Message message = messages.get(adversary.drawInt(messages.size()));
            adversary.sendToSubset(
                adversary.drawBoolean()
                    ? message
                    : replaceEpoch(message, adversary.getEpoch().number()));
          }
        });
  }

  private static Message replaceEpoch(Message message, long epoch) {
    return ByteReader.decode(
        ByteBuffer.wrap(message.encode()).putLong(1, epoch).array(), Message::read);
  }

  @Override
  public void receive(NodeProcess process, String peerId, Message message) {
    if (!(message instanceof Status) && !process.getFaultyKeys().containsKey(peerId)) {
      messages.add(message);
    }
    Behavior.super.receive(process, peerId, message);
  }

  @Override
  public void send(NodeProcess process, List<String> peerIds, Message message) {
    messages.add(message);
    Adversary adversary = new Adversary(process);
    EpochId current = adversary.getEpoch().id();
    EpochId foreign =
        current.epoch() > 0
            ? process.getLedger().findEpoch(current.epoch() - 1).orElseThrow().id()
            : new EpochId(adversary.drawDigest(), current.epoch(), current.snapshotHash());
    process.transmit(
        peerIds,
        adversary.drawInt(16) != 0
            ? message
            : switch (message) {
              case Vote vote -> adversary.signVote(foreign, vote.statement());
              case Message.Records sent when adversary.hasOwnBallots(sent) ->
                  RecordForger.replaceRecords(sent, each -> signForOtherLedger(adversary, each));
              default -> message;
            });
  }

  private static SubmittedRecord signForOtherLedger(Adversary adversary, SubmittedRecord genuine) {
    RangeRecord record = genuine.record();
    return RecordForger.signRecord(
        adversary.drawDigest(),
        record.anchor(),
        record.choices(),
        genuine.getVoterNumber(),
        adversary.process().getKeys());
  }
}
