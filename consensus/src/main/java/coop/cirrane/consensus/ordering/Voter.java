package coop.cirrane.consensus.ordering;

import static java.util.Objects.requireNonNull;

import coop.cirrane.consensus.host.BlockStage;
import coop.cirrane.consensus.host.EpochContext;
import coop.cirrane.consensus.host.ReplicaContext;
import coop.cirrane.consensus.host.StepDelays;
import coop.cirrane.consensus.host.Tuning;
import coop.cirrane.consensus.pacing.BlockClock;
import coop.cirrane.consensus.pacing.Pacemaker;
import coop.cirrane.consensus.protocol.Message;
import coop.cirrane.consensus.safety.BlockTree;
import coop.cirrane.consensus.safety.CertificateStore;
import coop.cirrane.consensus.safety.OwnVotes;
import coop.cirrane.consensus.safety.PendingBlock;
import coop.cirrane.consensus.safety.VotingRules;
import coop.cirrane.consensus.signing.JournalRecord;
import coop.cirrane.consensus.signing.SigningRequest;
import coop.cirrane.consensus.sync.BlockBudget;
import coop.cirrane.core.block.Block;
import coop.cirrane.core.block.BlockHeader;
import coop.cirrane.core.block.BodyPart;
import coop.cirrane.core.vote.Certificate;
import coop.cirrane.core.vote.Statement;
import coop.cirrane.core.vote.Views;
import coop.cirrane.core.vote.VoteKind;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * Casts this node's notarize, finalize and nullify votes, and resends those that yield no
 * certificate.
 */
public final class Voter {

  /**
   * A node that replays a backlog of certificates skips the finalize votes that they make obsolete.
   */
  private static final int MAX_PENDING_SIGNATURE_COUNT = 8;

  private static final class SentVote {
    final Message.Vote vote;
    long sentMs;
    int attempt;

    SentVote(Message.Vote vote, long sentMs) {
      this.vote = vote;
      this.sentMs = sentMs;
    }
  }

  private final EpochContext context;
  private final CertificateStore certificates;
  private final BlockTree tree;
  private final Pacemaker pacemaker;
  private final BlockClock clock;
  private final Function<Block, Supplier<Boolean>> createSignatureCheck;
  private final VoteRoutes routes;
  private final OwnVotes votes = new OwnVotes();

  /** By view, this node's wall time when the first block became a candidate. */
  private final NavigableMap<Long, Long> arrivalTimesMs = new TreeMap<>();

  private final List<SentVote> sentVotes = new ArrayList<>();

  private final Set<Long> nullifyViews = new HashSet<>();
  private long timeRefusedMs = ReplicaContext.NEVER_MS;
  private boolean isVerifying;
  private int pendingSignatureCount;

  public Voter(
      EpochContext context,
      CertificateStore certificates,
      BlockTree tree,
      Pacemaker pacemaker,
      BlockClock clock,
      Function<Block, Supplier<Boolean>> createSignatureCheck) {
    this.createSignatureCheck = createSignatureCheck;
    this.pacemaker = pacemaker;
    this.clock = clock;
    this.context = context;
    this.certificates = certificates;
    this.tree = tree;

    routes = new VoteRoutes(context);
  }

  /** Starts voting. The votes in the journal still bind this node, and may never have been sent. */
  public void enable(long firstView, List<JournalRecord.SignedVote> journaledVotes) {
    votes.enable(firstView);
    for (JournalRecord.SignedVote journaled : journaledVotes) {
      Statement statement = journaled.statement();
      votes.add(statement);
      if (statement.kind() != VoteKind.PROPOSE
          && statement.view() >= firstView
          && isUnresolved(statement)) {
        signVote(statement, journaled.notarization());
      }
    }
  }

  public void disable() {
    votes.disable();
  }

  public boolean isEnabled() {
    return votes.isSignable(certificates.getCurrentView());
  }

