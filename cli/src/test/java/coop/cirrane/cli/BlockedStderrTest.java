package coop.cirrane.cli;

import static coop.cirrane.node.TestSupport.waitUntil;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import java.util.concurrent.FutureTask;
import java.util.concurrent.locks.ReentrantLock;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BlockedStderrTest {
  /** The test holds it while the pipe is full. */
  private final ReentrantLock pipeLock = new ReentrantLock();

  private final StringWriter stderr =
      new StringWriter() {
        @Override
        public void flush() {
          pipeLock.lock();
          try {
            super.flush();
          } finally {
            pipeLock.unlock();
          }
        }
      };

  @ParameterizedTest(name = "isPipeFull={0}")
  @ValueSource(booleans = {false, true})
  void aFailedNodeExitsEvenIfStderrIsNotRead(boolean isPipeFull, @TempDir Path directory)
      throws Exception {
    String configFile = directory.resolve("missing.json").toString();
    FutureTask<Integer> exitCode =
        new FutureTask<>(
            () ->
                Main.execute(
                    new PrintWriter(new StringWriter()),
                    new PrintWriter(stderr, true),
                    "node",
                    "--config",
                    configFile));
    Thread mainThread = new Thread(exitCode);
    if (isPipeFull) {
      pipeLock.lock();
    }
    try {
      mainThread.start();
      waitUntil(
          "the command ends or blocks",
          () -> exitCode.isDone() || pipeLock.hasQueuedThread(mainThread));
      assertTrue(exitCode.isDone());
    } finally {
      if (isPipeFull) {
        pipeLock.unlock();
      }
    }
    assertEquals(ExitCode.BAD_INPUT, exitCode.get());
    assertTrue(stderr.toString().contains(configFile), stderr.toString());
  }
}
