package coop.cirrane.consensus.recovery;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import coop.cirrane.consensus.host.EpochContext;
import coop.cirrane.consensus.protocol.Message;
import coop.cirrane.consensus.signing.JournalRecord;
import coop.cirrane.consensus.signing.SigningHistory;
import coop.cirrane.consensus.signing.SigningRequest;
import coop.cirrane.core.block.Block;
import coop.cirrane.core.evidence.SignedClaim;
import coop.cirrane.core.vote.Certificate;
import coop.cirrane.core.vote.EpochView;
import coop.cirrane.core.vote.Statement;
import coop.cirrane.core.vote.Views;
import coop.cirrane.core.vote.VoteKind;
import java.util.HashSet;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Supplier;

/**
 * Compares the journal with this node's votes in one epoch's chain, certificates and answers, and
 * reports each one that neither the journal nor this process accounts for. It goes on after the
 * recovery, for the windows that an earlier process can have reached. It reads no clock, because a
 * restored machine can have an old clock as well as an old journal.
 */
final class JournalAudit {
  /** The limit of {@link #ownVotesByView}. Beyond it, the lowest view leaves the audit. */
  private static final int MAX_VIEW_COUNT = 4_096;

  private final EpochParts parts;
  private final EpochContext context;
  private final Supplier<SigningHistory> getHistory;

  private final Runnable onStale;

  /** What this process has signed in the audited views. */
  private final NavigableMap<Long, Set<Statement>> ownVotesByView = new TreeMap<>();

  private long lastDroppedView = Long.MIN_VALUE;
  private long lastAuditedWindow = Long.MAX_VALUE;

  JournalAudit(EpochParts parts, Supplier<SigningHistory> getHistory, Runnable onStale) {
    this.onStale = onStale;
    this.parts = parts;
    this.getHistory = getHistory;
    context = parts.context();
  }

  /** Returns whether signatures in {@code view} are compared with the journal. */
  boolean isAudited(long view) {
    return view > lastDroppedView && Views.getWindow(view) <= lastAuditedWindow;
  }

  /** Requires that the finalization of {@code view} covers a fence of this process. */
  void onRejoinFinalized(long view) {
    // A leader of release 0.1.0 proposed one window early.
    lastAuditedWindow = Math.min(lastAuditedWindow, Views.getWindow(view) + 1);
  }

  /** Notes a request of this process, before any peer can hold its signature. */
  void onSigningRequest(SigningRequest request) {
    if (request instanceof SigningRequest.SignVote vote && isAudited(vote.statement().view())) {
      ownVotesByView
          .computeIfAbsent(vote.statement().view(), _ -> new HashSet<>())
          .add(vote.statement());
    }
    if (ownVotesByView.size() > MAX_VIEW_COUNT) {
      lastDroppedView = ownVotesByView.pollFirstEntry().getKey();
    }
  }

  void checkStoredState() {

    parts.certificates().getHighestCertificates().forEach(this::checkCertificate);
  }

  void checkBlock(Block block) {
    if (block.header().leaderIndex() == context.selfIndex) {
      checkStatement(new Statement(VoteKind.PROPOSE, block.view(), block.hash()));
    }
  }

  /** Requires a verified certificate. */
  void checkCertificate(Certificate certificate) {
    if (certificate.signers().contains(context.selfIndex)) {
      checkStatement(certificate.statement());
    }
  }

  /** Returns whether {@code certificate}, if it is valid, shows that the journal is stale. */
  boolean isMissing(Certificate certificate) {
    return certificate.signers().contains(context.selfIndex) && isMissing(certificate.statement());
  }

  /** Returns false if the reply holds a forged vote of this node. */
  boolean checkVotes(Message.RecoveryReply reply) {
    for (SignedClaim claim :
        Iterables.concat(
            reply.claims(),
            Lists.transform(reply.certificates(), SignedClaim.OfVote::fromCertificate))) {
      if (claim instanceof SignedClaim.OfVote vote
          && vote.attestation().hasSigner(context.selfIndex)
          && isMissing(vote.statement())) {
        if (!vote.verify(context.replica.scheme(), context.epoch)) {
          return false;
        }
        checkStatement(vote.statement());
      }
    }
    return true;
  }

  private void checkStatement(Statement statement) {
    if (isMissing(statement)) {
      markStale(statement.kind() + " at view " + statement.view());
    }
  }

  private boolean isMissing(Statement statement) {
    SigningHistory history = getHistory.get();
    long epochNumber = context.getEpochNumber();

    return isAudited(statement.view())
        && !ownVotesByView.getOrDefault(statement.view(), Set.of()).contains(statement)
        && history.covers(new EpochView(epochNumber, statement.view()))
        && !history.contains(epochNumber, statement);
  }

  private void markStale(String missingSignature) {
    context.log("the signing journal is stale: it lacks " + missingSignature);
    getHistory.get().add(new JournalRecord.Stale());
    context.replica.host().sign(new SigningRequest.MarkStale(), _ -> {});
    onStale.run();
  }
}
