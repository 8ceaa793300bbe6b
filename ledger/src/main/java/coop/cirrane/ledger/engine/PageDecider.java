package coop.cirrane.ledger.engine;

import static java.util.Objects.requireNonNull;

import coop.cirrane.core.ballot.Choice;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.entry.Entry;
import coop.cirrane.core.entry.Outcome;
import coop.cirrane.core.epoch.Epoch;
import coop.cirrane.core.epoch.ProposalType;
import coop.cirrane.core.epoch.RulesVersion;
import coop.cirrane.core.epoch.Snapshot;
import coop.cirrane.core.proposal.Proposal;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.ledger.DecidedProposal;
import coop.cirrane.ledger.governance.PendingChanges;
import coop.cirrane.ledger.page.PageEditor;
import coop.cirrane.ledger.page.PageLayout;
import coop.cirrane.ledger.page.WeighedColumns;
import coop.cirrane.ledger.state.EntryLog;
import coop.cirrane.ledger.state.Overlay;
import coop.cirrane.ledger.tally.ColumnHasher;
import coop.cirrane.ledger.terms.BatchTerms;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** Decides the proposals of a page at its turn, and applies those that pass. */
final class PageDecider {
  /** The least work of a turn. */
  static final int TURN_WORK = 16;

  private static final int POSITIONS_PER_WORK = 32;
  private static final int BYTES_PER_WORK = 1_024;

  /** Reading a position of a cold page's terms, or of its opening block. */
  private static final int COLD_POSITIONS_PER_WORK = 4;

  /** A change can miss every cache of a large map. See journal/version-4-review.md. */
  private static final int CHANGE_WORK = 3;

  /** A passed governance proposal rebuilds the snapshot, with each of its nodes and members. */
  private static final int SNAPSHOT_ITEMS_PER_WORK = 4;

  /** After this time, reading one proposal of a page can take reading its whole opening block. */
  private static final long CACHED_PROPOSAL_AGE_MS = 30_000;

  /** A change with an effective time reads and extends its key's schedule. */
  private static final int SCHEDULED_CHANGE_WORK = 4;

  /** From rules version 5 on: removing a version hashes its key's whole schedule again. */
  private static final int REWRITTEN_VERSIONS_PER_WORK = 8;

  final List<DecidedProposal> decisions = new ArrayList<>();
  final PendingChanges pendingChanges;

  private final Epoch epoch;
  private final Overlay overlay;
  private final DecisionCursors cursors;
  private final ValueWriter values;
  private final EntryLog.Appender appender;
  private final long timestampMs;
  private final Map<Long, Thresholds> thresholdsByEpoch = new HashMap<>();

  /** {@code proposal} is present if the outcome is passed. */
  private record Verdict(
      int position,
      Outcome outcome,
      Count count,
      @Nullable SignedProposal proposal,
      ValueWriter.Result result) {}

  /** The weights that pass proposals in one epoch. */
  private static final class Thresholds {
    final Epoch epoch;
    final ColumnHasher hasher = new ColumnHasher();
    final long minWeight;
    final long maxWeight;

    Thresholds(Epoch epoch) {
      this.epoch = epoch;
      LongSummaryStatistics weights =
          epoch.types().stream().mapToLong(epoch::getRequiredWeight).summaryStatistics();
      minWeight = weights.getMin();
      maxWeight = weights.getMax();
    }
  }

  /** One page under one epoch. */
  private static final class Count {
    final PageEditor page;
    final Thresholds thresholds;
    final WeighedColumns columns;
    final BitSet decided = new BitSet();
    long @Nullable [] requiredWeights;
    @Nullable IntFunction<Digest> ballotsHashes;

    Count(PageEditor page, Thresholds thresholds) {
      this.page = page;
      this.thresholds = thresholds;
      columns = page.weighColumns(thresholds.epoch.snapshot());
    }

    /** Returns null if the ballots decide nothing. Reads the terms only if they might. */
    @Nullable Outcome findOutcome(int position) {
      long yesWeight = columns.getWeight(position, Choice.YES);
      long possibleWeight =
          thresholds.epoch.snapshot().totalWeight()
              - columns.getWeight(position, Choice.NO)
              - columns.getWeight(position, Choice.ABSTAIN);
      if (yesWeight < thresholds.minWeight && possibleWeight >= thresholds.maxWeight) {
        return null;
      }
      return PageDecider.findOutcome(yesWeight, possibleWeight, getRequiredWeight(position));
    }

