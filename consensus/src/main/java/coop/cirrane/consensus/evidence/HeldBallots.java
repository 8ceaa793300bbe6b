package coop.cirrane.consensus.evidence;

import coop.cirrane.consensus.host.EpochContext;
import coop.cirrane.core.ballot.BallotLeaf;
import coop.cirrane.core.ballot.BallotSet;
import coop.cirrane.core.ballot.Sheet;
import coop.cirrane.core.evidence.SignedClaim;
import java.util.List;
import java.util.stream.IntStream;

/** Signed ballots that {@link BallotClaims} holds. Their signature is verified at most once. */
final class HeldBallots {
  /** The heap use of an instance and of each part, with their entries in the indexes. */
  private static final int OVERHEAD_BYTES = 256;

  private static final int PART_OVERHEAD_BYTES = 192;

  /** The ballots on one batch. */
  final class Part {
    final Sheet sheet;
    private final int index;

    /** Whether it has been compared with the records that were final when it arrived. */
    boolean isCompared;

    private Part(Sheet sheet, int index) {
      this.sheet = sheet;
      this.index = index;
    }

    HeldBallots getOwner() {
      return HeldBallots.this;
    }

    SignedClaim toClaim() {
      return SignedClaim.OfLeaf.fromSet(ballots, index);
    }
  }

  final BallotSet ballots;
  final List<Part> parts;
  final int byteCount;
  final long retentionStartMs;

  /** The parts that no final block has recorded. */
  int unrecordedPartCount;

  long forwardDueMs = Long.MAX_VALUE;
  boolean isLogged;
  private boolean isChecked;
  private boolean isValid;

  HeldBallots(BallotSet ballots, long retentionStartMs) {
    this.ballots = ballots;
    this.retentionStartMs = retentionStartMs;
    List<Sheet> sheets = ballots.leaves().stream().map(HeldBallots::toSheet).toList();
    parts =
        IntStream.range(0, sheets.size())
            .mapToObj(index -> new Part(sheets.get(index), index))
            .toList();
    unrecordedPartCount = parts.size();
    byteCount =
        OVERHEAD_BYTES
            + ballots.getByteCount()
            + sheets.stream()
                .mapToInt(sheet -> PART_OVERHEAD_BYTES + sheet.choices().size() / 4)
                .sum();
  }

  /** Returns a sheet that ends at the leaf's last ballot. */
  static Sheet toSheet(BallotLeaf leaf) {
    return leaf.toSheet(leaf.choices().getEndPosition());
  }

  boolean verify(EpochContext context) {
    if (!isChecked) {
      isChecked = true;
      isValid = ballots.verify(context.replica.scheme(), context.epoch);
    }
    return isValid;
  }
}
