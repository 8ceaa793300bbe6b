package coop.cirrane.core.json;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.util.function.Function;

/**
 * The JSON tree of a proof, whose {@code transitions} hold decoded transitions. The chain of epochs
 * only grows, and as a plain tree it would take many times its text. The same holds for the {@code
 * proofs} of a saved read, except for the first, by which a verifier recognizes the file.
 */
public record ProofTree(JsonNode root) {
  static JsonNode readTree(JsonParser parser, DeserializationContext context) throws IOException {
    // Behind a delegating creator, the parser is already at the object's first name.
    boolean isAtName = parser.hasToken(JsonToken.FIELD_NAME);
    if (!isAtName && !parser.isExpectedStartObjectToken()) {
      return context.readTree(parser);
    }
    ObjectNode object = FieldWriter.NODES.objectNode();
    for (String name = isAtName ? parser.currentName() : parser.nextFieldName();
        name != null;
        name = parser.nextFieldName()) {
      boolean isArray = parser.nextToken() == JsonToken.START_ARRAY;
      object.set(
          name,
          isArray && name.equals("transitions")
              ? readElements(parser, context, 0, EpochForms::readTransition)
              : isArray && name.equals("proofs")
                  ? readElements(parser, context, 1, ValueForms::readProof)
                  : readTree(parser, context));
    }
    return object;
  }

  /**
   * Decodes the elements after the first {@code plainCount}. It ends the list with the first
   * malformed one, which the form's reader then reports.
   */
  private static ArrayNode readElements(
      JsonParser parser,
      DeserializationContext context,
      int plainCount,
      Function<FieldReader, ?> read)
      throws IOException {
    ArrayNode array = FieldWriter.NODES.arrayNode();
    boolean isWellFormed = true;
    while (parser.nextToken() != JsonToken.END_ARRAY) {
      JsonNode element = context.readTree(parser);
      if (array.size() < plainCount) {
        array.add(element);
      } else if (isWellFormed) {
        try {
          array.addPOJO(FieldReader.readObject(element, "element", read));
        } catch (JsonFormatException e) {
          array.add(element);
          isWellFormed = false;
        }
      }
    }
    return array;
  }
}
