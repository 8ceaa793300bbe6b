package coop.cirrane.node.storage;

import static org.junit.jupiter.api.Assertions.assertTrue;

import coop.cirrane.core.epoch.RulesVersion;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Pins the formats. {@code -Dcirrane.updateVectors=true} rewrites the current version's files. */
class FormatFixturesTest {
  private static final Path ROOT = Path.of(System.getProperty("cirrane.root"));
  private static final Path VECTORS = ROOT.resolve("test-vectors");
  private static final boolean IS_UPDATING = Boolean.getBoolean("cirrane.updateVectors");

  @TempDir private Path directory;
  private final SampleLedger sample = SampleLedger.createNative(RulesVersion.SECOND);

  @Test
  void testVectorsAreReproducible() throws IOException {
    try (LedgerStorage storage = sample.openFilledStorage(directory)) {
      assertFilesEqual(new TestVectorGenerator(sample, storage).createFiles());
    }
  }

  @Test
  void upgradeVectorsAreReproducible() throws IOException {
    assertFilesEqual(UpgradeVectorGenerator.createFiles(directory));
  }

  private static void assertFilesEqual(Map<String, String> contentsByFile) throws IOException {
    for (Map.Entry<String, String> file : contentsByFile.entrySet()) {
      Path path = VECTORS.resolve(file.getKey());
      if (IS_UPDATING) {
        Files.createDirectories(path.getParent());
        Files.writeString(path, file.getValue());
      }
      assertTrue(
          Files.readString(path).equals(file.getValue()),
          file.getKey() + " differs from the generated vector");
    }
  }
}
