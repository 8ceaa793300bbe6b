package coop.cirrane.core.receipt;

import coop.cirrane.core.epoch.Epoch;
import coop.cirrane.core.epoch.Snapshot;
import coop.cirrane.core.evidence.EpochRecord;
import coop.cirrane.core.range.Anchor;
import coop.cirrane.core.range.ChoiceWords;
import coop.cirrane.core.range.RangeChoices;
import coop.cirrane.core.range.RangeRecord;
import coop.cirrane.core.range.VoterAttestation;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A record that the receipts of a connection share, with what their verification has found out
 * about it. Thread-safe.
 */
final class SharedRecord {
  final long epochNumber;
  final Anchor anchor;
  final RangeChoices choices;
  private final VoterAttestation attestation;
  private volatile @Nullable Epoch verifiedEpoch;
  private volatile @Nullable Signers signers;

  /**
   * The signers that have the same keys in {@code weights} as in {@code recording}.
   *
   * @param marks their {@link ChoiceWords#getMark marks} by node index of {@code weights}, from the
   *     word {@code firstWordIndex} on
   */
  record Signers(Snapshot recording, Snapshot weights, int firstWordIndex, long[] marks) {}

  SharedRecord(EpochRecord signed) {
    epochNumber = signed.epoch();
    anchor = signed.record().anchor();
    choices = signed.record().choices();
    attestation = signed.record().attestation();
  }

  RangeRecord toRecord() {
    return new RangeRecord(anchor, choices, attestation);
  }

  EpochRecord toEpochRecord() {
    return new EpochRecord(epochNumber, toRecord());
  }

  int hashSignature() {
    return attestation.hashCode();
  }

  boolean hasContentOf(SharedRecord other) {
    return toEpochRecord().equals(other.toEpochRecord());
  }

  boolean isVerifiedIn(Epoch epoch) {
    return epoch.equals(verifiedEpoch);
  }

  void markVerified(Epoch epoch) {
    verifiedEpoch = epoch;
  }

  Signers getSigners(Snapshot recording, Snapshot weights) {
    Signers known = signers;
    if (known == null || !known.weights.equals(weights) || !known.recording.equals(recording)) {
      known = mapSigners(recording, weights);
      signers = known;
    }
    return known;
  }

  private Signers mapSigners(Snapshot recording, Snapshot weights) {
    int[] indexes = attestation.listNodeIndexes(recording);
    if (!recording.equals(weights)) {
      indexes =
          Arrays.stream(indexes)
              .map(index -> findSameKeys(recording, index, weights))
              .filter(index -> index >= 0)
              .toArray();
    }
    // A voter keeps its ID, so the indexes still ascend.
    int firstWordIndex = indexes.length == 0 ? 0 : indexes[0] / ChoiceWords.NUMBERS_PER_WORD;
    int endWordIndex =
        indexes.length == 0 ? 0 : indexes[indexes.length - 1] / ChoiceWords.NUMBERS_PER_WORD + 1;
    long[] marks = new long[endWordIndex - firstWordIndex];
    for (int index : indexes) {
      marks[index / ChoiceWords.NUMBERS_PER_WORD - firstWordIndex] |= ChoiceWords.getMark(index);
    }
    return new Signers(recording, weights, firstWordIndex, marks);
  }

  /** Returns the index in {@code other} of the same voter with the same signing keys, or -1. */
  static int findSameKeys(Snapshot snapshot, int nodeIndex, Snapshot other) {
    int otherIndex = findSameVoter(snapshot, nodeIndex, other);
    return otherIndex >= 0
            && other.getNode(otherIndex).hasSigningKeysOf(snapshot.getNode(nodeIndex))
        ? otherIndex
        : -1;
  }

  /** Returns the index in {@code other} of the node with the same voter number and ID, or -1. */
  static int findSameVoter(Snapshot snapshot, int nodeIndex, Snapshot other) {
    int otherIndex = other.indexOf(snapshot.getNode(nodeIndex).nodeId());
    return otherIndex >= 0 && other.getVoterNumber(otherIndex) == snapshot.getVoterNumber(nodeIndex)
        ? otherIndex
        : -1;
  }
}
