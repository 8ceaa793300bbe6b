package coop.cirrane.node.policy.rules;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.ImmutableMap;
import coop.cirrane.core.proposal.Proposal;
import coop.cirrane.ledger.table.KeyValue;
import dev.cel.common.types.CelType;
import dev.cel.common.types.ListType;
import dev.cel.common.types.SimpleType;
import dev.cel.common.values.NullValue;
import dev.cel.runtime.CelVariableResolver;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/** The CEL variables of one change. Each is computed on first use. */
final class RuleVariables implements CelVariableResolver {
  static final ImmutableMap<String, CelType> TYPES =
      ImmutableMap.<String, CelType>builder()
          .put("proposal_type", SimpleType.STRING)
          .put("proposer", SimpleType.STRING)
          .put("key", SimpleType.STRING)
          .put("value", SimpleType.DYN)
          .put("expected_version", SimpleType.DYN)
          .put("deadline_ms", SimpleType.INT)
          .put("effective_ms", SimpleType.DYN)
          .put("rationale", SimpleType.STRING)
          .put("change_count", SimpleType.INT)
          .put("id_hash", SimpleType.INT)
          .put("now_ms", SimpleType.INT)
          .put("current_value", SimpleType.DYN)
          .put("current_version", SimpleType.INT)
          .put("current_changed_ms", SimpleType.INT)
          .put("current_effective_ms", SimpleType.DYN)
          .put("offenders", ListType.create(SimpleType.STRING))
          .buildOrThrow();

  private final PolicyInput input;
  private @Nullable JsonValues json;
  private @Nullable Map<String, Object> computedValues;
  private boolean hasReadCurrent;
  private boolean hasReadValue;
  private boolean hasReadOffenders;
  private boolean hasReadEffectiveTime;

  RuleVariables(PolicyInput input) {
    this.input = input;
  }

  RuleBudget getBudget() {
    return input.getBudget();
  }

  @Override
  public Optional<Object> find(String name) {
    Proposal proposal = input.getProposal();
    return Optional.ofNullable(
        switch (name) {
          case "proposal_type" -> input.getType();
          case "proposer" -> proposal.memberId();
          case "key" -> input.getKey();
          case "value", "current_value", "offenders", "rationale" -> getComputed(name);
          case "expected_version" ->
              input.getExpectedVersion() == Proposal.ANY_VERSION
                  ? NullValue.NULL_VALUE
                  : input.getExpectedVersion();
          case "deadline_ms" -> proposal.deadlineMs();
          case "effective_ms" -> convertTime(proposal.effectiveMs());
          case "change_count" -> (long) proposal.changeCount();
          case "id_hash" -> PolicyInput.computeIdHash(input.getProposalId().word0());
          case "now_ms" -> input.getLedger().getTimeMs();
          case "current_version" -> readCurrent().map(KeyValue::version).orElse(0L);
          case "current_changed_ms" -> readCurrent().map(RuleVariables::getChangedMs).orElse(0L);
          case "current_effective_ms" -> {
            hasReadEffectiveTime = true;
            yield convertTime(
                readCurrent().map(KeyValue::effectiveMs).orElse(OptionalLong.empty()));
          }
          default -> null;
        });
  }

  private Object getComputed(String name) {
    computedValues = computedValues != null ? computedValues : new HashMap<>(4);
    return computedValues.computeIfAbsent(
        name,
        _ ->
            switch (name) {
              case "value" -> parseJson(name, input.getValue());
              case "rationale" -> input.getProposal().rationale();
              case "current_value" -> {
                hasReadValue = true;
                yield parseJson(name, readCurrent().map(KeyValue::value).orElse("null"));
              }
              default -> {
                hasReadOffenders = true;
                yield input.getLedger().listOffenders();
              }
            });
  }

  private Optional<KeyValue> readCurrent() {
    getBudget().chargeSteps(hasReadCurrent ? 0 : RuleBudget.READ_STEP_COUNT);
    hasReadCurrent = true;
    return input.findCurrent();
  }

  /** Reporting an unknown time as 0 would make a recent change look old. */
  private static long getChangedMs(KeyValue current) {
    checkArgument(
        current.changedMs() != 0 || current.version() == 0,
        "current_changed_ms is unknown, because the key last changed under rules version 1");
    return current.changedMs();
  }

  private static Object convertTime(OptionalLong timeMs) {
    return timeMs.isPresent() ? timeMs.getAsLong() : NullValue.NULL_VALUE;
  }

  private Object parseJson(String name, String text) {
    getBudget().chargeSteps(text.length() / 2);
    return getJson().convert(JsonValues.parse(name, text));
  }

  private JsonValues getJson() {
    json = json != null ? json : new JsonValues(getBudget());
    return json;
  }

  ExactNumbers getNumbers() {
    return getJson().getNumbers();
  }

  /** Returns whether any evaluated condition, true or false, has read the key's state. */
  boolean hasReadCurrent() {
    return hasReadCurrent;
  }

  /**
   * Returns whether a condition has read {@code current_value}, and none {@code
   * current_effective_ms}.
   */
  boolean hasIgnoredEffectiveTime() {
    return hasReadValue && !hasReadEffectiveTime;
  }

  boolean hasReadOffenders() {
    return hasReadOffenders;
  }

  /** See {@link JsonValues#selectNextRounding}. */
  boolean selectNextRounding() {
    computedValues = null;
    return json != null && json.selectNextRounding();
  }

  boolean hasTooManyInexactNumbers() {
    return json != null && json.hasTooManyInexactNumbers();
  }
}
