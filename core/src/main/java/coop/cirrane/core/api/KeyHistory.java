package coop.cirrane.core.api;

import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.proposal.ValueSchedule;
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
    CANCELLED;

    /** {@code endMs} is the earliest start of a higher version, or {@link Long#MAX_VALUE}. */
    public static Status fromPeriod(
        long startMs, long endMs, boolean hasStarted, boolean hasEnded) {
      if (hasStarted && !hasEnded) {
        return IN_FORCE;
      }
      if (ValueSchedule.isCancelled(startMs, endMs)) {
        return CANCELLED;
      }
      return hasEnded ? REPLACED : SCHEDULED;
    }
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
      return withStatus(newStatus, endMs);
    }

    public Version withStatus(Status newStatus, @Nullable Long newEndMs) {
      return new Version(
          version,
          ledgerIndex,
          newStatus,
          startMs,
          newEndMs,
          proposalId,
          memberId,
          value,
          rationale);
    }
  }
}
