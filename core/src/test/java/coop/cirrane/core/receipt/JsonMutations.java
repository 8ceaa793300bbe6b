package coop.cirrane.core.receipt;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.collect.Lists;
import coop.cirrane.core.entry.Outcome;
import coop.cirrane.core.json.Json;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.function.Consumer;
import java.util.stream.LongStream;

/** Enumerates single edits of a JSON document. */
public final class JsonMutations {
  private static final JsonNodeFactory NODES = JsonNodeFactory.instance;

  private JsonMutations() {}

  /**
   * Changes, removes, repeats and adds each field and element in turn, and passes a description of
   * the edit.
   */
  public static void forEachMutation(JsonNode root, Consumer<String> onMutation) {
    mutateChildren(root, "", onMutation);
  }

  private static void mutateChildren(JsonNode node, String path, Consumer<String> onMutation) {
    if (node instanceof ObjectNode object) {
      for (String name : Lists.newArrayList(object.fieldNames())) {
        JsonNode original = object.remove(name);
        onMutation.accept("remove " + path + "/" + name);
        mutateValue(original, path + "/" + name, value -> object.set(name, value), onMutation);
      }
      object.put("extra", 0);
      onMutation.accept("add " + path + "/extra");
      object.remove("extra");
    } else if (node instanceof ArrayNode array) {
      for (int index = 0; index < array.size(); index++) {
        int position = index;
        JsonNode original = array.remove(position);
        onMutation.accept("remove " + path + "/" + position);
        array.insert(position, original).insert(position, original);
        onMutation.accept("repeat " + path + "/" + position);
        array.remove(position);
        mutateValue(
            original, path + "/" + position, value -> array.set(position, value), onMutation);
      }
    }
  }

  private static void mutateValue(
      JsonNode original, String path, Consumer<JsonNode> setValue, Consumer<String> onMutation) {
    for (JsonNode replacement : listReplacements(original)) {
      if (!replacement.toString().equals(original.toString())) {
        setValue.accept(replacement);
        onMutation.accept("set " + path + " to " + replacement);
      }
    }
    setValue.accept(original);
    mutateChildren(original, path, onMutation);
  }

  private static List<JsonNode> listReplacements(JsonNode original) {
    List<JsonNode> replacements = new ArrayList<>(List.of(NODES.nullNode()));
    if (original.isNumber()) {
      long value = original.longValue();
      LongStream.of(value + 1, value - 1, value + 256, value + (1L << 32))
          .forEach(number -> replacements.add(NODES.numberNode(number)));
      replacements.add(NODES.textNode(original.toString()));
    } else if (original.isTextual()) {
      String text = original.textValue();
      List<String> texts = new ArrayList<>(List.of(text + "0", text.toUpperCase(Locale.ROOT), ""));
      if (text.matches("[yna-]+")) {
        "yna-"
            .chars()
            .forEach(choice -> texts.add(text.substring(0, text.length() - 1) + (char) choice));
      } else if (!text.isEmpty()) {
        texts.add((text.startsWith("a") ? "8" : "a") + text.substring(1));
        texts.add(text.substring(0, text.length() - 1) + (text.endsWith("0") ? "1" : "0"));
      }
      if (Arrays.stream(Outcome.values()).map(Json::toName).anyMatch(text::equals)) {
        Arrays.stream(Outcome.values()).map(Json::toName).forEach(texts::add);
      }
      texts.forEach(replacement -> replacements.add(NODES.textNode(replacement)));
    }
    return replacements;
  }
}
