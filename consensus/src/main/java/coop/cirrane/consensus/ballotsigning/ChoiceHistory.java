package coop.cirrane.consensus.ballotsigning;

import static java.util.Objects.requireNonNull;

import coop.cirrane.consensus.ballotsigning.BallotJournalRecord.FinalTime;
import coop.cirrane.consensus.ballotsigning.BallotJournalRecord.Resolution;
import coop.cirrane.core.Limits;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.range.ChoiceWords;
import coop.cirrane.core.range.RangeChoices;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The choices that bind a voter. Only {@link #apply} changes them, so a replay of the journal gives
 * the same history.
 */
final class ChoiceHistory {
  /** A choice is pruned at most twice this interval after its latest possible deadline. */
  static final long FINAL_TIME_INTERVAL_MS = 6 * 3_600_000L;

  private final ChoiceStore store;
  private final Map<Digest, OpeningChoices> choicesByOpening = new LinkedHashMap<>();

  /** Oldest first. Only the first can be older than any deadline allows. */
  private final List<FinalTime> finalTimes = new ArrayList<>();

  private @Nullable FinalChoices finalChoices;

  ChoiceHistory(ChoiceStore store) {
    this.store = store;
  }

  /** Returns the number of the voter whose choices these are, or -1. */
  int getVoterNumber() {
    return finalChoices == null ? -1 : finalChoices.voterNumber();
  }

  private FinalChoices getFinalChoices() {
    return requireNonNull(finalChoices, "a voter record must precede the journal's choices");
  }

  /** Returns the number below which every deadline has passed in final block time. */
  long getFloorNumber() {
    return !finalTimes.isEmpty() && hasExpired(finalTimes.getFirst())
        ? finalTimes.getFirst().endNumber()
        : 0;
  }

  private boolean hasExpired(FinalTime time) {
    return finalTimes.getLast().timestampMs() - time.timestampMs()
        > Limits.MAX_DEADLINE_INTERVAL_MS;
  }

  boolean isFinalTimeDue(long timestampMs) {
    return finalTimes.isEmpty()
        || timestampMs - finalTimes.getLast().timestampMs() >= FINAL_TIME_INTERVAL_MS;
  }

  /** Returns whether the history can take choices on {@code openings}. */
  boolean hasCapacity(List<ChainBlock> openings) {
    long newCount =
        openings.stream().filter(block -> !choicesByOpening.containsKey(block.hash())).count();
    return choicesByOpening.size() + newCount <= BallotResult.Status.MAX_OPENING_COUNT;
  }

  /** Returns the openings that may be final although their choices are not yet kept by number. */
  List<ChainBlock> listUnresolvedOpenings(long headHeight) {
    return choicesByOpening.values().stream()
        .map(OpeningChoices::opening)
        .filter(opening -> opening.height() <= headHeight)
        .toList();
  }

  /** Returns what follows for the openings from the fact that {@code finalBlock} is final. */
  List<Resolution> listResolutions(ChainBlock finalBlock) {
    return choicesByOpening.values().stream()
        .map(OpeningChoices::opening)
        .filter(finalBlock::excludes)
        .map(opening -> new Resolution(opening.hash(), opening.equals(finalBlock)))
        .toList();
  }

  /** Returns a word of the branch that continues the final chain with {@code openings}. */
  long getWord(List<ChainBlock> openings, long wordIndex) {
    long word = 0;
    for (ChainBlock opening : openings) {
      if (opening.markNumbers(wordIndex) != 0) {
        OpeningChoices choices = choicesByOpening.get(opening.hash());
        word |= choices == null ? 0 : choices.getWord(wordIndex);
      }
    }
    return word | getFinalChoices().getWord(wordIndex);
  }

  void apply(BallotJournalRecord record) {
    switch (record) {
      case BallotJournalRecord.Voter(int voterNumber) -> {
        choicesByOpening.clear();
        finalChoices = new FinalChoices(store, voterNumber);
      }
      case BallotJournalRecord.Choices(List<ChainBlock> openings, RangeChoices choices) ->
          addChoices(openings, choices);
      case Resolution(Digest openingHash, boolean isFinal) -> {
        OpeningChoices choices = requireNonNull(choicesByOpening.remove(openingHash));
        if (isFinal) {
          choices.copyTo(getFinalChoices());
        }
      }
      case FinalTime time -> addFinalTime(time);
      case BallotJournalRecord.VerifiedEpoch _ -> {}
    }
  }

  private void addChoices(List<ChainBlock> openings, RangeChoices choices) {
    long finalEndNumber = Long.MAX_VALUE;
    for (ChainBlock opening : openings) {
      finalEndNumber = Math.min(finalEndNumber, opening.firstNumber());
      choicesByOpening
          .computeIfAbsent(opening.hash(), _ -> new OpeningChoices(opening))
          .fillBlanks(choices);
    }
    for (int listIndex = 0; listIndex < choices.wordCount(); listIndex++) {
      long wordIndex = choices.getWordIndex(listIndex);
      long finalMarks = ChainBlock.markRange(wordIndex, 0, finalEndNumber);
      getFinalChoices()
          .fillBlanks(wordIndex, ChoiceWords.selectChoices(choices.getWord(listIndex), finalMarks));
    }
  }

  private void addFinalTime(FinalTime time) {
    finalTimes.add(time);
    while (finalTimes.size() > 1 && hasExpired(finalTimes.get(1))) {
      finalTimes.removeFirst();
    }
    long floorNumber = getFloorNumber();
    choicesByOpening.values().removeIf(choices -> choices.opening().endNumber() <= floorNumber);
  }

  void trimCache() {
    if (finalChoices != null) {
      finalChoices.trimCache();
    }
  }

  /** Requires that the journal holds the floor, or a restart could choose again below it. */
  void pruneStore() {
    if (finalChoices != null) {
      finalChoices.pruneStore(getFloorNumber());
    }
  }

  /** Returns records that rebuild this history over the store. */
  List<BallotJournalRecord> toRecords() {
    List<BallotJournalRecord> records = new ArrayList<>(finalTimes);
    if (finalChoices != null) {
      records.add(new BallotJournalRecord.Voter(finalChoices.voterNumber()));
      for (RangeChoices choices : finalChoices.listUnstoredChoices()) {
        records.add(new BallotJournalRecord.Choices(List.of(), choices));
      }
      for (OpeningChoices choices : choicesByOpening.values()) {
        records.add(
            new BallotJournalRecord.Choices(
                List.of(choices.opening()), choices.toChoices().orElseThrow()));
      }
    }
    return records;
  }
}
