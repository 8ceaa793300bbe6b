package coop.cirrane.ledger.governance;

import static com.google.common.base.Preconditions.checkArgument;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.json.JsonMapper;
import java.util.Set;
import java.util.function.Function;

/** Reads the JSON value of a governance change strictly. */
final class ValueFields {
  private ValueFields() {}

  /**
   * Defers loading Jackson until the first governance proposal. It keeps no table of field names,
   * whose overflow would make one parse depend on earlier ones.
   */
  private static final class Parser {
    static final JsonMapper MAPPER =
        JsonMapper.builder(
                JsonFactory.builder().disable(JsonFactory.Feature.CANONICALIZE_FIELD_NAMES).build())
            .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
            .build();
  }

  static void checkFields(JsonNode object, Set<String> allowedNames) {
    object
        .fieldNames()
        .forEachRemaining(
            name ->
                checkArgument(
                    allowedNames.contains(name), "value has the unexpected field \"%s\"", name));
  }

  static String getText(JsonNode object, String name) {
    checkArgument(object.path(name).isTextual(), "value must have the string field %s", name);
    return object.get(name).textValue();
  }

  static <T> T parseHex(JsonNode object, String name, Function<String, T> parse) {
    String hex = getText(object, name);
    try {
      return parse.apply(hex);
    } catch (IllegalArgumentException e) {
      throw new IllegalArgumentException("field " + name + " is invalid: " + e.getMessage(), e);
    }
  }

  static JsonNode parseJson(String text) {
    try {
      return Parser.MAPPER.readTree(text);
    } catch (JsonProcessingException e) {
      throw new IllegalArgumentException("value is invalid: " + e.getOriginalMessage(), e);
    }
  }

  static long getInteger(JsonNode object, String name) {
    JsonNode field = object.path(name);
    checkArgument(
        field.isIntegralNumber() && field.canConvertToLong(),
        "value must have the integer field %s",
        name);
    return field.longValue();
  }
}
