package coop.cirrane.node.api;

import coop.cirrane.consensus.Replica;
import coop.cirrane.core.api.ApiError;
import coop.cirrane.core.api.ErrorCode;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.ledger.LedgerState;
import coop.cirrane.ledger.Rejection;
import coop.cirrane.ledger.archive.LedgerArchive;
import java.util.Optional;

/**
 * The replica's answer to a proposal, and what it takes to report that answer truthfully.
 *
 * @param error empty if the replica forwards the proposal or the chain holds it
 * @param isOpened whether a final block has opened it
 * @param isQueueFull whether the refusal holds for every proposal of the member, unlike a quota
 * @param awaitsBlock whether the deadline has passed on this node's clock but not in a final block
 * @param ledgerSize the size of the finalized ledger that the answer rests on
 */
record Admission(
    long deadlineMs,
    Optional<ApiError> error,
    boolean isOpened,
    boolean isQueueFull,
    boolean awaitsBlock,
    long ledgerSize) {
  /** Runs on the replica thread, with its finalized {@code state}. */
  static Admission submitProposal(
      Replica replica, LedgerState state, SignedProposal signed, boolean isLowRate) {
    long deadlineMs = signed.proposal().deadlineMs();
    Optional<Rejection> rejection = replica.submitProposal(signed, isLowRate);
    Optional<ApiError> error = rejection.map(ApiErrors::fromRejection);
    boolean isOpened = state.containsProposal(signed);
    return new Admission(
        deadlineMs,
        error,
        isOpened,
        rejection.filter(found -> found.code() == Rejection.Code.OVERLOADED).isPresent(),
        error.isEmpty()
            && deadlineMs < System.currentTimeMillis()
            && deadlineMs >= state.timestampMs()
            && !isOpened,
        state.ledgerSize());
  }

  /** Returns false for a new proposal, which then costs no lookup in the archive. */
  boolean mayBeDecided() {
    return isOpened || (error.isPresent() && !isQueueFull);
  }

  /** Returns whether a node that lags could be wrong, so that a read barrier must come first. */
  boolean needsBarrier() {
    return error.filter(found -> found.code().isConditional()).isPresent();
  }

  /** The state forgets a decided proposal after its deadline, so the archive has to be asked. */
  boolean isPastDeadline() {
    return error.filter(found -> found.code() == ErrorCode.DEADLINE_PASSED).isPresent();
  }

  /** Returns whether the answer needs a head that {@code archive} lacks so far. */
  boolean needsLaterHead(LedgerArchive archive) {
    return awaitsBlock || (isPastDeadline() && archive.getLedgerSize() < ledgerSize);
  }

  /** Returns whether an outcome could be among the entries that {@code archive} does not hold. */
  boolean lacksHistory(LedgerArchive archive) {
    return OutcomeLookup.mayPrecedeIndex(archive, archive.getFirstHeldIndex(), deadlineMs);
  }

  ApiError createUnconfirmedError(String cause) {
    return new ApiError(
        ErrorCode.UNAVAILABLE,
        "deadline_ms "
            + deadlineMs
            + " is in the past, but this node cannot rule out an outcome: "
            + cause);
  }
}
