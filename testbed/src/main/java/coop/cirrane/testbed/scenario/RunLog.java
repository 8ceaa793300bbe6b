package coop.cirrane.testbed.scenario;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Throwables;
import coop.cirrane.cli.Output;
import coop.cirrane.core.json.Json;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;

/** One host's record of the faults that it caused and the errors that it met. Thread-safe. */
final class RunLog {
  static final String FILE_SUFFIX = ".events.jsonl";

  private final Path file;
  private final Output output;
  private boolean hasErrors;

  /**
   * One line of the file.
   *
   * @param step empty outside a step
   * @param value 0 unless the event is a measurement, whose {@code text} is a node ID
   */
  record Event(long timeMs, String step, Kind kind, String text, long value) {}

  enum Kind {
    FAULT,
    NOTE,
    ERROR,
    /** The milliseconds from the start of a node until it is ready. */
    START_MS,
    /** The same for a node that starts with an empty disk. */
    WIPED_START_MS,
    /** The bytes that a node wrote to its disk during the step. */
    WRITTEN_BYTES
  }

  /** Work whose failure must not stop the rest of the run. */
  interface Task {
    void run() throws Exception;
  }

  RunLog(Path file, Output output) {
    this.file = file;
    this.output = output;
  }

  void addFault(Step step, String text) {
    addEvent(new Event(System.currentTimeMillis(), step.name(), Kind.FAULT, text, 0));
  }

  void addNote(String stepName, String text) {
    addEvent(new Event(System.currentTimeMillis(), stepName, Kind.NOTE, text, 0));
  }

  void addError(String stepName, String text) {
    addEvent(new Event(System.currentTimeMillis(), stepName, Kind.ERROR, text, 0));
  }

  void addMeasurement(Step step, Kind kind, String nodeId, long value) {
    addEvent(new Event(System.currentTimeMillis(), step.name(), kind, nodeId, value));
  }

  private synchronized void addEvent(Event event) {
    hasErrors |= event.kind() == Kind.ERROR;
    output.printProgress(Json.toName(event.kind()) + " " + event.step() + ": " + event.text());
    try {
      Files.writeString(
          file,
          new String(Json.toBytes(event), UTF_8) + "\n",
          StandardOpenOption.CREATE,
          StandardOpenOption.APPEND);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Starts {@code task} on a thread of its own, and records its failure. */
  Thread startTask(String stepName, Task task) {
    return Thread.ofPlatform()
        .name("scenario-" + stepName)
        .start(
            () -> {
              try {
                task.run();
              } catch (Exception e) {
                addError(stepName, Throwables.getRootCause(e).toString());
              }
            });
  }

  static void joinAll(List<Thread> threads) throws InterruptedException {
    for (Thread thread : threads) {
      thread.join();
    }
  }

  synchronized boolean hasErrors() {
    return hasErrors;
  }
}
