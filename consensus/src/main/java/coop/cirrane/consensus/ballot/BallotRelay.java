package coop.cirrane.consensus.ballot;

import com.google.common.collect.EvictingQueue;
import com.google.common.collect.Lists;
import coop.cirrane.consensus.host.EpochContext;
import coop.cirrane.consensus.host.LeaderTargets;
import coop.cirrane.consensus.protocol.Message;
import coop.cirrane.consensus.protocol.SharedSet;
import coop.cirrane.consensus.records.RelayGroups;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Queue;
import java.util.stream.IntStream;

/**
 * Carries the sets of light nodes to a leader. A message costs the leader as much as several sets,
 * and a relay turns its group's messages into a few. A backup relay gets the same sets, and
 * forwards those that the first does not report as forwarded. See journal/ballot-path.md.
 */
public final class BallotRelay {

  /** A message costs a leader as much as ten sets, so sets of little weight wait for more. */
  private static final long MAX_LINGER_MS = 3 * BallotTuning.LINGER_MS;

  /** Covers the linger time, and a first relay that is executing a block. */
  private static final long BACKUP_DELAY_MS = 70;

  private final EpochContext context;
  private final RelayGroups groups;
  private final List<PooledSet> bufferedSets = new ArrayList<>();
  private final List<PooledSet> backupSets = new ArrayList<>();

  /** The newest sets that a first relay has reported before their signers' copies arrived. */
  private final Queue<PooledSet> reportedSets = EvictingQueue.create(Message.Ballots.MAX_SET_COUNT);

  /** The backups of the groups in {@link #bufferedSets}. */
  private final BitSet backupRelays = new BitSet();

  /** What this node has taken from each sender since the last maintenance run. */
  private final int[] byteCountsBySender;

  /** The highest window for which a sender has used this node. The sender may be one ahead. */
  private long highestWindow;

  private long bufferedWeight;
  private boolean isFlushScheduled;
  private boolean isBackupScheduled;

  public BallotRelay(EpochContext context) {
    this.context = context;
    groups = new RelayGroups(context);
    byteCountsBySender = new int[context.getNodeCount()];
  }

  /**
   * Sends this node's sets to the leaders of {@code targets}, through its relays if it has and may
   * use them.
   */
  void sendSets(List<SharedSet> sets, LeaderTargets targets, boolean usesRelays) {
    RelayGroups.Relays relays = groups.findRelays(context.selfIndex, targets.currentWindow());
    if (usesRelays
        && !targets.hasLag() // The sets would reach the relays after their window.
        && relays != null
        && !context.isLeader(targets.currentWindow())
        && !context.isIgnored(relays.firstIndex())
        && (context.isConnected(relays.firstIndex())
            || context.isConnected(relays.backupIndex()))) {
      sendMessages(IntStream.of(relays.firstIndex(), relays.backupIndex()), true, sets);
    } else {
      sendMessages(targets.streamLeadersAfter(-1, context.schedule), false, sets);
    }
  }

  private void sendMessages(IntStream receivers, boolean isForRelay, List<SharedSet> sets) {
    int[] receiverIndexes = receivers.toArray();
    for (List<SharedSet> part : Lists.partition(sets, Message.Ballots.MAX_SET_COUNT)) {
      context.send(
          Arrays.stream(receiverIndexes),
          new Message.Ballots(context.getEpochNumber(), isForRelay, List.copyOf(part)));
    }
  }

  /** Takes a group member's own sets, or the sets that a first relay reports as forwarded. */
  public void forwardSets(int senderIndex, List<SharedSet> sets) {
    for (SharedSet shared : sets) {
      int signerIndex = shared.set().signerIndex();
      for (int offset : new int[] {0, -1, 1}) {
        long window = context.getTargets().currentWindow() + offset;
        RelayGroups.Relays relays = groups.findRelays(signerIndex, window);
        if (relays != null && relays.contains(context.selfIndex)) {
          highestWindow = Math.max(highestWindow, window);
          addSet(new PooledSet(shared, senderIndex, context.getNowMs()), relays);
          break;
        }
      }
    }
    flushIfDue();
    scheduleBackup();
  }