  /** Returns whether a nullify vote of this node covers {@code view}. */
  boolean hasNullified(long view) {
    return votes.hasNullified(view);
  }

  public boolean hasNullifiedCurrentView() {
    return votes.hasNullified(certificates.getCurrentView());
  }

  /** Signs every finalize and notarize vote that the rules allow now. */
  public void signDueVotes() {
    if (!isEnabled() || context.replica.host().isSignerBacklogged()) {
      return;
    }
    certificates.findHighestNotarization().ifPresent(this::finalizeIfAllowed);
    int leaderIndex = context.schedule.getLeader(certificates.getCurrentWindow());
    for (PendingBlock pending : tree.getCandidates()) {
      if (pending.header().leaderIndex() != leaderIndex) {
        continue; // It was fetched, or arrived before a finalization continued the term.
      }
      arrivalTimesMs.putIfAbsent(pending.view(), context.replica.host().getWallTimeMs());
      if (pending.isInvalid()) {
        nullify(certificates.getCurrentView(), "a block of its leader is invalid");
      }
      // A node that has returned from a pause does not check or store the blocks that it missed.
      if (pending.getExecuted() != null
          && !pending.isInvalid()
          && VotingRules.isOpenForNotarize(pending.view(), certificates, votes)
          && hasPlausibleTime(pending.header())
          && (pending.header().hasEmptyBody()
              || allowsInputs(pending.header())
              || pending.block().hasPart(BodyPart.Upgrade.class))) {
        storeAndVerify(pending);
        if (VotingRules.mayNotarize(pending, tree, certificates, votes)) {
          signVote(
              new Statement(VoteKind.NOTARIZE, pending.view(), pending.hash()), Optional.empty());
        }
      }
    }
  }

  private boolean allowsInputs(BlockHeader header) {
    return BlockBudget.allowsInputs(certificates)
        && tree.countRetainedBytes(header.parentHash()) < BlockBudget.MAX_RETAINED_BYTES;
  }

  /** Returns whether this node lately refused a block for its time, so its clock is suspect. */
  public boolean hasRefusedBlockTime() {
    return context.getNowMs() - timeRefusedMs < Tuning.CLOCK_PROBE_ROUND_MS;
  }

  /**
   * Gives up the current window from {@code view} on. This node goes on voting below that view.
   *
   * @param reason one of a few constant texts
   */
  public void nullify(long view, String reason) {
    // Votes aggregate only if they name one view, so a covered view gets its own once it is
    // current.
    if ((view == certificates.getCurrentView() || !votes.hasNullified(view))
        && VotingRules.mayNullify(view, certificates, votes)
        && nullifyViews.add(view)) {
      if (!votes.hasNullified(view)) {
        context.replica.listener().onNullifyVote(Views.getWindow(view), reason);
        if (!reason.equals(Pacemaker.HANDOVER_REASON)) {
          context.log("this node nullifies view " + view + ", because " + reason);
        }
      }
      signVote(Statement.createNullify(view), Optional.empty());
      context.requestAdvance(); // The next leader gets this node's inputs from now on.
    }
  }

  private void finalizeIfAllowed(Certificate notarization) {
    long view = notarization.view();
    if (view > certificates.getFinalizedView()
        && pendingSignatureCount < MAX_PENDING_SIGNATURE_COUNT
        && VotingRules.mayFinalize(view, votes)) {
      signVote(
          new Statement(VoteKind.FINALIZE, view, notarization.blockHash()),
          Optional.of(notarization));
    }
  }

