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

  /** One line of the file. {@code step} is empty outside a step. */
  record Event(long timeMs, String step, Kind kind, String text) {}

  enum Kind {
    FAULT,
    NOTE,
    ERROR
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
    addEvent(new Event(System.currentTimeMillis(), step.name(), Kind.FAULT, text));
  }

  void addNote(String stepName, String text) {
    addEvent(new Event(System.currentTimeMillis(), stepName, Kind.NOTE, text));
  }

  void addError(String stepName, String text) {
    addEvent(new Event(System.currentTimeMillis(), stepName, Kind.ERROR, text));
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
