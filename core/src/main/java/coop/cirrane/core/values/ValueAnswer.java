package coop.cirrane.core.values;

import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.entry.Entry;
import coop.cirrane.core.proposal.Proposal;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;

/** The proved answer to the {@link ValueQuery} of the same name. */
public sealed interface ValueAnswer {
  /** {@code key} is empty if no proposal has ever set it. */
  record Value(long timeMs, Optional<KeyState> key) implements ValueAnswer {}

  /** Holds every key of the query below {@code nextKey}, which is the next page's {@code from}. */
  record Keys(long timeMs, List<KeyState> keys, Optional<ValueKey> nextKey)
      implements ValueAnswer {}

  /** Holds consecutive versions, highest first. It is empty if no proposal has set the key. */
  record History(List<PassedVersion> versions) implements ValueAnswer {
    /** Returns the {@code beforeVersion} of the next page. */
    public OptionalLong findNextVersion() {
      long last = versions.isEmpty() ? 1 : versions.getLast().value.version.version();
      return last == 1 ? OptionalLong.empty() : OptionalLong.of(last);
    }
  }

  /** Which version of a key is in force at the answer's time. */
  enum Status {
    IN_FORCE,
    /** Each version starts later. */
    NOT_YET_IN_FORCE,
    /** The map lacks versions of earlier rules that may be in force. The key's history tells. */
    UNKNOWN
  }

  /**
   * A key that has been set.
   *
   * @param inForce present exactly if {@code status} is {@link Status#IN_FORCE}
   * @param latestValue present in a list, and if {@code latest} is in force
   * @param nextStartMs when the next version comes into force
   * @param scheduled the first versions below {@code latest} that start later, if the query asks
   *     for them
   * @param isScheduleComplete whether {@code scheduled} and {@code latest} are all that start later
   */
  record KeyState(
      ValueKey key,
      Status status,
      Optional<VersionedValue> inForce,
      ValueVersion latest,
      Optional<String> latestValue,
      OptionalLong nextStartMs,
      List<VersionedValue> scheduled,
      boolean isScheduleComplete) {}

  /** A version with its value. */
  record VersionedValue(ValueVersion version, String value) {}

  /** A version with the proposal and the entry that set it. */
  record PassedVersion(VersionedValue value, Digest proposalId, Proposal proposal, Entry entry) {}
}