  /**
   * A time that equals the parent's is never too early: a leader cannot go below that, so its
   * predecessor could otherwise make its blocks unacceptable.
   */
  private boolean hasPlausibleTime(BlockHeader header) {
    PendingBlock parent = tree.find(header.parentHash());
    long parentTimeMs =
        parent != null
            ? parent.header().timestampMs()
            : context.replica.getFinalizedState().timestampMs();
    long maxTimeMs = Math.max(parentTimeMs, clock.getMaxTimeMs());
    long minTimeMs =
        requireNonNull(arrivalTimesMs.get(header.view()))
            - Tuning.MAX_CLOCK_SKEW_MS
            - 2 * pacemaker.getTimeoutMs();
    boolean isPlausible =
        header.isTail() || (header.timestampMs() >= minTimeMs && header.timestampMs() <= maxTimeMs);
    if (!isPlausible) {
      timeRefusedMs = context.getNowMs();
    }
    return isPlausible;
  }

  /**
   * Verifies one block at a time, so that a slow node skips the blocks that get notarized without
   * it.
   */
  private void storeAndVerify(PendingBlock pending) {
    if (tree.requestStorage(pending)) {
      Runnable endStep = context.delays.startStep(StepDelays.Resource.DISK);
      Runnable onDurable =
          context.skipAfterClose(
              () -> {
                tree.onDurable(pending);
                context.replica.listener().onBlockStage(pending.view(), BlockStage.STORED);
                context.requestAdvance();
              });
      context
          .replica
          .host()
          .storeBlock(
              pending.signed,
              () -> {
                endStep.run();
                onDurable.run();
              });
    }
    if (!pending.hasValidSignatures() && !isVerifying) {
      isVerifying = true;
      context.offload(
          createSignatureCheck.apply(pending.block()),
          isValid -> {
            isVerifying = false;
            tree.onSignaturesVerified(pending, isValid);
            context.replica.listener().onBlockStage(pending.view(), BlockStage.VERIFIED);
            context.requestAdvance();
          });
    }
  }

  private void signVote(Statement statement, Optional<Certificate> notarization) {
    votes.add(statement);
    pendingSignatureCount++;
    context.sign(
        new SigningRequest.SignVote(context.epoch.id(), statement, notarization),
        result -> {
          Message.Vote vote =
              new Message.Vote(context.getEpochNumber(), statement, result.bls().orElseThrow());
          sentVotes.add(new SentVote(vote, context.getNowMs()));
          context.send(routes.streamVoteRecipients(statement, 0), vote);
          pendingSignatureCount--;
        },
        () -> pendingSignatureCount--);
  }

  /**
   * Resends each vote whose certificate is late, to more collectors each time and finally to all.
   * While notarizations keep coming, a late one only shows a backlog, and nothing is resent.
   */
  void resendVotes() {
    votes.prune(certificates.getCommittedView());
    nullifyViews.removeIf(view -> view < certificates.getCurrentView());
    arrivalTimesMs.headMap(certificates.getCurrentView()).clear();
    sentVotes.removeIf(sent -> !isUnresolved(sent.vote.statement()));
    for (SentVote sent : sentVotes) {
      Statement statement = sent.vote.statement();
      long waitMs = context.getNowMs() - sent.sentMs;
      if (statement.kind() == VoteKind.NOTARIZE) {
        waitMs = Math.min(waitMs, pacemaker.getWaitMs());
      }
      long delayMs = pacemaker.getTimeoutMs() * (sent.attempt + 1) / 2;
      if (waitMs >= Math.min(Tuning.MAX_RESEND_DELAY_MS, delayMs)) {
        sent.attempt++;
        sent.sentMs = context.getNowMs();
        context.send(routes.streamVoteRecipients(statement, sent.attempt), sent.vote);
      }
    }
  }

  private boolean isUnresolved(Statement statement) {
    long view = statement.view();
    return switch (statement.kind()) {
      case PROPOSE -> false;
      case NOTARIZE -> view >= certificates.getCurrentView() && !votes.hasNullified(view);
      case FINALIZE ->
          view > certificates.getFinalizedView()
              && view >= votes.getLastFinalizeView()
              && statement.window() >= certificates.getCurrentWindow() - 1;
      case NULLIFY -> view >= certificates.getCurrentView() && certificates.isNeeded(statement);
    };
  }
}
