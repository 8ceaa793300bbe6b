package coop.cirrane.cli;

import static com.google.common.base.Preconditions.checkArgument;

import coop.cirrane.core.Limits;
import java.time.DateTimeException;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.OffsetDateTime;
import java.time.ZoneOffset;
import java.util.OptionalLong;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Parses and formats the times of options, cells and results. A date is a day in UTC. */
public final class Times {
  private static final Pattern DATE = Pattern.compile("[0-9]{4}-[0-9]{2}-[0-9]{2}");

  private Times() {}

  /** Returns the instant, or the start of the date. */
  public static long parseStartMs(String parameterName, String text) {
    try {
      Instant instant =
          DATE.matcher(text).matches()
              ? LocalDate.parse(text).atStartOfDay(ZoneOffset.UTC).toInstant()
              : OffsetDateTime.parse(text.replaceFirst(" ", "T")).toInstant();
      checkArgument(
          !instant.isBefore(Instant.EPOCH)
              && instant.getEpochSecond() <= Limits.MAX_EFFECTIVE_TIME_MS / 1_000,
          "%s must be in the years 1970 to 9999, got \"%s\"",
          parameterName,
          text);
      return instant.toEpochMilli();
    } catch (DateTimeException e) {
      throw new IllegalArgumentException(
          "%s must be a date such as 2027-04-01, or a time with its offset such as 2027-04-01T00:00:00Z or 2027-04-01T00:00+02:00, got \"%s\""
              .formatted(parameterName, text),
          e);
    }
  }

  /** Returns the exclusive end of a period: the instant, or the end of the date. */
  public static long parseEndMs(String parameterName, String text) {
    return parseStartMs(parameterName, text)
        + (DATE.matcher(text).matches() ? Duration.ofDays(1).toMillis() : 0);
  }

  public static String formatTime(long timeMs) {
    return Instant.ofEpochMilli(timeMs).toString();
  }

  public static @Nullable String formatTime(OptionalLong timeMs) {
    return timeMs.isPresent() ? formatTime(timeMs.getAsLong()) : null;
  }
}
