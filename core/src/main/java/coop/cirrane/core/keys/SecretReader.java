package coop.cirrane.core.keys;

import static com.google.common.base.Preconditions.checkArgument;

import com.fasterxml.jackson.databind.JsonNode;
import coop.cirrane.core.json.Json;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Collections;
import java.util.HexFormat;
import java.util.Set;
import java.util.function.Function;

/** Reads files that only their owner may access. Errors never quote the content. */
public final class SecretReader {
  public static final String MEMBER_KEY_KIND = "member_key";

  private static final Set<PosixFilePermission> OTHERS =
      PosixFilePermissions.fromString("---rwxrwx");

  /** Kubernetes mounts a secret with this mode for the group of the pod. */
  private static final Set<PosixFilePermission> MOUNTED_SECRET =
      PosixFilePermissions.fromString("r--r-----");

  private SecretReader() {}

  /**
   * Reads {@code file}, and refuses one that its group or other users can access, unless it has
   * mode 0440.
   */
  public static String readText(Path file) throws IOException {
    Set<PosixFilePermission> permissions = Files.getPosixFilePermissions(file);
    checkArgument(
        Collections.disjoint(permissions, OTHERS) || permissions.equals(MOUNTED_SECRET),
        "%s has permissions %s, but only its owner may access it; run: chmod 600 %s",
        file,
        PosixFilePermissions.toString(permissions),
        file);
    // Malformed UTF-8 is left to the caller's format check, whose error names the file.
    return new String(Files.readAllBytes(file), StandardCharsets.UTF_8);
  }

  /** Parses 32 bytes from hex. An error does not quote the value. */
  public static byte[] parseSecret(String fieldName, String hex) {
    checkArgument(hex.matches("[0-9a-f]{64}"), "%s must be 64 lowercase hex digits", fieldName);
    return HexFormat.of().parseHex(hex);
  }

  /** Calls {@code create} with a function from a field's name to its text. */
  public static <T> T readKeyFile(
      Path file, String kind, Function<Function<String, String>, T> create) throws IOException {
    JsonNode content = parse(file);
    checkArgument(
        content.path("kind").asText().equals(kind), "%s is not a key file of kind %s", file, kind);
    checkArgument(
        content.path("version").asInt() == Json.FORMAT_VERSION,
        "%s: version must be %s",
        file,
        Json.FORMAT_VERSION);
    try {
      return create.apply(name -> content.path(name).asText());
    } catch (IllegalArgumentException e) {
      throw new IllegalArgumentException(file + ": " + e.getMessage(), e);
    }
  }

  @SuppressWarnings("UnusedException") // The parser's message can quote a secret.
  private static JsonNode parse(Path file) throws IOException {
    String text = readText(file);
    try {
      return Json.parse(text, JsonNode.class);
    } catch (IllegalArgumentException e) {
      throw new IllegalArgumentException(file + " is not a key file: it is not valid JSON");
    }
  }
}
