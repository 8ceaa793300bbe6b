package coop.cirrane.ledger.execution;

import static java.util.Objects.requireNonNull;

import coop.cirrane.core.ballot.Choice;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.entry.Entry;
import coop.cirrane.core.entry.Outcome;
import coop.cirrane.core.epoch.ProposalType;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.core.proposal.Withdrawal;
import coop.cirrane.ledger.Batch;
import coop.cirrane.ledger.BatchDecision;
import coop.cirrane.ledger.DecidedProposal;
import coop.cirrane.ledger.governance.PendingChanges;
import coop.cirrane.ledger.state.AdmissionEpochs;
import coop.cirrane.ledger.state.BatchSummary;
import coop.cirrane.ledger.state.BatchView;
import coop.cirrane.ledger.state.ChainState;
import coop.cirrane.ledger.state.EntryLog;
import coop.cirrane.ledger.state.Overlay;
import coop.cirrane.ledger.tally.Tally;
import coop.cirrane.ledger.terms.BatchTerms;
import coop.cirrane.ledger.terms.OpenProposals;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** Decides the open proposals of one block's batches, and applies those that pass. */
final class OutcomeEvaluator {
  final List<DecidedProposal> decisions = new ArrayList<>();
  final PendingChanges pendingChanges;
  private final ProposalApplier applier;
  private final ChainState parent;

  private final EntryLog.Appender appender;
  private final long timestampMs;
  private final long expiryTimeMs;
  private final Map<String, Long> requiredWeightsByType = new HashMap<>();

  OutcomeEvaluator(
      ChainState parent,
      Overlay overlay,
      EntryLog.Appender appender,
      long timestampMs,
      long expiryTimeMs) {
    this.parent = parent;

    this.appender = appender;
    this.timestampMs = timestampMs;
    this.expiryTimeMs = expiryTimeMs;
    pendingChanges = parent.copyPendingChanges();
    applier =
        new ProposalApplier(
            overlay,
            pendingChanges,
            new AdmissionEpochs(overlay, parent.epoch()),
            parent.epoch().isVersion1() ? 0 : timestampMs);
    for (ProposalType type : parent.epoch().types()) {
      requiredWeightsByType.put(type.name(), parent.epoch().getRequiredWeight(type));
    }
  }

  /** Appends the batch's new outcomes, and returns {@code batch} without those proposals. */
  BatchSummary decideBatch(BatchSummary batch, BatchUpdate update) {
    if (!batch.hasOpenProposals()) {
      return batch;
    }
    BatchTerms terms = batch.getTerms();
    long[] requiredWeights = new long[terms.getTypeLists().size()];
    for (int index = 0; index < requiredWeights.length; index++) {
      requiredWeights[index] = getRequiredWeight(terms.getTypeLists().get(index));
    }
    BitSet open = batch.open().positions();
    BitSet decided = update.getTally().findDecidedPositions(open, terms, requiredWeights);
    if (update.hasWithdrawals()
        || batch.open().firstDeadlineMs() < Math.max(timestampMs, expiryTimeMs)) {
      for (int position = open.nextSetBit(0);
          position >= 0;
          position = open.nextSetBit(position + 1)) {
        decided.set(position, findOutcome(update, terms, requiredWeights, position) != null);
      }
    }
    if (decided.isEmpty()) {
      return batch;
    }
    BitSet remaining = (BitSet) open.clone();
    remaining.andNot(decided);
    BatchSummary next = batch.withOpen(OpenProposals.create(terms, remaining), timestampMs);
    Batch view = new BatchView(next, update.getTally());
    IntFunction<Digest> ballotsHasher = update.getTally().createBallotsHasher(decided);
    for (int position = decided.nextSetBit(0);
        position >= 0;
        position = decided.nextSetBit(position + 1)) {
      appendDecision(
          update,
          view,
          position,
          batch.contents().getProposal(position),
          requireNonNull(findOutcome(update, terms, requiredWeights, position)),
          ballotsHasher.apply(position));
    }
    return next;
  }

  private long getRequiredWeight(List<String> types) {
    long weight = 0;
    for (int index = 0; index < types.size(); index++) {
      weight = Math.max(weight, requireNonNull(requiredWeightsByType.get(types.get(index))));
    }
    return weight;
  }

  private @Nullable Outcome findOutcome(
      BatchUpdate update, BatchTerms terms, long[] requiredWeights, int position) {
    long deadlineMs = terms.getDeadlineMs(position);
    if (!parent.epoch().isVersion1() && deadlineMs < timestampMs) {
      return Outcome.EXPIRED;
    }
    Outcome counted =
        update.getTally().findOutcome(position, requiredWeights[terms.getTypeListIndex(position)]);
    if (counted != null) {
      return counted;
    }
    if (update.findWithdrawal(position) != null) {
      return Outcome.WITHDRAWN;
    }
    // Rules version 1 expires last, and only three leaders after the deadline and the opening.
    return Math.max(deadlineMs, update.batch.header().timestampMs()) < expiryTimeMs
        ? Outcome.EXPIRED
        : null;
  }

  private void appendDecision(
      BatchUpdate update,
      Batch view,
      int position,
      SignedProposal signed,
      Outcome outcome,
      Digest ballotsHash) {
    ProposalApplier.Result application =
        outcome == Outcome.PASSED
            ? applier.applyProposal(
                signed.proposal(), update.batch.header().epoch(), appender.getNextIndex())
            : ProposalApplier.Result.NONE;
    Tally tally = update.getTally();
    Entry entry =
        appender.appendEntry(
            new Entry.Decision(
                signed.id(),
                application.refusal().isEmpty() ? outcome : Outcome.SUPERSEDED,
                application.refusal(),
                update.batch.hash(),
                position,
                ballotsHash,
                tally.getWeight(position, Choice.YES),
                tally.getWeight(position, Choice.NO),
                tally.getWeight(position, Choice.ABSTAIN),
                application.keyVersion(),
                application.furtherKeyVersions()));
    Withdrawal withdrawal = outcome == Outcome.WITHDRAWN ? update.findWithdrawal(position) : null;
    decisions.add(
        new BatchDecision(
            entry, signed, view, Optional.ofNullable(withdrawal), application.previousIndex()));
  }
}
