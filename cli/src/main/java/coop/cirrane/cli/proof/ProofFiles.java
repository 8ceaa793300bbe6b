package coop.cirrane.cli.proof;

import com.fasterxml.jackson.databind.JsonNode;
import coop.cirrane.core.api.ApiLimits;
import coop.cirrane.core.api.JsonTokens;
import coop.cirrane.core.json.Json;
import coop.cirrane.core.json.ProofTree;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;

/** Reads JSON files that come from untrusted parties. */
public final class ProofFiles {
  private ProofFiles() {}

  /** Like {@link Json#readFile}, but refuses a file whose tree could exhaust the heap. */
  public static <T> T read(Path file, Class<T> type) throws IOException {
    try (InputStream input = Files.newInputStream(file)) {
      byte[] json = Json.readUtf8(input);
      JsonTokens.checkProofCount(json, ApiLimits.MAX_RESPONSE_TOKENS);
      return Json.parse(json, type);
    } catch (IllegalArgumentException e) {
      throw new IllegalArgumentException(file + ": " + e.getMessage(), e);
    }
  }

  /** Returns the root of a {@link ProofTree}. */
  public static JsonNode readTree(Path file) throws IOException {
    return read(file, ProofTree.class).root();
  }
}
