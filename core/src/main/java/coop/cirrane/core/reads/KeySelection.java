package coop.cirrane.core.reads;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Splitter;
import coop.cirrane.core.api.KeyList;
import coop.cirrane.core.values.ValueKey;
import coop.cirrane.core.values.ValueQuery;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * The keys that start with {@code prefix}, from a cursor on.
 *
 * @param type null for all types
 * @param from the least key; empty for the start of the list
 */
public record KeySelection(@Nullable String type, String prefix, Optional<ValueKey> from) {
  public KeySelection {
    var _ = new ValueKey(type == null ? "any" : type, prefix); // Checks both.
  }

  /** {@code cursor} is a next cursor of a {@link KeyList}, or null for the start. */
  public static KeySelection parse(@Nullable String type, String prefix, @Nullable String cursor) {
    if (cursor == null || cursor.equals(KeyList.CURSOR_SEPARATOR)) {
      return new KeySelection(type, prefix, Optional.empty());
    }
    List<String> parts = Splitter.on(KeyList.CURSOR_SEPARATOR).limit(2).splitToList(cursor);
    checkArgument(
        parts.size() == 2,
        "from must be the cursor that a list of keys ends with, got \"%s\"",
        cursor);
    return new KeySelection(
        type, prefix, Optional.of(new ValueKey(parts.getFirst(), parts.getLast())));
  }

  public static String formatCursor(ValueKey key) {
    return key.type() + KeyList.CURSOR_SEPARATOR + key.key();
  }

  /**
   * Returns the query that a list starts with. Its head names the types for {@link #listRanges}.
   */
  public ValueQuery.Keys createFirstQuery(int limit, OptionalLong timeMs) {
    return listRanges(List.of()).stream()
        .findFirst()
        .map(range -> range.createQuery(range.from, limit, timeMs))
        .orElse(new ValueQuery.Keys(Optional.empty(), Optional.empty(), 1, timeMs));
  }

  /** Adjacent keys of the map. */
  record Range(Optional<ValueKey> prefix, Optional<ValueKey> from) {
    ValueQuery.Keys createQuery(Optional<ValueKey> pageStart, int limit, OptionalLong timeMs) {
      return new ValueQuery.Keys(
          prefix, pageStart, Math.clamp(limit, 1, ValueQuery.MAX_LIMIT), timeMs, true);
    }
  }

  /** Only a prefix without a type needs {@code allTypes}. */
  List<Range> listRanges(List<String> allTypes) {
    if (type == null && prefix.isEmpty()) {
      return List.of(new Range(Optional.empty(), from));
    }
    List<Range> ranges = new ArrayList<>();
    for (String name : type == null ? allTypes.stream().sorted().toList() : List.of(type)) {
      ValueKey start = new ValueKey(name, prefix);
      if (from.isEmpty() || from.get().compareTo(start) <= 0) {
        ranges.add(new Range(Optional.of(start), Optional.empty()));
      } else if (from.get().type().equals(name) && from.get().key().startsWith(prefix)) {
        ranges.add(new Range(Optional.of(start), from));
      }
    }
    return ranges;
  }
}
