package coop.cirrane.ledger.engine;

import com.google.common.primitives.Longs;
import coop.cirrane.core.range.Anchor;
import coop.cirrane.core.range.ChoiceWords;
import coop.cirrane.core.range.RangeChoices;
import coop.cirrane.core.range.RangeRecord;
import coop.cirrane.core.range.VoterAttestation;
import coop.cirrane.ledger.page.PageEditor;
import coop.cirrane.ledger.page.PageEdits;
import coop.cirrane.ledger.voter.Voter;
import java.util.Arrays;
import java.util.Optional;
import java.util.function.IntToLongFunction;
import org.jspecify.annotations.Nullable;

/** A record that can count in a block, with the pages that its words fall on. */
final class ResolvedRecord {
  /** The anchor, its index in the part and an Ed25519 attestation take at most this many bytes. */
  private static final int FIXED_BYTES = 112;

  private static final int WORDS_PER_COST = 4_096;
  private static final int WORDS_PER_PAGE = 4;

  final RangeRecord record;
  final int[] nodeIndexes;
  private final RangeChoices choices;

  /**
   * Each pair of a page and a word of the record with a ballot on it, in ascending order. A page
   * that follows a number without a page is paired with that number's word.
   */
  private PageEditor[] pairPages;

  private int[] pairListIndexes;
  private long[] recordedWords;
  private int pairCount;
  private int pageCount;
  private boolean hasNumberWithoutPage;
  private long firstDeadlineMs = Long.MAX_VALUE;
  private long load;
  private long coldLoad;
  private long unchargedLoad;
  private long unchargedColdLoad;
  private @Nullable RecordRefusal refusal;

  /** Takes over the arrays of {@code previous}, which must not be used again. */
  ResolvedRecord(
      EngineState parent, PageEdits pages, RangeRecord record, @Nullable ResolvedRecord previous) {
    this.record = record;
    choices = record.choices();
    int capacity = choices.wordCount() + choices.wordCount() / 8 + 2;
    pairPages = previous == null ? new PageEditor[capacity] : previous.pairPages;
    pairListIndexes = previous == null ? new int[capacity] : previous.pairListIndexes;
    recordedWords = previous == null ? new long[0] : previous.recordedWords;
    nodeIndexes = record.attestation().listNodeIndexes(parent.epoch().snapshot());
    refusal = checkAnchor(parent, pages);
    if (refusal == null) {
      findPairs(pages);
    }
  }

  /** Returns why no child of the parent can hold the record, or null. Reads no tally. */
  @Nullable RecordRefusal findRefusal() {
    return refusal;
  }

  private @Nullable RecordRefusal checkAnchor(EngineState parent, PageEdits pages) {
    if (nodeIndexes.length == 0) {
      return RecordRefusal.UNKNOWN_SIGNER;
    }
    Anchor anchor = record.anchor();
    if (anchor.height() > parent.height()) {
      return RecordRefusal.FUTURE_ANCHOR;
    }
    boolean isFenceAnchor = false;
    for (int nodeIndex : nodeIndexes) {
      Voter voter = parent.voters().getVoter(nodeIndex);
      if (!voter.hasSignedFence() || voter.fenceHeight() > anchor.height()) {
        return RecordRefusal.FENCED;
      }
      isFenceAnchor |=
          voter.fenceHeight() == anchor.height()
              && voter.fenceHash().equals(anchor.hash())
              && choices.lastNumber() < voter.fenceEndNumber();
    }
    if (isFenceAnchor) {
      return null;
    }
    PageEditor page = pages.findContainingPage(choices.lastNumber());
    return page != null
            && page.batch().openingHeader().height() == anchor.height()
            && page.batch().openingHash().equals(anchor.hash())
        ? null
        : RecordRefusal.UNUSABLE_ANCHOR;
  }

  /** A number without a page leads to the next page, whose load then pays for the lookup. */
  private void findPairs(PageEdits pages) {
    PageEditor previous = null;
    for (int index = 0; index < choices.wordCount(); index++) {
      long wordIndex = choices.getWordIndex(index);
      long marks = ChoiceWords.markBallots(choices.getWord(index));
      do {
        long number = ChoiceWords.getFirstNumber(wordIndex, marks);
        PageEditor page = pages.findRecentPage(number);
        if (page == null) {
          page =
              previous != null && number <= previous.layout().lastNumber()
                  ? previous
                  : pages.findPage(number);
          hasNumberWithoutPage |= page == null || page.layout().firstNumber() > number;
          if (page == null) {
            return;
          }
        }
        addPair(page, index, page.equals(previous) ? 0 : 1);
        if (load > RecordBudget.OPEN_LIMITS.load()
            || coldLoad > RecordBudget.OPEN_LIMITS.coldLoad()) {
          refusal = RecordRefusal.TOO_LARGE;
          return;
        }
        previous = page;
        marks &= page.layout().markLaterNumbers(wordIndex);
      } while (marks != 0);
    }
  }

  /** {@code newPageCount} is 0 or 1. No predictor could foresee a branch on it. */
  private void addPair(PageEditor page, int listIndex, int newPageCount) {
    if (pairCount == pairPages.length) {
      pairPages = Arrays.copyOf(pairPages, 2 * pairCount);
      pairListIndexes = Arrays.copyOf(pairListIndexes, 2 * pairCount);
    }
    pairPages[pairCount] = page;
    pairListIndexes[pairCount++] = listIndex;
    pageCount += newPageCount;
    int pageLoad = newPageCount * page.getLoad();
    int pageColdLoad = page.isHot() ? 0 : pageLoad;
    load += pageLoad;
    coldLoad += pageColdLoad;
    if (!page.isCharged()) {
      unchargedLoad += pageLoad;
      unchargedColdLoad += pageColdLoad;
    }
    firstDeadlineMs = Math.min(firstDeadlineMs, page.layout().firstDeadlineMs());
  }

