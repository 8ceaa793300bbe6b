package coop.cirrane.core.json;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;

class ProofTreeTest {
  /** Like {@code SavedRead}. Jackson has consumed the object's start when it calls the delegate. */
  record DelegatingDocument(JsonNode root, int fieldCount) {
    @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
    static DelegatingDocument fromTree(ProofTree tree) {
      return new DelegatingDocument(tree.root(), tree.root().size());
    }
  }

  @Test
  void decodesTheTransitionsBehindADelegatingCreator() throws IOException {
    byte[] json = Files.readAllBytes(Path.of("../test-vectors/version-4/trusted/value-past.json"));
    DelegatingDocument document = Json.parse(json, DelegatingDocument.class);
    assertEquals(4, document.fieldCount());
    assertTrue(document.root().at("/transitions/0").isPojo());
  }

  @Test
  void readsAnEmptyObjectBehindADelegatingCreator() {
    byte[] json = "{}".getBytes(StandardCharsets.UTF_8);
    assertEquals(0, Json.parse(json, DelegatingDocument.class).fieldCount());
  }
}
