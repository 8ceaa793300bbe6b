package coop.cirrane.cli.proof;

import static com.google.common.base.Preconditions.checkArgument;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import coop.cirrane.core.block.EpochTransition;
import coop.cirrane.core.json.Json;
import coop.cirrane.core.receipt.EpochChain;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;

/** Reads and writes a head with the transitions that let it be verified from the genesis. */
public final class HeadFiles {
  private HeadFiles() {}

  /** Writes the fields of the head, and after epoch 0 the field {@code transitions}. */
  public static void write(Path file, EpochChain chain) throws IOException {
    ObjectNode document = Json.MAPPER.valueToTree(chain.head());
    if (!chain.transitions().isEmpty()) {
      document.set("transitions", Json.MAPPER.valueToTree(chain.transitions()));
    }
    Json.writeFile(file, document);
  }

  /** Reads a head file, or the head of a receipt, an epoch chain or a response of /v1/head. */
  public static EpochChain read(Path file) throws IOException {
    JsonNode document = ProofFiles.readTree(file);
    try {
      return parse(document);
    } catch (IllegalArgumentException e) {
      throw new IllegalArgumentException(file + ": " + e.getMessage(), e);
    }
  }

  static EpochChain parse(JsonNode document) {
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

  /** Reads the transitions of any kind of proof. */
  static List<EpochTransition> readTransitions(Path file) throws IOException {
    JsonNode document = ProofFiles.readTree(file);
    JsonNode transitions =
        (document.has("proof") ? document.get("proof") : document).path("transitions");
    checkArgument(
        transitions.isArray()
            && transitions.valueStream().allMatch(item -> item.isPojo() || item.isObject()),
        "%s holds no transitions",
        file);
    return List.of(Json.parse(Json.toBytes(transitions), EpochTransition[].class));
  }
}
