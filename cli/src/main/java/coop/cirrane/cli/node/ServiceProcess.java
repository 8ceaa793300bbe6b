package coop.cirrane.cli.node;

import com.google.common.util.concurrent.Uninterruptibles;
import coop.cirrane.cli.CommandException;
import coop.cirrane.cli.ExitCode;
import coop.cirrane.core.epoch.UnsupportedRulesException;
import coop.cirrane.node.runtime.LogQueue;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.slf4j.LoggerFactory;

/** The life cycle of a process that runs one service. */
public final class ServiceProcess {
  /**
   * A stalled disk must not keep the process alive. Exiting without a close is safe, like a crash.
   */
  private static final Duration CLOSE_TIMEOUT = Duration.ofSeconds(10);

  private volatile Runnable closeService = () -> {};

  /** Must precede the start of the service, whose threads must never wait for the log's reader. */
  public ServiceProcess() {
    LogQueue logQueue = LogQueue.install();
    Runtime.getRuntime()
        .addShutdownHook(
            new Thread(
                () -> {
                  closeWithTimeout(closeService);
                  logQueue.stop();
                }));
  }

  /** Waits for a signal or a failure. The service is closed when the JVM exits. */
  public int runUntilStopped(CompletableFuture<Void> termination, Runnable close) {
    Thread.setDefaultUncaughtExceptionHandler(
        (thread, failure) -> {
          LoggerFactory.getLogger(ServiceProcess.class)
              .error("thread {} failed", thread.getName(), failure);
          termination.completeExceptionally(failure);
        });
    closeService = close;
    try {
      termination.join();
      return ExitCode.SUCCESS;
    } catch (CompletionException e) {
      // A restart cannot help, and the systemd units restart after every other code.
      int exitCode =
          e.getCause() instanceof UnsupportedRulesException
              ? ExitCode.BAD_INPUT
              : ExitCode.UNAVAILABLE;
      throw new CommandException(exitCode, "stopped: " + e.getMessage(), e);
    }
  }

  private static void closeWithTimeout(Runnable close) {
    Uninterruptibles.joinUninterruptibly(
        Thread.ofPlatform().name("shutdown").start(close), CLOSE_TIMEOUT);
  }
}
