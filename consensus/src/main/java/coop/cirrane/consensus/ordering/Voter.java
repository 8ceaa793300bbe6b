package coop.cirrane.consensus.ordering;

import coop.cirrane.consensus.host.EpochContext;
import coop.cirrane.consensus.protocol.Message;
import coop.cirrane.consensus.safety.BlockTree;
import coop.cirrane.consensus.safety.CertificateStore;
import coop.cirrane.consensus.safety.PendingBlock;
import coop.cirrane.consensus.signing.JournalRecord;
import coop.cirrane.consensus.signing.SigningRequest;
import coop.cirrane.core.block.Block;
import coop.cirrane.core.block.BlockHeader;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.vote.Certificate;
import coop.cirrane.core.vote.Statement;
import coop.cirrane.core.vote.Views;
import coop.cirrane.core.vote.VoteKind;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.TreeMap;
import java.util.TreeSet;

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
  private final Runnable onProgress;
  private final NavigableMap<Long, Digest> notarizeVotes = new TreeMap<>();
  private final NavigableSet<Long> nullifiedWindows = new TreeSet<>();
  private final List<SentVote> sentVotes = new ArrayList<>();
  private long firstSignableView = Long.MAX_VALUE;
  private long lastFinalizeView = Views.BASE_VIEW;
  private long lastNullifyView = Views.BASE_VIEW;
  private boolean isVerifying;
  private int pendingSignatureCount;

  public Voter(
      EpochContext context, CertificateStore certificates, BlockTree tree, Runnable onProgress) {
    this.context = context;
    this.certificates = certificates;
    this.tree = tree;
    this.onProgress = onProgress;
    routes = new VoteRoutes(context);
  }

  /** Starts voting. The votes in the journal still bind this node, and may never have been sent. */
  public void enable(long firstView, List<JournalRecord.SignedVote> journaledVotes) {
    firstSignableView = firstView;
    for (JournalRecord.SignedVote journaled : journaledVotes) {
      Statement statement = journaled.statement();
      switch (statement.kind()) {
        case NOTARIZE -> notarizeVotes.put(statement.view(), statement.blockHash());
        case NULLIFY -> nullifiedWindows.add(statement.window());
        case PROPOSE, FINALIZE -> {}
      }
      if (statement.kind() != VoteKind.PROPOSE
          && statement.view() >= firstView
          && isUnresolved(statement)) {
        cast(statement, journaled.notarization());
      }
    }
  }

  public boolean isEnabled() {
    return certificates.getCurrentView() >= firstSignableView;
  }

  public boolean hasNullifiedCurrentWindow() {
    return nullifiedWindows.contains(certificates.getCurrentWindow());
  }

  /** Casts every finalize and notarize vote that the rules allow now. */
  public void vote() {
    if (!isEnabled()) {
      return;
    }
    certificates.findHighestNotarization().ifPresent(this::finalizeIfAllowed);
    if (hasNullifiedCurrentWindow()) {
      return;
    }
    for (PendingBlock pending : tree.getCandidates()) {
      if (pending.executed == null
          || pending.isInvalid
          || notarizeVotes.containsKey(pending.view())) {
        continue;
      }
      storeAndVerify(pending);
      if (pending.isStored
          && pending.hasValidSignatures
          && hasSafeParent(pending.header())
          && hasPlausibleTime(pending.header())) {
        notarizeVotes.put(pending.view(), pending.hash());
        cast(new Statement(VoteKind.NOTARIZE, pending.view(), pending.hash()), Optional.empty());
      }
    }
  }

  /** Gives up the current window. This node has signed finalize only for lower views. */
  public void nullify() {
    long view = certificates.getCurrentView();
    if (isEnabled() && view > lastNullifyView) {
      lastNullifyView = view;
      nullifiedWindows.add(Views.getWindow(view));
      cast(Statement.createNullify(view), Optional.empty());
    }
  }

  private void finalizeIfAllowed(Certificate notarization) {
    long view = notarization.view();
    if (view > Math.max(lastFinalizeView, certificates.getFinalizedView())
        && view >= firstSignableView
        && pendingSignatureCount < MAX_PENDING_SIGNATURE_COUNT
        && !nullifiedWindows.contains(Views.getWindow(view))) {
      cast(
          new Statement(VoteKind.FINALIZE, view, notarization.blockHash()),
          Optional.of(notarization));
    }
  }

  /**
   * Inside a window, this node's own vote for the parent is as good as the parent's notarization:
   * if the child is notarized, then the parent has too many honest votes for a rival to be
   * notarized.
   */
  boolean hasSafeParent(BlockHeader header) {
    boolean isParentNotarized =
        tree.isChildOfCommitted(header)
            || certificates.isNotarized(header.parentView(), header.parentHash());
    return Views.isWindowStart(header.view())
        ? isParentNotarized && certificates.isGapNullified(header.parentView(), header.view())
        : isParentNotarized || header.parentHash().equals(notarizeVotes.get(header.parentView()));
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
    if (!pending.isStoreRequested) {
      pending.isStoreRequested = true;
      context
          .replica
          .host()
          .storeBlock(
              pending.signed,
              context.skipAfterClose(
                  () -> {
                    pending.isStored = true;
                    onProgress.run();
                  }));
    }
    if (!pending.hasValidSignatures && !isVerifying && context.getNowMs() >= pending.checkStartMs) {
      isVerifying = true;
      Block block = pending.block();
      context.offload(
          () -> context.replica.ledger().verifySignatures(context.epoch, block),
          isValid -> {
            isVerifying = false;
            pending.hasValidSignatures = isValid;
            if (!isValid) {
              tree.markInvalid(pending, "its body holds an invalid signature");
              context.verificationOrder.onInvalidSignatureInBlock();
              if (Views.getWindow(pending.view()) == certificates.getCurrentWindow()) {
                nullify();
              }
            }
            onProgress.run();
          });
    }
  }

  private void cast(Statement statement, Optional<Certificate> notarization) {
    if (statement.kind() == VoteKind.FINALIZE) {
      lastFinalizeView = Math.max(lastFinalizeView, statement.view());
    }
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
    notarizeVotes.headMap(certificates.getCommittedView()).clear();
    nullifiedWindows.headSet(Views.getWindow(certificates.getCommittedView())).clear();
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
          view >= certificates.getCurrentView() && !nullifiedWindows.contains(statement.window());
      case FINALIZE ->
          view > certificates.getFinalizedView()
              && view >= lastFinalizeView
              && statement.window() >= certificates.getCurrentWindow() - 1;
      case NULLIFY -> view >= certificates.getCurrentView();
    };
  }
}
