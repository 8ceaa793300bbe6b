package coop.cirrane.node.disk;

import static org.junit.jupiter.api.Assertions.assertEquals;

import com.google.common.io.Resources;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** Runs a second JVM in which a C library fails each access to one page of one file with EIO. */
public final class ReadErrorInjector {
  private final Path directory;

  /** Compiles the library in {@code directory}, which must share the file system of the files. */
  public ReadErrorInjector(Path directory) throws Exception {
    this.directory = directory;
    Files.write(
        directory.resolve("library.c"),
        Resources.toByteArray(Resources.getResource(ReadErrorInjector.class, "unreadable_page.c")));
    runProcess(
        new ProcessBuilder("gcc", "-shared", "-fPIC", "-o", "library.so", "library.c")
            .directory(directory.toFile()),
        0);
  }

  /** Returns the output of {@code mainClass}, for which the page at {@code offset} fails. */
  @CanIgnoreReturnValue
  public String runMain(
      Path file, long offset, int expectedExitCode, Class<?> mainClass, String... arguments)
      throws Exception {
    ProcessBuilder builder =
        new ProcessBuilder(
            Path.of(System.getProperty("java.home"), "bin", "java").toString(),
            "-XX:+UseSerialGC",
            "-cp",
            System.getProperty("java.class.path"),
            mainClass.getName());
    builder.command().addAll(List.of(arguments));
    // The link prevents the reuse of the inode number. The JVM can also create the file.
    Path link =
        Files.exists(file)
            ? Files.createLink(Files.createTempDirectory(directory, "run").resolve("link"), file)
            : file;
    builder.environment().put("LD_PRELOAD", directory.resolve("library.so").toString());
    builder.environment().put("UNREADABLE_FILE", link.toString());
    builder.environment().put("UNREADABLE_OFFSET", Long.toString(offset));
    return runProcess(builder, expectedExitCode);
  }

  @CanIgnoreReturnValue
  private static String runProcess(ProcessBuilder builder, int expectedExitCode) throws Exception {
    Process process = builder.redirectErrorStream(true).start();
    String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    assertEquals(expectedExitCode, process.waitFor(), output);
    return output;
  }
}
