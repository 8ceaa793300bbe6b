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
 * to the last if that is dense. An instance is a view of its encoding, which can be part of the
 * array of a {@link BallotSet}.
 */
@SuppressWarnings("EnumOrdinal")
public final class SparseChoices implements Encodable {
  private static final Choice[] CHOICES = Choice.values();

  private final byte[] bytes;
  private final int startOffset;
  private final int endOffset;

  /** See {@link #skip}. */
  private final int summary;

  /** Receives ballots in the order of their positions. */
  @FunctionalInterface
  public interface BallotConsumer {
    void accept(int position, Choice choice);
  }

  /** Requires an encoding that {@link #skip} has accepted, and its result. */
  SparseChoices(byte[] bytes, int startOffset, int endOffset, int summary) {
    this.bytes = bytes;
    this.startOffset = startOffset;
    this.endOffset = endOffset;
    this.summary = summary;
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
    return new SparseChoices(
        writer.toBytes(), 0, writer.size(), summarize(ballotCount, endPosition));
  }

  private static boolean isDense(int ballotCount, int span) {
    return span + 12 <= 4 * ballotCount;
  }

  private static int summarize(int ballotCount, int endPosition) {
    return ballotCount << Short.SIZE | endPosition;
  }

  /** Returns a view of a valid encoding, whose {@link #getSummary} is {@code summary}. */
  public static SparseChoices wrap(byte[] bytes, int startOffset, int endOffset, int summary) {
    return new SparseChoices(bytes, startOffset, endOffset, summary);
  }

  /** Returns the ballot count and the end position in one value. */
  public int getSummary() {
    return summary;
  }

  public static SparseChoices read(ByteReader reader) {
    int startOffset = reader.getOffset();
    int summary = skip(reader);
    byte[] encoding = reader.copySince(startOffset);
    return new SparseChoices(encoding, 0, encoding.length, summary);
  }

  /** Validates and consumes an encoding. Returns its ballot count and end position in one value. */
  static int skip(ByteReader reader) {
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
      checkArgument((item & 3) != 0, "a listed choice must not be blank");
      firstPosition = index == 0 ? item >> 2 : firstPosition;
      endPosition += (item >> 2) + 1;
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
    return summarize(ballotCount, endPosition);
  }

  @Override
  public void write(ByteWriter writer) {
    writer.writeFixed(bytes, startOffset, getByteCount());
  }

  public int getByteCount() {
    return endOffset - startOffset;
  }

  public int countBallots() {
    return countBallots(summary);
  }

  static int countBallots(int summary) {
    return summary >>> Short.SIZE;
  }

  /** Returns the position after the last ballot, which is the least batch size that fits. */
  public int getEndPosition() {
    return summary & 0xffff;
  }

  /** Returns whether the encoding is the dense one, which {@link #toVector} copies by bytes. */
  public boolean isRange() {
    return bytes[startOffset] == 0;
  }

  /** Every count of a valid encoding has at most two bytes. */
  private int getCount(int offset) {
    // Without a branch, since half of the gaps of late ballots take two bytes.
    int hasSecondByte = bytes[offset] >>> 31;
    return (bytes[offset] & 0x7f) | (bytes[offset + hasSecondByte] << 7 & -hasSecondByte);
  }

  private int skipCount(int offset) {
    return offset + 1 + (bytes[offset] >>> 31);
  }

  private int getRangeStart() {
    return getCount(startOffset + 1);
  }

  private int getRangeOffset() {
    return skipCount(skipCount(startOffset + 1));
  }

  public Choice get(int position) {
    if (position >= getEndPosition()) {
      return Choice.BLANK;
    }
    if (isRange()) {
      int index = position - getRangeStart();
      return index < 0
          ? Choice.BLANK
          : CHOICES[(bytes[getRangeOffset() + (index >> 2)] >> ((index & 3) << 1)) & 3];
    }
    int item = 0;
    int itemPosition = -1;
    for (int offset = skipCount(startOffset); itemPosition < position; offset = skipCount(offset)) {
      item = getCount(offset);
      itemPosition += (item >> 2) + 1;
    }
    return itemPosition == position ? CHOICES[item & 3] : Choice.BLANK;
  }