  /** Returns what the record takes from a block that has no other input. */
  RecordBudget.Use getUseAlone() {
    return createUse(load, coldLoad);
  }

  /** Returns what the record takes from this block, whose other inputs have paid for some pages. */
  RecordBudget.Use getUse() {
    return createUse(unchargedLoad, unchargedColdLoad);
  }

  private RecordBudget.Use createUse(long pageLoad, long coldPageLoad) {
    long byteCount = (long) FIXED_BYTES + choices.byteCount();
    long cost =
        RecordBudget.getSignatureCost(record)
            + (long) nodeIndexes.length
                * (choices.wordCount() + WORDS_PER_PAGE * pageCount)
                / WORDS_PER_COST;
    if (record.attestation() instanceof VoterAttestation.Aggregate aggregate) {
      byteCount += Math.ceilDiv(aggregate.signers().nodeCount(), Byte.SIZE);
    }
    return new RecordBudget.Use(byteCount, cost, pageLoad, coldPageLoad);
  }

  RecordAssessment createAssessment(
      @Nullable RecordRefusal found, boolean isLate, long timestampMs) {
    long deadlineMs = firstDeadlineMs < timestampMs ? Long.MAX_VALUE : firstDeadlineMs;
    for (int pair = 0; firstDeadlineMs < timestampMs && pair < pairCount; pair++) {
      if (pair == 0 || !pairPages[pair].equals(pairPages[pair - 1])) {
        deadlineMs = Math.min(deadlineMs, pairPages[pair].layout().findNextDeadlineMs(timestampMs));
      }
    }
    return new RecordAssessment(
        Optional.ofNullable(found),
        isLate ? TokenBucket.LATE : getOpenBucket(),
        deadlineMs,
        coldLoad);
  }

  /** Returns the bucket that pays if the record adds a ballot on an open proposal. */
  TokenBucket getOpenBucket() {
    return countTokens() == 1 ? TokenBucket.PROMPT : TokenBucket.BACKLOG;
  }

  int countTokens() {
    return 1 + (int) (coldLoad / TokenBucket.COLD_LOAD_PER_TOKEN);
  }

  PageEditor.Gain findGain(int nodeIndex) {
    PageEditor.Gain gain = PageEditor.Gain.NONE;
    // The newest proposals are the likeliest to be open.
    for (int pair = pairCount - 1; pair >= 0; pair--) {
      PageEditor page = pairPages[pair];
      if (gain == PageEditor.Gain.NONE || page.hasOpenProposals()) {
        PageEditor.Gain found = page.findGain(nodeIndex, getWordIndex(pair), getWord(pair));
        if (found == PageEditor.Gain.OPEN) {
          return found;
        }
        gain = found == PageEditor.Gain.NONE ? gain : found;
      }
    }
    return gain;
  }

  private long getWordIndex(int pair) {
    return choices.getWordIndex(pairListIndexes[pair]);
  }

  private long getWord(int pair) {
    return choices.getWord(pairListIndexes[pair]);
  }

  /** Returns the highest number at which the record contradicts the signer's tally, or -1. */
  long findContradiction(int nodeIndex) {
    return findLastNumber(
        pair -> pairPages[pair].markContradictions(nodeIndex, getWordIndex(pair), getWord(pair)));
  }

  /** Returns the highest number at which a new ballot differs from a retired key's, or -1. */
  long findRetiredConflict(int nodeIndex) {
    return findLastNumber(
        pair -> pairPages[pair].markRetiredConflicts(nodeIndex, getWordIndex(pair), getWord(pair)));
  }

  private long findLastNumber(IntToLongFunction markPair) {
    for (int pair = pairCount - 1; pair >= 0; pair--) {
      long marks = markPair.applyAsLong(pair);
      if (marks != 0) {
        return ChoiceWords.getLastNumber(getWordIndex(pair), marks);
      }
    }
    return -1;
  }

  /** Returns false only if a block with {@code timestampMs} skips none of the ballots. */
  boolean maySkipBallots(long timestampMs) {
    return hasNumberWithoutPage || firstDeadlineMs < timestampMs;
  }

  void chargePages() {
    for (int pair = 0; unchargedLoad > 0 && pair < pairCount; pair++) {
      pairPages[pair].markCharged();
    }
  }

  /** Returns the result of {@link PageEditor#addBallots} for all words together. */
  int addBallots(int nodeIndex) {
    // Nearly each page misses the CPU's caches. In a loop without other branches, these overlap.
    recordedWords = Longs.ensureCapacity(recordedWords, pairCount, pairCount);
    for (int pair = 0; pair < pairCount; pair++) {
      recordedWords[pair] = pairPages[pair].findRecordedWord(nodeIndex, getWordIndex(pair));
    }
    int addedCount = 0;
    int sign = 0;
    for (int pair = 0; pair < pairCount; pair++) {
      int result =
          pairPages[pair].addBallots(
              nodeIndex, getWordIndex(pair), getWord(pair), recordedWords[pair]);
      sign |= result >> 31;
      addedCount += result ^ (result >> 31);
    }
    return addedCount ^ sign;
  }
}
