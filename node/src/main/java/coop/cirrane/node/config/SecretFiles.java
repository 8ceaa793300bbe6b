package coop.cirrane.node.config;

import coop.cirrane.core.keys.SecretReader;
import coop.cirrane.node.disk.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.SecureRandom;
import java.util.HexFormat;
import java.util.Set;

/** Files that only their owner may access. */
public final class SecretFiles {
  private static final Set<PosixFilePermission> OWNER_ONLY =
      PosixFilePermissions.fromString("rw-------");
  private static final SecureRandom RANDOM = new SecureRandom();

  private SecretFiles() {}

  /** Creates {@code file} durably. An existing file is never overwritten. */
  public static void write(Path file, String content) throws IOException {
    DurableFiles.createDirectories(DurableFiles.getParent(file));
    Files.createFile(file, PosixFilePermissions.asFileAttribute(OWNER_ONLY));
    Files.writeString(file, content, StandardOpenOption.WRITE, StandardOpenOption.SYNC);
    DurableFiles.syncParent(file);
  }

  /** See {@link SecretReader#readText}. */
  public static String read(Path file) throws IOException {
    return SecretReader.readText(file);
  }

  /** Returns 32 random bytes as hex. */
  public static String generateSecret() {
    byte[] secret = new byte[32];
    RANDOM.nextBytes(secret);
    return HexFormat.of().formatHex(secret);
  }
}
