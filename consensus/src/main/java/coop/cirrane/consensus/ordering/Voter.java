package coop.cirrane.consensus.ordering;

import coop.cirrane.consensus.host.EpochContext;
import coop.cirrane.consensus.host.ReplicaContext;
import coop.cirrane.consensus.protocol.Message;
import coop.cirrane.consensus.safety.BlockTree;
import coop.cirrane.consensus.safety.CertificateStore;
import coop.cirrane.consensus.safety.OwnVotes;
import coop.cirrane.consensus.safety.PendingBlock;
import coop.cirrane.consensus.safety.VotingRules;
import coop.cirrane.consensus.signing.JournalRecord;
import coop.cirrane.consensus.signing.SigningRequest;
import coop.cirrane.core.block.Block;
import coop.cirrane.core.block.BlockHeader;
import coop.cirrane.core.vote.Certificate;
import coop.cirrane.core.vote.Statement;
import coop.cirrane.core.vote.Views;
import coop.cirrane.core.vote.VoteKind;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;

/**
 * Casts this node's notarize, finalize and nullify votes, and resends those that yield no
 * certificate.
 */
public final class Voter {

  private static final long MAX_RESEND_INTERVAL_MS = 2_000;
  private static final long MAX_BLOCK_TIME_LEAD_MS = 5_000;
  private static final long MAX_BLOCK_TIME_LAG_MS = 60_000;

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
  private final VoteRoutes routes;
  private final OwnVotes votes = new OwnVotes();

  /** By view, the earliest time at which this node verifies the signatures in its own block. */
  private final NavigableMap<Long, Long> verificationStartsMs = new TreeMap<>();

  private final List<SentVote> sentVotes = new ArrayList<>();

  private long lastNullifyView = Views.BASE_VIEW;
  private boolean isVerifying;
  private int pendingSignatureCount;

  public Voter(EpochContext context, CertificateStore certificates, BlockTree tree) {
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

  public boolean isEnabled() {
    return votes.isSignable(certificates.getCurrentView());
  }

  public boolean hasNullifiedCurrentWindow() {
    return votes.hasNullified(certificates.getCurrentWindow());
  }

  /** Signs every finalize and notarize vote that the rules allow now. */
  public void signDueVotes() {
    if (!isEnabled()) {
      return;
    }
    certificates.findHighestNotarization().ifPresent(this::finalizeIfAllowed);
    for (PendingBlock pending : tree.getCandidates()) {
      if (pending.getExecuted() == null
          || pending.isInvalid()
          || !VotingRules.isOpenForNotarize(pending.view(), certificates, votes)) {
        continue;
      }
      storeAndVerify(pending);
      if (VotingRules.mayNotarize(pending, tree, certificates, votes)
          && hasPlausibleTime(pending.header())) {
        signVote(
            new Statement(VoteKind.NOTARIZE, pending.view(), pending.hash()), Optional.empty());
      }
    }
  }

  /** Delays the verification of this node's own block at {@code view} until {@code startMs}. */
  void deferVerification(long view, long startMs) {
    verificationStartsMs.put(view, startMs);
  }

  /** Gives up the current window. This node has signed finalize only for lower views. */
  public void nullify() {
    long view = certificates.getCurrentView();
    if (view > lastNullifyView && VotingRules.mayNullify(view, certificates, votes)) {
      lastNullifyView = view;

      signVote(Statement.createNullify(view), Optional.empty());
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

  boolean hasSafeParent(BlockHeader header) {
    return VotingRules.hasSafeParent(header, tree, certificates, votes);
  }

  private boolean hasPlausibleTime(BlockHeader header) {
    long leadMs = header.timestampMs() - context.replica.host().getWallTimeMs();
    return header.isTail()
        || (leadMs <= MAX_BLOCK_TIME_LEAD_MS && leadMs >= -MAX_BLOCK_TIME_LAG_MS);
  }

  /**
   * Verifies one block at a time, so that a slow node skips the blocks that get notarized without
   * it.
   */
  private void storeAndVerify(PendingBlock pending) {
    if (tree.requestStorage(pending)) {
      context
          .replica
          .host()
          .storeBlock(
              pending.signed,
              context.skipAfterClose(
                  () -> {
                    tree.onDurable(pending);
                    context.requestAdvance();
                  }));
    }
    if (!pending.hasValidSignatures()
        && !isVerifying
        && context.getNowMs()
            >= verificationStartsMs.getOrDefault(pending.view(), ReplicaContext.NEVER_MS)) {
      isVerifying = true;
      Block block = pending.block();
      context.offload(
          () -> context.replica.ledger().verifySignatures(context.epoch, block),
          isValid -> {
            isVerifying = false;
            tree.onSignaturesVerified(pending, isValid);
            if (!isValid) {

              context.verificationOrder.onInvalidSignatureInBlock();
              if (Views.getWindow(pending.view()) == certificates.getCurrentWindow()) {
                nullify();
              }
            }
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
   */
  void resendVotes(long viewTimeoutMs) {
    votes.prune(certificates.getCommittedView());
    verificationStartsMs.headMap(certificates.getCommittedView()).clear();
    sentVotes.removeIf(sent -> !isUnresolved(sent.vote.statement()));
    for (SentVote sent : sentVotes) {
      if (context.getNowMs() - sent.sentMs
          >= Math.min(MAX_RESEND_INTERVAL_MS, viewTimeoutMs * (sent.attempt + 1) / 2)) {
        sent.attempt++;
        sent.sentMs = context.getNowMs();
        context.send(routes.streamVoteRecipients(sent.vote.statement(), sent.attempt), sent.vote);
      }
    }
  }

  private boolean isUnresolved(Statement statement) {
    long view = statement.view();
    return switch (statement.kind()) {
      case PROPOSE -> false;
      case NOTARIZE ->
          view >= certificates.getCurrentView() && !votes.hasNullified(statement.window());
      case FINALIZE ->
          view > certificates.getFinalizedView()
              && view >= votes.getLastFinalizeView()
              && statement.window() >= certificates.getCurrentWindow() - 1;
      case NULLIFY -> view >= certificates.getCurrentView();
    };
  }
}
