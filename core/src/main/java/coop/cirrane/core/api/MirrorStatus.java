package coop.cirrane.core.api;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A mirror's report on its sources.
 *
 * @param isCurrent whether a source reports that it is current, and the mirror holds the heads that
 *     its sources showed
 * @param headTimeMs the time of the mirror's verified head, or 0
 */
public record MirrorStatus(
    boolean isCurrent, long ledgerSize, long headTimeMs, List<Source> sources) {
  /**
   * @param height that of the highest valid head that it has shown
   * @param isActive whether the mirror asks it for blocks
   * @param fault why its last answer was missing or invalid, or null
   */
  public record Source(String url, long height, boolean isActive, @Nullable String fault) {}
}
