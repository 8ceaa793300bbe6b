package coop.cirrane.node.policy.rules;

import static com.google.common.base.Preconditions.checkArgument;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.Lists;
import coop.cirrane.core.api.Notification;
import coop.cirrane.core.api.Notification.Event;
import java.net.URI;
import java.nio.file.Path;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;

/** The {@code notifications} section of a policy file: where the node posts which events. */
public record NotificationSettings(WebhookEndpoint endpoint, Notification.Selection selection) {
  private static final int DEFAULT_TIMEOUT_MS = 10_000;

  static NotificationSettings parse(Path policyPath, JsonNode node) {
    PolicyJson.checkFields(
        "notifications",
        node,
        List.of(
            "url",
            "timeout_ms",
            "token_file",
            "ca_file",
            "events",
            "types",
            "key_prefix",
            "deadline_warning_ms"));
    try {
      JsonNode warningMs = node.path("deadline_warning_ms");
      checkArgument(
          warningMs.isMissingNode() || warningMs.isInt() || warningMs.isLong(),
          "deadline_warning_ms must be an integer, got %s",
          warningMs);
      return new NotificationSettings(
          new WebhookEndpoint(
              URI.create(PolicyJson.getText(node, "url")),
              PolicyFile.getInteger(node, "timeout_ms", DEFAULT_TIMEOUT_MS),
              PolicyFile.findPath(policyPath, node, "token_file"),
              PolicyFile.findPath(policyPath, node, "ca_file"),
              1,
              false),
          new Notification.Selection(
              node.has("events")
                  ? Set.copyOf(Lists.transform(PolicyFile.parseNames(node, "events"), Event::parse))
                  : EnumSet.allOf(Event.class),
              Set.copyOf(PolicyFile.parseNames(node, "types")),
              node.has("key_prefix") ? PolicyJson.getText(node, "key_prefix") : "",
              warningMs.asLong(Notification.Selection.DEFAULT_DEADLINE_WARNING_MS)));
    } catch (IllegalArgumentException e) {
      throw new IllegalArgumentException("notifications: " + e.getMessage(), e);
    }
  }
}
