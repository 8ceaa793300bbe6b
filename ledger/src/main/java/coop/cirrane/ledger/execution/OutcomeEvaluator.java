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
import coop.cirrane.ledger.DecidedProposal;
import coop.cirrane.ledger.governance.PendingChanges;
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
  private final Overlay overlay;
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
    this.overlay = overlay;
    this.appender = appender;
    this.timestampMs = timestampMs;
    this.expiryTimeMs = expiryTimeMs;
    pendingChanges = parent.copyPendingChanges();
    applier =
        new ProposalApplier(overlay, pendingChanges, parent.epoch().isVersion1() ? 0 : timestampMs);
    for (ProposalType type : parent.epoch().types()) {
      requiredWeightsByType.put(type.name(), parent.epoch().getRequiredWeight(type));
    }
  }

  /** Appends the batch's new outcomes, and returns {@code batch} without those proposals. */
  BatchSummary decideBatch(BatchSummary batch, BatchUpdate update) {
    if (!batch.hasOpenProposals()) {
      return batch;
    }
    BatchTerms terms = parent.getTerms(batch);
    long[] requiredWeights =
        terms.getCategories().stream().mapToLong(this::getRequiredWeight).toArray();
    BitSet remaining = (BitSet) batch.open().positions().clone();
    Outcome[] outcomes = new Outcome[terms.size()];
    for (int position = remaining.nextSetBit(0);
        position >= 0;
        position = remaining.nextSetBit(position + 1)) {
      Outcome outcome =
          findOutcome(
              update,
              position,
              terms.getDeadlineMs(position),
              requiredWeights[terms.getCategoryIndex(position)]);
      if (outcome != null) {
        outcomes[position] = outcome;
        remaining.clear(position);
      }
    }
    if (remaining.cardinality() == batch.open().count()) {
      return batch;
    }
    BatchSummary decided = batch.withOpen(OpenProposals.create(terms, remaining), timestampMs);
    BitSet decidedPositions = (BitSet) batch.open().positions().clone();
    decidedPositions.andNot(remaining);
    IntFunction<SignedProposal> proposals = parent.getProposals(batch, decidedPositions);
    Batch view = new BatchView(decided, parent.epoch(), overlay, parent.context.batchCache);
    IntFunction<Digest> ballotsHasher = update.getTally().createBallotsHasher();
    for (int position = 0; position < outcomes.length; position++) {
      if (outcomes[position] != null) {
        appendDecision(
            update,
            view,
            position,
            proposals.apply(position),
            outcomes[position],
            ballotsHasher.apply(position));
      }
    }
    return decided;
  }

  private long getRequiredWeight(BatchTerms.Category category) {
    long weight = 0;
    for (String type : category.types()) {
      weight = Math.max(weight, requireNonNull(requiredWeightsByType.get(type)));
    }
    return weight;
  }

  private @Nullable Outcome findOutcome(
      BatchUpdate update, int position, long deadlineMs, long requiredWeight) {
    if (!parent.epoch().isVersion1() && deadlineMs < timestampMs) {
      return Outcome.EXPIRED;
    }
    Tally tally = update.getTally();
    if (tally.getWeight(position, Choice.YES) >= requiredWeight) {
      return Outcome.PASSED;
    }
    long dissentWeight =
        tally.getWeight(position, Choice.NO) + tally.getWeight(position, Choice.ABSTAIN);
    if (parent.epoch().snapshot().totalWeight() - dissentWeight < requiredWeight) {
      return Outcome.REJECTED;
    }
    if (update.withdrawalsByPosition.containsKey(position)) {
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
            ? applier.applyProposal(signed.proposal(), appender.getNextIndex())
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
    Withdrawal withdrawal =
        outcome == Outcome.WITHDRAWN ? update.withdrawalsByPosition.get(position) : null;
    decisions.add(
        new DecidedProposal(
            entry, signed, view, Optional.ofNullable(withdrawal), application.previousIndex()));
  }
}
