package coop.cirrane.consensus;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import coop.cirrane.consensus.host.BallotPolicy;
import coop.cirrane.consensus.host.Host;
import coop.cirrane.consensus.host.NodeIdentity;
import coop.cirrane.consensus.host.ReplicaConfig;
import coop.cirrane.consensus.host.ReplicaContext;
import coop.cirrane.consensus.host.ReplicaListener;
import coop.cirrane.consensus.protocol.Message;
import coop.cirrane.consensus.read.BarrierResult;
import coop.cirrane.consensus.read.Reachability;
import coop.cirrane.consensus.signing.JournalRecord;
import coop.cirrane.core.block.SignedBlock;
import coop.cirrane.core.evidence.Evidence;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.core.proposal.Withdrawal;
import coop.cirrane.crypto.SignatureScheme;
import coop.cirrane.ledger.Ledger;
import coop.cirrane.ledger.Rejection;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One node's protocol state. It performs no I/O, starts no thread and reads no clock: a {@link
 * Host} does all that, and calls every method on one thread.
 */
public final class Replica {
  private final ReplicaContext replica;
  private @Nullable StepLoop core;

  public Replica(
      NodeIdentity identity,
      ReplicaConfig config,
      SignatureScheme scheme,
      Ledger ledger,
      BallotPolicy policy,
      Host host,
      ReplicaListener listener) {
    replica = new ReplicaContext(identity, config, scheme, ledger, policy, host, listener);
  }

  /** Starts from the signer's records and the blocks that {@link Host#storeBlock} wrote. */
  public void start(List<JournalRecord> journalRecords, List<SignedBlock> storedBlocks) {
    checkState(core == null, "the replica has been started already");
    core = new StepLoop(replica, journalRecords, storedBlocks);
    core.start();
  }

  /** Handles a message from an authenticated peer. An invalid one changes nothing. */
  public void onMessage(String peerId, Message message) {
    if (core != null) {
      core.onMessage(peerId, message);
    }
  }

  /**
   * Forwards a proposal, whose signature the caller has verified, until a final block opens it. An
   * empty result means received, not committed. Submitting it again changes nothing.
   */
  public Optional<Rejection> submitProposal(SignedProposal proposal) {
    return getCore().submit(outbox -> outbox.addProposal(proposal));
  }

  /** Like {@link #submitProposal}. */
  public Optional<Rejection> submitWithdrawal(Withdrawal withdrawal) {
    return getCore().submit(outbox -> outbox.addWithdrawal(withdrawal));
  }

  /** Like {@link #submitProposal}. */
  public Optional<Rejection> submitEvidence(Evidence evidence) {
    return getCore().submit(outbox -> outbox.addEvidence(evidence));
  }

  /** Starts a read barrier. {@code onResult} runs within 3 s. */
  public void startBarrier(Consumer<BarrierResult> onResult) {
    getCore().barriers.startBarrier(onResult);
  }

  /** Finds the nodes that are ready and answer within a second. */
  public void probeNodes(Consumer<Reachability> onResult) {
    getCore().barriers.startProbe(onResult);
  }

  /** Asks the policy again about every position that this node has left blank. */
  public void reevaluateBallots() {
    if (core != null) {
      core.getInstance().ballotCaster.reevaluate();
      core.getInstance().advanceSoon();
    }
  }

  /** Ends this node's window, if it leads, so that a shutdown costs no timeout. */
  public void yieldLeadership() {
    EpochInstance instance = getCore().getInstance();
    if (instance.context.isOpen()
        && instance.context.isLeader(instance.certificates.getCurrentWindow())) {
      instance.voter.nullify();
    }
  }

  public ReplicaStatus getStatus() {
    return getCore().getStatus();
  }

  /** Returns whether this node leads the current window or the next one. */
  public boolean isLeaderSoon() {
    return getCore().isLeaderSoon();
  }

  private StepLoop getCore() {
    return requireNonNull(core, "the replica has not been started");
  }
}
