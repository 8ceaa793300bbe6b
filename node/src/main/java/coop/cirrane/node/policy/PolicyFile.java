package coop.cirrane.node.policy;

import static com.google.common.base.Preconditions.checkArgument;
import static coop.cirrane.node.policy.PolicyJson.checkFields;
import static coop.cirrane.node.policy.PolicyJson.getText;

import com.fasterxml.jackson.core.JsonLocation;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import com.fasterxml.jackson.dataformat.yaml.YAMLParser;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** Parses the YAML policy format of docs/policy.md. */
public final class PolicyFile {
  private static final int VERSION = 1;
  private static final int MAX_BYTE_COUNT = 1 << 20;
  private static final int MAX_RULE_COUNT = 256;
  private static final ObjectMapper YAML =
      YAMLMapper.builder()
          .enable(YAMLParser.Feature.PARSE_BOOLEAN_LIKE_WORDS_AS_STRINGS)
          .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
          .enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
          .build();

  private PolicyFile() {}

  /** Throws {@link IllegalArgumentException}, naming the rule and the cause, if it is invalid. */
  public static RuleSet load(Path path) throws IOException {
    return parse(path, readBytes(path));
  }

  static byte[] readBytes(Path path) throws IOException {
    try (InputStream input = Files.newInputStream(path)) {
      return input.readNBytes(MAX_BYTE_COUNT + 1);
    }
  }

  static RuleSet parse(Path path, byte[] bytes) {
    try {
      checkArgument(
          bytes.length <= MAX_BYTE_COUNT, "file must have at most %s bytes", MAX_BYTE_COUNT);
      checkNoTags(bytes);
      return parseRuleSet(path, YAML.readTree(bytes));
    } catch (JsonProcessingException e) {
      JsonLocation location = e.getLocation();
      String line = location == null ? "" : ", line " + location.getLineNr();
      throw new IllegalArgumentException(
          "policy " + path + line + ": " + e.getOriginalMessage(), e);
    } catch (IllegalArgumentException | IOException e) {
      throw new IllegalArgumentException("policy " + path + ": " + e.getMessage(), e);
    }
  }

  /** YAML reads a leading "!" as a tag, which would silently remove a condition's negation. */
  private static void checkNoTags(byte[] bytes) throws IOException {
    try (JsonParser parser = YAML.createParser(bytes)) {
      while (parser.nextToken() != null) {
        checkArgument(
            parser.getTypeId() == null,
            "line %s: a value that starts with \"!\" must be quoted",
            parser.currentTokenLocation().getLineNr());
      }
    }
  }

  private static RuleSet parseRuleSet(Path path, JsonNode root) {
    checkFields("the file", root, List.of("version", "rules", "default", "webhook"));
    String version = getText(root, "version");
    checkArgument(
        version.equals(String.valueOf(VERSION)), "version must be %s, got %s", VERSION, version);
    Optional<WebhookEndpoint> webhook =
        Optional.ofNullable(root.get("webhook")).map(node -> parseWebhook(path, node));
    JsonNode ruleNodes = root.path("rules");
    checkArgument(
        ruleNodes.isMissingNode() || (ruleNodes.isArray() && ruleNodes.size() <= MAX_RULE_COUNT),
        "rules must be a list of at most %s rules",
        MAX_RULE_COUNT);
    List<RuleSet.Rule> rules = new ArrayList<>();
    for (JsonNode node : ruleNodes) {
      String name =
          node.has("name") ? "\"" + getText(node, "name") + "\"" : String.valueOf(rules.size() + 1);
      try {
        checkFields("a rule", node, List.of("name", "when", "vote"));
        var verdict =
            new RuleSet.Verdict(parseAction(node, "vote", webhook), "rule " + name, false);
        rules.add(new RuleSet.Rule(name, new Condition(getText(node, "when")), verdict));
      } catch (IllegalArgumentException e) {
        throw new IllegalArgumentException("rule " + name + ": " + e.getMessage(), e);
      }
    }
    Action defaultAction =
        root.has("default") ? parseAction(root, "default", webhook) : Action.MANUAL;
    return new RuleSet(rules, new RuleSet.Verdict(defaultAction, "default", false), webhook);
  }

  private static Action parseAction(
      JsonNode node, String field, Optional<WebhookEndpoint> webhook) {
    Action action = Action.parse(field, getText(node, field), Action.WEBHOOK);
    checkArgument(
        action != Action.WEBHOOK || webhook.isPresent(),
        "%s is webhook, but the file has no webhook section",
        field);
    return action;
  }

  private static WebhookEndpoint parseWebhook(Path path, JsonNode node) {
    checkFields("webhook", node, List.of("url", "timeout_ms", "token_file"));
    JsonNode timeout = node.path("timeout_ms");
    checkArgument(
        timeout.isMissingNode() || timeout.isInt(),
        "webhook.timeout_ms must be an integer, got %s",
        timeout);
    return new WebhookEndpoint(
        URI.create(getText(node, "url")),
        timeout.asInt(WebhookEndpoint.DEFAULT_TIMEOUT_MS),
        node.has("token_file")
            ? Optional.of(path.resolveSibling(getText(node, "token_file")))
            : Optional.empty());
  }
}
