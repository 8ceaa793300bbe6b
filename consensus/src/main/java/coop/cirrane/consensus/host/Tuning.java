package coop.cirrane.consensus.host;

import static com.google.common.base.Preconditions.checkState;

/**
 * Timing constants and their relations. Except where noted, they affect only speed and liveness.
 * The settings that an operator can change are in {@link ReplicaConfig}.
 */
public final class Tuning {
  // The step loop.

  /** The resolution of every timeout. */
  public static final long TICK_INTERVAL_MS = 40;

  /** The resolution of a wait that a tick would prolong too much: for a block, or for a budget. */
  public static final long POLL_INTERVAL_MS = 5;

  /** A tick that is later than this shows that the process itself was stopped or starved. */
  public static final long MAX_TICK_DELAY_MS = 250;

  /** The period of work that scans a component's state: pruning and overdue resends. */
  public static final long MAINTENANCE_INTERVAL_MS = 500;

  // The pacemaker. journal/window-clock.md has the measurements.

  /** The leaders of this many windows after the current one accept inputs, or decline. */
  public static final int UPCOMING_WINDOW_COUNT = 2;

  /**
   * Those of this many send heartbeats, so that a run of absent leaders is skipped without a wait.
   */
  public static final int HEARTBEAT_WINDOW_COUNT = 4;

  /**
   * A leader stops after this much work without a commit, or in all if a node objects. With one
   * timeout, it is what a faulty term costs.
   */
  public static final long TERM_WORK_MS = 1_500;

  /** For this long before a window's end, inputs go to the next leader too: a hop each way. */
  public static final long HANDOFF_MS = 250;

  /** A node objects to a term if its input has waited this long, which includes one resend. */
  public static final long OBJECTION_DELAY_MS = TERM_WORK_MS - HANDOFF_MS;

  /** The same in a backlog, and for the proposals of a member that floods the leader. */
  public static final long BACKLOG_OBJECTION_DELAY_MS = 4 * OBJECTION_DELAY_MS;

  /** The longest time in which a leader has neither a block notarized nor sent a heartbeat. */
  public static final long HEARTBEAT_INTERVAL_MS = 200;

  /** A heartbeat to 600 nodes takes its sender about 25 ms, so upcoming leaders send few. */
  public static final long UPCOMING_HEARTBEAT_INTERVAL_MS = 1_000;

  /** The highest timeout, and so the longest message delay under which commits are certain. */
  public static final long MAX_TIMEOUT_MS = 5_000;

  /** Exceeds the longest round trip under which commits are certain. */
  public static final long MAX_ROUND_TRIP_MS = 2 * MAX_TIMEOUT_MS + 1_000;

  /**
   * After this many windows without a block, the next leader leads even if it is slow, and proposes
   * even without work, which shortens its successor's justification.
   */
  public static final int MAX_SKIPPED_WINDOW_COUNT = 4;

  /** A rejoin ends no younger window, so that fences cannot shorten honest windows. */
  public static final long MIN_WINDOW_MS = 1_000;

  /** The least block interval is this, plus 1 ms per {@link #NODES_PER_INTERVAL_MS} nodes. */
  public static final long MIN_BLOCK_INTERVAL_MS = 25;

  /** Caps that sum. At 600 nodes, 50 ms saturated the slower followers and raised the latency. */
  public static final long LARGE_CLUSTER_BLOCK_INTERVAL_MS = 70;

  /**
   * Replaces that cap once the ballots on a block are complete. They take under twice this long in
   * the reference network. See journal/block-pacing.md.
   */
  public static final long DECIDING_BLOCK_INTERVAL_MS = 50;

  /** The interval of a leader without idle time. See journal/block-pacing.md. */
  public static final long MAX_BLOCK_INTERVAL_MS = 120;

  /** From this share of busy time in a leader's replica thread on, its block interval grows. */
  public static final int PACED_LOAD_PERCENT = 55;

  /** Below this share, leading leaves enough of a core to the node's other work. */
  public static final int MIN_LOADED_PERCENT = 15;

  /** From a build to its notarization in the reference network, while cores have time to spare. */
  public static final long PROMPT_NOTARIZATION_MS = 90;

  /** {@link #HANDOFF_MS} for a window that ends by its views. */
  public static final int HANDOFF_VIEW_COUNT = 5;

  /** After a smaller block, of a few proposals or aggregates, a part of the interval suffices. */
  public static final int SMALL_BLOCK_BYTES = 2 << 10;

  /** Each block costs a collector a message from every node. */
  public static final int NODES_PER_INTERVAL_MS = 10;

  // Escalation.

  /** Limits a node's escalations to 16 Mbit/s. */
  public static final int ESCALATED_BYTES_PER_MS = 2_000;

  /** The fences of one node that count as work in quick succession. */
  public static final int REJOIN_BURST_COUNT = 16;

  /** After that burst, a node can make an idle cluster write one block in this time. */
  public static final long REJOIN_REFILL_MS = 60_000;

  // Admission. journal/fair-admission.md has the measurements.

  /** The load that blocks which are not final may hold before any has been measured. */
  public static final int MIN_OPENING_WINDOW = 1_280;

  /**
   * One member's share of a block while commits are slow, unless the others have more than twice as
   * many. From 40 members on it is half of this.
   */
  public static final int MEMBER_PROPOSALS_PER_BLOCK = 128;

  /** A proposal counts once more toward that share for each such part of its value. */
  public static final int VALUE_BYTES_PER_SHARE = 1_024;

  // Clocks and slow nodes. journal/slow-nodes.md has the measurements.

