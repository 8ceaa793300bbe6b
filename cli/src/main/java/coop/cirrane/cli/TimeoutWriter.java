package coop.cirrane.cli;

import com.google.common.util.concurrent.Uninterruptibles;
import java.io.PrintWriter;
import java.io.Writer;
import java.time.Duration;

/**
 * The stderr or stdout of a service, whose exit must not wait for a reader of a full pipe. Once a
 * write has timed out, it discards the following ones.
 */
final class TimeoutWriter extends Writer {
  private static final Duration WRITE_TIMEOUT = Duration.ofSeconds(2);

  private final PrintWriter target;
  private boolean isBlocked;

  private TimeoutWriter(PrintWriter target) {
    this.target = target;
  }

  static PrintWriter wrapWriter(PrintWriter target) {
    return new PrintWriter(new TimeoutWriter(target), true);
  }

  @Override
  public void write(char[] characters, int offset, int length) {
    String text = new String(characters, offset, length);
    runWithTimeout(() -> target.write(text));
  }

  @Override
  public void flush() {
    runWithTimeout(target::flush);
  }

  @Override
  public void close() {
    flush();
  }

  private synchronized void runWithTimeout(Runnable write) {
    if (!isBlocked) {
      Thread thread = Thread.ofPlatform().name("exit-message").daemon().start(write);
      Uninterruptibles.joinUninterruptibly(thread, WRITE_TIMEOUT);
      isBlocked = thread.isAlive();
    }
  }
}
