package coop.cirrane.node.policy;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import coop.cirrane.core.codec.ByteWriter;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.node.policy.rules.PolicyInput;
import coop.cirrane.node.policy.rules.PolicyJson;
import java.util.ArrayList;
import java.util.List;

/** The body of one webhook request, and the questions in it. */
final class WebhookRequest {
  private static final int MAX_ITEM_COUNT = 1_000;
  private static final int MAX_CHAR_COUNT = 1 << 20;

  final ObjectNode body = JsonNodeFactory.instance.objectNode().put("version", 1);
  final List<WebhookQuestion> questions = new ArrayList<>();
  final long startMs;
  private final ArrayNode items;
  private int charCount;

  /** Who asks. */
  record Origin(Digest ledgerId, String nodeId) {}

  WebhookRequest(Origin origin, List<String> offenders, long startMs) {
    this.startMs = startMs;
    body.put("ledger_id", origin.ledgerId().toHex()).put("node_id", origin.nodeId());
    offenders.forEach(body.putArray("offenders")::add);
    items = body.putArray("proposals");
  }

  /**
   * A proposal's changes stay together, so only a request's first proposal can exceed the limit.
   */
  boolean hasRoomFor(int itemCount) {
    return items.isEmpty()
        || (items.size() + itemCount <= MAX_ITEM_COUNT && charCount < MAX_CHAR_COUNT);
  }

  /**
   * Adds one change and returns the ID under which the webhook answers it. Each of several changes
   * looks like a proposal of its own, so that any webhook judges all of them.
   */
  Digest addChange(
      SignedProposal proposal, int changeIndex, PolicyInput input, boolean includesCurrent) {
    ObjectNode item = PolicyJson.describeChange(input, includesCurrent);
    items.add(item);
    for (JsonNode field : item) {
      charCount += field.isTextual() ? field.textValue().length() : 0;
    }
    int changeCount = proposal.proposal().changeCount();
    if (changeCount == 1) {
      return proposal.id();
    }
    Digest itemId = new ByteWriter().write(proposal.id()).writeInt(changeIndex).toDigest();
    item.put("proposal_id", itemId.toHex())
        .put("part_of", proposal.id().toHex())
        .put("change_index", changeIndex)
        .put("change_count", changeCount);
    return itemId;
  }

  int getCharCount() {
    return charCount;
  }
}
