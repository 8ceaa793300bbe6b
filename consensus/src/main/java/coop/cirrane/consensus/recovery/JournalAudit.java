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
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Supplier;

/**
 * Compares the journal with this node's signatures in one epoch's chain, certificates and answers,
 * and reports each one that neither the journal nor this process accounts for. It goes on after the
 * recovery, for the windows that an earlier process can have reached. It reads no clock, because a
 * restored machine can have an old clock as well as an old journal.
 */
final class JournalAudit {
  /** The limit of {@link #ownSignaturesByView}. Beyond it, the lowest view leaves the audit. */
  private static final int MAX_VIEW_COUNT = 4_096;

  /** The votes in one view, and its keys in {@link #ownChoicesByBatch}. */
  private record OwnSignatures(Set<Statement> statements, Set<Digest> openingHashes) {}

  private final EpochParts parts;
  private final EpochContext context;
  private final Supplier<SigningHistory> getHistory;
  private final ExposedSheets exposedSheets = new ExposedSheets();

  private final Runnable onStale;

  /** What this process has signed in the audited views. */
  private final NavigableMap<Long, OwnSignatures> ownSignaturesByView = new TreeMap<>();

  private final Map<Digest, ChoiceVector> ownChoicesByBatch = new HashMap<>();
  private long lastDroppedView = Long.MIN_VALUE;
  private long lastAuditedWindow = Long.MAX_VALUE;

  JournalAudit(EpochParts parts, Supplier<SigningHistory> getHistory, Runnable onStale) {
    this.onStale = onStale;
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

  /** Returns whether signatures in {@code view} are compared with the journal. */
  boolean isAudited(long view) {
    return view > lastDroppedView && Views.getWindow(view) <= lastAuditedWindow;
  }

  /** Requires that the finalization of {@code view} covers a rejoin nonce of this process. */
  void onRejoinFinalized(long view) {
    // A leader of release 0.1.0 proposed one window early.
    lastAuditedWindow = Math.min(lastAuditedWindow, Views.getWindow(view) + 1);
  }

  /** Notes a request of this process, before any peer can hold its signature. */
  void onSigningRequest(SigningRequest request) {
    if (request instanceof SigningRequest.SignVote vote && isAudited(vote.statement().view())) {
      getOrCreateSignatures(vote.statement().view()).statements().add(vote.statement());
    } else if (request instanceof SigningRequest.SignBallots ballots) {
      for (SigningRequest.BatchChoices batch : ballots.batches()) {
        long view = batch.opening().getOpeningView(context.getEpochNumber()).view();
        if (isAudited(view)) {
          Digest openingHash = batch.opening().computeHash();
          getOrCreateSignatures(view).openingHashes().add(openingHash);
          ownChoicesByBatch.merge(openingHash, batch.choices(), ChoiceVector::fillBlanks);
        }
      }
    }
    while (ownSignaturesByView.size() > MAX_VIEW_COUNT) {
      Map.Entry<Long, OwnSignatures> oldest = ownSignaturesByView.pollFirstEntry();
      lastDroppedView = oldest.getKey();
      ownChoicesByBatch.keySet().removeAll(oldest.getValue().openingHashes());
    }
  }

  private OwnSignatures getOrCreateSignatures(long view) {
    return ownSignaturesByView.computeIfAbsent(
        view, _ -> new OwnSignatures(new HashSet<>(), new HashSet<>()));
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
              .filter(sheet -> !isKnown(sheet))
              .toList();
      if (set.signerIndex() == context.selfIndex && !missingSheets.isEmpty()) {
        // An honest peer sends only verified sets.
        if (!set.verify(context.replica.scheme(), context.epoch)) {
          return;
        }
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
    OwnSignatures own = ownSignaturesByView.get(statement.view());
    return isAudited(statement.view())
        && (own == null || !own.statements().contains(statement))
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