  /** The most that a block's time may be ahead of a voter's clock. */
  public static final long MAX_CLOCK_SKEW_MS = 2_000;

  /** The mean time, per 64 nodes, between two comparisons of a clock with the heavy nodes'. */
  public static final long CLOCK_PROBE_INTERVAL_MS = 10_000;

  /** How long a comparison waits for answers. A leader or a suspect node repeats it at once. */
  public static final long CLOCK_PROBE_ROUND_MS = 1_000;

  /** The steps of one kind whose mean delay shows a slow signer, disk or processor. */
  public static final int AVERAGED_STEP_COUNT = 8;

  /** A node that was slow declines for this long, since it may be slow only while it leads. */
  public static final long SLOW_STATE_MS = 10_000;

  /** The time over which a node averages its stalls and the load of its replica thread. */
  public static final long STALL_MEMORY_MS = 2_000;

  // Recovery. Safety against a rolled-back journal depends on answers within the stall timeout.

  /** The time between two queries of a started node. */
  public static final long RECOVERY_ROUND_MS = 500;

  /** The stall timeout: the rounds without a commit that show that the cluster needs the node. */
  public static final int RECOVERY_STALL_ROUND_COUNT = 8;

  /** Within these rounds, a reachable honest node has answered a query. */
  public static final int RECOVERY_DISCOVERY_ROUND_COUNT = 12;

  public static final long REJOIN_INTERVAL_MS = 1_000;

  // Submissions and resends.

  /** Proposals that arrive within this time share one message to the leader. */
  public static final long SUBMISSION_LINGER_MS = 4;

  /** An input that no block holds after this time was probably lost or dropped. */
  public static final long SUBMISSION_RESEND_MS = 1_000;

  /** Caps the backoff of resent votes and ballots, so that a healed network recovers within it. */
  public static final long MAX_RESEND_DELAY_MS = 2_000;

  // Reads.

  /** Keeps the promise that a read without a quorum is refused within 3 s. */
  public static final long BARRIER_TIMEOUT_MS = 2_500;

  /** A node that has not answered a probe after this time is reported as unreachable. */
  public static final long REACHABILITY_TIMEOUT_MS = 1_000;

  /** Above a wide-area round trip. The first query goes to the heaviest nodes, a retry to all. */
  public static final long BARRIER_FIRST_RETRY_MS = 120;

  /** Later retries cover lost messages, and each costs a message to every silent node. */
  public static final long BARRIER_RETRY_MS = 500;

  /** While answers are overdue, a node sends about one query in this time. */
  public static final long BARRIER_QUERY_INTERVAL_MS = 2;

  // Catch-up and fork detection.

  /** Caps the backoff of requests for one block, so that a long view tries several peers. */
  public static final long MAX_BLOCK_RETRY_MS = 1_000;

  /** Ordinary dissemination closes a gap within this time, so catch-up starts only after it. */
  public static final long SYNC_HINT_DELAY_MS = 300;

  /** Shorter, because peers that have entered the next epoch disseminate no more of this one. */
  public static final long SYNC_EPOCH_HINT_DELAY_MS = 100;

  /** How often a node that is not ready asks for blocks. No message may tell it that it lags. */
  public static final long SYNC_POLL_INTERVAL_MS = 500;

  /** The least time after which catch-up turns from a silent peer to another. */
  public static final long MIN_SYNC_TIMEOUT_MS = 500;

  /**
   * The most time that one slow or faulty peer can hold up catch-up. It covers the round trip at
   * the longest message delay with which blocks commit, 5 s, and a transfer.
   */
  public static final long MAX_SYNC_TIMEOUT_MS = 12_000;

  /** How often a node sends its head to a random peer, which sets how soon branches meet. */
  public static final long HEAD_ANNOUNCEMENT_INTERVAL_MS = 1_000;

  /**
   * Caps the pause after a slow comparison of chains, so that it cannot delay the next for long.
   */
  public static final long MAX_COMPARISON_PAUSE_MS = 1_000;

  static {
    checkState(
        MAX_BLOCK_RETRY_MS * 4 < MAX_TIMEOUT_MS, "the longest timeout must allow several requests");
    checkState(SYNC_EPOCH_HINT_DELAY_MS > TICK_INTERVAL_MS, "ticks start the catch-up");
    checkState(BARRIER_TIMEOUT_MS + MAX_TICK_DELAY_MS < 3_000, "a barrier must end within 3 s");
    checkState(
        BARRIER_FIRST_RETRY_MS + BARRIER_RETRY_MS < REACHABILITY_TIMEOUT_MS,
        "a probe must ask each node three times");
    checkState(SUBMISSION_RESEND_MS > MAINTENANCE_INTERVAL_MS, "the maintenance resends proposals");
    checkState(
        MAX_RESEND_DELAY_MS < MAX_TIMEOUT_MS, "a vote must be resent within the longest timeout");
    checkState(
        RECOVERY_STALL_ROUND_COUNT * RECOVERY_ROUND_MS > 2 * REJOIN_INTERVAL_MS,
        "a repeated fence must have time to commit");
    checkState(HEARTBEAT_INTERVAL_MS > 2 * TICK_INTERVAL_MS, "ticks send the heartbeats");
    checkState(MAX_TICK_DELAY_MS > 2 * TICK_INTERVAL_MS, "one late tick must not count as a pause");
    checkState(MAINTENANCE_INTERVAL_MS > TICK_INTERVAL_MS, "ticks start the maintenance");
  }

  private Tuning() {}
}
