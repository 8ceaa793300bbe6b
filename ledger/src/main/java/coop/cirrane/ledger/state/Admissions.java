package coop.cirrane.ledger.state;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import coop.cirrane.core.Limits;
import coop.cirrane.core.api.QuotaStatus;
import coop.cirrane.core.codec.ByteReader;
import coop.cirrane.core.epoch.Epoch;
import coop.cirrane.core.epoch.ProposalType;
import coop.cirrane.core.epoch.Quotas;
import coop.cirrane.core.epoch.Snapshot;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.ledger.LedgerLimits;
import coop.cirrane.ledger.Rejection;
import coop.cirrane.ledger.quota.ByteBudgets;
import coop.cirrane.ledger.quota.OpenLimits;
import coop.cirrane.ledger.quota.OpenUsage;
import coop.cirrane.ledger.quota.OpenUsage.Scope;
import coop.cirrane.ledger.table.StateKeys;
import coop.cirrane.ledger.terms.BatchTerms;
import coop.cirrane.ledger.v1.Version1Rules;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;

/** Applies the quotas to the inputs of one child of a state. */
public final class Admissions {
  /** Covers a proposal of one change with the largest key, value and signature path. */
  private static final int LARGE_PROPOSAL_COST = Limits.MAX_VALUE_BYTES + 2_048;

  private final Epoch epoch;
  private final Function<Scope, OpenUsage.Count> getUsage;
  private final int storedBatchCount;
  private final int columnByteCount;
  private final OpenLimits limits;
  private final ByteBudgets budgets;

  /**
   * @param storedBatchCount the batches in the state, which only rules version 1 limits
   * @param columnByteCount what each proposal is charged for its ballots
   */
  public Admissions(
      Epoch epoch,
      Function<Scope, OpenUsage.Count> getUsage,
      int storedBatchCount,
      int columnByteCount,
      Overlay parentOverlay) {
    this.epoch = epoch;
    this.getUsage = getUsage;
    this.storedBatchCount = storedBatchCount;
    this.columnByteCount = columnByteCount;
    limits = new OpenLimits(epoch, getUsage);
    byte[] row = parentOverlay.getState(StateKeys.forBudgets());
    budgets = row == null ? new ByteBudgets() : ByteReader.decode(row, ByteBudgets::read);
  }

  /** Returns the quota that the proposal exceeds in a block with time {@code timestampMs}. */
  public Optional<Rejection> checkProposal(SignedProposal signed, long timestampMs) {
    BatchTerms.Category category = BatchTerms.Category.of(signed.proposal());
    Scope scope = Scope.of(category);
    if (epoch.isVersion1()) {
      return checkVersion1Capacity(scope.forAnyType());
    }
    Optional<Rejection> rejection = limits.checkProposal(scope);
    if (rejection.isPresent()) {
      return rejection;
    }
    boolean isGovernance = true;
    for (String type : category.types()) {
      isGovernance &= ProposalType.isGovernance(type, epoch.rulesVersion());
    }
    return budgets.checkCharge(
        getQuotas(), scope.memberId(), timestampMs, getCost(signed), isGovernance);
  }

  private Optional<Rejection> checkVersion1Capacity(Scope member) {
    OpenUsage.Count count = getUsage.apply(member);
    return Version1Rules.hasCapacity(
            limits.getProposalCount(member),
            count.batchCount(),
            limits.getProposalCount(Scope.ALL),
            storedBatchCount)
        ? Optional.empty()
        : ProposalRules.reject(
            Rejection.Code.OVERLOADED, "the open proposals are at a limit of rules version 1");
  }

  /** Requires that {@link #checkProposal} accepts the proposal. */
  public void addProposal(SignedProposal signed, long timestampMs) {
    limits.addProposal(Scope.of(BatchTerms.Category.of(signed.proposal())));
    if (!epoch.isVersion1()) {
      budgets.charge(getQuotas(), signed.proposal().memberId(), timestampMs, getCost(signed));
    }
  }

  /** Returns why the member's budget lacks {@code byteCount}. Requires rules version 2 or later. */
  public Optional<Rejection> checkCharge(String memberId, int byteCount, long timestampMs) {
    return budgets.checkCharge(getQuotas(), memberId, timestampMs, byteCount, false);
  }

  /** Charges another input than a proposal, or returns false if {@link #checkCharge} refuses it. */
  public boolean tryCharge(String memberId, int byteCount, long timestampMs) {
    boolean isAllowed = checkCharge(memberId, byteCount, timestampMs).isEmpty();
    if (isAllowed) {
      budgets.charge(getQuotas(), memberId, timestampMs, byteCount);
    }
    return isAllowed;
  }

  /**
   * Writes the budgets for {@code next}. Requires the overlay of a boundary, which charges nothing.
   */
  public void closeEpoch(
      Overlay overlay, Snapshot next, Set<String> addedMemberIds, long timestampMs) {
    addedMemberIds.forEach(budgets::removeBucket);
    if (!next.charter().orElseThrow().quotas().equals(getQuotas())) {
      budgets.refillBuckets(getQuotas(), timestampMs);
    }
    writeRows(overlay, timestampMs);
  }

  public void writeRows(Overlay overlay, long timestampMs) {
    if (budgets.isModified()) {
      budgets.removeFullBuckets(getQuotas(), timestampMs);
      overlay.updateRow(StateKeys.forBudgets(), budgets.encode());
    }
  }

  public QuotaStatus createStatus(long timestampMs) {
    if (epoch.isVersion1()) {
      return new QuotaStatus(0, 0, 0, List.of());
    }
    return new QuotaStatus(
        getQuotas().budgetBytes(),
        getQuotas().refillBytesPerDay(),
        OpenLimits.PROPOSALS.getReservedShare(epoch),
        epoch.snapshot().members().stream()
            .map(member -> describeMember(member.memberId(), timestampMs))
            .toList());
  }

  private QuotaStatus.Member describeMember(String memberId, long timestampMs) {
    List<QuotaStatus.Open> open = new ArrayList<>();
    List<String> refusals = new ArrayList<>();
    for (String type :
        Iterables.concat(
            Lists.transform(epoch.types(), ProposalType::name), List.of(OpenUsage.MIXED_TYPE))) {
      Scope scope = new Scope(memberId, type);
      OpenUsage.Count count = getUsage.apply(scope);
      if (count.proposalCount() > 0) {
        open.add(new QuotaStatus.Open(type, count.proposalCount(), count.batchCount()));
        limits.checkProposal(scope).map(Rejection::message).ifPresent(refusals::add);
      }
    }
    checkCharge(memberId, LARGE_PROPOSAL_COST, timestampMs)
        .map(Rejection::message)
        .ifPresent(refusals::add);
    return new QuotaStatus.Member(
        memberId, budgets.getRemainingBytes(getQuotas(), memberId, timestampMs), open, refusals);
  }

  private Quotas getQuotas() {
    return epoch.snapshot().charter().orElseThrow().quotas();
  }

  private int getCost(SignedProposal signed) {
    return LedgerLimits.getByteCount(signed)
        + ByteBudgets.OVERHEAD_BYTES_PER_PROPOSAL
        + columnByteCount;
  }
}
