package coop.cirrane.ledger.engine;

import coop.cirrane.core.Limits;
import coop.cirrane.core.epoch.ProposalType;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.ledger.LedgerLimits;
import coop.cirrane.ledger.Rejection;
import coop.cirrane.ledger.state.Admissions;
import coop.cirrane.ledger.state.OpenedList;
import coop.cirrane.ledger.state.Overlay;
import coop.cirrane.ledger.state.ProposalRules;
import coop.cirrane.ledger.table.OpenedId;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Admits the proposals that one block opens. */
final class NewProposals {
  final List<SignedProposal> proposals = new ArrayList<>();

  private final EngineState parent;
  private final Overlay overlay;
  private final long timestampMs;
  private @Nullable Admissions admissions;
  private int byteCount;
  private int governanceCount;

  NewProposals(EngineState parent, Overlay overlay, long timestampMs) {
    this.parent = parent;
    this.overlay = overlay;
    this.timestampMs = timestampMs;
  }

  /** Returns whether a proposal of some size would no longer fit. */
  boolean isFull() {
    return proposals.size() == Limits.MAX_BATCH_SIZE
        || byteCount > LedgerLimits.MAX_BATCH_BYTES - 2 * Limits.MAX_PROPOSAL_BYTES;
  }

  /** Adds the proposal, or changes nothing and returns why the block cannot open it. */
  Optional<Rejection> addProposal(SignedProposal signed) {
    boolean isGovernance =
        ProposalType.hasGovernance(signed.proposal().types(), parent.epoch().rulesVersion());
    if (proposals.size() == Limits.MAX_BATCH_SIZE
        || byteCount + signed.byteCount() > LedgerLimits.MAX_BATCH_BYTES
        || (isGovernance && governanceCount == LedgerLimits.MAX_GOVERNANCE_PROPOSALS_PER_BLOCK)) {
      return ProposalRules.reject(
          Rejection.Code.OVERLOADED, "the block has no capacity for proposal %s", signed.id());
    }
    if (admissions == null) {
      admissions = parent.createAdmissions();
    }
    Optional<Rejection> rejection =
        ProposalRules.checkProposal(parent.epoch(), parent.overlay, signed, timestampMs);
    rejection = rejection.isPresent() ? rejection : admissions.checkProposal(signed, timestampMs);
    if (rejection.isPresent()) {
      return rejection;
    }
    if (!overlay.addOpenedId(OpenedId.of(signed))) {
      return ProposalRules.reject(
          Rejection.Code.DUPLICATE, "the block already holds proposal %s", signed.id());
    }
    proposals.add(signed);
    admissions.addProposal(signed, timestampMs);
    byteCount += signed.byteCount();
    governanceCount += isGovernance ? 1 : 0;
    return Optional.empty();
  }

  void writeRows(long height) {
    if (admissions != null) {
      admissions.writeRows(overlay, timestampMs);
      OpenedList.writeRows(overlay, height, timestampMs);
    }
  }
}
