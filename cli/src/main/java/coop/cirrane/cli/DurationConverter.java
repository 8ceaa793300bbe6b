package coop.cirrane.cli;

import java.time.Duration;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import picocli.CommandLine.TypeConversionException;

/** Parses the value of every {@link Duration} option. */
public final class DurationConverter {
  private static final Pattern DURATION = Pattern.compile("([0-9]{1,9})(ms|s|m|h|d)");
  private static final Duration MAX_DURATION = Duration.ofDays(36_500);

  private DurationConverter() {}

  public static Duration parseDuration(String text) {
    Matcher matcher = DURATION.matcher(text);
    if (!matcher.matches()) {
      throw new TypeConversionException(
          "expected an integer and a unit (ms, s, m, h or d) such as 30s, got '" + text + "'");
    }
    long amount = Long.parseLong(matcher.group(1));
    Duration duration =
        switch (matcher.group(2)) {
          case "ms" -> Duration.ofMillis(amount);
          case "s" -> Duration.ofSeconds(amount);
          case "m" -> Duration.ofMinutes(amount);
          case "h" -> Duration.ofHours(amount);
          default -> Duration.ofDays(amount);
        };
    if (duration.compareTo(MAX_DURATION) > 0) {
      throw new TypeConversionException(
          "expected at most " + MAX_DURATION.toDays() + "d, got '" + text + "'");
    }
    return duration;
  }
}
