package coop.cirrane.consensus.recovery;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import com.google.common.collect.Streams;
import com.google.common.math.LongMath;
import coop.cirrane.consensus.casting.OwnFence;
import coop.cirrane.consensus.host.EpochContext;
import coop.cirrane.consensus.host.ReplicaContext;
import coop.cirrane.consensus.host.Tuning;
import coop.cirrane.consensus.pacing.CatchUpRules;
import coop.cirrane.consensus.protocol.Message;
import coop.cirrane.consensus.recovery.RecoveryState.Complete;
import coop.cirrane.consensus.recovery.RecoveryState.ForcePending;
import coop.cirrane.consensus.recovery.RecoveryState.Forced;
import coop.cirrane.consensus.recovery.RecoveryState.Querying;
import coop.cirrane.consensus.recovery.RecoveryState.Rejoined;
import coop.cirrane.consensus.safety.BlockTree;
import coop.cirrane.consensus.safety.CertificateStore;
import coop.cirrane.consensus.safety.RestartRules;
import coop.cirrane.consensus.safety.RestartRules.Basis;
import coop.cirrane.consensus.safety.RestartRules.Permission;
import coop.cirrane.consensus.signing.JournalRecord;
import coop.cirrane.consensus.signing.SigningHistory;
import coop.cirrane.consensus.signing.SigningRequest;
import coop.cirrane.core.block.Block;
import coop.cirrane.core.block.Head;
import coop.cirrane.core.vote.Certificate;
import coop.cirrane.core.vote.EpochView;
import coop.cirrane.core.vote.Statement;
import coop.cirrane.core.vote.Views;
import coop.cirrane.ledger.LedgerState;
import java.math.RoundingMode;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * Takes a started node through the states of {@link RecoveryState}, by {@link RestartRules}. Any
 * disk may have been rolled back, so the node prefers to rejoin, and trusts its journal only if the
 * cluster cannot progress without it.
 *
 * <p>A method that returns a view tells the caller to enable voting from that view on.
 */
public final class Recovery {
  /** A recovery that outlasts the stall timeout logs what it waits for, and then periodically. */
  private static final int FIRST_LOGGED_ROUND = 12;

  private static final int LOGGED_ROUND_PERIOD = 60;

  /** A leader normally ends the window for a committed fence, and each fence costs a token. */
  private static final long FENCE_RENEWAL_DELAY_MS =
      Tuning.REJOIN_INTERVAL_MS + 2 * Tuning.MIN_WINDOW_MS;

  /** What recovery keeps for an epoch in which an earlier process of this node may have signed. */
  private static final class Attempt {
    final EpochParts parts;
    final PeerAnswers answers;
    final JournalAudit audit;

    /** Whether a committed block holds a nonce that no earlier process can have known. */
    boolean isFenceCommitted;

    Attempt(EpochParts parts, JournalAudit audit) {
      this.parts = parts;
      this.audit = audit;
      answers = new PeerAnswers(parts.context());
    }
  }

  private final ReplicaContext replica;
  private final OwnFence fence;
  private RecoveryState state = new Querying();
  private SigningHistory history;
  private @Nullable Attempt attempt;

  /**
   * Whether the last attempt ended without a final rejoin. It outlasts epochs without this node.
   */
  private boolean isAuditOpen;

  /** The floor that the journal had at the start. The node had committed up to it. */
  private final EpochView journalFloor;

  /** Holds while {@link #history} is that of a new key, and the signer has no journal yet. */
  private boolean isFirstStart;

  public Recovery(ReplicaContext replica, List<JournalRecord> journalRecords, OwnFence fence) {
    this.fence = fence;
    this.replica = replica;
    history = new SigningHistory(journalRecords);
    journalFloor =
        Streams.stream(Iterables.filter(journalRecords, JournalRecord.Floor.class))
            .map(JournalRecord.Floor::floor)
            .max(Comparator.naturalOrder())
            .orElse(EpochView.FIRST);
  }

  /** Returns whether this node may cast ballots and answer read barriers. */
  public boolean isComplete() {
    Basis basis = state instanceof Complete complete ? complete.basis() : Basis.NONE;
    return getPermission(basis, history.isUsable()) == Permission.SIGN_AND_ANSWER;
  }

