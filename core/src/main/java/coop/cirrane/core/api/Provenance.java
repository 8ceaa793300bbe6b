package coop.cirrane.core.api;

import coop.cirrane.core.block.BlockHeader;
import java.net.URI;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a client has established about an answer. No node sends it.
 *
 * @param height the block after which the answer holds
 * @param headTimeMs the time of the verified head that bounds the answer's age
 * @param unproved the part of the answer that rests on the nodes' reports; null if there is none
 * @param reportedBy the nodes that gave this answer; empty if it is proved
 */
public record Provenance(
    long height, long headTimeMs, @Nullable String unproved, List<URI> reportedBy) {
  public Provenance {
    reportedBy = unproved == null ? List.of() : List.copyOf(reportedBy);
  }

  public Provenance(BlockHeader head, @Nullable String unproved, List<URI> reportedBy) {
    this(head.height(), head.timestampMs(), unproved, reportedBy);
  }

  public static Provenance createProved(BlockHeader head) {
    return new Provenance(head, null, List.of());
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
        Math.max(headTimeMs, other.headTimeMs),
        reported.unproved,
        reported.reportedBy.stream()
            .filter(node -> other.isProved() || other.reportedBy.contains(node))
            .toList());
  }
}
