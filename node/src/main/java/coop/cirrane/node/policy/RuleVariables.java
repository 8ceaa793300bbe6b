package coop.cirrane.node.policy;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.ImmutableList;
import com.google.common.collect.ImmutableMap;
import coop.cirrane.core.json.Json;
import coop.cirrane.ledger.table.KeyValue;
import dev.cel.common.types.CelType;
import dev.cel.common.types.ListType;
import dev.cel.common.types.SimpleType;
import dev.cel.common.values.NullValue;
import dev.cel.runtime.CelVariableResolver;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** The CEL variables of one proposal. Each is computed on first use and at most once. */
final class RuleVariables implements CelVariableResolver {
  static final ImmutableMap<String, CelType> TYPES =
      ImmutableMap.of(
          "proposal_type", SimpleType.STRING,
          "proposer", SimpleType.STRING,
          "key", SimpleType.STRING,
          "value", SimpleType.DYN,
          "current_value", SimpleType.DYN,
          "current_version", SimpleType.INT,
          "offenders", ListType.create(SimpleType.STRING));

  private final PolicyInput input;
  private final Map<String, Object> values = new HashMap<>(4);

  RuleVariables(PolicyInput input) {
    this.input = input;
  }

  @Override
  public Optional<Object> find(String name) {
    return Optional.ofNullable(
        switch (name) {
          case "proposal_type" -> input.type();
          case "proposer" -> input.proposer();
          case "key" -> input.key();
          default -> values.computeIfAbsent(name, this::computeValue);
        });
  }

  private @Nullable Object computeValue(String name) {
    return switch (name) {
      case "value" -> parseJson(name, input.value());
      case "current_value" ->
          parseJson(name, input.current().get().map(KeyValue::value).orElse("null"));
      case "current_version" -> input.current().get().map(KeyValue::version).orElse(0L);
      case "offenders" -> input.offenders().get();
      default -> null;
    };
  }

  /** Refuses duplicate keys, of which a rule and the value's consumer could read different ones. */
  private static Object parseJson(String name, String text) {
    try {
      return convert(Json.MAPPER.readTree(text));
    } catch (JsonProcessingException e) {
      throw new IllegalArgumentException(name + " is not valid JSON: " + e.getOriginalMessage(), e);
    }
  }

  /** Applies CEL's JSON mapping, in which every number is a double. */
  private static Object convert(JsonNode node) {
    return switch (node.getNodeType()) {
      case NULL -> NullValue.NULL_VALUE;
      case BOOLEAN -> node.booleanValue();
      case NUMBER -> node.doubleValue();
      case STRING -> node.textValue();
      case ARRAY ->
          node.valueStream().map(RuleVariables::convert).collect(ImmutableList.toImmutableList());
      case OBJECT ->
          node.propertyStream()
              .collect(
                  ImmutableMap.toImmutableMap(
                      Map.Entry::getKey, property -> convert(property.getValue())));
      default -> throw new IllegalArgumentException("JSON text is empty");
    };
  }
}
