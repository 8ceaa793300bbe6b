package coop.cirrane.consensus.casting;

import static coop.cirrane.core.range.ChoiceWords.ALL_MARKS;
import static coop.cirrane.core.range.ChoiceWords.NUMBERS_PER_WORD;
import static coop.cirrane.core.range.ChoiceWords.markBallots;
import static coop.cirrane.core.range.ChoiceWords.selectChoices;

import coop.cirrane.core.ballot.Choice;
import coop.cirrane.core.block.BlockHeader;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.range.Anchor;
import coop.cirrane.core.range.ChoiceWords;
import coop.cirrane.core.range.RangeChoices;
import coop.cirrane.ledger.engine.EngineState;
import coop.cirrane.ledger.page.PageView;
import coop.cirrane.ledger.voter.Voter;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Map;
import java.util.Optional;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * This node's choices on one page that the final tally lacks, as the {@link ChoiceWords words} of
 * its numbers. Each is unsigned, or in one of the {@link PendingRecords}.
 */
final class PageChoices {
  final BlockHeader opening;
  final Digest openingHash;
  final long firstNumber;
  final long logIndex;
  boolean isFinal;

  /** The first deadline that had not passed at the last {@link #removeSettled}. */
  long nextDeadlineMs = Long.MAX_VALUE;

  private final long firstWordIndex;
  private final long[] words;
  private final long[] signedMarks;

  PageChoices(PageView page, boolean isFinal) {
    this.isFinal = isFinal;
    opening = page.batch().openingHeader();
    openingHash = page.batch().openingHash();
    firstNumber = page.layout().firstNumber();
    logIndex = page.logIndex();
    firstWordIndex = page.layout().firstWordIndex();
    words = new long[page.layout().wordCount()];
    signedMarks = new long[words.length];
  }

  /** Returns the page, unless it has left {@code state} or was opened on another branch. */
  Optional<PageView> findView(EngineState state) {
    return state
        .findPage(firstNumber)
        .filter(page -> page.batch().openingHash().equals(openingHash));
  }

  /** Returns the anchor of a record whose highest number is on this page. */
  Anchor getAnchor(Voter voter) {
    return firstNumber < voter.fenceEndNumber()
        ? voter.getFenceAnchor()
        : new Anchor(opening.height(), openingHash);
  }

  int estimateMemoryBytes() {
    return 768 + 2 * Long.BYTES * words.length;
  }

  int getWordCount() {
    return words.length;
  }

  /** Returns the positions that have no choice here or in the tally, and no passed deadline. */
  BitSet listBlankPositions(PageView page, int nodeIndex, long timestampMs) {
    BitSet positions = new BitSet();
    for (int offset = 0; offset < words.length; offset++) {
      long word = words[offset] | page.getRecordedWord(nodeIndex, firstWordIndex + offset);
      long marks = selectUnexpired(page, offset, ~markBallots(word), timestampMs);
      for (; marks != 0; marks &= marks - 1) {
        positions.set(getPosition(offset, marks));
      }
    }
    return positions;
  }

  Choice getChoice(int position) {
    long number = firstNumber + position;
    return ChoiceWords.getChoice(
        words[(int) (ChoiceWords.getWordIndex(number) - firstWordIndex)], number);
  }

  /** Requires that the position is blank. */
  void setChoice(int position, Choice choice) {
    long number = firstNumber + position;
    words[(int) (ChoiceWords.getWordIndex(number) - firstWordIndex)] |=
        ChoiceWords.createWord(number, choice);
  }

  /** Adds those of {@code choices} that are on blank numbers of this page. */
  void fillBlanks(RangeChoices choices) {
    for (int offset = 0; offset < words.length; offset++) {
      words[offset] |=
          selectChoices(findWord(choices, offset), ~markBallots(words[offset]) & ALL_MARKS);
    }
  }

  /** Adds the node's choices that a key change has voided on {@code page}, on blank numbers. */
  void fillBlanksWithVoided(PageView page, int nodeIndex) {
    for (int offset = 0; offset < words.length; offset++) {
      long voided = page.getRetiredWord(nodeIndex, firstWordIndex + offset);
      words[offset] |= selectChoices(voided, ~markBallots(words[offset]) & markNumbers(offset));
    }
  }