  /**
   * Returns whether the ledger lacks blocks that an earlier process had committed. The node may
   * still vote, because after a power loss those blocks can need a new finalization.
   */
  public boolean isLedgerBehindJournal() {
    LedgerState finalized = replica.getFinalizedState();
    return new EpochView(finalized.epoch().number(), finalized.view() + 1).isBefore(journalFloor);
  }

  private Permission getPermission(Basis basis, boolean isJournalUsable) {
    return RestartRules.decidePermission(
        basis, isJournalUsable, journalFloor.epoch(), replica.getFinalizedState().epoch().number());
  }

  /** Returns what this node signed before it started. */
  public SigningHistory getHistory() {
    return history;
  }

  /** Returns the value of {@link Message.RecoveryReply#highestWindow} for this node. */
  public long getHighestWindow(long epochNumber, long currentWindow) {
    return history.isUsable()
        ? Math.max(currentWindow, history.getHighestWindow(epochNumber))
        : Message.RecoveryReply.NO_JOURNAL;
  }

  public Optional<RecoveryStatus> findStatus() {
    return attempt == null || (isComplete() && !isLedgerBehindJournal())
        ? Optional.empty()
        : Optional.of(
            RecoveryStatus.create(
                state, attempt.parts, attempt.answers, history.isUsable(), journalFloor.epoch()));
  }

  /**
   * Takes the operator's statement that the ledger is new, for this process alone. The node then
   * treats its missing journal as that of a key that has never signed. Returns the reason for a
   * refusal.
   */
  public Optional<String> allowFirstStart() {
    if (attempt == null) {
      return Optional.of("this node is not recovering");
    }
    if (isFirstStart && history.isUsable()) {
      return Optional.empty();
    }
    if (!history.toRecords().isEmpty()) {
      return Optional.of(
          "this node has a signing journal, or a peer has proved that it has signed");
    }
    if (!attempt.parts.isLedgerNew()) {
      return Optional.of("the ledger is not new: it has a notarized block");
    }
    isFirstStart = true;
    history = new SigningHistory(JournalRecord.NEW_JOURNAL);
    restartQuerying(attempt); // No journal was compared with the answers so far.
    return Optional.empty();
  }

  /** Takes the operator's consent to a forced recovery. Returns the reason for a refusal. */
  public Optional<String> force(int toleratedPercent) {
    RecoveryStatus status = findStatus().orElse(null);
    if (status == null) {
      return Optional.of("this node is not recovering");
    }
    if (status.maxToleratedPercent() < 0) {
      return Optional.of(
          "a forced recovery needs a node without a usable journal, a stalled ledger, and voting"
              + " nodes that intersect every commit quorum. "
              + status.description());
    }
    if (toleratedPercent < 0 || toleratedPercent > status.maxToleratedPercent()) {
      return Optional.of(
          "tolerated_percent must be in 0..%s, got %s"
              .formatted(status.maxToleratedPercent(), toleratedPercent));
    }
    state = new ForcePending(toleratedPercent);
    return Optional.empty();
  }

  public void onEpochStarted(
      EpochContext context,
      CertificateStore certificates,
      BlockTree tree,
      OwnFence.Sink fenceSink,
      Runnable disableVoting) {
    if (state instanceof Forced forced) {
      // An earlier process may have entered this epoch too.
      state = new ForcePending(forced.toleratedPercent());
    }
    if (attempt != null) {
      isAuditOpen = attempt.audit.isAudited(Views.MAX_VIEW);
    }
    boolean mayHaveSigned = !isComplete() || isAuditOpen;
    attempt = null;
    if (mayHaveSigned && context.selfIndex >= 0) {
      EpochParts parts = new EpochParts(context, certificates, tree, fenceSink, disableVoting);
      attempt = new Attempt(parts, new JournalAudit(parts, this::getHistory, this::onJournalStale));
      attempt.audit.checkStoredState();
    }
  }

  /** Must see each request of this process before the signer does. */
  public void onSigningRequest(SigningRequest request) {
    if (attempt != null) {
      attempt.audit.onSigningRequest(request);
    }
  }

