package coop.cirrane.consensus.recovery;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import coop.cirrane.consensus.host.EpochContext;
import coop.cirrane.consensus.host.Tuning;
import coop.cirrane.consensus.protocol.Message;
import coop.cirrane.consensus.signing.JournalRecord;
import coop.cirrane.consensus.signing.SigningHistory;
import coop.cirrane.consensus.signing.SigningRequest;
import coop.cirrane.core.ballot.BallotSet;
import coop.cirrane.core.ballot.ChoiceVector;
import coop.cirrane.core.ballot.Sheet;
import coop.cirrane.core.block.Block;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.evidence.SignedClaim;
import coop.cirrane.core.vote.Certificate;
import coop.cirrane.core.vote.EpochView;
import coop.cirrane.core.vote.Statement;
import coop.cirrane.core.vote.Views;
import coop.cirrane.core.vote.VoteKind;
import coop.cirrane.ledger.AddedBallots;
import coop.cirrane.ledger.Batch;
import coop.cirrane.ledger.ExecutedBlock;
import coop.cirrane.ledger.LedgerState;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;

/**
 * Compares the journal with this node's signatures in one epoch's chain, certificates and answers,
 * and reports each one that neither the journal nor this process accounts for. It goes on after the
 * recovery, for the windows that an earlier process can have reached.
 */
final class JournalAudit {
  private final EpochParts parts;
  private final EpochContext context;
  private final Supplier<SigningHistory> getHistory;
  private final ExposedSheets exposedSheets = new ExposedSheets();

  private final Runnable onStale;

  /** No earlier process has seen a block with a later time. */
  private final long lastEarlierTimeMs;

  /** What this process has signed up to {@link #lastAuditedWindow}. */
  private final Set<Statement> ownStatements = new HashSet<>();

  private final Map<Digest, ChoiceVector> ownChoicesByBatch = new HashMap<>();
  private long lastAuditedWindow = Long.MAX_VALUE;

  /** {@code startTimeMs} is the wall time at which this process started. */
  JournalAudit(
      EpochParts parts, Supplier<SigningHistory> getHistory, long startTimeMs, Runnable onStale) {
    this.onStale = onStale;
    // The clocks of the leader and of this node can each be off by the skew.
    lastEarlierTimeMs = startTimeMs + 2 * Tuning.MAX_CLOCK_SKEW_MS;
    this.parts = parts;
    this.getHistory = getHistory;
    context = parts.context();
  }

  /** Returns the choices that this node is known to have signed before it started. */
  ChoiceVector getSignedChoices(Batch batch) {
    ChoiceVector blank = ChoiceVector.createBlank(batch.size());
    ChoiceVector exposed = exposedSheets.getChoicesByBatch().get(batch.openingHash());
    return getHistory
        .get()
        .findChoices(context.getEpochNumber(), batch.openingHash())
        .orElse(blank)
        .fillBlanks(exposed == null ? blank : exposed.resize(batch.size()));
  }

  /** Returns whether an earlier process can have signed in the window of {@code view}. */
  boolean isAudited(long view) {
    return Views.getWindow(view) <= lastAuditedWindow;
  }

  /** Notes a request of this process, before any peer can hold its signature. */
  void onSigningRequest(SigningRequest request) {
    if (request instanceof SigningRequest.SignVote vote && isAudited(vote.statement().view())) {
      ownStatements.add(vote.statement());
    } else if (request instanceof SigningRequest.SignBallots ballots) {
      for (SigningRequest.BatchChoices batch : ballots.batches()) {
        if (isAudited(batch.opening().getOpeningView(context.getEpochNumber()).view())) {
          ownChoicesByBatch.merge(
              batch.opening().computeHash(), batch.choices(), ChoiceVector::fillBlanks);
        }
      }
    }
  }

  void checkStoredState() {
    context.replica.getFinalizedState().getBatches().forEach(this::checkBatch);
    parts.certificates().getHighestCertificates().forEach(this::checkCertificate);
  }

  void checkBlock(ExecutedBlock executed) {
    Block block = executed.block();
    if (block.header().timestampMs() > lastEarlierTimeMs) {
      // A leader of release 0.1.0 proposed one window early.
      lastAuditedWindow = Math.min(lastAuditedWindow, Views.getWindow(block.view()) + 1);
    }
    if (block.header().leaderIndex() == context.selfIndex) {
      checkStatement(new Statement(VoteKind.PROPOSE, block.view(), block.hash()));
    }
    for (AddedBallots added : executed.addedBallots()) {
      if (added.signers().get(context.selfIndex) && !block.header().closesEpoch()) {
        executed.state().findBatch(added.openingHash()).ifPresent(this::checkBatch);
      }
    }
  }

  /** Requires a verified certificate. */
  void checkCertificate(Certificate certificate) {
    if (certificate.signers().contains(context.selfIndex)) {
      checkStatement(certificate.statement());
    }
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

  void checkSheets(Message.RecoveryReply reply) {
    for (BallotSet set : reply.sets()) {
      List<Sheet> missingSheets =
          set.leaves().stream()
              .map(leaf -> leaf.toSheet(leaf.choices().getEndPosition()))
              .filter(sheet -> !isKnown(sheet))
              .toList();
      if (set.signerIndex() == context.selfIndex
          && !missingSheets.isEmpty()
          && set.verify(context.replica.scheme(), context.epoch)) {
        missingSheets.forEach(exposedSheets::add);
      }
    }
  }

  /** The journal may have pruned an exposed sheet, unless its batch shows otherwise. */
  void checkExposedSheets() {
    LedgerState tip = parts.tree().getTipState();
    exposedSheets
        .getChoicesByBatch()
        .forEach(
            (openingHash, choices) ->
                tip.findBatch(openingHash)
                    .filter(this::isAudited)
                    .ifPresent(batch -> checkChoices(batch, choices)));
  }

  private void checkBatch(Batch batch) {
    if (isAudited(batch)) {
      checkChoices(batch, batch.getRecordedChoices(context.selfIndex));
    }
  }

  private boolean isAudited(Batch batch) {
    return isAudited(batch.getOpeningView(context.getEpochNumber()).view());
  }

  private void checkChoices(Batch batch, ChoiceVector signedChoices) {
    SigningHistory history = getHistory.get();
    if (history.covers(batch.getOpeningView(context.getEpochNumber()), batch.openingHash())
        && !isKnown(new Sheet(batch.openingHash(), signedChoices))) {
      markStale("a sheet for the batch of view " + batch.openingHeader().view());
    }
  }

  /** Returns whether the journal and this process account for all ballots of {@code sheet}. */
  private boolean isKnown(Sheet sheet) {
    ChoiceVector choices = sheet.choices();
    ChoiceVector own = ownChoicesByBatch.get(sheet.openingHash());
    if (own != null) {
      ChoiceVector ownPrefix = own.resize(choices.size());
      if (ownPrefix.conflictsWith(choices)) {
        return false;
      }
      choices = choices.subtract(ownPrefix);
    }
    return choices.countBallots() == 0
        || getHistory
            .get()
            .contains(context.getEpochNumber(), new Sheet(sheet.openingHash(), choices));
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
        && !ownStatements.contains(statement)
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
