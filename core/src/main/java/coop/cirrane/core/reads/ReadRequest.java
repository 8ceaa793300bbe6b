package coop.cirrane.core.reads;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import coop.cirrane.core.values.ValueKey;
import coop.cirrane.core.values.ValueQuery;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * What a saved read answers: a value, all keys with a prefix, or a whole history.
 *
 * @param type null for the keys of all types
 * @param key for {@link Kind#KEYS}, the prefix
 * @param atMs the time of a value; null for the present
 * @param minTimeMs the present, if that is later than the head's time
 */
public record ReadRequest(
    Kind kind, @Nullable String type, String key, @Nullable Long atMs, @Nullable Long minTimeMs) {
  /** The command that makes the request. */
  public enum Kind {
    VALUE,
    KEYS,
    HISTORY
  }

  public ReadRequest {
    checkArgument(
        kind != null && key != null && (type != null || kind == Kind.KEYS),
        "kind, type or key is missing");
    checkArgument(atMs == null || kind == Kind.VALUE, "only a value has at_ms");
  }

  /** Returns the request that a proof of {@code query} answers if it is the only page. */
  static ReadRequest fromQuery(ValueQuery query) {
    return switch (query) {
      case ValueQuery.Value(ValueKey key, OptionalLong timeMs) ->
          new ReadRequest(Kind.VALUE, key.type(), key.key(), toNullable(timeMs), null);
      case ValueQuery.Keys keys ->
          new ReadRequest(
              Kind.KEYS,
              keys.prefix().map(ValueKey::type).orElse(null),
              keys.prefix().map(ValueKey::key).orElse(""),
              null,
              toNullable(keys.timeMs()));
      case ValueQuery.History history ->
          new ReadRequest(Kind.HISTORY, history.key().type(), history.key().key(), null, null);
    };
  }

  public static @Nullable Long toNullable(OptionalLong number) {
    return number.isPresent() ? number.getAsLong() : null;
  }

  public static OptionalLong toOptional(@Nullable Long number) {
    return number == null ? OptionalLong.empty() : OptionalLong.of(number);
  }

  public ValueKey toValueKey() {
    return new ValueKey(requireNonNull(type), key);
  }
}
