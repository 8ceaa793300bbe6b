package coop.cirrane.testbed.replay;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.io.MoreFiles;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import jdk.jfr.consumer.RecordingFile;

/** The process of the measured node, on one core, with the launcher's JVM settings. */
final class RealNode implements AutoCloseable {
  private static final Pattern COLLECTION =
      Pattern.compile("Pause Young.* (\\d+)M->(\\d+)M\\(\\d+M\\) ([0-9.]+)ms");

  private static final String RECORDING_OPTIONS =
      "name=replay,settings=none,+jdk.CPUTimeSample#enabled=true,+jdk.CPUTimeSample#throttle=2ms,"
          + "+jdk.ObjectAllocationSample#enabled=true,+jdk.ObjectAllocationSample#stackTrace=true,"
          + "+jdk.ObjectAllocationSample#throttle=300/s";

  private final Process process;
  private final Path directory;
  private final Path collectorLog;
  private Map<Path, Long> startCpuTimesNs = Map.of();
  private int startCollectionCount;
  private long startWrittenBytes;
  private long startNs = System.nanoTime();

  RealNode(ReplayNetwork network, ReplayOptions options) throws IOException {
    directory = network.configFile.getParent();
    collectorLog = directory.resolve("gc.log");
    ProcessBuilder builder =
        new ProcessBuilder(
                "taskset",
                "-c",
                Integer.toString(options.core),
                options.launcher.toString(),
                "node",
                "--config",
                network.configFile.toString())
            .redirectErrorStream(true)
            .redirectOutput(
                ProcessBuilder.Redirect.appendTo(directory.resolve("node.log").toFile()));
    String javaOptions =
        "-Xlog:gc:file=" + collectorLog + "::filecount=0 -Djava.io.tmpdir=" + directory;
    if (options.profileFile != null) {
      // A recording that starts later would discard the compiled code.
      javaOptions += " -XX:+DebugNonSafepoints -XX:StartFlightRecording=" + RECORDING_OPTIONS;
    }
    builder
        .environment()
        .merge("CIRRANE_JAVA_OPTS", javaOptions, (old, added) -> old + " " + added);
    process = builder.start();
  }

  boolean isAlive() {
    return process.isAlive();
  }

  /** Lets the compiler use {@code core}, so that the warm-up need not leave it idle time. */
  void setCompilerAffinity(int core) throws IOException, InterruptedException {
    for (Path thread : readCpuTimesNs().keySet()) {
      if (thread.getFileName().toString().startsWith("C2_")) {
        runCommand(
            List.of("taskset", "-c", "-p", "" + core, thread.getParent().getFileName().toString()));
      }
    }
  }

  void sendSignal(String name) throws IOException, InterruptedException {
    runCommand(List.of("kill", "-" + name, Long.toString(process.pid())));
  }

  /** Writes the events of the measured time. */
  void writeProfile(Path file) throws IOException, InterruptedException {
    Path whole = directory.resolve("whole.jfr");
    Path jcmd = Path.of(System.getProperty("java.home"), "bin", "jcmd");
    Instant startTime = Instant.now().minusNanos(System.nanoTime() - startNs);
    runCommand(
        List.of(jcmd.toString(), "" + process.pid(), "JFR.stop name=replay filename=" + whole));
    try (RecordingFile recording = new RecordingFile(whole)) {
      Files.deleteIfExists(file);
      recording.write(file, event -> event.getStartTime().isAfter(startTime));
    }
  }

  private static void runCommand(List<String> command) throws IOException, InterruptedException {
    Process child =
        new ProcessBuilder(command).redirectOutput(ProcessBuilder.Redirect.DISCARD).start();
    checkState(child.waitFor() == 0, "%s failed", command);
  }

  void startMeasurement() throws IOException {
    startCpuTimesNs = readCpuTimesNs();
    startCollectionCount = readCollections().size();
    startWrittenBytes = readField("io", "write_bytes");
    startNs = System.nanoTime();
  }

  private Path getProcessFile(String name) {
    return Path.of("/proc", Long.toString(process.pid()), name);
  }

  private long readField(String fileName, String field) throws IOException {
    return Files.readAllLines(getProcessFile(fileName)).stream()
        .filter(line -> line.startsWith(field + ":"))
        .mapToLong(line -> Long.parseLong(line.replaceAll("\\D", "")))
        .sum();
  }

  /** Each key is a thread's directory, followed by its name without digits. */
  private Map<Path, Long> readCpuTimesNs() throws IOException {
    Map<Path, Long> timesNs = new HashMap<>();
    for (Path task : MoreFiles.listFiles(getProcessFile("task"))) {
      try {
        String name = Files.readString(task.resolve("comm")).strip();
        String times = Files.readString(task.resolve("schedstat"));
        timesNs.put(
            task.resolve(name.replaceAll("[-#:]?\\d+(-\\d*)*$", "").replaceAll("[ /]", "_")),
            Long.parseLong(times.substring(0, times.indexOf(' '))));
      } catch (IOException exception) {
        // For a thread that has exited, open fails with ENOENT and read with ESRCH.
        if (Files.exists(task)) {
          throw exception;
        }
      }
    }
    return timesNs;
  }

  private List<MatchResult> readCollections() throws IOException {
    return COLLECTION.matcher(Files.readString(collectorLog)).results().toList();
  }

  void printCosts(PrintStream output) throws IOException {
    double seconds = (System.nanoTime() - startNs) / 1e9;
    Map<String, Double> costsByName = new HashMap<>();
    readCpuTimesNs()
        .forEach(
            (thread, timeNs) ->
                costsByName.merge(
                    thread.getFileName().toString(),
                    (timeNs - startCpuTimesNs.getOrDefault(thread, 0L)) / 1e6 / seconds,
                    Double::sum));
    output.print("CPU ms/s by thread:");
    costsByName.entrySet().stream()
        .filter(cost -> cost.getValue() >= 1)
        .sorted(Map.Entry.<String, Double>comparingByValue().reversed())
        .forEach(cost -> output.printf(Locale.ROOT, " %s=%.0f", cost.getKey(), cost.getValue()));
    List<MatchResult> collections = readCollections();
    long allocatedMib = 0;
    double maxPauseMs = 0;
    long minHeapMib = Long.MAX_VALUE;
    for (int index = Math.max(1, startCollectionCount); index < collections.size(); index++) {
      MatchResult collection = collections.get(index);
      allocatedMib +=
          Math.max(
              0,
              Long.parseLong(collection.group(1))
                  - Long.parseLong(collections.get(index - 1).group(2)));
      minHeapMib = Math.min(minHeapMib, Long.parseLong(collection.group(2)));
      maxPauseMs = Math.max(maxPauseMs, Double.parseDouble(collection.group(3)));
    }
    output.printf(
        Locale.ROOT,
        "%nallocated_mib_per_s=%.0f max_pause_ms=%.0f min_heap_mib=%d peak_resident_mib=%d"
            + " written_mb_per_s=%.1f cpu_ms_per_s=%.0f%n",
        allocatedMib / seconds,
        maxPauseMs,
        minHeapMib == Long.MAX_VALUE ? 0 : minHeapMib,
        readField("status", "VmHWM") >> 10,
        (readField("io", "write_bytes") - startWrittenBytes) / 1e6 / seconds,
        costsByName.values().stream().mapToDouble(Double::doubleValue).sum());
  }

  @Override
  public void close() {
    process.destroyForcibly().onExit().join();
  }
}
