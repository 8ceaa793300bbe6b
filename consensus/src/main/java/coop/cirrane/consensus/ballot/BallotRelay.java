package coop.cirrane.consensus.ballot;

import com.google.common.collect.Lists;
import coop.cirrane.consensus.host.EpochContext;
import coop.cirrane.consensus.host.LeaderTargets;
import coop.cirrane.consensus.protocol.Message;
import coop.cirrane.consensus.protocol.SharedSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;

/**
 * Carries the sets of light nodes to a leader over two relays, so that one that stalls loses
 * nothing. A message costs the leader as much as several sets, and a relay turns its group's
 * messages into a few. See journal/ballot-path.md.
 */
public final class BallotRelay {
  /** By path. The second relay sends fewer messages, since its copies are rarely needed. */
  private static final long[] LINGER_TIMES_MS = {8, 40};

  private final EpochContext context;
  private final RelayGroups groups;
  private final List<PooledSet> bufferedSets = new ArrayList<>();
  private final BitSet bufferedSenders = new BitSet();
  private final BitSet bufferLeaders = new BitSet();

  /** What this node has passed on for each sender since the last maintenance run. */
  private final int[] byteCountsBySender;

  private long flushMs = Long.MAX_VALUE;

  public BallotRelay(EpochContext context) {
    this.context = context;
    groups = new RelayGroups(context);
    byteCountsBySender = new int[context.getNodeCount()];
  }

  /**
   * Sends this node's sets to the leaders of {@code targets}, through its relays if it has any and
   * may use them.
   */
  void sendSets(List<SharedSet> sets, LeaderTargets targets, boolean usesRelays) {
    BitSet relays = new BitSet();
    for (int pathIndex = 0; usesRelays && pathIndex < RelayGroups.PATH_COUNT; pathIndex++) {
      int relayIndex = groups.findRelay(context.selfIndex, targets.currentWindow(), pathIndex);
      if (relayIndex >= 0) {
        relays.set(relayIndex);
      }
    }
    if (relays.cardinality() == RelayGroups.PATH_COUNT
        && !context.isLeader(targets.currentWindow())) {
      sendMessages(relays, true, sets);
    } else {
      BitSet leaders = new BitSet();
      targets.streamLeadersAfter(-1, context.schedule).forEach(leaders::set);
      sendMessages(leaders, false, sets);
    }
  }

  private void sendMessages(BitSet receivers, boolean isForRelay, List<SharedSet> sets) {
    if (!receivers.isEmpty()) {
      for (List<SharedSet> part : Lists.partition(sets, Message.Ballots.MAX_SET_COUNT)) {
        context.send(
            receivers.stream(),
            new Message.Ballots(context.getEpochNumber(), isForRelay, List.copyOf(part)));
      }
    }
  }

  /** Passes on a group member's own sets. The leader holds this node responsible for signatures. */
  public void forwardSets(int senderIndex, List<SharedSet> sets) {
    long lingerMs = selectLeaders(senderIndex);
    if (lingerMs == Long.MAX_VALUE) {
      return;
    }
    long nowMs = context.getNowMs();
    for (SharedSet shared : sets) {
      if (shared.set().signerIndex() == senderIndex
          && byteCountsBySender[senderIndex] < BallotTuning.MAX_BYTES_PER_SIGNER) {
        bufferedSets.add(new PooledSet(shared, senderIndex, nowMs));
        bufferedSenders.set(senderIndex);
        byteCountsBySender[senderIndex] += shared.estimateByteCount();
      }
    }
    if (bufferedSets.size() >= Message.Ballots.MAX_SET_COUNT
        || bufferedSenders.cardinality() >= groups.getGroupSize(senderIndex)) {
      flushSets();
    } else if (nowMs + lingerMs < flushMs) {
      long dueMs = nowMs + lingerMs;
      flushMs = dueMs;
      context.runLater(
          lingerMs,
          () -> {
            if (flushMs == dueMs) {
              flushSets();
            }
          });
    }
  }

  /**
   * Adds the leaders toward which this node relays for the sender, who may be a window ahead or
   * behind. Returns the linger time of its path, or {@link Long#MAX_VALUE} if there is none.
   */
  private long selectLeaders(int senderIndex) {
    LeaderTargets targets = context.getTargets();
    long lingerMs = Long.MAX_VALUE;
    for (int offset : new int[] {0, -1, 1}) {
      long window = targets.currentWindow() + offset;
      for (int pathIndex = 0; pathIndex < RelayGroups.PATH_COUNT; pathIndex++) {
        if (context.selfIndex >= 0
            && groups.findRelay(senderIndex, window, pathIndex) == context.selfIndex) {
          lingerMs = LINGER_TIMES_MS[pathIndex];
        }
      }
      if (lingerMs != Long.MAX_VALUE) {
        targets.streamLeadersAfter(-1, context.schedule).forEach(bufferLeaders::set);
        bufferLeaders.set(context.schedule.getLeader(Math.max(window, targets.currentWindow())));
        break;
      }
    }
    return lingerMs;
  }

  private void flushSets() {
    PooledSet.verifySignatures(context, bufferedSets);
    bufferedSets.removeIf(pooled -> pooled.state == PooledSet.State.DONE);
    sendMessages(bufferLeaders, false, Lists.transform(bufferedSets, pooled -> pooled.shared));
    bufferedSets.clear();
    bufferedSenders.clear();
    bufferLeaders.clear();
    flushMs = Long.MAX_VALUE;
  }

  public void runMaintenance() {
    Arrays.fill(byteCountsBySender, 0);
  }
}
