package coop.cirrane.core.values;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Utf8;
import coop.cirrane.core.Limits;
import coop.cirrane.core.codec.Digest;
import java.util.List;
import java.util.Optional;

/**
 * The leaf of one key, with what the query needs of its values.
 *
 * @param hasUnknownVersions whether versions that the map lacks may be in force before its first
 * @param earlierCount the number of versions that the map holds below {@code latest}
 * @param earlierRoot the RFC 9162 root of their {@link ValuePeriod periods}; zero if there are none
 * @param value that of {@code latest}
 * @param scheduled the first earlier versions that start later, if the query asks for schedules
 */
public record KeyLeaf(
    ValueKey key,
    ValueVersion latest,
    boolean hasUnknownVersions,
    int earlierCount,
    Digest earlierRoot,
    Optional<String> value,
    Optional<Earlier> earlier,
    List<Earlier> scheduled) {
  public static final int MAX_SCHEDULED_COUNT = 99;

  /** What a scheduled version adds to the size of a page, beside its value. */
  private static final int SCHEDULED_OVERHEAD_BYTES = 1_024;

  public KeyLeaf {
    scheduled = List.copyOf(scheduled);
    checkArgument(
        earlierCount >= 0 && (earlierCount == 0) == earlierRoot.isZero(),
        "earlier_root must be present exactly if earlier_count is positive, got %s",
        earlierCount);
    checkLength(value);
  }

  /** The period that is in force, or else the first one, with its inclusion path. */
  public record Earlier(int index, ValuePeriod period, List<Digest> path, Optional<String> value) {
    public Earlier {
      path = List.copyOf(path);
      checkLength(value);
    }
  }

  private static void checkLength(Optional<String> value) {
    checkArgument(
        Utf8.encodedLength(value.orElse("")) <= Limits.MAX_VALUE_BYTES,
        "value must have at most %s bytes",
        Limits.MAX_VALUE_BYTES);
  }

  Digest computeHash(ValueHashes hasher) {
    return hasher.hashLeaf(key.toBytes(), latest, hasUnknownVersions, earlierCount, earlierRoot);
  }

  /** Returns the size of the values, which bounds a page. */
  public int countValueBytes() {
    return Utf8.encodedLength(value.orElse(""))
        + Utf8.encodedLength(earlier.flatMap(Earlier::value).orElse(""))
        + scheduled.stream()
            .mapToInt(item -> SCHEDULED_OVERHEAD_BYTES + Utf8.encodedLength(item.value.orElse("")))
            .sum();
  }
}
