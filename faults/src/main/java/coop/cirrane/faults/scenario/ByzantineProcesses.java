package coop.cirrane.faults.scenario;

import static com.google.common.base.Preconditions.checkState;

import coop.cirrane.core.json.Json;
import coop.cirrane.faults.byzantine.Attack;
import coop.cirrane.faults.byzantine.ByzantineCommand;
import coop.cirrane.faults.byzantine.ByzantineNode;
import coop.cirrane.faults.history.Event;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Pattern;

/** The Byzantine processes of a scenario, all with one attack. */
final class ByzantineProcesses implements AutoCloseable {
  /** The options of this JVM that its native libraries need. */
  private static final Pattern INHERITED_OPTION =
      Pattern.compile(
          "--enable-native-access.*|--sun-misc.*|-Djava.library.path=.*|-Dcom.amazon.*");

  private final Map<String, Process> processes = new ConcurrentHashMap<>();
  private final Map<String, Long> earlierLineCounts = new HashMap<>();
  private final Map<String, Long> earlierIgnoreCounts = new HashMap<>();
  private final Run run;
  private final Thread killOnExit = new Thread(this::killProcesses);

  ByzantineProcesses(Run run, List<String> faultyIds, Attack attack) throws IOException {
    this.run = run;
    Runtime.getRuntime().addShutdownHook(killOnExit);
    for (String nodeId : faultyIds) {
      run.history.append(new Event.Byzantine(run.history.getTimeNs(), nodeId, Json.toName(attack)));
      Path logFile = run.network.getLogFile(nodeId);
      earlierLineCounts.put(nodeId, countActivityLines(nodeId));
      earlierIgnoreCounts.put(nodeId, countIgnoreLines(nodeId));
      List<String> command = new ArrayList<>();
      command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
      ManagementFactory.getRuntimeMXBean().getInputArguments().stream()
          .filter(INHERITED_OPTION.asMatchPredicate())
          .forEach(command::add);
      Collections.addAll(
          command,
          "-Xmx1g",
          "-XX:+UseSerialGC",
          "-Djdk.net.hosts.file=" + run.network.getConfigDirectory(nodeId).resolve("hosts"),
          "-cp",
          System.getProperty("java.class.path"),
          ByzantineCommand.class.getName(),
          "--dir=" + run.network.devnet.getGenesisFile().getParent(),
          "--attack=" + attack,
          nodeId);
      command.addAll(faultyIds);
      processes.put(
          nodeId,
          new ProcessBuilder(command)
              .redirectErrorStream(true)
              .redirectOutput(ProcessBuilder.Redirect.appendTo(logFile.toFile()))
              .start());
    }
  }

  /**
   * Returns whether each process is ready, or an honest node ignores it for a message of its
   * attack. An ignored process may never become ready.
   */
  boolean areAllActive() {
    checkRunning();
    return earlierLineCounts.entrySet().stream()
        .allMatch(earlier -> countActivityLines(earlier.getKey()) > earlier.getValue());
  }

  /** Returns whether each process is ignored by an honest node, which drops its objections. */
  boolean areAllIgnored() {
    return earlierIgnoreCounts.entrySet().stream()
        .allMatch(earlier -> countIgnoreLines(earlier.getKey()) > earlier.getValue());
  }

  /** Counts the faulty nodes' windows that an honest node has seen nullified. */
  long countNullifiedWindows() {
    return processes.keySet().stream()
        .mapToLong(
            faultyId ->
                countLines(run.nodeIds.getFirst(), "of leader " + faultyId + " is nullified"))
        .sum();
  }

  private long countActivityLines(String faultyId) {
    return countLines(faultyId, ByzantineNode.READY_TEXT) + countIgnoreLines(faultyId);
  }

  private long countIgnoreLines(String faultyId) {
    return run.nodeIds.stream()
        .mapToLong(nodeId -> countLines(nodeId, "ignoring " + faultyId + " for the rest"))
        .sum();
  }

  private long countLines(String nodeId, String text) {
    Path logFile = run.network.getLogFile(nodeId);
    try {
      return Files.exists(logFile)
          ? Files.readString(logFile, StandardCharsets.ISO_8859_1)
              .lines()
              .filter(line -> line.contains(text))
              .count()
          : 0;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Throws if a process has exited, because its attack then tested nothing. */
  void checkRunning() {
    processes.forEach(
        (nodeId, process) ->
            checkState(process.isAlive(), "the Byzantine process of %s has exited", nodeId));
  }

  private void killProcesses() {
    processes.values().forEach(process -> process.destroyForcibly().onExit().join());
  }

  @Override
  public void close() {
    killProcesses();
    Runtime.getRuntime().removeShutdownHook(killOnExit);
  }
}
