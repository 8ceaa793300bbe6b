package coop.cirrane.consensus;

import coop.cirrane.consensus.casting.OwnFence;
import coop.cirrane.consensus.casting.RecordCaster;
import coop.cirrane.consensus.evidence.OffenseDetector;
import coop.cirrane.consensus.host.ReplicaContext;
import coop.cirrane.consensus.host.StepDelays;
import coop.cirrane.consensus.mempool.Outbox;
import coop.cirrane.consensus.pacing.BacklogMonitor;
import coop.cirrane.consensus.pacing.BlockClock;
import coop.cirrane.consensus.pacing.ClientShare;
import coop.cirrane.consensus.pacing.ClockProbe;
import coop.cirrane.consensus.pacing.ViewTimeout;
import coop.cirrane.consensus.pacing.WindowHistory;
import coop.cirrane.consensus.read.ReadBarriers;
import coop.cirrane.consensus.recovery.Recovery;
import coop.cirrane.consensus.signing.JournalRecord;
import coop.cirrane.consensus.sync.BlockServer;
import coop.cirrane.consensus.sync.ChainComparator;
import coop.cirrane.consensus.sync.ChainSync;
import coop.cirrane.consensus.sync.ForkDetector;
import coop.cirrane.core.evidence.Evidence;
import java.util.List;
import java.util.Optional;

/** The components that outlive an epoch. None of them refers to an {@link EpochInstance}. */
final class SharedComponents {
  final ReplicaContext replica;
  final Outbox outbox;
  final Recovery recovery;
  final ReadBarriers barriers;
  final BlockServer blockServer;
  final StepDelays delays;
  final BlockClock blockClock;
  final ClockProbe clockProbe;
  final ViewTimeout viewTimeout;
  final WindowHistory windowHistory = new WindowHistory();
  final ClientShare clientShare = new ClientShare();
  final BacklogMonitor backlog;
  final ForkDetector forkDetector;
  final ChainSync chainSync;
  final OffenseDetector offenses;

  final OwnFence fence;
  final RecordCaster recordCaster;

  long nullifiedWindowCount;

  private Optional<ChainComparator.Fork> fork = Optional.empty();

  SharedComponents(ReplicaContext replica, List<JournalRecord> journalRecords) {
    this.replica = replica;
    outbox = new Outbox(replica, this::logEvidence);
    fence = new OwnFence(replica);
    recordCaster = new RecordCaster(fence);
    recovery = new Recovery(replica, journalRecords, fence);
    offenses = new OffenseDetector(replica, outbox);

    barriers = new ReadBarriers(replica);
    blockServer = new BlockServer(replica);
    delays = new StepDelays(replica.host(), replica.config().viewTimeoutMs());

    viewTimeout = new ViewTimeout(replica.config().viewTimeoutMs());
    backlog = new BacklogMonitor(replica);
    blockClock = new BlockClock(replica);
    clockProbe = new ClockProbe(replica, viewTimeout, delays, blockClock);
    forkDetector = new ForkDetector(replica, this::reportFork);
    chainSync = new ChainSync(replica, forkDetector);
  }

  private void logEvidence(Evidence evidence) {
    offenses.logEvidence(evidence);
  }

  /** Keeps the first fork. The step loop halts the replica when the current step ends. */
  void reportFork(ChainComparator.Fork reported) {
    fork = fork.or(() -> Optional.of(reported));
  }

  Optional<ChainComparator.Fork> findFork() {
    return fork;
  }
}