  /** Adds {@code journaled}, which bind the signer, in place of any other choices. */
  void overwrite(RangeChoices journaled) {
    for (int offset = 0; offset < words.length; offset++) {
      long marks = ChoiceWords.markConflicts(words[offset], findWord(journaled, offset));
      words[offset] &= ~(3 * marks);
      signedMarks[offset] &= ~marks;
    }
    fillBlanks(journaled);
  }

  /** Removes the choices that the final {@code page} has recorded or can no longer record. */
  void removeSettled(PageView page, int nodeIndex, long timestampMs) {
    nextDeadlineMs = page.layout().findNextDeadlineMs(timestampMs);
    for (int offset = 0; offset < words.length; offset++) {
      if (words[offset] != 0) {
        long recorded = markBallots(page.getRecordedWord(nodeIndex, firstWordIndex + offset));
        long marks =
            selectUnexpired(page, offset, markBallots(words[offset]) & ~recorded, timestampMs);
        words[offset] = selectChoices(words[offset], marks);
        signedMarks[offset] &= marks;
      }
    }
  }

  void clear() {
    Arrays.fill(words, 0);
    Arrays.fill(signedMarks, 0);
  }

  boolean isEmpty() {
    return Arrays.stream(words).allMatch(word -> word == 0);
  }

  boolean hasUnsignedChoice() {
    return IntStream.range(0, words.length).anyMatch(offset -> getUnsignedWord(offset) != 0);
  }

  /** Returns whether {@code isSelected} holds for the position of an unsigned choice. */
  boolean hasUnsignedChoice(IntPredicate isSelected) {
    for (int offset = 0; offset < words.length; offset++) {
      for (long marks = markBallots(getUnsignedWord(offset)); marks != 0; marks &= marks - 1) {
        if (isSelected.test(getPosition(offset, marks))) {
          return true;
        }
      }
    }
    return false;
  }

  /** Returns whether any of {@code choices} is still unsettled. */
  boolean holdsAnyOf(RangeChoices choices) {
    return IntStream.range(0, words.length)
        .anyMatch(offset -> (signedMarks[offset] & markBallots(findWord(choices, offset))) != 0);
  }

  void copyUnsignedWords(Map<Long, Long> wordsByIndex) {
    for (int offset = 0; offset < words.length; offset++) {
      wordsByIndex.merge(firstWordIndex + offset, getUnsignedWord(offset), Long::sum);
    }
  }

  void setSigned(RangeChoices choices, boolean isSigned) {
    for (int offset = 0; offset < words.length; offset++) {
      long marks = markBallots(findWord(choices, offset)) & markBallots(words[offset]);
      signedMarks[offset] = isSigned ? signedMarks[offset] | marks : signedMarks[offset] & ~marks;
    }
  }

  private long getUnsignedWord(int offset) {
    return selectChoices(words[offset], ~signedMarks[offset] & ALL_MARKS);
  }

  private long findWord(RangeChoices choices, int offset) {
    return selectChoices(choices.findWord(firstWordIndex + offset), markNumbers(offset));
  }

  /** The first and the last word also have numbers of the neighboring pages. */
  private long markNumbers(int offset) {
    long column = firstNumber - (firstWordIndex + offset) * NUMBERS_PER_WORD;
    return markFrom(column) & ~markFrom(column + opening.batchSize());
  }

  private static long markFrom(long column) {
    return column >= NUMBERS_PER_WORD ? 0 : ALL_MARKS << (2 * Math.max(0, column));
  }

  private long selectUnexpired(PageView page, int offset, long marks, long timestampMs) {
    long selected = marks & markNumbers(offset);
    for (long rest = selected; rest != 0; rest &= rest - 1) {
      if (page.layout().getDeadlineMs(getPosition(offset, rest)) < timestampMs) {
        selected &= ~Long.lowestOneBit(rest);
      }
    }
    return selected;
  }

  /** Returns the position of the lowest of {@code marks}. */
  private int getPosition(int offset, long marks) {
    return (int) (ChoiceWords.getFirstNumber(firstWordIndex + offset, marks) - firstNumber);
  }
}
