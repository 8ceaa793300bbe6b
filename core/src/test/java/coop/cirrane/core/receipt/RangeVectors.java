package coop.cirrane.core.receipt;

import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import coop.cirrane.core.epoch.Genesis;
import coop.cirrane.core.json.Json;
import coop.cirrane.crypto.NativeSignatureScheme;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;

/** Collects the files of test-vectors/version-4, and checks each proof as it is added. */
final class RangeVectors {
  private final Genesis genesis;
  private final SortedMap<String, String> contentsByFile = new TreeMap<>();
  private final List<String> cases = new ArrayList<>();

  RangeVectors(Genesis genesis) {
    this.genesis = genesis;
    addFile("genesis.json", genesis);
  }

  static ObjectNode toTree(Object value) {
    return Json.parse(Json.toBytes(value), ObjectNode.class);
  }

  static ObjectNode edit(Object value, Consumer<ObjectNode> change) {
    ObjectNode tree = toTree(value);
    change.accept(tree);
    return tree;
  }

  static void verify(ReceiptVerifier verifier, JsonNode document) {
    byte[] json = Json.toBytes(document);
    if (document.has("records")) {
      verifier.verify(Json.parse(json, RangeReceipt.class));
    } else if (document.has("ballots")) {
      verifier.verify(Json.parse(json, Receipt.class));
    } else if (document.has("entry")) {
      verifier.verify(Json.parse(json, ConflictProof.class));
    } else {
      EpochChain chain = Json.parse(json, EpochChain.class);
      verifier.verifyHead(chain.head(), chain.transitions());
    }
  }

  private void verify(Object proof) {
    verify(new ReceiptVerifier(NativeSignatureScheme.INSTANCE, genesis), toTree(proof));
  }

  void addFile(String file, Object value) {
    contentsByFile.put(file, new String(Json.toBytes(value), StandardCharsets.UTF_8) + "\n");
  }

  void addValid(String name, Object proof, String description) {
    verify(proof);
    addFile("valid/" + name + ".json", proof);
    addCase(0, description, "valid/" + name + ".json");
  }

  /**
   * {@code expectedError} is a part of the message, so that no other fault hides the intended one.
   */
  void addInvalid(String name, Object proof, String expectedError, String description) {
    String message =
        String.valueOf(
            assertThrows(RuntimeException.class, () -> verify(proof), name).getMessage());
    assertTrue(message.contains(expectedError), name + ": " + message);
    addFile("invalid/" + name + ".json", proof);
    addCase(1, description, "invalid/" + name + ".json");
  }

  void addCase(int exitCode, String description, String arguments) {
    addCase(exitCode, description, arguments, Map.of());
  }

  /** {@code fields} are values that the command must print, by JSON pointer. */
  void addCase(int exitCode, String description, String arguments, Map<String, Object> fields) {
    Map<String, Object> testCase = new LinkedHashMap<>();
    testCase.put("exit_code", exitCode);
    testCase.put("arguments", List.of(arguments.split(" ", -1)));
    testCase.put("description", description);
    if (!fields.isEmpty()) {
      testCase.put("output", new TreeMap<>(fields));
    }
    cases.add(new String(Json.toBytes(testCase), StandardCharsets.UTF_8));
  }

  SortedMap<String, String> listFiles() {
    contentsByFile.put("commands.json", "[\n  " + String.join(",\n  ", cases) + "\n]\n");
    return contentsByFile;
  }
}
