package coop.cirrane.testbed.devnet;

import static com.google.common.base.Preconditions.checkArgument;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.node.TextNode;
import coop.cirrane.core.json.Json;
import coop.cirrane.core.json.JsonFormatException;
import coop.cirrane.node.config.NodeConfig;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import picocli.CommandLine.Option;

/** A mixin that changes the configuration and the JVM options of all selected nodes. */
final class NodeOverrides {
  @Option(
      names = "--set",
      paramLabel = "FIELD=VALUE",
      description = "Override a field of node.json, such as replica.view_timeout_ms=800.")
  private Map<String, String> fields = new LinkedHashMap<>();

  @Option(
      names = "--java-option",
      paramLabel = "OPTION",
      description = "Add a JVM option, such as --java-option=-Xmx512m. NODE_ID in it is replaced.")
  private List<String> javaOptions = new ArrayList<>();

  List<String> getJavaOptions() {
    for (String option : javaOptions) {
      checkArgument(
          option.matches("-\\S+"),
          "--java-option must start with '-' and hold no space, got \"%s\"",
          option);
    }
    return javaOptions;
  }

  /** Returns {@code config} with the overrides. A value that is not JSON is taken as a string. */
  NodeConfig applyTo(NodeConfig config) {
    ObjectNode root = Json.MAPPER.valueToTree(config);
    fields.forEach(
        (path, value) -> {
          List<String> names = List.of(path.split("\\.", -1));
          ObjectNode parent = root;
          for (String name : names.subList(0, names.size() - 1)) {
            checkArgument(
                parent.path(name).isObject(), "--set %s: node.json has no object %s", path, name);
            parent = parent.withObjectProperty(name);
          }
          parent.set(names.getLast(), parseValue(value));
        });
    try {
      return Json.parse(Json.toBytes(root), NodeConfig.class);
    } catch (JsonFormatException e) {
      throw new IllegalArgumentException("--set " + fields + ": " + e.getMessage(), e);
    }
  }

  private static JsonNode parseValue(String text) {
    try {
      return Json.parse(text, JsonNode.class);
    } catch (JsonFormatException e) {
      return TextNode.valueOf(text);
    }
  }
}
