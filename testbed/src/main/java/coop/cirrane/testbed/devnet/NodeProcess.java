package coop.cirrane.testbed.devnet;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Optional;

/**
 * A Linux process. The start time distinguishes it from a later process with the same ID.
 *
 * @param startTicks the field {@code starttime} of {@code /proc/PID/stat}
 */
public record NodeProcess(long pid, long startTicks) {
  // Indexes among the fields of /proc/PID/stat that follow the command name.
  private static final int STATE_INDEX = 0;
  private static final int THREAD_COUNT_INDEX = 17;
  private static final int START_TIME_INDEX = 19;

  enum State {
    RUNNING,
    PAUSED,
    STOPPED
  }

  public enum Signal {
    TERM,
    KILL,
    STOP,
    CONT
  }

  /** Returns empty if the process has exited. */
  static Optional<NodeProcess> find(long pid) {
    return readStatFields(pid)
        .map(fields -> new NodeProcess(pid, Long.parseLong(fields[START_TIME_INDEX])));
  }

  State getState() {
    return readStatFields(pid)
        .filter(fields -> Long.parseLong(fields[START_TIME_INDEX]) == startTicks)
        .map(
            fields ->
                switch (fields[STATE_INDEX]) {
                  // A zombie's other threads hold its ports and file locks until they have exited
                  // too.
                  case "Z", "X" ->
                      Integer.parseInt(fields[THREAD_COUNT_INDEX]) > 1
                          ? State.RUNNING
                          : State.STOPPED;
                  case "T" -> State.PAUSED;
                  default -> State.RUNNING;
                })
        .orElse(State.STOPPED);
  }

  /** Signals all processes with one command, so that they get it at nearly the same time. */
  static void sendSignal(Signal signal, Collection<NodeProcess> processes)
      throws IOException, InterruptedException {
    if (processes.isEmpty()) {
      return;
    }
    List<String> command =
        new ArrayList<>(List.of("sh", "-c", "kill -s \"$0\" \"$@\"", signal.name()));
    processes.forEach(process -> command.add(Long.toString(process.pid())));
    Process kill = new ProcessBuilder(command).redirectErrorStream(true).start();
    String message = new String(kill.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    // The command also fails if a process has exited meanwhile, which is not an error.
    if (kill.waitFor() != 0
        && processes.stream().noneMatch(process -> process.getState() == State.STOPPED)) {
      throw new IOException("sending SIG" + signal + " failed: " + message.strip());
    }
  }

  private static Optional<String[]> readStatFields(long pid) {
    try {
      String stat = Files.readString(Path.of("/proc", Long.toString(pid), "stat"));
      return Optional.of(stat.substring(stat.lastIndexOf(')') + 2).split(" "));
    } catch (IOException e) {
      return Optional.empty();
    }
  }
}
