package coop.cirrane.core.ballot;

import static com.google.common.base.Preconditions.checkArgument;

import coop.cirrane.core.Limits;
import coop.cirrane.core.codec.ByteReader;
import coop.cirrane.core.codec.ByteWriter;
import coop.cirrane.core.codec.Encodable;
import java.util.Arrays;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * One or more ballots at distinct positions of a batch. The encoding takes about two bytes per
 * ballot at most, whatever the batch size: it is a list of gaps, or the range from the first ballot
 * to the last if that is dense.
 */
@SuppressWarnings("EnumOrdinal")
public final class SparseChoices implements Encodable {
  private static final Choice[] CHOICES = Choice.values();

  private final byte[] encoding;
  private final short ballotCount;
  private final short endPosition;

  /** Receives ballots in the order of their positions. */
  @FunctionalInterface
  public interface BallotConsumer {
    void accept(int position, Choice choice);
  }

  private SparseChoices(byte[] encoding, int ballotCount, int endPosition) {
    this.encoding = encoding;
    this.ballotCount = (short) ballotCount;
    this.endPosition = (short) endPosition;
  }

  /** Returns the ballots of {@code choices}, which must not be all blank. */
  public static SparseChoices of(ChoiceVector choices) {
    int ballotCount = choices.countBallots();
    checkArgument(
        ballotCount > 0 && choices.size() <= Limits.MAX_BATCH_SIZE,
        "choices must hold a ballot and at most %s positions",
        Limits.MAX_BATCH_SIZE);
    int firstPosition = choices.findNextBallot(0);
    int endPosition = choices.size();
    while (choices.get(endPosition - 1) == Choice.BLANK) {
      endPosition--;
    }
    int span = endPosition - firstPosition;
    ByteWriter writer = new ByteWriter(8 + Math.min(2 * ballotCount, span));
    if (isDense(ballotCount, span)) {
      writer.writeCount(0).writeCount(firstPosition).write(choices.copyRange(firstPosition, span));
    } else {
      writer.writeCount(ballotCount);
      for (int previous = -1, position = firstPosition;
          position >= 0;
          previous = position, position = choices.findNextBallot(position + 1)) {
        writer.writeCount(4 * (position - previous - 1) + choices.get(position).ordinal());
      }
    }
    return new SparseChoices(writer.toBytes(), ballotCount, endPosition);
  }

  private static boolean isDense(int ballotCount, int span) {
    return span + 12 <= 4 * ballotCount;
  }

  public static SparseChoices read(ByteReader reader) {
    int startOffset = reader.getOffset();
    int gapCount = reader.readCount(Limits.MAX_BATCH_SIZE);
    int ballotCount = gapCount;
    int firstPosition = 0;
    int endPosition = 0;
    if (gapCount == 0) {
      firstPosition = reader.readCount(Limits.MAX_BATCH_SIZE);
      ChoiceVector range = ChoiceVector.read(reader);
      checkArgument(
          range.size() > 0
              && range.get(0) != Choice.BLANK
              && range.get(range.size() - 1) != Choice.BLANK,
          "a range of choices must start and end with a ballot");
      ballotCount = range.countBallots();
      endPosition = firstPosition + range.size();
    }
    for (int index = 0; index < gapCount; index++) {
      int item = reader.readCount(4 * Limits.MAX_BATCH_SIZE);
      checkArgument(item % 4 != 0, "a listed choice must not be blank");
      firstPosition = index == 0 ? item / 4 : firstPosition;
      endPosition += item / 4 + 1;
    }
    checkArgument(
        endPosition <= Limits.MAX_BATCH_SIZE,
        "position must be < %s, got %s",
        Limits.MAX_BATCH_SIZE,
        endPosition - 1);
    checkArgument(
        isDense(ballotCount, endPosition - firstPosition) == (gapCount == 0),
        "%s ballots in %s positions must use the other encoding",
        ballotCount,
        endPosition - firstPosition);
    return new SparseChoices(reader.copySince(startOffset), ballotCount, endPosition);
  }

  @Override
  public void write(ByteWriter writer) {
    writer.writeFixed(encoding);
  }

  public int getByteCount() {
    return encoding.length;
  }

  public int countBallots() {
    return ballotCount;
  }

  /** Returns the position after the last ballot, which is the least batch size that fits. */
  public int getEndPosition() {
    return endPosition;
  }

  /** Returns whether the encoding is the dense one, which {@link #toVector} copies by bytes. */
  public boolean isRange() {
    return encoding[0] == 0;
  }

