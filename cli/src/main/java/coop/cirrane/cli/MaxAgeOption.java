package coop.cirrane.cli;

import static com.google.common.base.Preconditions.checkArgument;

import coop.cirrane.client.Freshness;
import java.time.Duration;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** A mixin that bounds the age of the head at which a command reads the present. */
public final class MaxAgeOption {
  @Option(
      names = "--max-age",
      paramLabel = "DURATION",
      description = "Refuse a head that is older, or that far in the future (default: 30s).")
  private @Nullable Duration maxAge;

  /** With {@code allowsStale}, only an explicit --max-age bounds a head's age. */
  public Freshness getFreshness(boolean allowsStale) {
    checkArgument(maxAge == null || maxAge.isPositive(), "--max-age must be > 0");
    return allowsStale
        ? new Freshness(Optional.ofNullable(maxAge), true)
        : Freshness.withMaxAge(Objects.requireNonNullElse(maxAge, Freshness.DEFAULT_MAX_AGE));
  }
}
