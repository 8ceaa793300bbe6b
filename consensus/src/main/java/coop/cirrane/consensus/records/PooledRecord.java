package coop.cirrane.consensus.records;

import coop.cirrane.consensus.host.EpochContext;
import coop.cirrane.consensus.protocol.SubmittedRecord;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.ledger.engine.RecordAssessment;
import coop.cirrane.ledger.engine.TokenBucket;
import java.util.Comparator;

/** A record that waits for a leader's block. */
final class PooledRecord extends ReceivedRecord {
  /** Equal for the copies that one sender has sent. A sender chooses its hash code. */
  record Key(Digest messageHash, int signerIndex, int senderIndex) implements Comparable<Key> {
    private static final Comparator<Key> ORDER =
        Comparator.comparing(Key::messageHash)
            .thenComparingInt(Key::signerIndex)
            .thenComparingInt(Key::senderIndex);

    @Override
    public int compareTo(Key other) {
      return ORDER.compare(this, other);
    }
  }

  /** How long ballots that decide nothing wait for others, which then share their block. */
  private static final long HOLD_MS = 150;

  /** A record of few ballots shows a low rate, at which each block weighs on the disk budget. */
  private static final int MAX_SMALL_BALLOT_COUNT = 16;

  private static final long SMALL_HOLD_MS_PER_NODE = 2;

  /** A longer hold would delay the escalation of ballots that a leader omits. */
  private static final long MAX_OPEN_HOLD_MS = 400;

  private static final long MAX_LATE_HOLD_MS = 1_500;

  /** After its hold, a late record waits this long for a block that other inputs need. */
  private static final long LATE_WAIT_MS = 250;

  /** No record is held within this time of a deadline, which covers a change of the leader. */
  private static final long DEADLINE_MARGIN_MS = 3_000;

  final Key key;
  final int ballotCount;

  /** Whether the tallies have shown that it adds a ballot or an offense. */
  boolean isAssessed;

  boolean isEscalated;

  /** That of its last assessment. It also selects the record's class of service. */
  TokenBucket bucket = TokenBucket.PROMPT;

  /** The estimated time in which its assessment has read cold pages. */
  long readUs;

  /** Until this time a record that can join an aggregate waits for equal ones. */
  long holdEndMs = Long.MAX_VALUE;

  /** The time at which it needs a block of its own. */
  long dueMs = Long.MAX_VALUE;

  PooledRecord(SubmittedRecord submitted, Key key, long receivedMs) {
    super(submitted, key.signerIndex, key.senderIndex, receivedMs);
    this.key = key;
    ballotCount = getRecord().choices().countBallots();
  }

  /** Returns the longest time for which a leader leaves a late record without a block. */
  static long getMaxLateWaitMs(int nodeCount) {
    return computeHoldMs(nodeCount, true, true) + LATE_WAIT_MS;
  }

  private static long computeHoldMs(int nodeCount, boolean isSmall, boolean isLate) {
    return Math.min(
        isLate ? MAX_LATE_HOLD_MS : MAX_OPEN_HOLD_MS,
        HOLD_MS + (isSmall ? SMALL_HOLD_MS_PER_NODE * nodeCount : 0));
  }

  boolean isSmall() {
    return ballotCount <= MAX_SMALL_BALLOT_COUNT;
  }

  /** Takes the assessment of a useful record for a block with the time {@code timestampMs}. */
  void setUseful(EpochContext context, RecordAssessment assessment, long timestampMs) {
    isAssessed = true;
    bucket = assessment.bucket();
    boolean isLate = bucket == TokenBucket.LATE;
    long holdMs = computeHoldMs(context.getNodeCount(), isSmall(), isLate);
    long remainingMs = Math.min(assessment.nextDeadlineMs() - timestampMs, Integer.MAX_VALUE);
    endHoldAt(context.getNowMs() + remainingMs - DEADLINE_MARGIN_MS);
    holdEndMs = Math.min(holdEndMs, receivedMs + holdMs);
    dueMs = Math.min(dueMs, receivedMs + holdMs + (isLate ? LATE_WAIT_MS : 0));
  }

  void endHoldAt(long timeMs) {
    holdEndMs = Math.min(holdEndMs, timeMs);
    dueMs = Math.min(dueMs, timeMs);
  }

  /**
   * Light nodes thus neither starve nor crowd out the others. A node that escalates a record lends
   * it its weight, since it nullifies unless a block takes that record.
   */
  long computePriority(EpochContext context, long nowMs) {
    return (nowMs - receivedMs + 1)
        * Math.max(
            context.getWeight(signerIndex), isEscalated ? context.getWeight(senderIndex) : 0);
  }
}
