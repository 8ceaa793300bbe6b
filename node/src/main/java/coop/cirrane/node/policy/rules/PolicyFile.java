package coop.cirrane.node.policy.rules;

import static com.google.common.base.Preconditions.checkArgument;
import static coop.cirrane.node.policy.rules.PolicyJson.checkFields;
import static coop.cirrane.node.policy.rules.PolicyJson.getText;

import com.fasterxml.jackson.core.JsonLocation;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import com.fasterxml.jackson.dataformat.yaml.YAMLParser;
import com.google.common.base.Splitter;
import coop.cirrane.core.Limits;
import coop.cirrane.core.codec.Digest;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** Parses the YAML policy format of docs/members/policy.md. */
public final class PolicyFile {
  static final int VERSION = 2;
  private static final int MAX_BYTE_COUNT = 1 << 20;
  private static final int MAX_RULE_COUNT = 256;
  private static final YAMLMapper YAML =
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

  public static RuleSet parse(Path path, byte[] bytes) {
    try {
      checkArgument(
          bytes.length <= MAX_BYTE_COUNT, "file must have at most %s bytes", MAX_BYTE_COUNT);
      checkScalars(bytes);
      return parseRuleSet(path, YAML.readTree(bytes), Digest.hash(bytes));
    } catch (JsonProcessingException e) {
      JsonLocation location = e.getLocation();
      String line = location == null ? "" : ", line " + location.getLineNr();
      throw new IllegalArgumentException(
          "policy " + path + line + ": " + e.getOriginalMessage(), e);
    } catch (IllegalArgumentException | IOException e) {
      throw new IllegalArgumentException("policy " + path + ": " + e.getMessage(), e);
    }
  }

  /**
   * Refuses the YAML that would silently change a value: a leading "!", which is a tag, an alias,
   * for which the parser gives its name, and {@link FoldedComments}.
   */
  private static void checkScalars(byte[] bytes) throws IOException {
    // These are the line breaks that the YAML parser counts.
    List<String> lines =
        Splitter.onPattern("\r\n|[\n\r\u0085\u2028\u2029]")
            .splitToList(new String(bytes, StandardCharsets.UTF_8));
    try (YAMLParser parser = YAML.getFactory().createParser(bytes)) {
      while (parser.nextToken() != null) {
        int lineNumber = parser.currentTokenLocation().getLineNr();
        checkArgument(
            parser.getTypeId() == null,
            "line %s: a value that starts with \"!\" must be quoted",
            lineNumber);
        checkArgument(
            !parser.isCurrentAlias(),
            "line %s: the alias *%s is not supported; repeat the value of its anchor",
            lineNumber,
            parser.getText());
        if (parser.hasToken(JsonToken.VALUE_STRING) && "when".equals(parser.currentName())) {
          int endIndex = Math.min(lines.size(), parser.currentLocation().getLineNr());
          FoldedComments.checkCondition(
              parser.getText(), lines.subList(lineNumber - 1, endIndex), lineNumber);
        }
      }
    }
  }

  private static RuleSet parseRuleSet(Path path, JsonNode root, Digest hash) {
    checkFields(
        "the file",
        root,
        List.of(
            "version", "rules", "default", "webhook", "board", "expected_types", "notifications"));
    String versionText = getText(root, "version");
    checkArgument(versionText.matches("[12]"), "version must be 1 or 2, got %s", versionText);
    int version = Integer.parseInt(versionText);
    Optional<WebhookEndpoint> webhook =
        Optional.ofNullable(root.get("webhook")).map(node -> parseWebhook(path, version, node));
    Optional<Board> board = Optional.ofNullable(root.get("board")).map(Board::parse);
    checkArgument(board.isEmpty() || version == VERSION, "board requires version %s", VERSION);
    var settings =
        new RuleSet.Settings(
            version,
            webhook,
            board,
            Optional.ofNullable(root.get("notifications"))
                .map(node -> NotificationSettings.parse(path, node)),
            parseNames(root, "expected_types"),
            Optional.of(hash));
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
        var verdict = new Verdict(parseAction(node, "vote", settings), "rule " + name, false);
        rules.add(new RuleSet.Rule(name, new Condition(getText(node, "when")), verdict));
      } catch (IllegalArgumentException e) {
        throw new IllegalArgumentException("rule " + name + ": " + e.getMessage(), e);
      }
    }
    Action defaultAction =
        root.has("default") ? parseAction(root, "default", settings) : Action.MANUAL;
    return new RuleSet(settings, rules, new Verdict(defaultAction, "default", false), List.of());
  }

  static List<String> parseNames(JsonNode parent, String field) {
    JsonNode names = parent.path(field);
    checkArgument(
        names.isMissingNode()
            || (names.isArray()
                && names.size() <= Limits.MAX_TYPE_COUNT
                && names.valueStream().allMatch(JsonNode::isTextual)),
        "%s must be a list of at most %s names",
        field,
        Limits.MAX_TYPE_COUNT);
    return names.valueStream().map(JsonNode::asText).toList();
  }

  private static Action parseAction(JsonNode node, String field, RuleSet.Settings settings) {
    Action action = Action.parse(field, getText(node, field), Action.BOARD);
    checkArgument(
        (action != Action.WEBHOOK || settings.webhook().isPresent())
            && (action != Action.BOARD || settings.board().isPresent()),
        "%s is %s, but the file has no %s section",
        field,
        action,
        action);
    return action;
  }

  private static WebhookEndpoint parseWebhook(Path path, int version, JsonNode node) {
    checkFields(
        "webhook",
        node,
        List.of(
            "url",
            "timeout_ms",
            "token_file",
            "ca_file",
            "max_requests_in_flight",
            "reads_current_value"));
    JsonNode readsCurrent = node.path("reads_current_value");
    checkArgument(
        readsCurrent.isMissingNode() || readsCurrent.isBoolean(),
        "webhook.reads_current_value must be true or false, got %s",
        readsCurrent);
    return new WebhookEndpoint(
        URI.create(getText(node, "url")),
        getInteger(node, "timeout_ms", WebhookEndpoint.DEFAULT_TIMEOUT_MS),
        findPath(path, node, "token_file"),
        findPath(path, node, "ca_file"),
        getInteger(
            node,
            "max_requests_in_flight",
            version == RuleSet.FIRST_VERSION
                ? WebhookEndpoint.FIRST_VERSION_REQUESTS_IN_FLIGHT
                : WebhookEndpoint.DEFAULT_REQUESTS_IN_FLIGHT),
        readsCurrent.asBoolean(true));
  }

  static int getInteger(JsonNode webhook, String field, int defaultValue) {
    JsonNode number = webhook.path(field);
    checkArgument(
        number.isMissingNode() || number.isInt(),
        "webhook.%s must be an integer, got %s",
        field,
        number);
    return number.asInt(defaultValue);
  }

  static Optional<Path> findPath(Path policyPath, JsonNode webhook, String field) {
    return webhook.has(field)
        ? Optional.of(policyPath.resolveSibling(getText(webhook, field)))
        : Optional.empty();
  }
}
