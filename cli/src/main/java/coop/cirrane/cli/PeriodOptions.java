package coop.cirrane.cli;

import coop.cirrane.core.api.TimeRange;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** A mixin that selects entries by their time. */
public final class PeriodOptions {
  @Option(
      names = "--since",
      paramLabel = "TIME",
      description = "Only entries from this ISO 8601 time on, or from this date in UTC.")
  private @Nullable String startText;

  @Option(
      names = "--until",
      paramLabel = "TIME",
      description = "Only entries before this time, or through this date.")
  private @Nullable String endText;

  public TimeRange toRange() {
    return new TimeRange(
        startText == null ? 0 : Times.parseStartMs("--since", startText),
        endText == null ? Long.MAX_VALUE : Times.parseEndMs("--until", endText));
  }
}
