package coop.cirrane.cli;

import static com.google.common.base.Preconditions.checkArgument;

import coop.cirrane.core.Limits;
import java.time.DateTimeException;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.OffsetDateTime;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.time.format.ResolverStyle;
import java.util.Locale;
import java.util.OptionalLong;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Parses and formats the times of options, cells and results. A date is a day in UTC. */
public final class Times {
  /**
   * Only forms that no locale reads differently: a month's name or the year first, in four digits.
   */
  private static final DateTimeFormatter DATE =
      new DateTimeFormatterBuilder()
          .parseCaseInsensitive()
          .appendPattern(
              "[uuuu-MM-dd][uuuu/M/d][uuuu.M.d][[EEEE, ][EEE, ][d[.] MMMM uuuu][d[.] MMM uuuu][MMMM d[,] uuuu][MMM d[,] uuuu]][d-MMM-uuuu]")
          .toFormatter(Locale.US)
          .withResolverStyle(ResolverStyle.STRICT);

  private static final DateTimeFormatter TIME =
      new DateTimeFormatterBuilder()
          .parseCaseInsensitive()
          .append(DateTimeFormatter.ISO_LOCAL_DATE_TIME)
          .appendPattern("[ ][XXXXX][XXXX][X]")
          .toFormatter(Locale.US)
          .withResolverStyle(ResolverStyle.STRICT);

  private static final Pattern NUMBER = Pattern.compile("[0-9]+([.,][0-9]+)?");

  private Times() {}

  /** Returns the instant, or the start of the date. */
  public static long parseStartMs(String parameterName, String text) {
    checkArgument(
        !NUMBER.matcher(text).matches(),
        "%s \"%s\" is a number, such as a spreadsheet's serial date or the end of an unquoted 0,15; write a date such as 2027-04-01",
        parameterName,
        text);
    try {
      Instant instant =
          isDate(text)
              ? LocalDate.parse(text, DATE).atStartOfDay(ZoneOffset.UTC).toInstant()
              : OffsetDateTime.parse(text.replaceFirst(" ", "T").replaceFirst(" ?UTC$", "Z"), TIME)
                  .toInstant();
      checkArgument(
          !instant.isBefore(Instant.EPOCH)
              && instant.getEpochSecond() <= Limits.MAX_EFFECTIVE_TIME_MS / 1_000,
          "%s must be in the years 1970 to 9999, got \"%s\"",
          parameterName,
          text);
      return instant.toEpochMilli();
    } catch (DateTimeException e) {
      throw new IllegalArgumentException(
          "%s must be a date such as 2027-04-01 or 1 April 2027, or a time with its offset such as 2027-04-01T00:00:00Z or 2027-04-01T00:00+02:00, got \"%s\""
              .formatted(parameterName, text),
          e);
    }
  }

  /** Returns the exclusive end of a period: the instant, or the end of the date. */
  public static long parseEndMs(String parameterName, String text) {
    return parseStartMs(parameterName, text) + (isDate(text) ? Duration.ofDays(1).toMillis() : 0);
  }

  private static boolean isDate(String text) {
    return !text.contains(":");
  }

  public static String formatTime(long timeMs) {
    return Instant.ofEpochMilli(timeMs).toString();
  }

  public static @Nullable String formatTime(OptionalLong timeMs) {
    return timeMs.isPresent() ? formatTime(timeMs.getAsLong()) : null;
  }
}
