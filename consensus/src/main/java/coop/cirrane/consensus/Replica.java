package coop.cirrane.consensus;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import coop.cirrane.consensus.host.Host;
import coop.cirrane.consensus.host.NodeIdentity;
import coop.cirrane.consensus.host.PagePolicy;
import coop.cirrane.consensus.host.ReplicaConfig;
import coop.cirrane.consensus.host.ReplicaContext;
import coop.cirrane.consensus.host.ReplicaListener;
import coop.cirrane.consensus.mempool.Outbox;
import coop.cirrane.consensus.pacing.ClockProbe;
import coop.cirrane.consensus.protocol.Message;
import coop.cirrane.consensus.protocol.Schedule;
import coop.cirrane.consensus.read.BarrierResult;
import coop.cirrane.consensus.read.Reachability;
import coop.cirrane.consensus.recovery.RecoveryStatus;
import coop.cirrane.consensus.signing.JournalRecord;
import coop.cirrane.core.api.ClusterStatus;
import coop.cirrane.core.block.SignedBlock;
import coop.cirrane.core.evidence.Evidence;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.core.proposal.Withdrawal;
import coop.cirrane.core.range.RangeChoices;
import coop.cirrane.core.vote.Views;
import coop.cirrane.crypto.SignatureScheme;
import coop.cirrane.ledger.Ledger;
import coop.cirrane.ledger.Rejection;
import java.util.BitSet;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * One node's protocol state. It performs no I/O, starts no thread and reads no clock: a {@link
 * Host} does all that, and calls every method on one thread.
 */
public final class Replica {
  private final ReplicaContext replica;
  private @Nullable StepLoop loop;

  public Replica(
      NodeIdentity identity,
      ReplicaConfig config,
      SignatureScheme scheme,
      Ledger ledger,
      PagePolicy policy,
      Host host,
      ReplicaListener listener) {
    replica = new ReplicaContext(identity, config, scheme, ledger, policy, host, listener);
  }

  /** Starts from the signer's records and the blocks that {@link Host#storeBlock} wrote. */
  public void start(List<JournalRecord> journalRecords, List<SignedBlock> storedBlocks) {
    checkState(loop == null, "the replica has been started already");
    loop = new StepLoop(replica, journalRecords, storedBlocks);
    loop.start();
  }

  /** Handles a message from an authenticated peer. An invalid one changes nothing. */
  public void onMessage(String peerId, Message message) {
    if (loop != null) {
      loop.onMessage(peerId, message);
    }
  }

  /**
   * Forwards a proposal, whose signature the caller has verified, until a final block opens it. An
   * empty result means received, not committed. Submitting it again changes nothing.
   */
  public Optional<Rejection> submitProposal(SignedProposal proposal) {
    return submitProposal(proposal, false);
  }

  /**
   * With {@code isLowRate}, the proposal uses its member's separate queue for clients with a low
   * rate.
   */
  public Optional<Rejection> submitProposal(SignedProposal proposal, boolean isLowRate) {
    Optional<Rejection> rejection =
        submitToOutbox(outbox -> outbox.addProposal(proposal, isLowRate));
    if (rejection.isEmpty()) {
      getLoop().getShared().clientShare.onProposalAccepted();
    } else if (rejection.get().code() == Rejection.Code.OVERLOADED) {
      getLoop().getInstance().objector.onProposalRefused();
    }
    return rejection;
  }

  /** Like {@link #submitProposal}. */
  public Optional<Rejection> submitWithdrawal(Withdrawal withdrawal) {
    return submitToOutbox(outbox -> outbox.addWithdrawal(withdrawal));
  }

  /** Like {@link #submitProposal}. */
  public Optional<Rejection> submitEvidence(Evidence evidence) {
    return submitToOutbox(outbox -> outbox.addEvidence(evidence));
  }

  /** Returns whether {@link #submitEvidence} can still yield an entry. */
  public boolean isNewEvidence(Evidence evidence) {
    return getLoop().getShared().outbox.isUnrecorded(evidence);
  }

  /**
   * Asks the leaders for a block, even an empty one, so that the newest head becomes recent. An
   * empty block follows another one after 5 s at the earliest. Leaders ignore an observer.
   */
  public void requestEmptyBlock() {
    getLoop().runStep(getLoop().getShared().outbox::requestEmptyBlock);
  }

  /** Starts a read barrier. {@code onResult} runs within 3 s. */
  public void startBarrier(Consumer<BarrierResult> onResult) {
    getLoop().runStep(() -> getLoop().getShared().barriers.startBarrier(deferResult(onResult)));
  }

  /** Finds the nodes that are ready and answer within a second. */
  public void probeNodes(Consumer<Reachability> onResult) {
    getLoop().runStep(() -> getLoop().getShared().barriers.startProbe(deferResult(onResult)));
  }

