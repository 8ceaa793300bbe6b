package coop.cirrane.core.receipt;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.fasterxml.jackson.databind.JsonNode;
import coop.cirrane.core.epoch.Epoch;
import coop.cirrane.core.epoch.Genesis;
import coop.cirrane.core.epoch.Snapshot;
import coop.cirrane.core.json.Json;
import coop.cirrane.crypto.NativeSignatureScheme;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** {@code VerifyCommandTest} and the tests of verifier-js run the commands of these vectors. */
class RangeVectorTest {
  private static final Path VECTORS =
      Path.of(System.getProperty("cirrane.root"), "test-vectors", "version-4");

  /** The generator also checks each proof's verdict, and the reason for each refusal. */
  @Test
  void vectorsAreReproducible() throws IOException {
    for (Map.Entry<String, String> file : RangeVectorGenerator.createFiles().entrySet()) {
      Path path = VECTORS.resolve(file.getKey());
      if (Boolean.getBoolean("cirrane.updateVectors")) {
        Files.createDirectories(path.getParent());
        Files.writeString(path, file.getValue());
      }
      assertTrue(
          Files.readString(path).equals(file.getValue()),
          file.getKey() + " differs from the generated vector");
    }
  }

  /**
   * The edits that leave a valid proof omit or repeat a record, omit the way to a known epoch, or
   * name another epoch with the same keys.
   */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "valid/receipt-anchors.json",
        "valid/receipt-carried.json",
        "valid/conflict-fence.json",
        "valid/offense-contradiction.json",
        "trusted/receipt-pinned.json"
      })
  void refusesEveryOtherEditOfAProof(String file) throws IOException {
    Genesis genesis = Json.readFile(VECTORS.resolve("genesis.json"), Genesis.class);
    Epoch trusted =
        file.startsWith("trusted/")
            ? new Epoch(
                genesis, Json.readFile(VECTORS.resolve("trusted/snapshot-3.json"), Snapshot.class))
            : Epoch.createFirst(genesis);
    var verifier = new ReceiptVerifier(NativeSignatureScheme.INSTANCE, trusted);
    JsonNode document = Json.readFile(VECTORS.resolve(file), JsonNode.class);
    RangeVectors.verify(verifier, document);
    List<String> acceptedEdits = new ArrayList<>();

    JsonMutations.forEachMutation(
        document,
        edit -> {
          try {
            RangeVectors.verify(verifier, document);
          } catch (VerificationException | IllegalArgumentException e) {
            return;
          }
          acceptedEdits.add(edit);
        });

    acceptedEdits.removeIf(
        edit ->
            edit.matches(
                "remove /late_records/\\d+|repeat /records/\\d+|remove /transitions/0|set /recorded/epoch to 2"));
    assertEquals(List.of(), acceptedEdits);
  }
}
