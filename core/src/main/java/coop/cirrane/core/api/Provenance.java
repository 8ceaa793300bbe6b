package coop.cirrane.core.api;

import java.net.URI;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a client has established about an answer. No node sends it.
 *
 * @param height the block after which the answer holds
 * @param unproved the part of the answer that rests on the nodes' reports; null if there is none
 * @param reportedBy the nodes that gave this answer; empty if it is proved
 */
public record Provenance(long height, @Nullable String unproved, List<URI> reportedBy) {
  public Provenance {
    reportedBy = unproved == null ? List.of() : List.copyOf(reportedBy);
  }

  public static Provenance createProved(long height) {
    return new Provenance(height, null, List.of());
  }

  /** Returns whether the answer is authentic and complete at {@link #height}, whoever sent it. */
  public boolean isProved() {
    return unproved == null;
  }

  /** Returns the provenance of two pages together. It names the nodes that gave both. */
  public Provenance combineWith(Provenance other) {
    Provenance reported = isProved() ? other : this;
    return new Provenance(
        Math.max(height, other.height),
        reported.unproved,
        reported.reportedBy.stream()
            .filter(node -> other.isProved() || other.reportedBy.contains(node))
            .toList());
  }
}