  /**
   * Casts choices that the {@link PagePolicy} has deferred, on numbers that final blocks have
   * opened. A number's first choice stands, and one after the deadline is dropped. Returns false if
   * the caller must repeat the call later, because this node has no vote or too many choices await
   * a block.
   */
  public boolean castChoices(RangeChoices choices) {
    return getLoop().computeInStep(() -> getLoop().getInstance().castChoices(choices));
  }

  /**
   * Reports the positions before their deadlines on which neither the final tally, the signer's
   * journal nor this replica has a choice. {@code number} must be on a page of the finalized state.
   * The result is empty if this node cannot sign at present. {@code onResult} runs within a step,
   * in order with the calls of the {@link PagePolicy}.
   */
  public void findBlankPositions(long number, Consumer<Optional<BitSet>> onResult) {
    getLoop()
        .runStep(() -> getLoop().getShared().recordCaster.findBlankPositions(number, onResult));
  }

  /** Returns whether the policy has yet to be asked about a final page with an open proposal. */
  public boolean hasUnvisitedOpenPages() {
    return getLoop().getShared().recordCaster.hasUnvisitedOpenPages();
  }

  /**
   * Ends this node's window, if it leads, and writes its held claims, so that a shutdown costs no
   * timeout and hides no offense.
   */
  public void yieldLeadership() {
    getLoop().runStep(getLoop()::prepareShutdown);
  }

  /** Returns what this node waits for, while it is recovering. */
  public Optional<RecoveryStatus> findRecoveryStatus() {
    return getLoop().getShared().recovery.findStatus();
  }

  /**
   * Takes the operator's consent to vote without a journal, if at most {@code toleratedPercent} of
   * the weight lies. Returns the reason for a refusal.
   */
  public Optional<String> forceRecovery(int toleratedPercent) {
    return getLoop().computeInStep(() -> getLoop().getShared().recovery.force(toleratedPercent));
  }

  /**
   * Takes the operator's statement that the ledger is new, which lets a node without a journal sign
   * the first block. Returns the reason for a refusal.
   */
  public Optional<String> allowFirstStart() {
    return getLoop().computeInStep(getLoop().getShared().recovery::allowFirstStart);
  }

  /**
   * Reports a closed connection. The peer then counts as having declined the current window, and
   * later ones until it connects again, so that a leader whose process has ended costs no timeout.
   */
  public void onPeerDisconnected(String peerId) {
    ReplicaStatus status = getStatus();
    onMessage(peerId, new Message.Decline(status.epoch(), Views.getWindow(status.view())));
    getLoop().onPeerDisconnected(peerId);
  }

  /** Reports that a connected peer may have missed messages, and can receive them now. */
  public void onMessagesLost(String peerId) {
    getLoop().onPeerDisconnected(peerId);
  }

  /** Reports that a peer's address shows another key, so that the peer may be in a later epoch. */
  public void onPeerKeyChanged(String peerId) {
    getLoop().getShared().chainSync.onLaterEpochClaimed(peerId);
  }

  public long getWallTimeMs() {
    return replica.host().getWallTimeMs();
  }

  /**
   * Returns how far this node's clock is ahead of those in the last barrier, or in the last clock
   * probe if the barrier shows no fault.
   */
  public long getClockOffsetMs() {
    long offsetMs = getLoop().getShared().barriers.computeClockOffsetMs();
    return ClockProbe.describeFault(offsetMs).isPresent() ? offsetMs : getStatus().clockOffsetMs();
  }

  public ReplicaStatus getStatus() {
    return getLoop().getInstance().status.getStatus();
  }

  /** Returns the current epoch's schedule, which follows this node's commits. Only read it. */
  public Schedule getSchedule() {
    return getLoop().getInstance().context.schedule;
  }

  /** Returns why this node refuses every submission at present, if it does. */
  public Optional<Rejection> checkAvailability() {
    if (getLoop().getInstance().status.getPhase() == ReplicaStatus.Phase.READY) {
      return Optional.empty();
    }
    ReplicaStatus status = getStatus();
    String cause =
        status
            .upgrade()
            .filter(_ -> status.phase() == ReplicaStatus.Phase.UPGRADING)
            .map(ClusterStatus.Upgrade::describeWait)
            .orElse("it is " + status.phase().name().toLowerCase(Locale.ROOT));
    return Optional.of(
        new Rejection(
            Rejection.Code.UNAVAILABLE, "this node accepts no submissions while " + cause));
  }

  private Optional<Rejection> submitToOutbox(Function<Outbox, Optional<Rejection>> addItem) {
    return checkAvailability()
        .or(() -> getLoop().computeInStep(() -> addItem.apply(getLoop().getShared().outbox)));
  }

  /** Runs {@code onResult} outside any step, so that it may call this replica. */
  private <T> Consumer<T> deferResult(Consumer<T> onResult) {
    return result -> replica.host().schedule(0, () -> onResult.accept(result));
  }

  private StepLoop getLoop() {
    return requireNonNull(loop, "the replica has not been started");
  }
}
