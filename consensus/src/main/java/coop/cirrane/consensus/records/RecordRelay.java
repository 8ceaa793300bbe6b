package coop.cirrane.consensus.records;

import com.google.common.collect.EvictingQueue;
import coop.cirrane.consensus.host.EpochContext;
import coop.cirrane.consensus.host.LeaderTargets;
import coop.cirrane.consensus.protocol.Message;
import coop.cirrane.consensus.protocol.SubmittedRecord;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Queue;

/**
 * Turns the messages of a group of light nodes into a few, since a message costs a leader as much
 * as ten records. A backup relay gets the same records, and forwards those that the first relay
 * does not report as forwarded. See journal/ballot-path.md.
 */
public final class RecordRelay {
  /** How long a relay collects records that have a tenth of its group's weight. */
  private static final long LINGER_MS = 8;

  private static final long MAX_LINGER_MS = 3 * LINGER_MS;

  /** Covers the linger time, and a first relay that is executing a block. */
  private static final long BACKUP_DELAY_MS = 70;

  private final EpochContext context;
  private final RecordSender sender;
  private final List<ReceivedRecord> bufferedRecords = new ArrayList<>();
  private final List<ReceivedRecord> backupRecords = new ArrayList<>();

  /** The newest records that a first relay has reported before their signers' copies arrived. */
  private final Queue<ReceivedRecord> reportedRecords =
      EvictingQueue.create(Message.Records.MAX_RECORD_COUNT);

  /** The backups of the groups in {@link #bufferedRecords}. */
  private final BitSet backupRelays = new BitSet();

  /** What this node has taken from each sender since the last maintenance run. */
  private final int[] byteCountsBySender;

  /** The highest window for which a sender has used this node. The sender may be one ahead. */
  private long highestWindow;

  private long bufferedWeight;
  private boolean isFlushScheduled;

  public RecordRelay(EpochContext context, RecordSender sender) {
    this.context = context;
    this.sender = sender;
    byteCountsBySender = new int[context.getNodeCount()];
  }

  /** Takes a group member's own records, or those that a first relay reports as forwarded. */
  public void forwardRecords(int senderIndex, List<SubmittedRecord> records) {
    for (SubmittedRecord submitted : records) {
      int signerIndex = context.epoch.snapshot().indexOfVoter(submitted.getVoterNumber());
      for (int offset : new int[] {0, -1, 1}) {
        long window = context.getTargets().currentWindow() + offset;
        RelayGroups.Relays relays =
            signerIndex < 0 ? null : sender.groups.findRelays(signerIndex, window);
        if (relays != null && relays.contains(context.selfIndex)) {
          highestWindow = Math.max(highestWindow, window);
          addRecord(
              new ReceivedRecord(submitted, signerIndex, senderIndex, context.getNowMs()), relays);
          break;
        }
      }
    }
    flushIfDue();
  }

  private void addRecord(ReceivedRecord received, RelayGroups.Relays relays) {
    if (received.senderIndex == relays.firstIndex() && context.selfIndex == relays.backupIndex()) {
      // The first relay's own record arrives twice: from it as a member, and then in its report.
      if (backupRecords.removeIf(received::hasSameRecord)) {
        return;
      }
      if (received.isRelayed()) {
        reportedRecords.add(received);
      }
    }
    if (received.isRelayed()
        || byteCountsBySender[received.senderIndex] >= SubmittedRecord.MAX_BYTES_PER_SIGNER) {
      return;
    }
    byteCountsBySender[received.senderIndex] += received.submitted.estimateMemoryBytes();
    if (context.selfIndex == relays.firstIndex()) {
      bufferedRecords.add(received);
      bufferedWeight += context.getWeight(received.signerIndex);
      backupRelays.set(relays.backupIndex());
    } else if (!reportedRecords.removeIf(received::hasSameRecord)) {
      backupRecords.add(received);
    }
  }

  private void flushIfDue() {
    long nowMs = context.getNowMs();
    if (!bufferedRecords.isEmpty()
        && nowMs - bufferedRecords.getFirst().receivedMs >= getLingerMs()) {
      sender.sendMessages(backupRelays.stream(), true, sendToLeaders(bufferedRecords));
      backupRelays.clear();
      bufferedWeight = 0;
    }
    if (!isFlushScheduled && !(bufferedRecords.isEmpty() && backupRecords.isEmpty())) {
      isFlushScheduled = true;
      context.runLater(
          LINGER_MS,
          () -> {
            isFlushScheduled = false;
            flushBackupRecords();
            flushIfDue();
          });
    }
  }

  private long getLingerMs() {
    long groupWeight = sender.groups.getMeanGroupWeight();
    if (2 * bufferedWeight >= groupWeight) {
      return 0;
    }
    return 10 * bufferedWeight >= groupWeight ? LINGER_MS : MAX_LINGER_MS;
  }

  private void flushBackupRecords() {
    long cutoffMs = context.getNowMs() - BACKUP_DELAY_MS;
    int dueCount =
        (int) backupRecords.stream().takeWhile(each -> each.receivedMs <= cutoffMs).count();
    if (dueCount > 0) {
      var _ = sendToLeaders(backupRecords.subList(0, dueCount));
    }
  }

  /** Empties {@code records}, and returns the valid ones, for which this node answers. */
  private List<SubmittedRecord> sendToLeaders(List<ReceivedRecord> records) {
    List<SubmittedRecord> validRecords =
        ReceivedRecord.selectValid(context, records).stream().map(each -> each.submitted).toList();
    records.clear();
    LeaderTargets targets = context.getTargets();
    sender.sendDirectly(
        validRecords, targets.withLastWindow(Math.max(targets.lastWindow(), highestWindow)), -1);
    return validRecords;
  }

  public void runMaintenance() {
    Arrays.fill(byteCountsBySender, 0);
    reportedRecords.removeIf(each -> each.receivedMs < context.getNowMs() - BACKUP_DELAY_MS);
  }
}
