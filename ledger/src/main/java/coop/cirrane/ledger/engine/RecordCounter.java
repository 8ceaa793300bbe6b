package coop.cirrane.ledger.engine;

import static java.util.Objects.requireNonNull;

import coop.cirrane.core.Limits;
import coop.cirrane.core.block.NumberedWithdrawal;
import coop.cirrane.core.range.RangeRecord;
import coop.cirrane.ledger.Rejection;
import coop.cirrane.ledger.page.PageEditor;
import coop.cirrane.ledger.page.PageEdits;
import coop.cirrane.ledger.state.Overlay;
import coop.cirrane.ledger.state.ProposalRules;
import coop.cirrane.ledger.tally.SignerBudgets;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Admits the records and withdrawals of one block, and adds them to their pages. */
final class RecordCounter {
  private final EngineState parent;
  private final PageEdits pages;
  private final EvidenceLog evidenceLog;
  private final long timestampMs;
  private final RecordBudget openBudget = new RecordBudget(RecordBudget.OPEN_LIMITS);
  private final RecordBudget lateBudget = new RecordBudget(RecordBudget.LATE_LIMITS);
  private final Map<TokenBucket, SignerBudgets> tokens = new EnumMap<>(TokenBucket.class);
  private final Set<TokenBucket> chargedBuckets = EnumSet.noneOf(TokenBucket.class);
  private final List<RangeRecord> skippingRecords = new ArrayList<>();
  private @Nullable ResolvedRecord lastRecord;
  private int withdrawalCount;
  private long ballotCount;

  RecordCounter(EngineState parent, PageEdits pages, EvidenceLog evidenceLog, long timestampMs) {
    this.parent = parent;
    this.pages = pages;
    this.evidenceLog = evidenceLog;
    this.timestampMs = timestampMs;
  }

  /** Counts the record, or changes nothing and returns why the block cannot hold it. */
  @Nullable RecordRefusal addRecord(RangeRecord record) {
    ResolvedRecord resolved = new ResolvedRecord(parent, pages, record, lastRecord);
    lastRecord = resolved;
    if (resolved.findRefusal() != null) {
      return resolved.findRefusal();
    }
    RecordBudget.Use use = resolved.getUse();
    if (!openBudget.hasCapacity(use) && !lateBudget.hasCapacity(use)) {
      return openBudget.fitsEmptyBlock(resolved.getUseAlone())
          ? RecordRefusal.BLOCK_FULL
          : RecordRefusal.TOO_LARGE;
    }
    RecordRefusal refusal = payForBallots(resolved, use);
    if (refusal != null) {
      // An offense needs no token, or its offender could hide it by spending them.
      if (!hasNewOffense(resolved)) {
        return refusal;
      }
      if (!openBudget.hasCapacity(use)) {
        return RecordRefusal.BLOCK_FULL;
      }
      openBudget.charge(use);
    }
    countBallots(resolved);
    return null;
  }

  /** Charges a budget and the gaining signer with the most tokens, or returns why it cannot. */
  private @Nullable RecordRefusal payForBallots(ResolvedRecord resolved, RecordBudget.Use use) {
    int tokenCount = resolved.countTokens();
    PageEditor.Gain bestGain = PageEditor.Gain.NONE;
    TokenBucket bucket = TokenBucket.LATE;
    int payerIndex = -1;
    for (int nodeIndex : resolved.nodeIndexes) {
      PageEditor.Gain gain = resolved.findGain(nodeIndex);
      if (gain.compareTo(bestGain) > 0) {
        bestGain = gain;
        payerIndex = nodeIndex;
        if (gain == PageEditor.Gain.OPEN) {
          bucket = resolved.getOpenBucket();
        }
      } else if (gain == bestGain
          && payerIndex >= 0
          && getTokens(bucket).getWaitMs(nodeIndex) < getTokens(bucket).getWaitMs(payerIndex)) {
        payerIndex = nodeIndex;
      }
    }
    if (payerIndex < 0) {
      return RecordRefusal.NOTHING_NEW;
    }
    RecordBudget budget = bestGain == PageEditor.Gain.OPEN ? openBudget : lateBudget;
    if (!budget.hasCapacity(use)) {
      return budget.fitsEmptyBlock(resolved.getUseAlone())
          ? RecordRefusal.BLOCK_FULL
          : RecordRefusal.TOO_LARGE;
    }
    if (getTokens(bucket).getWaitMs(payerIndex) > 0) {
      return RecordRefusal.NO_TOKEN;
    }
    budget.charge(use);
    getTokens(bucket).takeTokens(payerIndex, tokenCount);
    chargedBuckets.add(bucket);
    return null;
  }

  private SignerBudgets getTokens(TokenBucket bucket) {
    return tokens.computeIfAbsent(
        bucket, _ -> bucket.load(parent.overlay, parent.epoch().snapshot(), timestampMs));
  }

  private boolean hasNewOffense(ResolvedRecord resolved) {
    for (int nodeIndex : resolved.nodeIndexes) {
      long number = resolved.findContradiction(nodeIndex);
      if (number >= 0 && evidenceLog.isNewContradiction(nodeIndex, number)) {
        return true;
      }
    }
    return false;
  }

  private void countBallots(ResolvedRecord resolved) {
    resolved.chargePages();
    if (resolved.maySkipBallots(timestampMs)) {
      skippingRecords.add(resolved.record);
    }
    for (int nodeIndex : resolved.nodeIndexes) {
      if (parent.voters().getVoter(nodeIndex).keyHeight() > 0) {
        long number = resolved.findRetiredConflict(nodeIndex);
        if (number >= 0) {
          evidenceLog.addRetiredConflict(nodeIndex, number, resolved.record);
        }
      }
      int result = resolved.addBallots(nodeIndex, parent.epoch().snapshot().getWeight(nodeIndex));
      ballotCount += result < 0 ? ~result : result;
      if (result < 0) {
        evidenceLog.addContradiction(
            nodeIndex, resolved.findContradiction(nodeIndex), resolved.record);
      }
    }
  }

  /** Marks the proposal as withdrawn, or changes nothing and returns why the block cannot. */
  Optional<Rejection> addWithdrawal(NumberedWithdrawal input) {
    PageEditor page = pages.findContainingPage(input.proposalNumber());
    int load = page == null || page.isCharged() ? 0 : page.getLoad();
    RecordBudget.Use use =
        new RecordBudget.Use(0, 0, load, page == null || page.isHot() ? 0 : load);
    if (withdrawalCount == Limits.MAX_WITHDRAWALS_PER_BLOCK || !openBudget.hasCapacity(use)) {
      return ProposalRules.reject(
          Rejection.Code.OVERLOADED, "the block has no capacity for another withdrawal");
    }
    Optional<Rejection> rejection = parent.checkWithdrawal(page, input, timestampMs);
    if (rejection.isEmpty()) {
      withdrawalCount++;
      openBudget.charge(use);
      requireNonNull(page).markCharged();
      page.addWithdrawal((int) (input.proposalNumber() - page.layout().firstNumber()));
    }
    return rejection;
  }

  void writeRows(Overlay overlay) {
    chargedBuckets.forEach(
        bucket -> overlay.updateRow(bucket.createKey(), getTokens(bucket).encodeRow()));
  }

  List<RangeRecord> getSkippingRecords() {
    return Collections.unmodifiableList(skippingRecords);
  }

  long getBallotCount() {
    return ballotCount;
  }

  long getLoad() {
    return openBudget.getLoad() + lateBudget.getLoad();
  }
}
