package coop.cirrane.consensus.ballotsigning;

import coop.cirrane.core.Limits;
import coop.cirrane.core.block.HeaderLogLeaf;
import coop.cirrane.core.codec.ByteReader;
import coop.cirrane.core.codec.ByteWriter;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.codec.Encodable;
import coop.cirrane.core.range.Anchor;
import coop.cirrane.core.range.ChoiceWords;
import coop.cirrane.core.range.RangeChoices;

/** A block, and the proposal numbers that it opens: from {@code firstNumber}, {@code batchSize}. */
public record ChainBlock(Anchor anchor, long firstNumber, int batchSize) implements Encodable {
  public ChainBlock {
    Limits.checkCounter("firstNumber", firstNumber);
  }

  static ChainBlock read(ByteReader reader) {
    return new ChainBlock(
        Anchor.read(reader), reader.readLong(), reader.readCount(Limits.MAX_BATCH_SIZE));
  }

  @Override
  public void write(ByteWriter writer) {
    writer.write(anchor).writeLong(firstNumber).writeCount(batchSize);
  }

  Digest hash() {
    return anchor.hash();
  }

  long height() {
    return anchor.height();
  }

  /** Returns the first number that neither this block nor an ancestor has opened. */
  long endNumber() {
    return firstNumber + batchSize;
  }

  Digest hashLeaf() {
    return new HeaderLogLeaf(firstNumber, hash()).computeHash();
  }

  /** Returns whether no chain holds both this block and {@code other}, which is another block. */
  boolean excludes(ChainBlock other) {
    return height() == other.height()
        || Math.max(firstNumber, other.firstNumber) < Math.min(endNumber(), other.endNumber());
  }

  /** Returns the marks of the block's numbers in the word with {@code wordIndex}. */
  long markNumbers(long wordIndex) {
    return markRange(wordIndex, firstNumber, endNumber());
  }

  /** Returns the marks of the numbers in [{@code firstNumber}, {@code endNumber}) in one word. */
  static long markRange(long wordIndex, long firstNumber, long endNumber) {
    return markFrom(wordIndex, firstNumber) & ~markFrom(wordIndex, endNumber);
  }

  private static long markFrom(long wordIndex, long number) {
    long offset = Math.max(0, number - wordIndex * ChoiceWords.NUMBERS_PER_WORD);
    return offset < ChoiceWords.NUMBERS_PER_WORD ? ChoiceWords.ALL_MARKS << (2 * offset) : 0;
  }

  /** Returns whether {@code choices} have a ballot on a number of this block. */
  boolean opensBallotOf(RangeChoices choices) {
    for (int listIndex = choices.findListIndex(ChoiceWords.getWordIndex(firstNumber));
        listIndex < choices.wordCount();
        listIndex++) {
      long marks = markNumbers(choices.getWordIndex(listIndex));
      if (marks == 0) {
        return false;
      }
      if (ChoiceWords.selectChoices(choices.getWord(listIndex), marks) != 0) {
        return true;
      }
    }
    return false;
  }
}
