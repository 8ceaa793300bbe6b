package coop.cirrane.cli;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.base.Strings;
import coop.cirrane.core.json.InvisibleCharacters;
import java.io.PrintWriter;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Function;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

/** A mixin that prints a command's result to stdout, as text or JSON, and progress to stderr. */
@Command
public final class Output {
  @Spec(Spec.Target.MIXEE)
  private CommandSpec command;

  public static ObjectNode createObject() {
    return JsonNodeFactory.instance.objectNode();
  }

  public static ArrayNode createArray() {
    return JsonNodeFactory.instance.arrayNode();
  }

  public boolean isJson() {
    // In a nested mixin, only the command line leads to the command.
    return ((Main) command.commandLine().getCommandSpec().root().userObject()).isJson;
  }

  public PrintWriter getStdout() {
    return command.commandLine().getOut();
  }

  /**
   * Prints the result; call it once. As text, an object prints as "name: value" lines and an array
   * of objects as a table.
   */
  public void printResult(JsonNode result) {
    if (TemporaryDirectory.hasAbortedCommand()) {
      return;
    }
    if (isJson()) {
      printJson(result.toPrettyString());
    } else {
      printText(result, "");
      getStdout().flush();
    }
  }

  /** Prints JSON text, which terminals show too. */
  public void printJson(String json) {
    getStdout().println(InvisibleCharacters.escapeText(json));
  }

  public void printProgress(String message) {
    command.commandLine().getErr().println(escapeControlCharacters(message));
  }

  /**
   * Keeps users' text from moving the cursor, forging an output line or looking like another text.
   */
  public static String escapeControlCharacters(String text) {
    StringBuilder escaped = new StringBuilder();
    for (int index = 0; index < text.length(); index++) {
      char character = text.charAt(index);
      if (Character.isISOControl(character)) {
        escaped.append(String.format("\\x%02x", (int) character));
      } else {
        escaped.append(character);
      }
    }
    return InvisibleCharacters.escapeText(escaped.toString());
  }

  /**
   * Does not flush, so that a short result is one write, which a reader such as head cannot fail.
   */
  private void printLine(String line) {
    getStdout().print(line + "\n");
  }

  private void printText(JsonNode value, String indent) {
    if (isTable(value)) {
      printTable(value, indent);
    } else if (value.isObject()) {
      for (Map.Entry<String, JsonNode> field : value.properties()) {
        String label = indent + escapeControlCharacters(field.getKey()) + ":";
        if (field.getValue().isObject() || isTable(field.getValue())) {
          printLine(label);
          printText(field.getValue(), indent + "  ");
        } else {
          printLine(label + " " + formatCell(field.getValue()));
        }
      }
    } else {
      printLine(indent + formatCell(value));
    }
  }

  private static boolean isTable(JsonNode value) {
    return value.isArray() && !value.isEmpty() && value.valueStream().allMatch(JsonNode::isObject);
  }

  private void printTable(JsonNode rows, String indent) {
    Map<String, Integer> columnWidths = new LinkedHashMap<>();
    for (JsonNode row : rows) {
      row.forEachEntry(
          (name, cell) ->
              columnWidths.merge(
                  name, Math.max(name.length(), formatCell(cell).length()), Math::max));
    }
    printRow(indent, columnWidths, name -> name);
    rows.forEach(row -> printRow(indent, columnWidths, name -> formatCell(row.path(name))));
  }

  private void printRow(
      String indent, Map<String, Integer> columnWidths, Function<String, String> getCell) {
    StringBuilder line = new StringBuilder(indent);
    columnWidths.forEach(
        (name, width) -> line.append(Strings.padEnd(getCell.apply(name), width + 2, ' ')));
    printLine(line.toString().stripTrailing());
  }

  private static String formatCell(JsonNode value) {
    if (value.isNull() || value.isMissingNode()) {
      return "-";
    }
    return escapeControlCharacters(value.isValueNode() ? value.asText() : value.toString());
  }
}
