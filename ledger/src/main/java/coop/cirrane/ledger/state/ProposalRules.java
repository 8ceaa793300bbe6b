package coop.cirrane.ledger.state;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.errorprone.annotations.FormatMethod;
import coop.cirrane.core.Limits;
import coop.cirrane.core.epoch.Epoch;
import coop.cirrane.core.epoch.MemberInfo;
import coop.cirrane.core.epoch.ProposalType;
import coop.cirrane.core.epoch.RulesVersion;
import coop.cirrane.core.proposal.KeyChange;
import coop.cirrane.core.proposal.Proposal;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.core.proposal.Withdrawal;
import coop.cirrane.ledger.Rejection;
import coop.cirrane.ledger.governance.Governance;
import coop.cirrane.ledger.governance.Subject;
import coop.cirrane.ledger.table.OpenedId;
import java.util.Locale;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** The rules for opening a proposal. */
public final class ProposalRules {
  private ProposalRules() {}

  /** Returns why a value does not suit its type under the latest rules. Thread-safe. */
  public static Optional<Rejection> checkValue(Proposal proposal) {
    return checkValue(proposal, RulesVersion.LATEST);
  }

  private static Optional<Rejection> checkValue(Proposal proposal, int rulesVersion) {
    if (!proposal.isExtended() && !ProposalType.isGovernance(proposal.firstType(), rulesVersion)) {
      try {
        JsonSyntax.checkValue(proposal.firstValueBytes());
        return Optional.empty();
      } catch (IllegalArgumentException e) {
        return reject(Rejection.Code.INVALID_VALUE, "%s", e.getMessage());
      }
    }
    boolean hasEffectiveTime = proposal.effectiveMs().isPresent();
    for (KeyChange change : proposal.changes()) {
      try {
        JsonSyntax.checkValue(change.value());
        Governance.checkForm(change, rulesVersion);
        checkArgument(
            !hasEffectiveTime || !ProposalType.isGovernance(change.type(), rulesVersion),
            "a %s applies at the next epoch, so its proposal cannot have an effective time",
            change.type());
      } catch (IllegalArgumentException e) {
        return proposal.changeCount() == 1
            ? reject(Rejection.Code.INVALID_VALUE, "%s", e.getMessage())
            : reject(
                Rejection.Code.INVALID_VALUE,
                "%s %s: %s",
                change.type(),
                change.key(),
                e.getMessage());
      }
    }
    return Optional.empty();
  }

  /** Checks everything except the quotas. {@code overlay} is that of the parent block. */
  public static Optional<Rejection> checkProposal(
      Epoch epoch, Overlay overlay, SignedProposal signed, long timestampMs) {
    Proposal proposal = signed.proposal();
    if (proposal.deadlineMs() < timestampMs) {
      return reject(
          Rejection.Code.DEADLINE_PASSED,
          "deadline_ms %s is before the ledger time %s",
          proposal.deadlineMs(),
          timestampMs);
    }
    if (overlay.hasOpened(OpenedId.of(signed))) {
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
    Optional<MemberInfo> member = epoch.snapshot().findMember(proposal.memberId());
    if (member.isEmpty()) {
      return reject(Rejection.Code.UNKNOWN_MEMBER, "unknown member_id %s", proposal.memberId());
    }
    if (!member.get().key().equals(proposal.memberKey())) {
      return reject(
          Rejection.Code.UNKNOWN_MEMBER,
          "member_key %s is not the key of member %s in epoch %s",
          proposal.memberKey(),
          proposal.memberId(),
          epoch.number());
    }
    if (proposal.isExtended() && epoch.isVersion1()) {
      return reject(
          Rejection.Code.UNAVAILABLE,
          "several changes, a rationale and an effective time need rules version 2, but epoch %s has version 1",
          epoch.number());
    }
    for (String type : proposal.types()) {
      if (epoch.findType(type).isEmpty()) {
        return reject(Rejection.Code.UNKNOWN_TYPE, "unknown type %s", type);
      }
    }
    return checkValue(proposal, epoch.rulesVersion());
  }

  /** Returns why the withdrawal's key cannot withdraw an open proposal of {@code memberId}. */
  public static Optional<Rejection> checkWithdrawalKey(
      Epoch epoch, Overlay overlay, Withdrawal withdrawal, String memberId, long openingEpoch) {
    if (!epoch
        .snapshot()
        .findMember(memberId)
        .map(MemberInfo::key)
        .equals(Optional.of(withdrawal.memberKey()))) {
      return reject(
          Rejection.Code.NOT_OPEN,
          "member_key %s is not the current key of member %s, which signed proposal %s",
          withdrawal.memberKey(),
          memberId,
          withdrawal.proposalId());
    }
    // A successor enters the snapshot only at a boundary.
    if (openingEpoch < epoch.number()
        && new AdmissionEpochs(overlay, epoch)
            .isAddedSince(new Subject(memberId, true, false), openingEpoch)) {
      return reject(
          Rejection.Code.NOT_OPEN,
          "member %s was added after proposal %s was opened",
          memberId,
          withdrawal.proposalId());
    }
    return Optional.empty();
  }

  @FormatMethod
  public static Optional<Rejection> reject(
      Rejection.Code code, String format, @Nullable Object... arguments) {
    return Optional.of(new Rejection(code, String.format(Locale.ROOT, format, arguments)));
  }
}
