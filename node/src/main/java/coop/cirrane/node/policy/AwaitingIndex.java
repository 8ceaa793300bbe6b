package coop.cirrane.node.policy;

import com.google.common.base.Ascii;
import com.google.common.collect.Lists;
import coop.cirrane.core.entry.Entry;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.ledger.PackedBatch;
import coop.cirrane.node.policy.AwaitingPage.State;
import coop.cirrane.node.policy.rules.Action;
import coop.cirrane.node.policy.rules.LedgerView;
import coop.cirrane.node.policy.rules.Verdict;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The ballots that the rules have deferred, in the order of the chain. The replica's scan rebuilds
 * it after a restart. An operation costs in proportion to the positions that it names or returns.
 */
final class AwaitingIndex {
  /** How long a page without open positions stays at least, for late ballots. */
  static final long LATE_RETENTION_MS = 60_000;

  /** Bounds the pages that are kept longer. A unit is about 200 bytes, or one awaited answer. */
  static final int MAX_RETAINED_LOAD = 131_072;

  private static final int LOAD_PER_PAGE = 8;
  private static final int POSITIONS_PER_LOAD = 64;

  /** A failed rule's message can quote a proposal, so the reasons need a bound. */
  private static final int MAX_REASON_COUNT = 2_048;

  private static final int MAX_REASON_LENGTH = 400;
  private static final String UNKNOWN_REASON = "not stored; policy test shows it";

  private final NavigableMap<Long, AwaitingPage> openPages = new TreeMap<>();
  private final NavigableMap<Long, AwaitingPage> pagesByFirstNumber = new TreeMap<>();

  /** The removal times of the pages without open positions, earliest first. */
  private final SequencedMap<AwaitingPage, Long> closedPages = new LinkedHashMap<>();

  private final int[] openCounts = new int[State.values().length];
  private final int[] decidedCounts = new int[State.values().length];
  private final List<String> reasons = Lists.newArrayList(UNKNOWN_REASON);
  private final Map<String, Integer> reasonIndexes = new HashMap<>();
  private final LongSupplier clockMs;
  private final HeldBallots holds;
  private int retainedLoad;

  /** The outcomes of the entries below this index are in {@link AwaitingPage#decidedPositions}. */
  private long knownLedgerSize;

  private long lastEntryMs;

  /** An open position, as the operator sees it. */
  record Item(
      PackedBatch batch, BallotCursor cursor, State state, boolean isReserved, String reason) {}

  AwaitingIndex(LongSupplier clockMs, HeldBallots holds) {
    this.holds = holds;
    this.clockMs = clockMs;
  }

  /**
   * Lets the rules judge the {@code positions} that wait for nothing yet, and returns the page that
   * holds them. That is an earlier one than {@code candidate} if the page is known.
   */
  AwaitingPage addPage(AwaitingPage candidate, BitSet positions) {
    AwaitingPage page = pagesByFirstNumber.computeIfAbsent(candidate.firstNumber, _ -> candidate);
    if (page.equals(candidate)) {
      holds.loadHolds(page);
    }
    for (int next = positions.nextSetBit(0); next >= 0; next = positions.nextSetBit(next + 1)) {
      if (page.getState(next) == State.NONE) {
        setState(page, next, State.RULES);
      }
    }
    return page;
  }

  @Nullable AwaitingPage findPage(long number) {
    Map.Entry<Long, AwaitingPage> entry = pagesByFirstNumber.floorEntry(number);
    return entry != null && number < entry.getValue().getEndNumber() ? entry.getValue() : null;
  }

  int countPages() {
    return pagesByFirstNumber.size();
  }

  /** Returns the first page with an open position above {@code height}. */
  Optional<AwaitingPage> findOpenPageAfter(long height) {
    return Optional.ofNullable(openPages.higherEntry(height)).map(Map.Entry::getValue);
  }

  List<AwaitingPage> listClosedPages() {
    return List.copyOf(closedPages.keySet());
  }

  List<AwaitingPage> listOpenPages() {
    return List.copyOf(openPages.values());
  }

  void defer(AwaitingPage page, int position, Verdict verdict) {
    setState(page, position, verdict.action() == Action.WEBHOOK ? State.WEBHOOK : State.OPERATOR);
    page.reasonIndexes[position] = (char) storeReason(verdict.reason());
    page.awaitsValidFile |= verdict.awaitsValidFile();
    if (verdict.action() != Action.WEBHOOK) {
      holds.addHold(page, position, verdict);
    }
  }

  private int storeReason(String fullReason) {
    String reason = Ascii.truncate(fullReason, MAX_REASON_LENGTH, "...");
    Integer index = reasonIndexes.get(reason);
    if (index == null && reasons.size() < MAX_REASON_COUNT) {
      index = reasons.size();
      reasons.add(reason);
      reasonIndexes.put(reason, index);
    }
    return index == null ? 0 : index;
  }

  void setState(AwaitingPage page, int position, State state) {
    countPosition(page, position, -1);
    page.states[position] = (byte) state.ordinal();
    countPosition(page, position, 1);
    updateMembership(page);
  }

  void markDecided(AwaitingPage page, int position) {
    countPosition(page, position, -1);
    page.decidedPositions.set(position);
    countPosition(page, position, 1);
    updateMembership(page);
  }

  private void countPosition(AwaitingPage page, int position, int increment) {
    int ordinal = page.states[position];
    page.stateCounts[ordinal] = (short) (page.stateCounts[ordinal] + increment);
    if (page.isOpenAndAwaiting(position)) {
      page.openCount += increment;
      openCounts[ordinal] += increment;
    } else if (page.getState(position) != State.NONE && page.decidedPositions.get(position)) {
      decidedCounts[ordinal] += increment;
    }
  }