    private long getRequiredWeight(int position) {
      BatchTerms terms = page.batch().getTerms();
      if (requiredWeights == null) {
        requiredWeights = new long[terms.getTypeLists().size()];
      }
      int index = terms.getTypeListIndex(position);
      if (requiredWeights[index] == 0) {
        requiredWeights[index] = computeRequiredWeight(thresholds.epoch, terms, position);
      }
      return requiredWeights[index];
    }

    Digest hashBallots(int position) {
      if (ballotsHashes == null) {
        ballotsHashes = columns.hashColumns(decided, thresholds.hasher);
      }
      return ballotsHashes.apply(position);
    }
  }

  PageDecider(
      EngineState parent,
      Overlay overlay,
      DecisionCursors cursors,
      ValueWriter values,
      EntryLog.Appender appender,
      long timestampMs) {
    this.overlay = overlay;
    this.cursors = cursors;
    this.values = values;
    this.appender = appender;
    this.timestampMs = timestampMs;
    epoch = parent.epoch();
    pendingChanges = parent.copyPendingChanges();
  }

  /**
   * Decides what can be decided among {@code open}, by position, and at least one such proposal.
   *
   * @param memberQueues if present, takes the approved proposals that exceed their member's share,
   *     and all later ones of that member
   * @return false if the budget ran out before the last of them
   */
  boolean decidePage(
      PageEditor page, BitSet open, WorkBudget budget, @Nullable MemberQueues memberQueues) {
    PageLayout layout = page.layout();
    budget.charge(TURN_WORK);
    if (open.isEmpty()) {
      return true;
    }
    budget.charge(layout.size() / POSITIONS_PER_WORK);
    if (!page.isHot() || page.isStale()) {
      budget.charge(page.getLoad() / BYTES_PER_WORK + layout.size() / COLD_POSITIONS_PER_WORK);
    }
    page.markUsed();

    Count current = new Count(page, getThresholds(epoch.number()));
    Map<Long, Count> earlierCounts = new HashMap<>();
    long epochStartMs = cursors.getEpochStartMs();
    List<Verdict> verdicts = new ArrayList<>();
    BitSet decided = new BitSet();
    boolean hasProposalsInMemory =
        timestampMs - page.batch().openingHeader().timestampMs() <= CACHED_PROPOSAL_AGE_MS;
    Set<String> deferredMemberIds = new HashSet<>();
    int position = open.nextSetBit(0);
    for (;
        position >= 0 && (verdicts.isEmpty() || budget.hasWorkLeft());
        position = open.nextSetBit(position + 1)) {
      long deadlineMs = layout.getDeadlineMs(position);
      Count count =
          deadlineMs >= epochStartMs
              ? current
              : earlierCounts.computeIfAbsent(
                  cursors.getWeightEpoch(deadlineMs),
                  number -> {
                    budget.charge(page.getLoad() / BYTES_PER_WORK);
                    return new Count(page, getThresholds(number));
                  });
      Outcome outcome = count.findOutcome(position);
      if (outcome == null && page.isWithdrawn(position)) {
        outcome = Outcome.WITHDRAWN;
      } else if (outcome == null && deadlineMs < timestampMs) {
        outcome = Outcome.EXPIRED;
      }
      if (outcome == null) {
        continue;
      }
      SignedProposal passed = null;
      ValueWriter.Result result = ValueWriter.Result.NONE;
      long work = 1;
      if (outcome == Outcome.PASSED) {
        BatchTerms terms = page.batch().getTerms();
        String memberId = terms.getCategory(position).memberId();
        if (memberQueues != null && memberQueues.hasQueue(memberId)) {
          if (deferredMemberIds.add(memberId)) {
            memberQueues.addPage(memberId, layout.lastNumber());
          }
          continue;
        }
        passed = page.batch().getProposal(position);
        if (!hasProposalsInMemory) {
          budget.charge(terms.getOffset(layout.size()) / BYTES_PER_WORK);
          hasProposalsInMemory = true;
        }
        work = getWork(passed, terms, position);
        WorkBudget share = memberQueues == null ? null : memberQueues.getShare(memberId);
        if (share != null && !share.coversWork(work)) {
          requireNonNull(memberQueues).addPage(memberId, layout.lastNumber());
          continue;
        }
        result =
            values.applyProposal(
                passed.proposal(),
                pendingChanges,
                page.batch().openingHeader().epoch(),
                appender.getNextIndex() + verdicts.size());
        if (epoch.rulesVersion() >= RulesVersion.FIFTH) {
          work += values.takeRewrittenVersionCount() / REWRITTEN_VERSIONS_PER_WORK;
        }
        if (share != null) {
          share.charge(work);
        }
      }
      budget.charge(work);
      verdicts.add(new Verdict(position, outcome, count, passed, result));
      count.decided.set(position);
      decided.set(position);
    }
    if (!verdicts.isEmpty()) {
      verdicts.forEach(verdict -> appendDecision(page, verdict));
      page.removeDecided(decided);
    }
    return position < 0;
  }

