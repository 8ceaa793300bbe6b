package coop.cirrane.cli.member;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.Lists;
import coop.cirrane.core.epoch.Genesis;
import coop.cirrane.core.epoch.ProposalType;
import coop.cirrane.core.json.Json;
import coop.cirrane.core.json.JsonFormatException;
import coop.cirrane.core.proposal.Proposal;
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
    checkArgument(
        genesis.findType(type).isPresent(),
        "type must be one of %s, got \"%s\"",
        Lists.transform(genesis.types(), ProposalType::name),
        type);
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
    try {
      Json.parse(value, Object.class);
    } catch (JsonFormatException e) {
      checkArgument(
          value.strip().equals("null"),
          "value must be JSON, in which a string has double quotes: %s",
          e.getMessage());
    }
    return proposal;
  }
}
