package coop.cirrane.cli.member;

import static com.google.common.base.Preconditions.checkArgument;

import coop.cirrane.core.epoch.Genesis;
import coop.cirrane.core.proposal.Proposal;
import coop.cirrane.ledger.state.ProposalRules;
import coop.cirrane.node.config.MemberKey;
import java.security.SecureRandom;
import java.time.Duration;

/** What a member chooses of a proposal. {@code value} is JSON text. */
record ProposalDraft(
    String type, String key, String value, Duration deadline, long expectedVersion) {
  private static final SecureRandom NONCES = new SecureRandom();
  private static final Duration MAX_DEADLINE = Duration.ofDays(30);

  /** Throws {@link IllegalArgumentException} for what every node would refuse. */
  Proposal toProposal(Genesis genesis, MemberKey memberKey, long nowMs) {
    genesis.getType(type);
    checkArgument(
        deadline.isPositive() && deadline.compareTo(MAX_DEADLINE) <= 0,
        "deadline must be above 0 and at most 30d");
    Proposal proposal =
        new Proposal(
            memberKey.memberId(),
            memberKey.toPrivateKey().getPublicKey(),
            type,
            key,
            value,
            nowMs + deadline.toMillis(),
            expectedVersion,
            NONCES.nextLong());
    ProposalRules.checkValue(proposal)
        .ifPresent(
            rejection -> {
              throw new IllegalArgumentException(rejection.message());
            });
    return proposal;
  }
}
