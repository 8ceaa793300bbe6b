package coop.cirrane.node.api;

import com.google.common.collect.Iterables;
import com.google.common.collect.Ordering;
import coop.cirrane.core.Limits;
import coop.cirrane.core.api.Notification;
import coop.cirrane.core.api.Notification.Event;
import coop.cirrane.core.api.NotificationCursor;
import coop.cirrane.core.block.BlockHeader;
import coop.cirrane.core.block.Head;
import coop.cirrane.core.entry.Entry;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.ledger.archive.EntryDetails;
import coop.cirrane.ledger.archive.EntryFilter;
import coop.cirrane.ledger.archive.EntryPage;
import coop.cirrane.ledger.archive.HistoryUnavailableException;
import coop.cirrane.ledger.archive.LedgerArchive;
import coop.cirrane.node.api.OpenPageScan.Candidate;
import coop.cirrane.node.api.OpenPageScan.OpenPage;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Reads one page of notifications. They are derived from the blocks, the entries and the open pages
 * when someone asks, so a node stores nothing for them, and a commit does no work for them.
 */
public final class NotificationReader {
  static final int MAX_EVENT_COUNT = 256;

  /** One read of the open pages covers these blocks, each of which opens one page. */
  private static final int MAX_BLOCK_COUNT = OpenPageScan.PAGES_PER_TASK;

  /** Above the difference between the clocks of two ready nodes, which share cursors. */
  private static final long MAX_CLOCK_DIFFERENCE_MS = 10_000;

  /** Of the proposals that a page returns, and of the openings that it reads. */
  private static final int MAX_BYTE_COUNT = 1 << 20;

  private static final long NO_DEADLINE_MS = Limits.MAX_JSON_INTEGER;

  private final LedgerArchive archive;
  private final LedgerGateway gateway;
  private final Notification.Selection selection;
  private final List<Notification> notifications = new ArrayList<>();
  private NotificationCursor cursor;
  private long byteCount;
  private boolean hasMore;

  /** The first deadline after those that are due, while {@link #addDeadlines} scans. */
  private long laterDeadlineMs = NO_DEADLINE_MS;

  public NotificationReader(
      LedgerArchive archive,
      LedgerGateway gateway,
      Notification.Selection selection,
      NotificationCursor cursor) {
    this.archive = archive;
    this.gateway = gateway;
    this.selection = selection;
    this.cursor = cursor;
  }

  /**
   * Returns the present, after which the deadlines that are already near still get their events.
   */
  public static NotificationCursor createCursor(LedgerGateway gateway) {
    gateway.awaitBarrier();
    return gateway.readState(
        state ->
            new NotificationCursor(
                2 * OpenPageScan.requireEngineState(state).nextNumber(),
                state.ledgerSize(),
                0,
                0,
                0));
  }

  /**
   * Returns the position before the first block from {@code sinceMs} on. On a node that lacks such
   * a block, it is the start of the history that the node holds.
   */
  public static NotificationCursor createCursor(
      LedgerArchive archive, LedgerGateway gateway, long sinceMs) {
    NotificationCursor present = createCursor(gateway);
    long firstNumber =
        findSuffixStart(
            archive,
            present.openingStep() / 2,
            number -> {
              BlockHeader header = archive.getTallies().getOpeningHeader(number);
              return header.extension().isPresent() && header.timestampMs() >= sinceMs;
            });
    long firstIndex =
        findSuffixStart(
            archive,
            present.entryIndex(),
            index ->
                archive.readEntries(index, 1).stream()
                    .allMatch(entry -> entry.timestampMs() >= sinceMs));
    return new NotificationCursor(2 * firstNumber, firstIndex, 0, 0, 0);
  }

  /** Searches exponentially from {@code endIndex}, so that it reads only recent blocks. */
  private static long findSuffixStart(
      LedgerArchive archive, long endIndex, LongPredicate isInSuffix) {
    boolean lacksHistory = archive.getFirstHeldIndex() > 0;
    long startIndex = endIndex;
    for (long step = 1; step > 0; ) {
      boolean isMatch;
      try {
        isMatch = step <= startIndex && isInSuffix.test(startIndex - step);
      } catch (HistoryUnavailableException e) {
        if (!lacksHistory) {
          throw e;
        }
        isMatch = false;
      }
      startIndex -= isMatch ? step : 0;
      step = isMatch ? 2 * step : step / 2;
    }
    return startIndex;
  }

