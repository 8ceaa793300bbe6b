package coop.cirrane.node.runtime;

import ch.qos.logback.classic.AsyncAppender;
import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.classic.spi.LoggingEvent;
import com.google.common.collect.ImmutableList;
import org.slf4j.LoggerFactory;

/**
 * Keeps a stalled reader of the log from blocking the threads that log. Lines beyond the capacity
 * are dropped, and a later line gives their count.
 */
public final class LogQueue extends AsyncAppender {
  static final int CAPACITY = 4_096;
  private static final int FLUSH_TIMEOUT_MS = 1_000;

  private final Logger logger;
  private long droppedLineCount;

  /** Puts the queue in front of the appenders of {@code logger}. {@link #stop} flushes it. */
  LogQueue(Logger logger) {
    this.logger = logger;
    setContext(logger.getLoggerContext());
    setName("log");
    setQueueSize(CAPACITY);
    setDiscardingThreshold(0);
    setNeverBlock(true);
    setMaxFlushTime(FLUSH_TIMEOUT_MS);
    var appenders = ImmutableList.copyOf(logger.iteratorForAppenders());
    appenders.forEach(this::addAppender);
    start();
    logger.addAppender(this);
    appenders.forEach(logger::detachAppender);
  }

  /** Queues the lines of all loggers from now on. */
  public static LogQueue install() {
    return new LogQueue((Logger) LoggerFactory.getLogger(Logger.ROOT_LOGGER_NAME));
  }

  @Override
  protected synchronized void append(ILoggingEvent event) {
    if (getRemainingCapacity() < 2) {
      droppedLineCount++;
      return;
    }
    if (droppedLineCount > 0) {
      String message = "dropped " + droppedLineCount + " log lines, because stderr was not read";
      super.append(new LoggingEvent(Logger.FQCN, logger, Level.WARN, message, null, null));
      droppedLineCount = 0;
    }
    super.append(event);
  }
}
