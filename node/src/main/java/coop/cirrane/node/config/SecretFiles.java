package coop.cirrane.node.config;

import static com.google.common.base.Preconditions.checkArgument;

import coop.cirrane.node.disk.DurableFiles;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.SecureRandom;
import java.util.Collections;
import java.util.HexFormat;
import java.util.Set;

/** Files that only their owner may access. */
public final class SecretFiles {
  private static final Set<PosixFilePermission> OWNER_ONLY =
      PosixFilePermissions.fromString("rw-------");
  private static final Set<PosixFilePermission> OTHERS =
      PosixFilePermissions.fromString("---rwxrwx");

  /** Kubernetes mounts a secret with this mode for the group of the pod. */
  private static final Set<PosixFilePermission> MOUNTED_SECRET =
      PosixFilePermissions.fromString("r--r-----");

  private static final SecureRandom RANDOM = new SecureRandom();

  private SecretFiles() {}

  /** Creates {@code file} durably. An existing file is never overwritten. */
  public static void write(Path file, String content) throws IOException {
    DurableFiles.createDirectories(DurableFiles.getParent(file));
    Files.createFile(file, PosixFilePermissions.asFileAttribute(OWNER_ONLY));
    Files.writeString(file, content, StandardOpenOption.WRITE, StandardOpenOption.SYNC);
    DurableFiles.syncParent(file);
  }

  /**
   * Reads {@code file}, and refuses one that its group or other users can access, unless it has
   * mode 0440.
   */
  public static String read(Path file) throws IOException {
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

  /** Returns 32 random bytes as hex. */
  public static String generateSecret() {
    byte[] secret = new byte[32];
    RANDOM.nextBytes(secret);
    return HexFormat.of().formatHex(secret);
  }

  /** Parses what {@link #generateSecret} returns. An error does not quote the value. */
  static byte[] parseSecret(String fieldName, String hex) {
    checkArgument(hex.matches("[0-9a-f]{64}"), "%s must be 64 lowercase hex digits", fieldName);
    return HexFormat.of().parseHex(hex);
  }
}
