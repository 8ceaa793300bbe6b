package coop.cirrane.ledger.engine;

import coop.cirrane.core.range.Anchor;
import coop.cirrane.core.range.ChoiceWords;
import coop.cirrane.core.range.RangeChoices;
import coop.cirrane.core.range.RangeRecord;
import coop.cirrane.core.range.VoterAttestation;
import coop.cirrane.ledger.page.PageEditor;
import coop.cirrane.ledger.page.PageEdits;
import coop.cirrane.ledger.voter.Voter;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** A record that can count in a block, with the pages that its words fall on. */
final class ResolvedRecord {
  /** The anchor, its index in the part and an Ed25519 attestation take at most this many bytes. */
  private static final int FIXED_BYTES = 112;

  private static final int WORDS_PER_COST = 4_096;
  private static final int WORDS_PER_PAGE = 4;

  /** The words of the record from {@code fromIndex} to before {@code toIndex}. */
  private record Slice(PageEditor page, int fromIndex, int toIndex) {}

  final RangeRecord record;
  final int[] nodeIndexes;
  private final RangeChoices choices;
  private final List<Slice> slices;
  private boolean hasNumberWithoutPage;
  private long load;
  private long coldLoad;
  private long unchargedLoad;
  private long unchargedColdLoad;
  private @Nullable RecordRefusal refusal;

  ResolvedRecord(EngineState parent, PageEdits pages, RangeRecord record) {
    this.record = record;
    choices = record.choices();
    slices = new ArrayList<>(1 + choices.wordCount() / 2);
    nodeIndexes = record.attestation().listNodeIndexes(parent.epoch().snapshot());
    refusal = checkAnchor(parent, pages);
    if (refusal == null) {
      findSlices(pages);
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
  private void findSlices(PageEdits pages) {
    int fromIndex = 0;
    long marks = ChoiceWords.markBallots(choices.getWord(0));
    while (refusal == null) {
      long number = ChoiceWords.getFirstNumber(choices.getWordIndex(fromIndex), marks);
      PageEditor page = pages.findPage(number);
      if (page == null || page.layout().firstNumber() > number) {
        hasNumberWithoutPage = true;
        if (page == null) {
          return;
        }
        fromIndex = choices.findListIndex(page.layout().firstWordIndex());
      }
      long lastNumber = page.layout().lastNumber();
      long lastWordIndex = ChoiceWords.getWordIndex(lastNumber);
      int toIndex = fromIndex;
      while (toIndex < choices.wordCount() && choices.getWordIndex(toIndex) <= lastWordIndex) {
        toIndex++;
      }
      addSlice(new Slice(page, fromIndex, toIndex));
      // The page's last word can also have ballots on later pages.
      marks =
          toIndex > 0 && choices.getWordIndex(toIndex - 1) == lastWordIndex
              ? ChoiceWords.markBallots(choices.getWord(toIndex - 1))
                  & -ChoiceWords.getMark(lastNumber) << 2
              : 0;
      if (marks != 0) {
        fromIndex = toIndex - 1;
      } else if (toIndex < choices.wordCount()) {
        fromIndex = toIndex;
        marks = ChoiceWords.markBallots(choices.getWord(toIndex));
      } else {
        return;
      }
    }
  }

  private void addSlice(Slice slice) {
    slices.add(slice);
    int pageLoad = slice.page.getLoad();
    int pageColdLoad = slice.page.isHot() ? 0 : pageLoad;
    load += pageLoad;
    coldLoad += pageColdLoad;
    if (!slice.page.isCharged()) {
      unchargedLoad += pageLoad;
      unchargedColdLoad += pageColdLoad;
    }
    if (load > RecordBudget.OPEN_LIMITS.load() || coldLoad > RecordBudget.OPEN_LIMITS.coldLoad()) {
      refusal = RecordRefusal.TOO_LARGE;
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
    long byteCount = (long) FIXED_BYTES + choices.byteCount();
    long cost =
        RecordBudget.getSignatureCost(record)
            + (long) nodeIndexes.length
                * (choices.wordCount() + WORDS_PER_PAGE * slices.size())
                / WORDS_PER_COST;
    if (record.attestation() instanceof VoterAttestation.Aggregate aggregate) {
      byteCount += Math.ceilDiv(aggregate.signers().nodeCount(), Byte.SIZE);
    }
    return new RecordBudget.Use(byteCount, cost, pageLoad, coldPageLoad);
  }

  RecordAssessment createAssessment(
      @Nullable RecordRefusal found, boolean isLate, long timestampMs) {
    long deadlineMs = Long.MAX_VALUE;
    for (Slice slice : slices) {
      deadlineMs = Math.min(deadlineMs, slice.page.layout().findNextDeadlineMs(timestampMs));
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
    for (Slice slice : slices) {
      if (gain == PageEditor.Gain.NONE || slice.page.hasOpenProposals()) {
        PageEditor.Gain found =
            slice.page.findGain(nodeIndex, choices, slice.fromIndex, slice.toIndex);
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
    for (Slice slice : slices.reversed()) {
      long number =
          slice.page.findContradiction(nodeIndex, choices, slice.fromIndex, slice.toIndex);
      if (number >= 0) {
        return number;
      }
    }
    return -1;
  }

  /** See {@link PageEditor#findRetiredConflict}. */
  long findRetiredConflict(int nodeIndex) {
    for (Slice slice : slices.reversed()) {
      long number =
          slice.page.findRetiredConflict(nodeIndex, choices, slice.fromIndex, slice.toIndex);
      if (number >= 0) {
        return number;
      }
    }
    return -1;
  }

  /** Returns false only if a block with {@code timestampMs} skips none of the ballots. */
  boolean maySkipBallots(long timestampMs) {
    boolean maySkip = hasNumberWithoutPage;
    for (Slice slice : slices) {
      maySkip |= slice.page.layout().hasPassedDeadline(timestampMs);
    }
    return maySkip;
  }

  void chargePages() {
    for (int index = 0; unchargedLoad > 0 && index < slices.size(); index++) {
      slices.get(index).page.markCharged();
    }
  }

  /** Returns the result of {@link PageEditor#addBallots} for all pages together. */
  int addBallots(int nodeIndex) {
    int addedCount = 0;
    boolean hasContradiction = false;
    for (Slice slice : slices) {
      int result = slice.page.addBallots(nodeIndex, choices, slice.fromIndex, slice.toIndex);
      hasContradiction |= result < 0;
      addedCount += result < 0 ? ~result : result;
    }
    return hasContradiction ? ~addedCount : addedCount;
  }
}