  private void addSet(PooledSet pooled, RelayGroups.Relays relays) {
    if (pooled.senderIndex == relays.firstIndex() && context.selfIndex == relays.backupIndex()) {
      // The first relay's own set arrives twice: from it as a member, and then in its report.
      if (backupSets.removeIf(pooled::hasSameSet)) {
        return;
      }
      if (pooled.isRelayed()) {
        reportedSets.add(pooled);
      }
    }
    if (pooled.isRelayed()
        || byteCountsBySender[pooled.senderIndex] >= BallotTuning.MAX_BYTES_PER_SIGNER) {
      return;
    }
    byteCountsBySender[pooled.senderIndex] += pooled.byteCount;
    if (context.selfIndex == relays.firstIndex()) {
      bufferedSets.add(pooled);
      bufferedWeight += context.getWeight(pooled.signerIndex);
      backupRelays.set(relays.backupIndex());
    } else if (!reportedSets.removeIf(pooled::hasSameSet)) {
      backupSets.add(pooled);
    }
  }

  /** Half of a group's weight leaves at once, and a tenth after one linger time. */
  private void flushIfDue() {
    if (bufferedSets.isEmpty()) {
      return;
    }
    long waitedMs = context.getNowMs() - bufferedSets.getFirst().receivedMs;
    long remainingMs =
        (10 * bufferedWeight >= groups.getMeanGroupWeight()
                ? BallotTuning.LINGER_MS
                : MAX_LINGER_MS)
            - waitedMs;
    if (remainingMs <= 0 || 2 * bufferedWeight >= groups.getMeanGroupWeight()) {
      flushSets();
    } else if (!isFlushScheduled) {
      isFlushScheduled = true;
      context.runLater(
          Math.min(BallotTuning.LINGER_MS, remainingMs),
          () -> {
            isFlushScheduled = false;
            flushIfDue();
          });
    }
  }

  private void flushSets() {
    List<SharedSet> forwarded = sendToLeaders(bufferedSets);
    sendMessages(backupRelays.stream(), true, forwarded);
    backupRelays.clear();
    bufferedWeight = 0;
  }

  private void scheduleBackup() {
    if (!backupSets.isEmpty() && !isBackupScheduled) {
      isBackupScheduled = true;
      long waitMs = backupSets.getFirst().receivedMs + BACKUP_DELAY_MS - context.getNowMs();
      context.runLater(
          Math.max(BallotTuning.LINGER_MS, waitMs),
          () -> {
            isBackupScheduled = false;
            long cutoffMs = context.getNowMs() - BACKUP_DELAY_MS;
            int dueCount =
                (int)
                    backupSets.stream().takeWhile(pooled -> pooled.receivedMs <= cutoffMs).count();
            var _ = sendToLeaders(backupSets.subList(0, dueCount));
            scheduleBackup();
          });
    }
  }

  /**
   * Empties {@code sets}, and returns the valid ones. A leader holds this node responsible for
   * signatures.
   */
  private List<SharedSet> sendToLeaders(List<PooledSet> sets) {
    List<SharedSet> validSets =
        PooledSet.verifySignatures(context, sets).stream().map(pooled -> pooled.shared).toList();
    sets.clear();
    LeaderTargets targets = context.getTargets();
    sendMessages(
        targets
            .withLastWindow(Math.max(targets.lastWindow(), highestWindow))
            .streamLeadersAfter(-1, context.schedule),
        false,
        validSets);
    return validSets;
  }

  public void runMaintenance() {
    Arrays.fill(byteCountsBySender, 0);
    reportedSets.removeIf(pooled -> pooled.receivedMs < context.getNowMs() - BACKUP_DELAY_MS);
  }
}
