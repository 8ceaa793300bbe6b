package coop.cirrane.core.api;

import static com.google.common.base.Preconditions.checkArgument;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import coop.cirrane.core.Limits;
import coop.cirrane.core.json.Json;
import coop.cirrane.core.receipt.LateBallot;
import coop.cirrane.core.receipt.Receipt;
import java.util.ArrayList;
import java.util.List;

/**
 * A receipt with the ballots that were signed but not counted. Its JSON form is that of the
 * receipt, with the field {@code late_ballots} unless there is none.
 */
public record ReceiptFile(Receipt receipt, List<LateBallot> lateBallots) {
  private static final String LATE_FIELD = "late_ballots";

  /**
   * Omits the ballots of the epochs after the receipt's head, which its transitions do not reach.
   */
  public static ReceiptFile create(Receipt receipt, List<LateBallot> lateBallots) {
    return new ReceiptFile(
        receipt,
        lateBallots.stream()
            .filter(late -> late.epoch() <= receipt.head().header().epoch())
            .toList());
  }

  /** Throws {@link IllegalArgumentException} if {@code document} is malformed. */
  public static ReceiptFile parse(ObjectNode document) {
    Receipt receipt =
        Json.parse(Json.toBytes(document.deepCopy().without(LATE_FIELD)), Receipt.class);
    JsonNode items = document.path(LATE_FIELD);
    checkArgument(
        items.isMissingNode() || (items.isArray() && items.size() <= Limits.MAX_NODE_COUNT),
        "late_ballots must be an array of at most %s elements",
        Limits.MAX_NODE_COUNT);
    List<LateBallot> lateBallots = new ArrayList<>();
    for (JsonNode item : items) {
      checkArgument(
          item.size() == 2 && item.path("epoch").isIntegralNumber(),
          "a late ballot must have epoch, and ballot or record");
      lateBallots.add(Json.parse(Json.toBytes(item), LateBallot.class));
    }
    return new ReceiptFile(receipt, lateBallots);
  }

  public ObjectNode toJson() {
    ObjectNode document = Json.MAPPER.valueToTree(receipt);
    for (LateBallot late : lateBallots) {
      document
          .withArrayProperty(LATE_FIELD)
          .add(Json.MAPPER.<ObjectNode>valueToTree(late).removeNulls());
    }
    return document;
  }
}
