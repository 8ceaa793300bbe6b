package coop.cirrane.consensus.records;

import com.google.common.collect.Lists;
import coop.cirrane.consensus.host.EpochContext;
import coop.cirrane.consensus.host.LeaderTargets;
import coop.cirrane.consensus.protocol.Message;
import coop.cirrane.consensus.protocol.SubmittedRecord;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/** Routes records to the leaders. It keeps none, so its caller resends what no block holds. */
public final class RecordSender {
  private final EpochContext context;
  final RelayGroups groups;

  public RecordSender(EpochContext context) {
    this.context = context;
    groups = new RelayGroups(context);
  }

  /**
   * Sends this node's own records through its relays, or directly if it has none that can work.
   * Requires signatures that are valid in this epoch, since receivers ignore the sender of others.
   */
  public void sendRecords(List<SubmittedRecord> records, LeaderTargets targets) {
    RelayGroups.Relays relays =
        context.selfIndex < 0
            ? null
            : groups.findRelays(context.selfIndex, targets.currentWindow());
    if (relays != null
        && !targets.hasLag() // The records would reach the relays after their window.
        && !context.isLeader(targets.currentWindow())
        && !context.isIgnored(relays.firstIndex())
        && (context.isConnected(relays.firstIndex())
            || context.isConnected(relays.backupIndex()))) {
      sendMessages(IntStream.of(relays.firstIndex(), relays.backupIndex()), true, records);
    } else {
      sendDirectly(records, targets, -1);
    }
  }

  /**
   * Sends records of any signer, with valid signatures, to the leaders that lack what was sent with
   * a last window of {@code sentWindow}. -1 selects all of {@code targets}.
   */
  public void sendDirectly(List<SubmittedRecord> records, LeaderTargets targets, long sentWindow) {
    sendMessages(targets.streamLeadersAfter(sentWindow, context.schedule), false, records);
  }

  public void sendMessages(IntStream receivers, boolean isForRelay, List<SubmittedRecord> records) {
    int[] receiverIndexes = receivers.toArray();
    for (List<SubmittedRecord> chunk : Lists.partition(records, Message.Records.MAX_RECORD_COUNT)) {
      context.send(
          Arrays.stream(receiverIndexes),
          new Message.Records(context.getEpochNumber(), isForRelay, List.copyOf(chunk)));
    }
  }
}
