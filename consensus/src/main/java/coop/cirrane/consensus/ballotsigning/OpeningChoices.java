package coop.cirrane.consensus.ballotsigning;

import coop.cirrane.core.range.ChoiceWords;
import coop.cirrane.core.range.RangeChoices;
import java.util.Optional;

/** The choices on the batch of one block that is not known to be final. */
final class OpeningChoices {
  private final ChainBlock opening;
  private final long firstWordIndex;
  private final long[] words;

  OpeningChoices(ChainBlock opening) {
    this.opening = opening;
    firstWordIndex = ChoiceWords.getWordIndex(opening.firstNumber());
    words = new long[(int) (ChoiceWords.getWordIndex(opening.endNumber()) - firstWordIndex + 1)];
  }

  ChainBlock opening() {
    return opening;
  }

  /** Requires that the opening has a number in the word with {@code wordIndex}. */
  long getWord(long wordIndex) {
    return words[(int) (wordIndex - firstWordIndex)];
  }

  /** Sets the choices of {@code choices} on the opening's numbers that are blank. */
  void fillBlanks(RangeChoices choices) {
    for (int offset = 0; offset < words.length; offset++) {
      long wordIndex = firstWordIndex + offset;
      long word =
          ChoiceWords.selectChoices(choices.findWord(wordIndex), opening.markNumbers(wordIndex));
      words[offset] |= FinalChoices.selectNewChoices(words[offset], word);
    }
  }

  void copyTo(FinalChoices finalChoices) {
    for (int offset = 0; offset < words.length; offset++) {
      finalChoices.fillBlanks(firstWordIndex + offset, words[offset]);
    }
  }

  Optional<RangeChoices> toChoices() {
    return FinalChoices.collectChoices(firstWordIndex, words);
  }
}
