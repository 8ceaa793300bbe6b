package coop.cirrane.core.json;

import static com.google.common.base.Preconditions.checkArgument;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import coop.cirrane.core.receipt.EpochChain;

/** Finds the head and its transitions in a head file, a receipt or a response of /v1/head. */
public final class HeadDocuments {
  private HeadDocuments() {}

  public static EpochChain parse(JsonNode document) {
    checkArgument(document.isObject(), "a head must be a JSON object");
    // A reader of the file may compare these fields, and not the nested ones, with the minutes.
    document
        .path("head")
        .forEachEntry(
            (name, value) ->
                checkArgument(
                    !document.has(name) || document.get(name).equals(value),
                    "%s differs from head.%s",
                    name,
                    name));
    ObjectNode chain = Json.MAPPER.createObjectNode();
    chain.set(
        "head",
        document.has("head")
            ? document.get("head")
            : document.<ObjectNode>deepCopy().without("transitions"));
    chain.set(
        "transitions",
        document.has("transitions") ? document.get("transitions") : chain.arrayNode());
    return Json.parse(Json.toBytes(chain), EpochChain.class);
  }
}
