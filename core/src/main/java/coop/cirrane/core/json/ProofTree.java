package coop.cirrane.core.json;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;

/**
 * The JSON tree of a proof, whose {@code transitions} hold decoded transitions. The chain of epochs
 * only grows, and as a plain tree it would take many times its text.
 */
public record ProofTree(JsonNode root) {
  static JsonNode readTree(JsonParser parser, DeserializationContext context) throws IOException {
    if (!parser.isExpectedStartObjectToken()) {
      return context.readTree(parser);
    }
    ObjectNode object = FieldWriter.NODES.objectNode();
    for (String name = parser.nextFieldName(); name != null; name = parser.nextFieldName()) {
      boolean isArray = parser.nextToken() == JsonToken.START_ARRAY;
      object.set(
          name,
          isArray && name.equals("transitions")
              ? readTransitions(parser, context)
              : readTree(parser, context));
    }
    return object;
  }

  /** Ends the list with the first malformed transition, which the form's reader then reports. */
  private static ArrayNode readTransitions(JsonParser parser, DeserializationContext context)
      throws IOException {
    ArrayNode array = FieldWriter.NODES.arrayNode();
    boolean isWellFormed = true;
    while (parser.nextToken() != JsonToken.END_ARRAY) {
      JsonNode element = context.readTree(parser);
      if (isWellFormed) {
        try {
          array.addPOJO(FieldReader.readObject(element, "transition", EpochForms::readTransition));
        } catch (JsonFormatException e) {
          array.add(element);
          isWellFormed = false;
        }
      }
    }
    return array;
  }
}
