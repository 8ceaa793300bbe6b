package coop.cirrane.core.api;

import com.fasterxml.jackson.annotation.JsonInclude;
import coop.cirrane.core.proposal.ValueSchedule;
import java.util.List;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * The versions of a key that are still to come into force, earliest first. It has no proof.
 *
 * @param isComplete false if versions before the last one may be missing, because of {@link
 *     #MAX_VERSION_COUNT} or because the node lacks their entries
 * @param inForceVersion the version in force at the time of this schedule, or 0; null if unknown
 */
public record KeySchedule(
    List<Version> versions,
    boolean isComplete,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Long inForceVersion) {
  public static final int MAX_VERSION_COUNT = 100;
  public static final KeySchedule EMPTY = new KeySchedule(List.of(), true);

  /** Names a key in a request. */
  public record Key(String type, String key) {}

  /** A version with an effective time that is still to come. */
  public record Version(String value, long version, long ledgerIndex, long effectiveMs) {}

  /** The schedules of the first keys of a request, in order: at least one, and maybe not all. */
  public record Page(List<KeySchedule> schedules) {}

  public KeySchedule(List<Version> versions, boolean isComplete) {
    this(versions, isComplete, null);
  }

  public KeySchedule withoutInForceVersion() {
    return new KeySchedule(versions, isComplete);
  }

  /** Returns the versions that a proposal which passes now would keep from ever being in force. */
  public KeySchedule selectCancelled(OptionalLong effectiveMs) {
    List<Version> cancelled =
        versions.stream()
            .filter(
                version -> ValueSchedule.isCancelled(version.effectiveMs, effectiveMs.orElse(0)))
            .toList();
    return cancelled.isEmpty() ? EMPTY : new KeySchedule(cancelled, isComplete);
  }
}
