package coop.cirrane.node.runtime;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.LoggerContext;
import ch.qos.logback.classic.spi.Configurator;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.classic.spi.ThrowableProxyUtil;
import ch.qos.logback.core.ConsoleAppender;
import ch.qos.logback.core.LayoutBase;
import ch.qos.logback.core.encoder.LayoutWrappingEncoder;
import ch.qos.logback.core.spi.ContextAwareBase;
import com.fasterxml.jackson.databind.node.ObjectNode;
import coop.cirrane.core.json.InvisibleCharacters;
import coop.cirrane.core.json.Json;
import java.nio.charset.StandardCharsets;
import org.slf4j.Logger;

/** Writes logs to stderr as one JSON object per line, at the level in CIRRANE_LOG_LEVEL. */
public final class LogConfigurator extends ContextAwareBase implements Configurator {
  @Override
  public ExecutionStatus configure(LoggerContext loggerContext) {
    LayoutWrappingEncoder<ILoggingEvent> encoder = new LayoutWrappingEncoder<>();
    encoder.setContext(loggerContext);
    encoder.setCharset(StandardCharsets.UTF_8);
    encoder.setLayout(
        new LayoutBase<>() {
          @Override
          public String doLayout(ILoggingEvent event) {
            return formatEvent(event);
          }
        });
    encoder.start();
    ConsoleAppender<ILoggingEvent> appender = new ConsoleAppender<>();
    appender.setContext(loggerContext);
    appender.setTarget("System.err");
    appender.setEncoder(encoder);
    appender.start();
    var root = loggerContext.getLogger(Logger.ROOT_LOGGER_NAME);
    root.addAppender(appender);
    root.setLevel(Level.WARN);
    // Netty warns on a host without a MAC address, which it needs only to label channels.
    loggerContext.getLogger("io.netty.util.internal.MacAddressUtil").setLevel(Level.ERROR);
    loggerContext
        .getLogger("coop.cirrane")
        .setLevel(Level.toLevel(System.getenv("CIRRANE_LOG_LEVEL"), Level.INFO));
    return ExecutionStatus.DO_NOT_INVOKE_NEXT_IF_ANY;
  }

  private static String formatEvent(ILoggingEvent event) {
    String loggerName = event.getLoggerName();
    ObjectNode line =
        Json.MAPPER
            .createObjectNode()
            .put(
                "time",
                event.getInstant().truncatedTo(java.time.temporal.ChronoUnit.MILLIS).toString())
            .put("level", event.getLevel().toString())
            .put("logger", loggerName.substring(loggerName.lastIndexOf('.') + 1))
            .put("thread", event.getThreadName())
            .put("message", event.getFormattedMessage());
    if (event.getThrowableProxy() != null) {
      line.put("exception", ThrowableProxyUtil.asString(event.getThrowableProxy()));
    }
    return InvisibleCharacters.escapeText(line.toString()) + "\n";
  }
}
