package coop.cirrane.cli;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.jar.JarOutputStream;
import java.util.jar.Manifest;
import java.util.stream.Collectors;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Runs the launcher script over a jar whose manifest names this test's class path. */
class LauncherTest {
  private static final Path ROOT = Path.of(System.getProperty("cirrane.root"));

  @TempDir private Path directory;

  @BeforeEach
  void installLauncher() throws IOException {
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
  }

  @ParameterizedTest
  @CsvSource({
    "verify, verify-*.aot",
    "head, network-*.aot",
    "node, node-*.aot",
    "node, node-*.aot.classes"
  })
  void replacesADamagedCacheBeforeItsUse(String command, String damagedGlob) throws Exception {
    ProcessBuilder builder = createScriptedCommand(command);
    assertTrue(readOutput(builder).contains("creating the startup cache"));
    String expected = readOutput(builder);
    assertTrue(expected.matches("(read intact\n|eager\n)+"), expected);

    try (var files = Files.newDirectoryStream(directory.resolve("cache"), damagedGlob)) {
      Files.writeString(files.iterator().next(), "broken\n");
    }

    String output = readOutput(builder);
    assertTrue(output.contains("creating the startup cache") && output.endsWith(expected), output);
    assertEquals(expected, readOutput(builder));
  }

  @Test
  void compilesEagerlyUnlessTheNodeHasHistory() throws IOException {
    Path config = directory.resolve("node.json");
    Files.writeString(config, "{\"data_directory\" : \"the data\"}");
    Path segment = Files.createDirectories(directory.resolve("the data/segments")).resolve("1.seg");
    Files.write(segment, new byte[1 << 10]);
    ProcessBuilder builder = createScriptedCommand("node", "--config", config.toString());
    assertTrue(readOutput(builder).contains("eager"));

    Files.write(segment, new byte[2 << 20]);
    assertEquals("read intact\ndelayed\n", readOutput(builder));
    builder.command().add("--data-dir=" + directory);
    assertTrue(readOutput(builder).contains("eager"));
  }

  /** A script stands for the JVM, since a class path of directories cannot be cached. */
  private ProcessBuilder createScriptedCommand(String... arguments) throws IOException {
    Path javaHome = Files.createDirectories(directory.resolve("jdk/bin")).getParent();
    Files.copy(Path.of(System.getProperty("java.home"), "release"), javaHome.resolve("release"));
    for (String tool : List.of("java", "javac")) {
      Path script =
          Files.writeString(
              javaHome.resolve("bin").resolve(tool),
              """
              #!/usr/bin/env bash
              for argument; do
                case $argument in
                  -XX:AOTCacheOutput=*)
                    echo intact >"${argument#*=}"
                    echo "AOTCache creation is complete: ${argument#*=}" ;;
                  -XX:AOTCache=* | -Dcirrane.trainedClasses=*) echo "read $(<"${argument#*=}")" ;;
                  *.classes) echo intact >"$argument" ;;
                  -XX:+AOTCompileEagerly) echo eager ;;
                  -XX:Tier0InvokeNotifyFreqLog=*) echo delayed ;;
                esac
              done
              """);
      assertTrue(script.toFile().setExecutable(true));
    }
    ProcessBuilder builder =
        new ProcessBuilder("bash", directory.resolve("bin/cirrane").toString())
            .redirectErrorStream(true);
    builder.command().addAll(List.of(arguments));
    builder.environment().remove("CIRRANE_EAGER_COMPILATION");
    builder.environment().put("JAVA_HOME", javaHome.toString());
    builder.environment().put("CIRRANE_CACHE_DIR", directory.resolve("cache").toString());
    return builder;
  }

  private static String readOutput(ProcessBuilder builder) throws IOException {
    return new String(builder.start().getInputStream().readAllBytes(), StandardCharsets.UTF_8);
  }

  @Test
  void exitCodeOneIsOnlyEverAVerdict() throws Exception {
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