  private void updateMembership(AwaitingPage page) {
    if (page.isRemoved || (page.isListed && page.openCount > 0)) {
      return;
    }
    if (page.isListed) {
      openPages.remove(page.height);
    }
    page.isListed = page.openCount > 0;
    if (page.isListed) {
      closedPages.remove(page);
      openPages.put(page.height, page);
    } else if (page.countState(State.NONE) == page.size()) {
      removePage(page);
    } else if (!closedPages.containsKey(page)) {
      closedPages.put(page, clockMs.getAsLong() + LATE_RETENTION_MS);
    }
  }

  /**
   * Keeps the page for another {@link #LATE_RETENTION_MS}, which outlasts a call that votes on it.
   */
  void renewRetention(AwaitingPage page) {
    if (closedPages.containsKey(page)) {
      closedPages.putLast(page, clockMs.getAsLong() + LATE_RETENTION_MS);
    }
  }

  /** Requires that the page has no open position. Its positions then wait for nothing. */
  void removePage(AwaitingPage page) {
    page.isRemoved = true;
    pagesByFirstNumber.remove(page.firstNumber, page);
    closedPages.remove(page);
    setRetainedLoad(page, 0);
    for (int position = 0; page.countState(State.NONE) < page.size(); position++) {
      setState(page, position, State.NONE);
    }
  }

  private void setRetainedLoad(AwaitingPage page, int load) {
    retainedLoad += load - page.retainedLoad;
    page.retainedLoad = load;
  }

  /** The caller marks the entry's outcome before the next evaluation. */
  void onEntry(Entry entry) {
    knownLedgerSize = entry.index() + 1;
    lastEntryMs = entry.timestampMs();
  }

  /** Returns the view by which the rules and the webhook judge the proposal at {@code position}. */
  LedgerView createView(
      LedgerViews.FinalView ledger, AwaitingPage page, int position, SignedProposal proposal) {
    return new LedgerViews.DeferredView(
        ledger, page, position, proposal, Math.max(knownLedgerSize, page.ledgerSize), lastEntryMs);
  }

  /**
   * Forgets the pages that have had no open position for {@link #LATE_RETENTION_MS}. Until its last
   * deadline, one with an unsent choice stays, and one that matches {@code needsChoice} stays or,
   * beyond {@link #MAX_RETAINED_LOAD}, goes to {@code postponePage}. Any other that awaits a
   * corrected policy goes to {@code postponeUntilReload}.
   */
  void removeClosedPages(
      long ledgerTimeMs,
      Predicate<AwaitingPage> needsChoice,
      Consumer<AwaitingPage> postponePage,
      Consumer<AwaitingPage> postponeUntilReload) {
    long nowMs = clockMs.getAsLong();
    while (!closedPages.isEmpty() && closedPages.firstEntry().getValue() <= nowMs) {
      AwaitingPage page = closedPages.firstEntry().getKey();
      int waitingCount = page.size() - page.countState(State.NONE);
      setRetainedLoad(page, LOAD_PER_PAGE + page.size() / POSITIONS_PER_LOAD + waitingCount);
      if (page.lastDeadlineMs < ledgerTimeMs) {
        removePage(page);
      } else if (!page.hasUnsentChoice() && !needsChoice.test(page)) {
        removePage(page);
        if (page.awaitsValidFile) {
          postponeUntilReload.accept(page);
        }
      } else if (page.hasUnsentChoice() || retainedLoad <= MAX_RETAINED_LOAD) {
        closedPages.putLast(page, nowMs + LATE_RETENTION_MS);
      } else {
        removePage(page);
        postponePage.accept(page);
      }
    }
    if (pagesByFirstNumber.isEmpty() && !reasonIndexes.isEmpty()) {
      reasons.subList(1, reasons.size()).clear();
      reasonIndexes.clear();
    }
  }

  int countOpen(State state) {
    return openCounts[state.ordinal()];
  }

  /** Returns the decided positions that wait for this node, not for the webhook or the operator. */
  int countLateBacklog() {
    return Arrays.stream(decidedCounts).sum()
        - countDecided(State.ANSWER)
        - countDecided(State.OPERATOR);
  }

  int countDecided(State state) {
    return decidedCounts[state.ordinal()];
  }

  int countOpen() {
    return Arrays.stream(openCounts).sum();
  }

  /**
   * Returns up to {@code limit} open positions that follow {@code after} and {@code offset} more.
   * It omits those that wait for their turn at the rules, which one member can prolong.
   */
  List<Item> listOpen(BallotCursor after, int offset, int limit, Optional<String> type) {
    List<Item> items = new ArrayList<>();
    int skipCount = offset;
    for (AwaitingPage page : openPages.tailMap(after.height(), true).values()) {
      boolean isPartial = page.height == after.height();
      if (!isPartial
          && type.isEmpty()
          && page.costlyPositions.isEmpty()
          && skipCount >= page.openCount) {
        skipCount -= page.openCount;
        continue;
      }
      for (int position = isPartial ? after.position() + 1 : 0;
          position < page.size();
          position++) {
        if (!page.isOpenAndAwaiting(position)
            || (page.costlyPositions.get(position) && page.getState(position) == State.RULES)
            || (type.isPresent() && !page.batch.listTypes(position).contains(type.get()))) {
          continue;
        }
        if (skipCount > 0) {
          skipCount--;
          continue;
        }
        items.add(
            new Item(
                page.batch,
                new BallotCursor(page.height, position),
                page.getState(position),
                page.boardPositions.get(position),
                reasons.get(page.reasonIndexes[position])));
        if (items.size() == limit) {
          return items;
        }
      }
    }
    return items;
  }
}
