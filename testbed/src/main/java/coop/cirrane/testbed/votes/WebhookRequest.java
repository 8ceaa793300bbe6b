package coop.cirrane.testbed.votes;

import static com.google.common.base.Preconditions.checkArgument;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import coop.cirrane.core.codec.Digest;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;

/** The fields of a node's request that the delayed pattern needs. Values are skipped undecoded. */
record WebhookRequest(String nodeId, long waitMs, List<Item> items) {
  private static final JsonFactory JSON = new JsonFactory();

  record Item(String proposalId, long proposalIdPrefix, String type, boolean isVarying) {}

  /** Throws {@link IOException} or {@link IllegalArgumentException} for a malformed request. */
  static WebhookRequest parse(InputStream body) throws IOException {
    String nodeId = "";
    long waitMs = 0;
    List<Item> items = new ArrayList<>();
    try (JsonParser parser = JSON.createParser(body)) {
      checkArgument(parser.nextToken() == JsonToken.START_OBJECT, "expected a JSON object");
      for (String name = parser.nextFieldName(); name != null; name = parser.nextFieldName()) {
        parser.nextToken();
        switch (name) {
          case "node_id" -> nodeId = parser.getText();
          case "wait_ms" -> waitMs = parser.getLongValue();
          case "proposals" -> {
            while (parser.nextToken() == JsonToken.START_OBJECT) {
              items.add(parseItem(parser));
            }
          }
          default -> parser.skipChildren();
        }
      }
    }
    return new WebhookRequest(nodeId, waitMs, items);
  }

  private static Item parseItem(JsonParser parser) throws IOException {
    String proposalId = "";
    String type = "";
    boolean isVarying = false;
    for (String name = parser.nextFieldName(); name != null; name = parser.nextFieldName()) {
      parser.nextToken();
      switch (name) {
        case "proposal_id" -> proposalId = parser.getText();
        case "type" -> type = parser.getText();
        case "key" -> isVarying = parser.getText().startsWith(DelayedPattern.VARYING_KEY_PREFIX);
        default -> parser.skipChildren();
      }
    }
    checkArgument(proposalId.length() == 2 * Digest.LENGTH, "proposal_id must have 64 hex digits");
    return new Item(
        proposalId, HexFormat.fromHexDigitsToLong(proposalId, 0, 2 * Long.BYTES), type, isVarying);
  }
}