  public void forEachBallot(BallotConsumer consumer) {
    for (int ballot : listBallots()) {
      consumer.accept(ballot >> 2, CHOICES[ballot & 3]);
    }
  }

  /** Returns 4 * position + the choice's ordinal for each ballot, in order. */
  public int[] listBallots() {
    int[] ballots = new int[countBallots()];
    copyBallots(ballots);
    return ballots;
  }

  /** Writes the result of {@link #listBallots} to the start of {@code ballots}. */
  public void copyBallots(int[] ballots) {
    if (isRange()) {
      int firstPosition = getRangeStart();
      // A blank is overwritten by the next position, and the range ends with a ballot.
      for (int index = 0, count = 0, offset = getRangeOffset(); count < countBallots(); index++) {
        int choice = (bytes[offset + (index >> 2)] >> ((index & 3) << 1)) & 3;
        ballots[count] = 4 * (firstPosition + index) + choice;
        count += (choice | choice >> 1) & 1;
      }
      return;
    }
    for (int index = 0, offset = skipCount(startOffset), next = 0;
        offset < endOffset;
        index++, offset = skipCount(offset)) {
      int item = getCount(offset);
      ballots[index] = 4 * next + item;
      next += (item >> 2) + 1;
    }
  }

  /**
   * Sets the bits of these ballots in {@code words}, which have the layout of {@link
   * ChoiceVector#fromWords} and cover {@link #getEndPosition}.
   */
  public void addToWords(long[] words) {
    if (isRange()) {
      ChoiceVector.addToWords(words, getRangeStart(), bytes, getRangeOffset(), endOffset);
      return;
    }
    for (int offset = skipCount(startOffset), position = -1;
        offset < endOffset;
        offset = skipCount(offset)) {
      int item = getCount(offset);
      position += (item >> 2) + 1;
      words[position >> 5] |= (long) (item & 3) << (position << 1);
    }
  }

  /** Adds {@code weight} for each ballot, as {@link ChoiceVector#addWeight} does. */
  public void addWeight(long[] weights, long weight) {
    if (isRange()) {
      toVector(getEndPosition()).addWeight(weights, weight);
      return;
    }
    for (int ballot : listBallots()) {
      weights[ballot] += weight;
    }
  }

  /** Returns a mask that has at least the bit of each position, modulo 64. */
  public long foldPositions() {
    if (isRange()) {
      return -1;
    }
    long mask = 0;
    for (int offset = skipCount(startOffset), position = -1;
        offset < endOffset;
        offset = skipCount(offset)) {
      position += (getCount(offset) >> 2) + 1;
      mask |= 1L << position;
    }
    return mask;
  }

  /** Like {@link #foldPositions}, modulo 32. */
  public int foldPositionsToInt() {
    long mask = foldPositions();
    return (int) (mask | mask >>> Integer.SIZE);
  }

  public BitSet listPositions() {
    BitSet positions = new BitSet(getEndPosition());
    if (countBallots() == getEndPosition()) {
      positions.set(0, getEndPosition());
      return positions;
    }
    for (int ballot : listBallots()) {
      positions.set(ballot >> 2);
    }
    return positions;
  }

  /** Returns whether {@code known} has each of these ballots, with the same choice. */
  public boolean isPartOf(ChoiceVector known) {
    if (getEndPosition() > known.size()) {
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
    checkArgument(size >= getEndPosition(), "size must be >= %s, got %s", getEndPosition(), size);
    if (isRange()) {
      return ChoiceVector.createFromRange(
          size, getRangeStart(), bytes, getRangeOffset(), endOffset);
    }
    ChoiceVector.Builder builder = new ChoiceVector.Builder(size);
    forEachBallot(builder::set);
    return builder.build();
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof SparseChoices choices
        && Arrays.equals(
            bytes, startOffset, endOffset, choices.bytes, choices.startOffset, choices.endOffset);
  }

  @Override
  public int hashCode() {
    return Arrays.hashCode(Arrays.copyOfRange(bytes, startOffset, endOffset));
  }

  @Override
  public String toString() {
    return toVector(getEndPosition()).toString();
  }
}
