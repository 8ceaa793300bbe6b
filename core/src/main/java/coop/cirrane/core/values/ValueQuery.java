package coop.cirrane.core.values;

import static com.google.common.base.Preconditions.checkArgument;

import java.util.Optional;
import java.util.OptionalLong;

/** A question that the map of values answers with a proof. */
public sealed interface ValueQuery {
  int MAX_LIMIT = 1_000;

  /** A page may also end once its values or proposals have this size. */
  int PAGE_BYTES = 256 << 10;

  /** Returns this query without a time that precedes {@code headTimeMs}, which then applies. */
  default ValueQuery dropTimeBefore(long headTimeMs) {
    return switch (this) {
      case Value value when value.timeMs.orElse(headTimeMs) < headTimeMs ->
          new Value(value.key, OptionalLong.empty());
      case Keys keys when keys.timeMs.orElse(headTimeMs) < headTimeMs ->
          new Keys(keys.prefix, keys.from, keys.limit, OptionalLong.empty(), keys.hasSchedules);
      default -> this;
    };
  }

  /**
   * Asks for the value of a key.
   *
   * @param timeMs not before the head's time, which is the default
   */
  record Value(ValueKey key, OptionalLong timeMs) implements ValueQuery {}

  /**
   * Asks for one page of keys with their values.
   *
   * @param prefix a type and the start of its keys; empty for all keys of all types
   * @param from the least key of the page
   * @param timeMs not before the head's time, which is the default
   * @param hasSchedules whether each key also has its versions that start later
   */
  record Keys(
      Optional<ValueKey> prefix,
      Optional<ValueKey> from,
      int limit,
      OptionalLong timeMs,
      boolean hasSchedules)
      implements ValueQuery {
    public Keys(
        Optional<ValueKey> prefix, Optional<ValueKey> from, int limit, OptionalLong timeMs) {
      this(prefix, from, limit, timeMs, false);
    }

    public Keys {
      checkLimit(limit);
      checkArgument(
          from.isEmpty() || hasPrefix(from.get(), prefix), "from must have the type and prefix");
    }

    /** Returns the least key that the page can hold, unless it has no lower bound. */
    public Optional<ValueKey> getLowerBound() {
      return from.or(() -> prefix);
    }

    public boolean matches(ValueKey key) {
      return hasPrefix(key, prefix) && (from.isEmpty() || key.compareTo(from.get()) >= 0);
    }

    private static boolean hasPrefix(ValueKey key, Optional<ValueKey> prefix) {
      return prefix.isEmpty()
          || (key.type().equals(prefix.get().type()) && key.key().startsWith(prefix.get().key()));
    }
  }

  /**
   * Asks for one page of a key's versions, highest first.
   *
   * @param beforeVersion the last version of the previous page
   */
  record History(ValueKey key, OptionalLong beforeVersion, int limit) implements ValueQuery {
    public History {
      checkLimit(limit);
      checkArgument(
          beforeVersion.orElse(2) >= 2, "before_version must be >= 2, got %s", beforeVersion);
    }
  }

  private static void checkLimit(int limit) {
    checkArgument(
        limit >= 1 && limit <= MAX_LIMIT, "limit must be in 1..%s, got %s", MAX_LIMIT, limit);
  }
}
