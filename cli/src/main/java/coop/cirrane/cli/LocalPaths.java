package coop.cirrane.cli;

import coop.cirrane.node.audit.SegmentSource;
import coop.cirrane.node.objectstore.ArchiveUrl;
import java.nio.file.Path;
import java.util.regex.Pattern;
import picocli.CommandLine.TypeConversionException;

/** Parses every path argument, and refuses those that other tools read as no local path. */
final class LocalPaths {
  /** A URL or HOST:PATH. The colon of a time, as in backup-12:30, is neither. */
  private static final Pattern REMOTE_LOCATION =
      Pattern.compile("[^/:]+:(?!(?<=(?:^|[-_ T])[0-2][0-9]:)[0-5][0-9](?![0-9]))");

  private LocalPaths() {}

  /** Parses an argument that may also be the URL of an archive. */
  static SegmentSource parseSource(String text) {
    try {
      return ArchiveUrl.isUrl(text)
          ? new SegmentSource(ArchiveUrl.parse(text))
          : SegmentSource.of(parsePath(text));
    } catch (IllegalArgumentException e) {
      throw new TypeConversionException(e.getMessage());
    }
  }

  static Path parsePath(String text) {
    if (text.isEmpty()) {
      throw new TypeConversionException("the path is empty; write . for the working directory");
    }
    if (REMOTE_LOCATION.matcher(text).lookingAt()) {
      // The rest of a URL can hold a password.
      throw createError(
          text.substring(0, text.indexOf(':') + 1) + " starts a URL or a remote path");
    }
    if (text.equals("~") || text.startsWith("~/")) {
      throw createError("the shell has not expanded ~ to the home directory");
    }
    if (text.equals("-")) {
      throw createError("- does not stand for standard input or output");
    }
    return Path.of(text);
  }

  private static TypeConversionException createError(String cause) {
    return new TypeConversionException(
        "expected a local path, but " + cause + "; prefix ./ if a local file has that name");
  }
}