  public Choice get(int position) {
    if (position >= endPosition) {
      return Choice.BLANK;
    }
    ByteReader reader = new ByteReader(encoding);
    if (reader.readCount(Limits.MAX_BATCH_SIZE) == 0) {
      int index = position - reader.readCount(Limits.MAX_BATCH_SIZE);
      reader.readCount(Limits.MAX_BATCH_SIZE);
      return index < 0 ? Choice.BLANK : getPacked(reader.getOffset(), index);
    }
    int item = 0;
    int itemPosition = -1;
    while (itemPosition < position) {
      item = reader.readCount(4 * Limits.MAX_BATCH_SIZE);
      itemPosition += item / 4 + 1;
    }
    return itemPosition == position ? CHOICES[item % 4] : Choice.BLANK;
  }

  public void forEachBallot(BallotConsumer consumer) {
    for (int ballot : listBallots()) {
      consumer.accept(ballot >> 2, CHOICES[ballot & 3]);
    }
  }

  /** Returns 4 * position + the choice's ordinal for each ballot, in order. */
  public int[] listBallots() {
    int[] ballots = new int[ballotCount];
    ByteReader reader = new ByteReader(encoding);
    if (reader.readCount(Limits.MAX_BATCH_SIZE) == 0) {
      int firstPosition = reader.readCount(Limits.MAX_BATCH_SIZE);
      reader.readCount(Limits.MAX_BATCH_SIZE);
      // A blank is overwritten by the next position, and the range ends with a ballot.
      for (int index = 0, count = 0, offset = reader.getOffset(); count < ballots.length; index++) {
        int choice = (encoding[offset + (index >> 2)] >> ((index & 3) << 1)) & 3;
        ballots[count] = 4 * (firstPosition + index) + choice;
        count += (choice | choice >> 1) & 1;
      }
      return ballots;
    }
    for (int index = 0, offset = reader.getOffset(), next = 0; index < ballots.length; index++) {
      int item = encoding[offset++];
      if (item < 0) { // A valid item has at most two bytes.
        item = (item & 0x7f) | encoding[offset++] << 7;
      }
      ballots[index] = 4 * next + item;
      next += (item >> 2) + 1;
    }
    return ballots;
  }

  /** Adds {@code weight} for each ballot, as {@link ChoiceVector#addWeight} does. */
  public void addWeight(long[] weights, long weight) {
    if (isRange()) {
      toVector(endPosition).addWeight(weights, weight);
      return;
    }
    for (int ballot : listBallots()) {
      weights[ballot] += weight;
    }
  }

  private Choice getPacked(int offset, int index) {
    return CHOICES[(encoding[offset + (index >> 2)] >> ((index & 3) << 1)) & 3];
  }

  /** Returns a mask that has at least the bit of each position, modulo 64. */
  public long foldPositions() {
    if (isRange()) {
      return -1;
    }
    long mask = 0;
    for (int ballot : listBallots()) {
      mask |= 1L << (ballot >> 2);
    }
    return mask;
  }

  public BitSet listPositions() {
    BitSet positions = new BitSet(endPosition);
    if (ballotCount == endPosition) {
      positions.set(0, endPosition);
      return positions;
    }
    for (int ballot : listBallots()) {
      positions.set(ballot >> 2);
    }
    return positions;
  }

  /** Returns whether {@code known} has each of these ballots, with the same choice. */
  public boolean isPartOf(ChoiceVector known) {
    if (endPosition > known.size()) {
      return false;
    }
    if (isRange()) {
      ChoiceVector choices = toVector(known.size());
      return !choices.fillsBlankOf(known) && !choices.conflictsWith(known);
    }
    for (int ballot : listBallots()) {
      if (known.get(ballot >> 2) != CHOICES[ballot & 3]) {
        return false;
      }
    }
    return true;
  }

  /** Returns the number of these ballots at positions that are blank in {@code earlier}. */
  public int countNewBallots(ChoiceVector earlier) {
    if (isRange()) {
      return toVector(earlier.size()).subtract(earlier).countBallots();
    }
    int count = 0;
    for (int ballot : listBallots()) {
      count += earlier.get(ballot >> 2) == Choice.BLANK ? 1 : 0;
    }
    return count;
  }

  /** Requires that {@code size} is at least {@link #getEndPosition}. */
  public ChoiceVector toVector(int size) {
    checkArgument(size >= endPosition, "size must be >= %s, got %s", endPosition, size);
    if (isRange()) {
      ByteReader reader = new ByteReader(encoding);
      reader.readByte();
      int firstPosition = reader.readCount(Limits.MAX_BATCH_SIZE);
      reader.readCount(Limits.MAX_BATCH_SIZE);
      return ChoiceVector.createFromRange(size, firstPosition, encoding, reader.getOffset());
    }
    ChoiceVector.Builder builder = new ChoiceVector.Builder(size);
    forEachBallot(builder::set);
    return builder.build();
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof SparseChoices choices && Arrays.equals(encoding, choices.encoding);
  }

  @Override
  public int hashCode() {
    return Arrays.hashCode(encoding);
  }

  @Override
  public String toString() {
    return toVector(endPosition).toString();
  }
}
