package coop.cirrane.node.config;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.collect.ImmutableMap;
import coop.cirrane.core.json.Json;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Pattern;

/**
 * Owner-only JSON files with a version, a kind and text fields. {@link SecretReader} reads them.
 */
public final class KeyFiles {
  private static final int MAX_FILE_BYTES = 65_536;
  private static final Pattern SECRET_FIELD =
      Pattern.compile("\"(ed25519_seed|private_key)\"\\s*:");

  private KeyFiles() {}

  /** Returns whether {@code file} exists and holds a member's, a node's or a TLS private key. */
  public static boolean isKeyFile(Path file) throws IOException {
    return Files.isRegularFile(file)
        && Files.size(file) <= MAX_FILE_BYTES
        && SECRET_FIELD.matcher(Files.readString(file, StandardCharsets.ISO_8859_1)).find();
  }

  static void write(Path file, String kind, ImmutableMap<String, String> fields)
      throws IOException {
    ObjectNode content =
        Json.MAPPER.createObjectNode().put("version", Json.FORMAT_VERSION).put("kind", kind);
    fields.forEach(content::put);
    SecretFiles.write(file, content.toPrettyString() + "\n");
  }
}