  /**
   * Reads at the present. A deadline event states that its proposal is still open, so a page with
   * one is read again after a barrier.
   */
  public Notification.Page readConfirmedPage(QueryRunner runner) throws InterruptedException {
    var confirmingReader = new NotificationReader(archive, gateway, selection, cursor);
    Notification.Page page = readPage(runner);
    if (page.notifications().stream().noneMatch(item -> item.event() == Event.DEADLINE)) {
      return page;
    }
    gateway.confirmCurrent();
    return confirmingReader.readPage(runner);
  }

  /** Reads by this node's clock, or by its peers' if that is known to be wrong. */
  private Notification.Page readPage(QueryRunner runner) throws InterruptedException {
    return readPage(
        runner,
        isSelected(Event.DEADLINE)
            ? gateway.readPresentTime().getReferenceTimeMs()
            : System.currentTimeMillis());
  }

  /** Call it once, after a read barrier. {@code nowMs} decides which deadlines are near. */
  public Notification.Page readPage(QueryRunner runner, long nowMs) throws InterruptedException {
    long dueMs = nowMs + selection.deadlineWarningMs();
    if (cursor.warnedDeadlineMs() > dueMs + MAX_CLOCK_DIFFERENCE_MS) {
      // The cursor was advanced under a longer warning time, or by a clock that was ahead.
      cursor = cursor.withWarned(dueMs + 1, 0).withNextDeadline(0);
    }
    BlockHeader head = archive.findLatestHead().map(Head::header).orElse(null);
    if (head != null && head.extension().isPresent()) {
      long endNumber = head.extension().get().firstProposalNumber() + head.batchSize();
      if (cursor.openingStep() < 2 * endNumber) {
        List<OpenPage> openPages =
            isSelected(Event.DEADLINE)
                ? new OpenPageScan(gateway, cursor.openingStep() / 2).readPages()
                : List.of();
        hasMore = runner.runQuery(() -> addOpenings(endNumber, openPages));
      }
      if (!isSelected(Event.DEADLINE)) {
        cursor = cursor.withNextDeadline(0);
      } else if (cursor.openingStep() % 2 == 0 && cursor.openingStep() <= 2 * endNumber) {
        addDeadlines(runner, dueMs);
      }
      if (cursor.entryIndex() < head.ledgerSize()) {
        hasMore |= runner.runQuery(() -> addOutcomes(head.ledgerSize()));
      }
    }
    return new Notification.Page(notifications, cursor, hasMore || isFull());
  }

  private boolean isSelected(Event event) {
    return selection.events().contains(event);
  }

  private boolean isFull() {
    return notifications.size() >= MAX_EVENT_COUNT || byteCount >= MAX_BYTE_COUNT;
  }

  private void addEvent(Event event, SignedProposal proposal, @Nullable Entry entry) {
    byteCount += proposal.byteCount();
    notifications.add(
        new Notification(
            event,
            cursor,
            proposal.id(),
            proposal,
            entry == null ? null : ((Entry.Decision) entry.content()).outcome(),
            entry == null ? null : entry.index()));
  }

  /** Returns whether openings remain. {@code openPages} are the first ones from the cursor on. */
  private boolean addOpenings(long endNumber, List<OpenPage> openPages) {
    if (!isSelected(Event.OPENED) && !isSelected(Event.DEADLINE)) {
      cursor = cursor.withOpeningStep(2 * endNumber);
    }
    long readByteCount = 0;
    for (int blockCount = 0; cursor.openingStep() < 2 * endNumber; blockCount++) {
      if (isFull() || blockCount == MAX_BLOCK_COUNT || readByteCount >= MAX_BYTE_COUNT) {
        return true;
      }
      BlockHeader header = archive.getTallies().getOpeningHeader(cursor.openingStep() / 2);
      long firstNumber =
          header
              .extension()
              .orElseThrow(
                  () -> new IllegalArgumentException("the cursor precedes rules version 4"))
              .firstProposalNumber();
      List<SignedProposal> proposals = archive.getTallies().readProposals(header.height());
      BitSet openPositions =
          openPages.stream()
              .filter(page -> page.layout().firstNumber() == firstNumber)
              .map(OpenPage::positions)
              .findFirst()
              .orElseGet(BitSet::new);
      for (long number = cursor.openingStep() / 2;
          number < firstNumber + proposals.size() && !isFull();
          number++) {
        int position = (int) (number - firstNumber);
        SignedProposal proposal = proposals.get(position);
        readByteCount += proposal.byteCount();
        addOpening(proposal, number, openPositions.get(position));
      }
    }
    return false;
  }

