package coop.cirrane.cli;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.jar.JarOutputStream;
import java.util.jar.Manifest;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs the launcher script over a jar whose manifest names this test's class path. */
class LauncherTest {
  private static final Path ROOT = Path.of(System.getProperty("cirrane.root"));

  @TempDir private Path directory;

  @Test
  void exitCodeOneIsOnlyEverAVerdict() throws Exception {
    Files.createDirectories(directory.resolve("bin"));
    Files.createDirectories(directory.resolve("lib"));
    Files.copy(ROOT.resolve("packaging/launcher"), directory.resolve("bin/cirrane"));
    Files.copy(ROOT.resolve("packaging/find-jdk.sh"), directory.resolve("lib/find-jdk.sh"));
    Manifest manifest = new Manifest();
    manifest.getMainAttributes().putValue("Manifest-Version", "1.0");
    manifest
        .getMainAttributes()
        .putValue(
            "Class-Path",
            Arrays.stream(System.getProperty("java.class.path").split(":"))
                .map(entry -> Path.of(entry).toUri().toString())
                .collect(Collectors.joining(" ")));
    new JarOutputStream(Files.newOutputStream(directory.resolve("lib/cirrane.jar")), manifest)
        .close();

    String bundledLibraries = "-Dcom.amazon.corretto.crypto.provider.useExternalLib=false";
    assertEquals(0, runVerify("valid/receipt-unanimous.json", bundledLibraries, "-XX:+UseG1GC"));
    assertEquals(
        1, runVerify("invalid/receipt-other-value.json", bundledLibraries, "-XX:+UseG1GC"));
    assertEquals(
        3, runVerify("valid/receipt-unanimous.json", bundledLibraries, "-XX:+NoSuchOption"));
    // The directory holds no native library.
    assertEquals(3, runVerify("valid/receipt-unanimous.json", "", ""));
  }

  private int runVerify(String vectorName, String cirraneOptions, String toolOptions)
      throws Exception {
    Path vectors = ROOT.resolve("test-vectors");
    ProcessBuilder builder =
        new ProcessBuilder(
                "bash",
                directory.resolve("bin/cirrane").toString(),
                "verify",
                vectors.resolve(vectorName).toString(),
                "--genesis",
                vectors.resolve("genesis.json").toString())
            .redirectErrorStream(true)
            .redirectOutput(ProcessBuilder.Redirect.appendTo(directory.resolve("output").toFile()));
    builder.environment().put("CIRRANE_CACHE_DIR", "/dev/null/none");
    builder.environment().put("CIRRANE_JAVA_OPTS", cirraneOptions);
    builder.environment().put("JAVA_TOOL_OPTIONS", toolOptions);
    return builder.start().waitFor();
  }
}
