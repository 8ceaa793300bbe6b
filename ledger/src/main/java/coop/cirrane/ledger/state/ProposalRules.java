package coop.cirrane.ledger.state;

import com.google.errorprone.annotations.FormatMethod;
import coop.cirrane.core.Limits;
import coop.cirrane.core.epoch.MemberInfo;
import coop.cirrane.core.epoch.Snapshot;
import coop.cirrane.core.epoch.SnapshotChange;
import coop.cirrane.core.proposal.Proposal;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.crypto.SignatureScheme;
import coop.cirrane.ledger.Rejection;
import coop.cirrane.ledger.governance.Governance;
import java.util.Locale;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** The rules for opening a proposal. */
public final class ProposalRules {
  private ProposalRules() {}

  /** Returns why the value does not suit the proposal's type. Needs no state; thread-safe. */
  public static Optional<Rejection> checkValue(Proposal proposal) {
    if (proposal.isExtended()) {
      return reject(Rejection.Code.INVALID_VALUE, "the ledger accepts no extended proposal");
    }
    try {
      JsonSyntax.checkValue(proposal.value());
      if (Governance.isGovernanceType(proposal.type())) {
        Governance.parseEffect(proposal);
      }
      return Optional.empty();
    } catch (IllegalArgumentException e) {
      return reject(Rejection.Code.INVALID_VALUE, "%s", e.getMessage());
    }
  }

  /**
   * Returns the edit of {@code snapshot} that the proposal makes, if its type makes one. Throws
   * {@link IllegalArgumentException} if the edit does not apply.
   */
  public static Optional<SnapshotChange> findChange(
      Proposal proposal, Snapshot snapshot, SignatureScheme scheme) {
    return Governance.isGovernanceType(proposal.type())
        ? Optional.of(Governance.parseEffect(proposal).createChange(snapshot, scheme))
        : Optional.empty();
  }

  /** Checks everything except the quotas. */
  public static Optional<Rejection> checkProposal(
      ChainState state, SignedProposal signed, long timestampMs) {
    Proposal proposal = signed.proposal();
    if (proposal.deadlineMs() < timestampMs) {
      return reject(
          Rejection.Code.DEADLINE_PASSED,
          "deadline_ms %s is before the ledger time %s",
          proposal.deadlineMs(),
          timestampMs);
    }
    if (state.containsProposal(signed)) {
      return reject(Rejection.Code.DUPLICATE, "the chain already holds proposal %s", signed.id());
    }
    if (proposal.deadlineMs() - timestampMs > Limits.MAX_DEADLINE_INTERVAL_MS) {
      return reject(
          Rejection.Code.DEADLINE_TOO_FAR,
          "deadline_ms %s is more than %s ms after the ledger time %s",
          proposal.deadlineMs(),
          Limits.MAX_DEADLINE_INTERVAL_MS,
          timestampMs);
    }
    Optional<MemberInfo> member = state.epoch().snapshot().findMember(proposal.memberId());
    if (member.isEmpty()) {
      return reject(Rejection.Code.UNKNOWN_MEMBER, "unknown member_id %s", proposal.memberId());
    }
    if (!member.get().key().equals(proposal.memberKey())) {
      return reject(
          Rejection.Code.UNKNOWN_MEMBER,
          "member_key %s is not the key of member %s in epoch %s",
          proposal.memberKey(),
          proposal.memberId(),
          state.epoch().number());
    }
    if (state.epoch().findType(proposal.firstType()).isEmpty()) {
      return reject(Rejection.Code.UNKNOWN_TYPE, "unknown type %s", proposal.firstType());
    }
    return checkValue(proposal);
  }

  @FormatMethod
  static Optional<Rejection> reject(
      Rejection.Code code, String format, @Nullable Object... arguments) {
    return Optional.of(new Rejection(code, String.format(Locale.ROOT, format, arguments)));
  }
}