  private void addOpening(SignedProposal proposal, long number, boolean isOpen) {
    boolean isMatch = selection.matchesProposal(proposal.proposal());
    if (isMatch && isSelected(Event.OPENED) && cursor.openingStep() == 2 * number) {
      cursor = cursor.withOpeningStep(2 * number + 1);
      addEvent(Event.OPENED, proposal, null);
    }
    cursor = cursor.withOpeningStep(2 * number + 2);
    long deadlineMs = proposal.proposal().deadlineMs();
    if (!isMatch || !isSelected(Event.DEADLINE)) {
      return;
    }
    if (!cursor.hasWarned(deadlineMs, number)) {
      cursor = cursor.withNextDeadline(Math.min(cursor.nextDeadlineMs(), deadlineMs));
    } else if (isOpen) {
      addEvent(Event.DEADLINE, proposal, null);
    }
  }

  /** Scans the open pages only if a deadline up to {@code dueMs} can be among them. */
  private void addDeadlines(QueryRunner runner, long dueMs) throws InterruptedException {
    if (cursor.nextDeadlineMs() <= dueMs) {
      if (isFull()) {
        return;
      }
      List<Candidate> due = List.of();
      var scan = new OpenPageScan(gateway, 0);
      for (List<OpenPage> pages = scan.readPages(); !pages.isEmpty(); pages = scan.readPages()) {
        List<OpenPage> readPages = pages;
        List<Candidate> found = runner.runQuery(() -> selectDue(readPages, dueMs));
        due =
            Ordering.from(Candidate.DEADLINE_ORDER)
                .leastOf(Iterables.concat(due, found), MAX_EVENT_COUNT + 1);
      }
      List<Candidate> selected = due;
      if (!runner.runQuery(() -> addDueEvents(selected))) {
        return;
      }
      cursor = cursor.withNextDeadline(laterDeadlineMs);
    }
    if (dueMs >= cursor.warnedDeadlineMs()) {
      cursor = cursor.withWarned(dueMs + 1, 0);
    }
  }

  private List<Candidate> selectDue(List<OpenPage> pages, long dueMs) {
    List<Candidate> due = new ArrayList<>();
    for (OpenPage page : pages) {
      if (!selection.types().isEmpty()) {
        page.retainTypes(selection::matchesTypes);
      }
      for (Candidate candidate : page.streamCandidates().toList()) {
        if (2 * candidate.number() >= cursor.openingStep()
            || cursor.hasWarned(candidate.deadlineMs(), candidate.number())) {
          continue;
        }
        if (candidate.deadlineMs() > dueMs) {
          laterDeadlineMs = Math.min(laterDeadlineMs, candidate.deadlineMs());
        } else if (selection.keyPrefix().isEmpty()
            || selection.matchesProposal(candidate.readProposal().proposal())) {
          due.add(candidate);
        }
      }
    }
    return due;
  }

  /**
   * Returns whether the page took all of them. It never takes more than {@link #MAX_EVENT_COUNT}.
   */
  private boolean addDueEvents(List<Candidate> due) {
    for (Candidate candidate : due) {
      if (isFull()) {
        return false;
      }
      cursor = cursor.withWarned(candidate.deadlineMs(), candidate.number() + 1);
      addEvent(Event.DEADLINE, candidate.readProposal(), null);
    }
    return true;
  }

  /** Returns whether entries remain. No outcome precedes the opening of its proposal. */
  private boolean addOutcomes(long ledgerSize) {
    if (!isSelected(Event.OUTCOME)) {
      cursor = cursor.withEntryIndex(ledgerSize);
      return false;
    }
    if (isFull()) {
      return true;
    }
    String type =
        selection.types().size() == 1 ? Iterables.getOnlyElement(selection.types()) : null;
    var filter = new EntryFilter(EntryFilter.Kind.DECISION, null, type, null, null);
    EntryPage page = archive.listEntries(filter, cursor.entryIndex(), ledgerSize, MAX_EVENT_COUNT);
    for (EntryDetails details : page.entries()) {
      long number =
          ((Entry.Decision) details.entry().content())
              .count()
              .map(Entry.Decision.Count::proposalNumber)
              .orElse(-1L);
      if (isFull() || 2 * number + 2 > cursor.openingStep()) {
        return true;
      }
      cursor = cursor.withEntryIndex(details.entry().index() + 1);
      SignedProposal proposal = details.proposal().orElseThrow();
      if (selection.matchesProposal(proposal.proposal())) {
        addEvent(Event.OUTCOME, proposal, details.entry());
      }
    }
    cursor = cursor.withEntryIndex(page.nextIndex().orElse(ledgerSize));
    return cursor.entryIndex() < ledgerSize;
  }
}
