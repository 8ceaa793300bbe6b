package coop.cirrane.core.reads;

import coop.cirrane.core.values.ValueAnswer;
import coop.cirrane.core.values.ValueKey;
import java.time.Instant;
import java.util.Optional;

/**
 * Which version of a key is in force at {@code timeMs}.
 *
 * @param value present if {@code status} is {@link Status#IN_FORCE} or {@link Status#OVERRIDDEN}
 * @param decision what set {@code value}; absent if it was not asked for, or if the node has pruned
 *     it
 */
public record ValueResult(
    ValueKey key,
    long timeMs,
    Status status,
    Optional<ValueAnswer.VersionedValue> value,
    Optional<ValueAnswer.PassedVersion> decision) {
  /** Whether the key has a value in force, or why it has none. */
  public enum Status {
    IN_FORCE,
    /** No proposal has set the key. */
    ABSENT,
    /** Each version starts later. */
    NOT_YET_IN_FORCE,
    /** A decision under another key has changed or removed the setting of a governance key. */
    OVERRIDDEN
  }

  /** Returns why no value is in force, unless one is. */
  public Optional<String> explainAbsence() {
    String name = "%s key \"%s\"".formatted(key.type(), key.key());
    Instant time = Instant.ofEpochMilli(timeMs);
    return switch (status) {
      case IN_FORCE -> Optional.empty();
      case ABSENT ->
          Optional.of(
              "no passed %s proposal has set the key \"%s\"".formatted(key.type(), key.key()));
      case NOT_YET_IN_FORCE ->
          Optional.of(
              "no version of the %s is in force at %s; its history lists the later ones"
                  .formatted(name, time));
      case OVERRIDDEN ->
          Optional.of(
              "version %d of the %s is not in force at %s, because a decision under another key has changed or removed that setting"
                  .formatted(value.orElseThrow().version().version(), name, time));
    };
  }
}