  private void onJournalStale() {
    if (state instanceof Complete) {
      Attempt current = requireNonNull(attempt);
      current.parts.disableVoting().run();
      restartQuerying(current);
    }
  }

  /** Discards the answers and the fence, which say nothing about later signatures. */
  private void restartQuerying(Attempt current) {
    state = new Querying();
    fence.discard();
    attempt = new Attempt(current.parts, current.audit);
  }

  /** Must be called before the block's epoch is closed. */
  public void onCommitted(Block block, Optional<Head> head) {
    if (attempt == null) {
      return;
    }
    endFirstStartIfOver(attempt);
    attempt.answers.onCommitted();
    attempt.audit.checkBlock(block);
    attempt.isFenceCommitted |= fence.isCommittedAt(block.header().height());
    if (!attempt.isFenceCommitted || head.isEmpty()) {
      return;
    }
    attempt.audit.onRejoinFinalized(head.get().header().view());
    if (!(state instanceof Complete || state instanceof Rejoined)) {
      state = new Rejoined(head.get().header().epochView());
    }
  }

  /** Requires a verified certificate of the current epoch. */
  public void checkCertificate(Certificate certificate) {
    if (attempt != null) {
      attempt.audit.checkCertificate(certificate);
    }
  }

  /** Returns whether {@link #checkCertificate} needs a certificate of the current epoch. */
  public boolean needsCertificate(Certificate unverified) {
    return attempt != null && attempt.audit.isMissing(unverified);
  }

  /** Requires a vote of the current epoch. */
  public void onVote(int senderIndex, Statement statement) {
    if (state instanceof Forced forced) {
      forced.nullifier().onVote(senderIndex, statement);
    }
  }

  /** Requires a query of the current epoch, from one of its nodes. */
  public void onQuery(int senderIndex, Message.RecoveryQuery query) {
    if (attempt != null) {
      attempt.answers.onQuery(senderIndex, query);
    }
  }

  /**
   * Requires a reply of the current epoch. Returns whether the caller must add its certificates.
   */
  public boolean onReply(int senderIndex, Message.RecoveryReply reply) {
    Attempt current = attempt;
    if (current == null
        || !current.answers.isAnswerToOwnQuery(reply)
        || (isComplete() && current.answers.hasAnswered(senderIndex))) {
      return false;
    }
    if (!current.audit.checkVotes(reply)) {
      current.parts.context().ignoreNode(senderIndex, "invalid signature in a recovery reply");
      return false;
    }

    current.answers.addAnswer(senderIndex, reply);
    return true;
  }

  public OptionalLong tick() {
    Attempt current = attempt;
    if (current == null || !isQuerying(current)) {
      return OptionalLong.empty();
    }
    if (current.answers.startRoundIfDue(isComplete())) {
      onRoundStarted(current);
    }
    OptionalLong firstView =
        switch (state) {
          case Querying _ -> resumeIfAllowed(current);
          case ForcePending pending -> forceIfAllowed(current, pending.toleratedPercent());
          case Rejoined rejoined -> resumeIfWindowIsStuck(current, rejoined.rejoinView());
          case Forced _, Complete _ -> OptionalLong.empty();
        };
    // After the fence is final, another one makes a leader end the window.
    if (!isComplete()
        && !CatchUpRules.isLagging(current.parts.certificates())
        && current.answers.hasQuorumAnswered()
        && (!(state instanceof Querying)
            || !RestartRules.isStallProved(
                current.parts.getQuorum(), current.answers.getWeights()))) {
      fence.renewIfDue(current.parts.context(), current.parts.fenceSink(), FENCE_RENEWAL_DELAY_MS);
    }
    return firstView;
  }

  /** Completes a rejoin once its window has ended. */
  public OptionalLong onWindowChanged() {
    if (attempt == null || !(state instanceof Rejoined(EpochView rejoinView))) {
      return OptionalLong.empty();
    }
    long epochNumber = attempt.parts.context().getEpochNumber();
    EpochView firstView = RestartRules.computeFirstViewAfterRejoin(rejoinView);
    if (new EpochView(epochNumber, attempt.parts.certificates().getCurrentView())
        .isBefore(firstView)) {
      return OptionalLong.empty();
    }
    startJournalIfUnusable(rejoinView);
    return complete(attempt, Basis.REJOINED, "rejoined at " + firstView)
        ? OptionalLong.of(firstView.epoch() == epochNumber ? firstView.view() : 0)
        : OptionalLong.empty();
  }

