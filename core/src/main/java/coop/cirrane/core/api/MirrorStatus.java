package coop.cirrane.core.api;

import com.fasterxml.jackson.annotation.JsonIgnore;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A mirror's report on its sources.
 *
 * @param isCurrent whether a node has recently confirmed a source as current, and the mirror holds
 *     the heads that its sources showed
 * @param headTimeMs the time of the mirror's verified head, or 0
 * @param confirmationAgeMs the age of that confirmation, which can have passed through other
 *     mirrors; null unless {@code isCurrent}. Only {@code /v1/health} sends it.
 */
public record MirrorStatus(
    boolean isCurrent,
    long ledgerSize,
    long headTimeMs,
    @JsonIgnore @Nullable Long confirmationAgeMs,
    List<Source> sources) {
  /**
   * @param height that of the highest valid head that it has shown
   * @param isActive whether the mirror asks it for blocks
   * @param fault why its last answer was missing or invalid, or null
   */
  public record Source(String url, long height, boolean isActive, @Nullable String fault) {}
}
