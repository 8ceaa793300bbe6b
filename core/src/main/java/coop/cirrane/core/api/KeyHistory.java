package coop.cirrane.core.api;

import coop.cirrane.core.codec.Digest;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One page of the versions of a key, highest first, after a read barrier. It has no proof.
 *
 * @param nextIndex the {@code before} of the next page; null at the end
 */
public record KeyHistory(List<Version> versions, @Nullable Long nextIndex) {
  /** The state of a version at the time of the request. */
  public enum Status {
    SCHEDULED,
    IN_FORCE,
    REPLACED,
    /** It is in force at no time, because a higher version has the same or an earlier time. */
    CANCELLED
  }

  /**
   * One version.
   *
   * @param startMs its effective time, or else the time of its entry
   * @param endMs the earliest start of a higher version; null for the highest one
   */
  public record Version(
      long version,
      long ledgerIndex,
      Status status,
      long startMs,
      @Nullable Long endMs,
      Digest proposalId,
      String memberId,
      String value,
      String rationale) {
    public Version withStatus(Status newStatus) {
      return new Version(
          version, ledgerIndex, newStatus, startMs, endMs, proposalId, memberId, value, rationale);
    }
  }
}