  private boolean isQuerying(Attempt current) {
    return !isComplete() || current.audit.isAudited(current.parts.certificates().getCurrentView());
  }

  private void onRoundStarted(Attempt current) {
    if (state instanceof Forced forced) {
      forced.nullifier().nullifyIfWitnessed();
    }
    if (current.answers.getRoundCount() % LOGGED_ROUND_PERIOD == FIRST_LOGGED_ROUND) {
      findStatus().ifPresent(status -> replica.listener().onRecoveryDelayed(status.description()));
    }
  }

  private OptionalLong resumeIfAllowed(Attempt current) {
    endFirstStartIfOver(current);

    if (!RestartRules.mayResume(
        current.parts.getQuorum(),
        current.answers.getWeights(),
        history.isUsable(),
        current.parts.isCaughtUp(),
        current.answers.isStalled())) {
      return OptionalLong.empty();
    }
    String description =
        "resuming from the signing journal, because the cluster cannot progress without this node";
    if (isFirstStart) {
      isFirstStart = false;
      startJournal(EpochView.FIRST);
      description = "starting a new signing journal, because the ledger is new";
    }
    return complete(current, Basis.RESUMED, description)
        ? OptionalLong.of(0)
        : OptionalLong.empty();
  }

  /** A journal that starts at the rejoin lets the node sign only nullify votes in that window. */
  private OptionalLong resumeIfWindowIsStuck(Attempt current, EpochView rejoinView) {
    if (!current.answers.isStalled()) {
      return OptionalLong.empty();
    }
    startJournalIfUnusable(rejoinView);
    return resumeIfAllowed(current);
  }

  private void startJournalIfUnusable(EpochView rejoinView) {
    if (!history.isUsable()) {
      startJournal(RestartRules.computeRejoinFloor(rejoinView));
    }
  }

  private OptionalLong forceIfAllowed(Attempt current, int toleratedPercent) {
    EpochParts parts = current.parts;
    long window = parts.certificates().getCurrentWindow();
    long toleratedWeight =
        LongMath.divide(
            parts.getQuorum().totalWeight() * toleratedPercent, 100, RoundingMode.CEILING);
    OptionalLong witnessedWindow =
        current.answers.findWitnessedWindow(
            window,
            weight -> RestartRules.isWitnessSet(parts.getQuorum(), weight, toleratedWeight));
    if (!current.answers.isStalled()
        || witnessedWindow.isEmpty()
        || getPermission(Basis.FORCED, history.isUsable()) == Permission.NONE) {
      return OptionalLong.empty();
    }
    long firstView = RestartRules.computeFirstForcedView(witnessedWindow.getAsLong());
    EpochContext context = parts.context();
    EpochView floor =
        new EpochView(context.getEpochNumber(), parts.certificates().getCommittedView() + 1);
    replica.host().sign(new SigningRequest.ForceVoting(floor), _ -> {});
    state = new Forced(toleratedPercent, new ForcedNullifier(parts, toleratedWeight, firstView));
    context.log(
        "the operator forces a recovery that tolerates lying weight %s; voting from window %s"
            .formatted(toleratedWeight, Views.getWindow(firstView)));
    return OptionalLong.of(firstView);
  }

  /** The journal may lack votes that no peer has shown, if the ledger is not new after all. */
  private void endFirstStartIfOver(Attempt current) {
    if (isFirstStart && !current.parts.isLedgerNew()) {
      isFirstStart = false;
      history = new SigningHistory(List.of());
    }
  }

  private void startJournal(EpochView floor) {
    replica.host().sign(new SigningRequest.RaiseFloor(floor), _ -> {});
    history = new SigningHistory(List.of(new JournalRecord.Floor(floor)));
  }

  /** Returns false if the rules do not allow it. */
  private boolean complete(Attempt current, Basis basis, String description) {
    if (getPermission(basis, history.isUsable()) != Permission.SIGN_AND_ANSWER) {
      return false;
    }
    state = new Complete(basis);
    current.parts.context().log(description);
    return true;
  }
}
