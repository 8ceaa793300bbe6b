package coop.cirrane.ledger.engine;

import com.google.common.primitives.Longs;
import coop.cirrane.core.range.Anchor;
import coop.cirrane.core.range.ChoiceWords;
import coop.cirrane.core.range.RangeChoices;
import coop.cirrane.core.range.RangeRecord;
import coop.cirrane.core.range.VoterAttestation;
import coop.cirrane.ledger.page.PageEditor;
import coop.cirrane.ledger.page.PageEdits;
import coop.cirrane.ledger.page.PageWord;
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
   * Each page's word that has a ballot of the record, in ascending order. A page that follows a
   * number without a page is paired with blank choices, unless it starts in that number's word.
   */
  private PageWord[] pairWords;

  private long[] pairChoices;
  private long[] recordedWords;
  private int pairCount;
  private int pageCount;
  private boolean hasNumberWithoutPage;
  private long firstDeadlineMs = Long.MAX_VALUE;
  private long searchedLoad;
  private long searchedColdLoad;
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
    pairWords = previous == null ? new PageWord[capacity] : previous.pairWords;
    pairChoices = previous == null ? new long[capacity] : previous.pairChoices;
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

  private void findPairs(PageEdits pages) {
    for (int index = 0; index < choices.wordCount(); index++) {
      long wordIndex = choices.getWordIndex(index);
      long word = choices.getWord(index);
      PageWord target = pages.findRecentWord(wordIndex, ChoiceWords.markBallots(word));
      if (target != null) {
        addPair(target, word);
      } else if (!searchPairs(pages, wordIndex, word)) {
        break;
      }
    }
    sumLoads();
    if (isTooLarge(load, coldLoad)) {
      refusal = RecordRefusal.TOO_LARGE;
    }
  }

  private static boolean isTooLarge(long pageLoad, long coldPageLoad) {
    return pageLoad > RecordBudget.OPEN_LIMITS.load()
        || coldPageLoad > RecordBudget.OPEN_LIMITS.coldLoad();
  }

  /**
   * Adds the pairs of one word. A number without a page leads to the next page, whose load then
   * pays for the lookup. Returns false if no page follows, or the searched pages exceed a limit.
   */
  private boolean searchPairs(PageEdits pages, long wordIndex, long word) {
    for (long marks = ChoiceWords.markBallots(word); marks != 0; ) {
      long number = ChoiceWords.getFirstNumber(wordIndex, marks);
      PageEditor previous = pairCount == 0 ? null : pairWords[pairCount - 1].page;
      boolean isNewPage = previous == null || number > previous.layout().lastNumber();
      PageEditor page = isNewPage ? pages.findPage(number) : previous;
      hasNumberWithoutPage |= page == null || page.layout().firstNumber() > number;
      if (page == null) {
        return false;
      }
      PageWord target = pages.getWord(page, number);
      addPair(target, target.wordIndex == wordIndex ? word : 0);
      searchedLoad += isNewPage ? target.load : 0;
      searchedColdLoad += isNewPage ? target.coldLoad : 0;
      if (isTooLarge(searchedLoad, searchedColdLoad)) {
        return false;
      }
      marks &= page.layout().markLaterNumbers(wordIndex);
    }
    return true;
  }

  private void addPair(PageWord target, long word) {
    if (pairCount == pairWords.length) {
      pairWords = Arrays.copyOf(pairWords, 2 * pairCount);
      pairChoices = Arrays.copyOf(pairChoices, 2 * pairCount);
    }
    pairWords[pairCount] = target;
    pairChoices[pairCount++] = word;
  }

  private void sumLoads() {
    long previousNumber = -1;
    for (int pair = 0; pair < pairCount; pair++) {
      PageWord target = pairWords[pair];
      // All bits are set at the first pair of a page. No predictor could foresee a branch on it.
      long mask = (previousNumber - target.pageNumber) >> (Long.SIZE - 1);
      previousNumber = target.pageNumber;
      pageCount -= (int) mask;
      load += mask & target.load;
      coldLoad += mask & target.coldLoad;
      if (!target.page.isCharged()) {
        unchargedLoad += mask & target.load;
        unchargedColdLoad += mask & target.coldLoad;
      }
      firstDeadlineMs = Math.min(firstDeadlineMs, target.firstDeadlineMs);
    }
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
    long cost =
        RecordBudget.getSignatureCost(record)
            + (long) nodeIndexes.length
                * (choices.wordCount() + WORDS_PER_PAGE * pageCount)
                / WORDS_PER_COST;
    return new RecordBudget.Use(countBytes(record), cost, pageLoad, coldPageLoad);
  }

  /** Returns the bytes that the limits count, which are at least those in a part. */
  static int countBytes(RangeRecord record) {
    int byteCount = FIXED_BYTES + record.choices().byteCount();
    return record.attestation() instanceof VoterAttestation.Aggregate aggregate
        ? byteCount + Math.ceilDiv(aggregate.signers().nodeCount(), Byte.SIZE)
        : byteCount;
  }

  RecordAssessment createAssessment(
      @Nullable RecordRefusal found, boolean isLate, long timestampMs) {
    long deadlineMs = firstDeadlineMs < timestampMs ? Long.MAX_VALUE : firstDeadlineMs;
    for (int pair = 0; firstDeadlineMs < timestampMs && pair < pairCount; pair++) {
      PageEditor page = pairWords[pair].page;
      if (pair == 0 || !page.equals(pairWords[pair - 1].page)) {
        deadlineMs = Math.min(deadlineMs, page.layout().findNextDeadlineMs(timestampMs));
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
      if (gain == PageEditor.Gain.NONE || pairWords[pair].page.hasOpenProposals()) {
        PageEditor.Gain found = pairWords[pair].findGain(nodeIndex, pairChoices[pair]);
        if (found == PageEditor.Gain.OPEN) {
          return found;
        }
        gain = found == PageEditor.Gain.NONE ? gain : found;
      }
    }
    return gain;
  }

  /** Returns the highest number at which the record contradicts the signer's tally, or -1. */
  long findContradiction(int nodeIndex) {
    return findLastNumber(pair -> pairWords[pair].markContradictions(nodeIndex, pairChoices[pair]));
  }

  /** Returns the highest number at which a new ballot differs from a retired key's, or -1. */
  long findRetiredConflict(int nodeIndex) {
    return findLastNumber(
        pair -> pairWords[pair].markRetiredConflicts(nodeIndex, pairChoices[pair]));
  }

  private long findLastNumber(IntToLongFunction markPair) {
    for (int pair = pairCount - 1; pair >= 0; pair--) {
      long marks = markPair.applyAsLong(pair);
      if (marks != 0) {
        return ChoiceWords.getLastNumber(pairWords[pair].wordIndex, marks);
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
      pairWords[pair].page.markCharged();
    }
  }

  /** Returns the result of {@link PageWord#addBallots} for all words together. */
  int addBallots(int nodeIndex, long weight) {
    // Nearly each page misses the CPU's caches. In a loop without other branches, these overlap.
    recordedWords = Longs.ensureCapacity(recordedWords, pairCount, pairCount);
    for (int pair = 0; pair < pairCount; pair++) {
      recordedWords[pair] = pairWords[pair].getRecordedWord(nodeIndex);
    }
    int addedCount = 0;
    int sign = 0;
    for (int pair = 0; pair < pairCount; pair++) {
      int result =
          pairWords[pair].addBallots(nodeIndex, weight, pairChoices[pair], recordedWords[pair]);
      sign |= result >> 31;
      addedCount += result ^ (result >> 31);
    }
    return addedCount ^ sign;
  }
}
