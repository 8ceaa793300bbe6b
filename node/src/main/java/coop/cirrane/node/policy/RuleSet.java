package coop.cirrane.node.policy;

import java.util.List;
import java.util.Optional;

/** A compiled policy file. The first rule whose condition holds decides. Immutable. */
public final class RuleSet {
  private final List<Rule> rules;
  private final Verdict defaultVerdict;
  private final Optional<WebhookEndpoint> webhook;

  /**
   * The action for one proposal.
   *
   * @param reason the rule that matched, or the error that deferred the ballot
   */
  public record Verdict(Action action, String reason, boolean isError) {}

  record Rule(String name, Condition condition, Verdict verdict) {}

  RuleSet(List<Rule> rules, Verdict defaultVerdict, Optional<WebhookEndpoint> webhook) {
    this.rules = List.copyOf(rules);
    this.defaultVerdict = defaultVerdict;
    this.webhook = webhook;
  }

  /** Returns the substitute for an absent or invalid policy, which casts no ballot. */
  static RuleSet createManual(String reason, boolean isError) {
    return new RuleSet(List.of(), new Verdict(Action.MANUAL, reason, isError), Optional.empty());
  }

  public int countRules() {
    return rules.size();
  }

  public Verdict evaluate(PolicyInput input) {
    if (rules.isEmpty()) {
      return defaultVerdict;
    }
    var variables = new RuleVariables(input);
    for (Rule rule : rules) {
      try {
        if (rule.condition().evaluate(variables)) {
          return rule.verdict();
        }
      } catch (RuntimeException e) {
        // Skipping a failed rule that votes no would let a later rule vote yes.
        return new Verdict(
            Action.MANUAL, "rule " + rule.name() + " failed: " + e.getMessage(), true);
      }
    }
    return defaultVerdict;
  }

  Optional<WebhookEndpoint> findWebhook() {
    return webhook;
  }

  /** Returns why the policy file could not be loaded, if it could not. */
  Optional<String> findLoadError() {
    return defaultVerdict.isError() ? Optional.of(defaultVerdict.reason()) : Optional.empty();
  }
}
