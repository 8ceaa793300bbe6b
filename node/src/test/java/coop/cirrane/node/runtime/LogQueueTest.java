package coop.cirrane.node.runtime;

import static coop.cirrane.node.TestSupport.waitUntil;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTimeoutPreemptively;

import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.core.AppenderBase;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.slf4j.LoggerFactory;

class LogQueueTest {
  @Test
  void dropsAndCountsLinesWhileTheReaderIsStalled() {
    List<String> lines = new CopyOnWriteArrayList<>();
    var readerResumed = new CompletableFuture<Void>();
    var output =
        new AppenderBase<ILoggingEvent>() {
          @Override
          protected void append(ILoggingEvent event) {
            lines.add(event.getFormattedMessage());
            readerResumed.join();
          }
        };
    output.start();
    Logger logger = (Logger) LoggerFactory.getLogger(LogQueueTest.class);
    logger.setAdditive(false);
    logger.addAppender(output);
    LogQueue queue = new LogQueue(logger);
    try {
      assertTimeoutPreemptively(
          Duration.ofSeconds(90),
          () -> {
            logger.error("first");
            waitUntil("the reader stalls", () -> !lines.isEmpty());
            IntStream.range(0, LogQueue.CAPACITY + 9).forEach(index -> logger.error("{}", index));
          });
      readerResumed.complete(null);
      waitUntil("the queue is written", () -> lines.size() == LogQueue.CAPACITY);
      logger.error("last");
      waitUntil("the last line is written", () -> lines.contains("last"));
      assertEquals(
          List.of("4094", "dropped 10 log lines, because stderr was not read", "last"),
          lines.subList(LogQueue.CAPACITY - 1, lines.size()));
    } finally {
      readerResumed.complete(null);
      queue.stop();
    }
  }
}
