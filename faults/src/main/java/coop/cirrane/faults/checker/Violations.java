package coop.cirrane.faults.checker;

import com.google.common.collect.ImmutableMap;
import com.google.errorprone.annotations.FormatMethod;
import coop.cirrane.core.json.Json;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Collects the breaches of each promise. Thread-safe. */
public final class Violations {
  private static final int MAX_EXAMPLE_COUNT = 100;

  private final Map<Promise, Long> counts = new EnumMap<>(Promise.class);
  private final List<String> examples = new ArrayList<>();

  /** Adds a violation of {@code promise} unless {@code isKept}. */
  @FormatMethod
  void check(boolean isKept, Promise promise, String format, @Nullable Object... arguments) {
    if (!isKept) {
      synchronized (this) {
        if (counts.merge(promise, 1L, Long::sum) <= MAX_EXAMPLE_COUNT) {
          examples.add(Json.toName(promise) + ": " + String.format(format, arguments));
        }
      }
    }
  }

  /** Returns the number of violations of each broken promise. */
  public synchronized Map<Promise, Long> getCounts() {
    return ImmutableMap.copyOf(counts);
  }

  /** Returns the first few violations of each broken promise. */
  public synchronized List<String> getExamples() {
    return List.copyOf(examples);
  }
}
