package coop.cirrane.consensus.recovery;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import coop.cirrane.consensus.host.EpochContext;
import coop.cirrane.consensus.protocol.Message;
import coop.cirrane.consensus.signing.JournalRecord;
import coop.cirrane.consensus.signing.SigningHistory;
import coop.cirrane.consensus.signing.SigningRequest;
import coop.cirrane.core.ballot.BallotSet;
import coop.cirrane.core.ballot.ChoiceVector;
import coop.cirrane.core.ballot.Sheet;
import coop.cirrane.core.block.Block;
import coop.cirrane.core.evidence.SignedClaim;
import coop.cirrane.core.vote.Certificate;
import coop.cirrane.core.vote.EpochView;
import coop.cirrane.core.vote.Statement;
import coop.cirrane.core.vote.VoteKind;
import coop.cirrane.ledger.AddedBallots;
import coop.cirrane.ledger.Batch;
import coop.cirrane.ledger.ExecutedBlock;
import coop.cirrane.ledger.LedgerState;
import java.util.List;
import java.util.function.Supplier;

/**
 * Compares the journal with this node's signatures in one epoch's chain, certificates and answers,
 * and marks it stale if it lacks one. Only {@link #checkSheets} may follow this process's first
 * vote.
 */
final class JournalAudit {
  private final EpochParts parts;
  private final EpochContext context;
  private final Supplier<SigningHistory> getHistory;
  private final ExposedSheets exposedSheets = new ExposedSheets();

  JournalAudit(EpochParts parts, Supplier<SigningHistory> getHistory) {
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

  void checkStoredState() {
    context.replica.getFinalizedState().getBatches().forEach(this::checkBatch);
    parts.certificates().getHighestCertificates().forEach(this::checkCertificate);
  }

  void checkBlock(ExecutedBlock executed) {
    Block block = executed.block();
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
              .filter(sheet -> !getHistory.get().contains(context.getEpochNumber(), sheet))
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
                tip.findBatch(openingHash).ifPresent(batch -> checkChoices(batch, choices)));
  }

  private void checkBatch(Batch batch) {
    checkChoices(batch, batch.getRecordedChoices(context.selfIndex));
  }

  private void checkChoices(Batch batch, ChoiceVector signedChoices) {
    SigningHistory history = getHistory.get();
    if (signedChoices.countBallots() > 0
        && history.covers(batch.getOpeningView(context.getEpochNumber()), batch.openingHash())
        && !history.contains(
            context.getEpochNumber(), new Sheet(batch.openingHash(), signedChoices))) {
      markStale("a sheet for the batch of view " + batch.openingHeader().view());
    }
  }

  private void checkStatement(Statement statement) {
    if (isMissing(statement)) {
      markStale(statement.kind() + " at view " + statement.view());
    }
  }

  private boolean isMissing(Statement statement) {
    SigningHistory history = getHistory.get();
    long epochNumber = context.getEpochNumber();
    return history.covers(new EpochView(epochNumber, statement.view()))
        && !history.contains(epochNumber, statement);
  }

  private void markStale(String missingSignature) {
    context.log("the signing journal is stale: it lacks " + missingSignature);
    getHistory.get().add(new JournalRecord.Stale());
    context.replica.host().sign(new SigningRequest.MarkStale(), _ -> {});
  }
}
