package coop.cirrane.node.api;

import coop.cirrane.consensus.Replica;
import coop.cirrane.consensus.ReplicaStatus;
import coop.cirrane.consensus.read.BarrierResult;
import coop.cirrane.consensus.read.Reachability;
import coop.cirrane.core.api.ApiError;
import coop.cirrane.core.block.Head;
import coop.cirrane.core.epoch.Snapshot;
import coop.cirrane.core.range.RangeRecord;
import coop.cirrane.core.range.VoterAttestation;
import coop.cirrane.ledger.ExecutedBlock;
import coop.cirrane.ledger.engine.BlockOutcome;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;

/** Follows the replica's progress, so that other threads can read it or wait for it. */
final class NodeMonitor extends LedgerMonitor {
  private static final long PHASE_REFRESH_INTERVAL_NS = 100_000_000L;

  /** The age of the latest own ballot or read barrier at which a pong starts another barrier. */
  private static final long QUORUM_REFRESH_INTERVAL_NS = 2_000_000_000L;

  /** In a stall every node gets pings, so their barriers together must not load the network. */
  private static final long QUORUM_CHECK_INTERVAL_NS_PER_NODE = 15_000_000L;

  /** The barrier's timeout, and the offset that a leader's clock may have. */
  private static final long MAX_COMMIT_LAG_MS = 4_500;

  /** The newest commit, and the ballots of all commits since the process started. */
  record Progress(long commitTimeMs, long blockTimeMs, long recordedBallotCount) {
    /** A node that replays old blocks commits too. */
    boolean followsQuorumSince(Progress earlier) {
      return !equals(earlier) && isRecent();
    }

    boolean isRecent() {
      return commitTimeMs - blockTimeMs <= MAX_COMMIT_LAG_MS;
    }
  }

  private final String nodeId;
  private final ReplicaGateway gateway;
  private final AtomicBoolean isCheckingQuorum = new AtomicBoolean();
  private volatile Progress progress = new Progress(0, 0, 0);

  private volatile boolean isReady;
  private volatile boolean holdsProposals;
  private volatile long phaseRefreshTimeNs = System.nanoTime();
  private volatile boolean reachesQuorum = true;
  private volatile long quorumRefreshTimeNs = System.nanoTime();

  NodeMonitor(NodeAccess node, ReplicaGateway gateway) {
    super(node);
    nodeId = node.nodeId();
    this.gateway = gateway;
  }

  /** A node that cannot send still commits, so only its own ballot shows that peers hear it. */
  @Override
  public void onCommitted(ExecutedBlock block, Optional<Head> head) {
    Snapshot snapshot = block.epoch().snapshot();
    int selfIndex = snapshot.indexOf(nodeId);
    long ballotCount =
        progress.recordedBallotCount()
            + (block instanceof BlockOutcome outcome ? outcome.ballotCount() : 0);
    boolean hasOwnBallot = false;
    // Blocks of rules versions 1 to 3, which a node only replays, have no records.
    for (RangeRecord record :
        block.block().hasParts() ? block.block().listRecords() : List.<RangeRecord>of()) {
      hasOwnBallot |= selfIndex >= 0 && hasSigner(record, snapshot, selfIndex);
    }
    progress =
        new Progress(System.currentTimeMillis(), block.block().header().timestampMs(), ballotCount);
    if (hasOwnBallot && progress.isRecent()) {
      reachesQuorum = true;
      quorumRefreshTimeNs = System.nanoTime();
    }
    super.onCommitted(block, head);
  }

  /** In a stall, a nullification shows that a commit quorum runs, and spares it the barriers. */
  @Override
  public void onWindowNullified(long window) {
    long stallMs = System.currentTimeMillis() - progress.commitTimeMs();
    if (TimeUnit.MILLISECONDS.toNanos(stallMs) >= QUORUM_REFRESH_INTERVAL_NS) {
      quorumRefreshTimeNs = System.nanoTime();
    }
  }

  private static boolean hasSigner(RangeRecord record, Snapshot snapshot, int nodeIndex) {
    return switch (record.attestation()) {
      case VoterAttestation.Single single ->
          single.voterNumber() == snapshot.getVoterNumber(nodeIndex);
      case VoterAttestation.Aggregate aggregate -> aggregate.signers().contains(nodeIndex);
    };
  }

  Progress getProgress() {
    return progress;
  }

  CompletableFuture<ReplicaStatus> fetchStatus() {
    return gateway.call(
        replica -> {
          ReplicaStatus status = replica.getStatus();
          isReady = status.phase() == ReplicaStatus.Phase.READY;
          holdsProposals = status.pendingProposalCount() > 0;
          return status;
        });
  }

  /** Returns the last known readiness without waiting for the replica thread, and refreshes it. */
  boolean pollReadiness() {
    long nowNs = System.nanoTime();
    if (nowNs - phaseRefreshTimeNs >= PHASE_REFRESH_INTERVAL_NS) {
      phaseRefreshTimeNs = nowNs;
      fetchStatus();
    }
    Progress latest = progress;
    long stallNs =
        TimeUnit.MILLISECONDS.toNanos(System.currentTimeMillis() - latest.commitTimeMs());
    long intervalNs =
        computeCheckIntervalNs(
            getEpoch().snapshot().nodeCount(),
            reachesQuorum,
            holdsProposals,
            latest.isRecent() && stallNs < QUORUM_REFRESH_INTERVAL_NS);
    boolean isStale = nowNs - quorumRefreshTimeNs >= intervalNs;
    if (isReady && isStale && isCheckingQuorum.compareAndSet(false, true)) {
      quorumRefreshTimeNs = nowNs;
      var _ = checkQuorum().whenComplete((_, _) -> isCheckingQuorum.set(false));
    }
    return isReady && reachesQuorum;
  }

  /**
   * Returns the time between two barriers. While the chain commits, a node that holds proposals and
   * records no ballot, or has failed a barrier, is one of few. Its wait then has a fixed bound.
   */
  static long computeCheckIntervalNs(
      int nodeCount, boolean reachesQuorum, boolean holdsProposals, boolean isChainCommitting) {
    long spacedNs =
        Math.max(
            reachesQuorum ? QUORUM_REFRESH_INTERVAL_NS : 0,
            QUORUM_CHECK_INTERVAL_NS_PER_NODE * nodeCount);
    return isChainCommitting && (holdsProposals || !reachesQuorum)
        ? Math.min(spacedNs, QUORUM_REFRESH_INTERVAL_NS)
        : spacedNs;
  }

  /**
   * Runs a read barrier, and returns the error of a node that cannot follow the commit quorum. A
   * node that a quorum answers and that commits recent blocks meanwhile passes, even if load delays
   * the barrier past its timeout.
   */
  CompletableFuture<Optional<ApiError>> checkQuorum() {
    Progress startProgress = progress;
    return gateway
        .<BarrierResult>callWithCallback(Replica::startBarrier)
        .thenApply(
            result -> {
              Reachability reachability = result.reachability();
              boolean hasPassed =
                  result.isComplete()
                      || (reachability.getWeight() >= reachability.epoch().getCommitQuorum()
                          && progress.followsQuorumSince(startProgress));
              reachesQuorum = hasPassed;
              return hasPassed
                  ? Optional.empty()
                  : Optional.of(ReplicaGateway.describeFailure(reachability));
            });
  }
}
