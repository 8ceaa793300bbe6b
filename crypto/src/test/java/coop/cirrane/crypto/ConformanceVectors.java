package coop.cirrane.crypto;

import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.nio.file.Path;

/** Locates the public conformance vectors, which are not part of the repository. */
public final class ConformanceVectors {
  private ConformanceVectors() {}

  /** Skips the calling test unless the system property cirrane.vectors names the directory. */
  public static Path resolveFile(String fileName) {
    String directory = System.getProperty("cirrane.vectors", "");
    assumeTrue(!directory.isEmpty(), "system property cirrane.vectors is not set");
    return Path.of(directory, fileName);
  }
}
