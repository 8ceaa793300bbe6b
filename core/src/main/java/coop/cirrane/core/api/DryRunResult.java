package coop.cirrane.core.api;

import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a node expects of a proposal that it would accept. It is a forecast, and has no proof.
 *
 * @param currentVersion that of the first change's key, as is {@code currentValue}
 * @param supersededReason why an approval would have no effect now; null if it would have one
 * @param keys the key of each change, if there are several
 * @param height the block whose state the forecast uses
 * @param provenance set by the client
 */
public record DryRunResult(
    long epoch,
    long requiredWeight,
    long totalWeight,
    long currentVersion,
    @Nullable String currentValue,
    @Nullable String supersededReason,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable List<Key> keys,
    long height,
    @JsonIgnore @Nullable Provenance provenance) {
  public DryRunResult {
    keys = keys == null ? null : List.copyOf(keys);
  }

  public DryRunResult withProvenance(Provenance newProvenance) {
    return new DryRunResult(
        epoch,
        requiredWeight,
        totalWeight,
        currentVersion,
        currentValue,
        supersededReason,
        keys,
        height,
        newProvenance);
  }

  /** Returns the current version of the key of the change at {@code changeIndex}. */
  public long getVersion(int changeIndex) {
    return keys == null ? currentVersion : keys.get(changeIndex).currentVersion();
  }

  /** Returns the current value of the key of the change at {@code changeIndex}. */
  public @Nullable String getValue(int changeIndex) {
    return keys == null ? currentValue : keys.get(changeIndex).currentValue();
  }

  /**
   * The highest version of a key.
   *
   * @param currentValue null if the key was never set, or if the values of the keys before it reach
   *     {@link ApiLimits#MAX_PAGE_VALUE_BYTES}
   */
  public record Key(String type, String key, long currentVersion, @Nullable String currentValue) {}
}