  /** See {@link EngineState#isDecidable}. */
  static boolean isDecidable(
      Epoch epoch, PageEditor page, int position, long yesWeight, long otherWeight) {
    long possibleWeight =
        epoch.snapshot().totalWeight()
            - page.getWeight(position, Choice.NO)
            - page.getWeight(position, Choice.ABSTAIN);
    return findOutcome(
            page.getWeight(position, Choice.YES) + yesWeight,
            possibleWeight - otherWeight,
            computeRequiredWeight(epoch, page.batch().getTerms(), position))
        != null;
  }

  private static @Nullable Outcome findOutcome(
      long yesWeight, long possibleWeight, long requiredWeight) {
    if (yesWeight >= requiredWeight) {
      return Outcome.PASSED;
    }
    return possibleWeight < requiredWeight ? Outcome.REJECTED : null;
  }

  private static long computeRequiredWeight(Epoch epoch, BatchTerms terms, int position) {
    long weight = 0;
    for (String type : terms.getTypeLists().get(terms.getTypeListIndex(position))) {
      weight = Math.max(weight, epoch.getRequiredWeight(epoch.getType(type)));
    }
    return weight;
  }

  private Thresholds getThresholds(long epochNumber) {
    return thresholdsByEpoch.computeIfAbsent(
        epochNumber, _ -> new Thresholds(overlay.getEpoch(epochNumber)));
  }

  private int getWork(SignedProposal signed, BatchTerms terms, int position) {
    Proposal proposal = signed.proposal();
    Snapshot snapshot = epoch.snapshot();
    int rebuiltItemCount =
        ProposalType.hasGovernance(terms.getCategory(position).types(), epoch.rulesVersion())
            ? snapshot.nodeCount() + snapshot.members().size()
            : 0;
    return CHANGE_WORK * (1 + terms.getExtraWork(position))
        + rebuiltItemCount / SNAPSHOT_ITEMS_PER_WORK
        + proposal.byteCount() / BYTES_PER_WORK
        + (proposal.effectiveMs().isPresent() ? SCHEDULED_CHANGE_WORK * proposal.changeCount() : 0);
  }

  private void appendDecision(PageEditor page, Verdict verdict) {
    int position = verdict.position;
    ValueWriter.Result result = verdict.result;
    WeighedColumns columns = verdict.count.columns;
    Entry entry =
        appender.appendEntry(
            new Entry.Decision(
                page.batch().getId(position),
                result.refusal().isEmpty() ? verdict.outcome : Outcome.SUPERSEDED,
                result.refusal(),
                page.batch().openingHash(),
                position,
                verdict.count.hashBallots(position),
                columns.getWeight(position, Choice.YES),
                columns.getWeight(position, Choice.NO),
                columns.getWeight(position, Choice.ABSTAIN),
                result.keyVersion(),
                result.furtherKeyVersions(),
                Optional.of(
                    new Entry.Decision.Count(
                        page.layout().firstNumber() + position,
                        verdict.count.thresholds.epoch.number(),
                        Math.min(timestampMs, page.layout().getDeadlineMs(position)),
                        result.previousIndexes()))));
    decisions.add(new PageDecision(entry, page.batch(), verdict.proposal));
  }
}
