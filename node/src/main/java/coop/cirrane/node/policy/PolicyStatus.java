package coop.cirrane.node.policy;

import coop.cirrane.core.api.BallotHealth;
import coop.cirrane.core.codec.Digest;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The state of a node's policy. The errors can quote the policy, so only its operator sees them.
 *
 * @param policyError why the policy file is not in force
 * @param ruleError the latest failure of a rule since the file was loaded
 * @param webhookError why the latest webhook request failed
 * @param webhookFailingMs for how long every request has failed
 * @param oldestAwaitingMs the age of the oldest open proposal that awaits a ballot of this node
 */
public record PolicyStatus(
    @Nullable Digest policyHash,
    List<String> unknownTypes,
    @Nullable String policyError,
    @Nullable String ruleError,
    @Nullable String webhookError,
    long webhookFailingMs,
    int awaitingOperatorCount,
    int awaitingWebhookCount,
    long oldestAwaitingMs) {
  /** A webhook's restart should not take its node out of a load balancer. */
  static final long MAX_READY_FAILING_MS = 10_000;

  /** Returns what anyone may see. */
  public BallotHealth toHealth() {
    return new BallotHealth(
        policyError != null,
        ruleError != null,
        webhookFailingMs >= MAX_READY_FAILING_MS,
        awaitingOperatorCount,
        awaitingWebhookCount,
        oldestAwaitingMs,
        policyHash,
        unknownTypes);
  }
}
