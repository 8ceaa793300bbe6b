package coop.cirrane.cli.proof;

import static com.google.common.base.Preconditions.checkArgument;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import coop.cirrane.core.block.EpochTransition;
import coop.cirrane.core.json.HeadDocuments;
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
      return HeadDocuments.parse(document);
    } catch (IllegalArgumentException e) {
      throw new IllegalArgumentException(file + ": " + e.getMessage(), e);
    }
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
