package coop.cirrane.node.disk;

import static org.junit.jupiter.api.Assertions.assertEquals;

import com.google.common.io.Resources;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;

/** Runs a second JVM in which a C library fails accesses to one file with EIO. */
public final class ReadErrorInjector {
  private final Path directory;

  /**
   * Each range is the aligned run of pages around one offset.
   *
   * @param bufferedPageCount the range that fails through the page cache
   * @param directPageCount the range that fails with {@code O_DIRECT}
   * @param failureCount the number of failed accesses after which the error ends
   */
  public record Fault(int bufferedPageCount, int directPageCount, int failureCount) {
    public static final Fault PAGE = new Fault(1, 1, Integer.MAX_VALUE);

    /** One bad sector, as Linux reports it in a large folio. */
    public static final Fault FOLIO = new Fault(32, 1, Integer.MAX_VALUE);

    public static final Fault FOLIO_ONCE = new Fault(32, 32, 1);

    /** The device fails every read of the folio until the process ends. */
    public static final Fault OUTAGE = new Fault(32, 32, Integer.MAX_VALUE);
  }

  /** {@code output} includes stderr. */
  public record Result(int exitCode, String output) {}

  /** Compiles the library in {@code directory}, which must share the file system of the files. */
  public ReadErrorInjector(Path directory) throws Exception {
    this.directory = directory;
    Files.write(
        directory.resolve("library.c"),
        Resources.toByteArray(Resources.getResource(ReadErrorInjector.class, "read_errors.c")));
    Result result =
        runProcess(
            new ProcessBuilder("gcc", "-shared", "-fPIC", "-o", "library.so", "library.c", "-ldl")
                .directory(directory.toFile()));
    assertEquals(0, result.exitCode(), result.output());
  }

  /** Returns the output of {@code mainClass}, for which the page at {@code offset} fails. */
  @CanIgnoreReturnValue
  public String runMain(
      Path file, long offset, int expectedExitCode, Class<?> mainClass, String... arguments)
      throws Exception {
    Result result = runMain(file, offset, Fault.PAGE, mainClass, arguments);
    assertEquals(expectedExitCode, result.exitCode(), result.output());
    return result.output();
  }

  public Result runMain(
      Path file, long offset, Fault fault, Class<?> mainClass, String... arguments)
      throws Exception {
    ProcessBuilder builder =
        new ProcessBuilder(
            Path.of(System.getProperty("java.home"), "bin", "java").toString(),
            "-XX:+UseSerialGC",
            "-XX:TieredStopAtLevel=1",
            "-cp",
            System.getProperty("java.class.path"),
            mainClass.getName());
    builder.command().addAll(List.of(arguments));
    // The link prevents the reuse of the inode number. The JVM can also create the file.
    Path link =
        Files.exists(file)
            ? Files.createLink(Files.createTempDirectory(directory, "run").resolve("link"), file)
            : file;
    Map<String, String> environment = builder.environment();
    environment.put("LD_PRELOAD", directory.resolve("library.so").toString());
    environment.put("UNREADABLE_FILE", link.toString());
    environment.put("UNREADABLE_OFFSET", Long.toString(offset));
    environment.put("BUFFERED_PAGE_COUNT", Integer.toString(fault.bufferedPageCount()));
    environment.put("DIRECT_PAGE_COUNT", Integer.toString(fault.directPageCount()));
    environment.put("FAILURE_COUNT", Integer.toString(fault.failureCount()));
    return runProcess(builder);
  }

  private static Result runProcess(ProcessBuilder builder) throws Exception {
    Process process = builder.redirectErrorStream(true).start();
    String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    return new Result(process.waitFor(), output);
  }
}
