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
import coop.cirrane.ledger.archive.LedgerArchive;
import coop.cirrane.node.api.OpenPageScan.Candidate;
import coop.cirrane.node.api.OpenPageScan.OpenPage;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Reads one page of notifications. They are derived from the blocks, the entries and the open pages
 * when someone asks, so a node stores nothing for them, and a commit does no work for them.
 */
public final class NotificationReader {
  static final int MAX_EVENT_COUNT = 256;

  private static final int MAX_BLOCK_COUNT = 64;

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

  /** Call it once. {@code nowMs} decides which deadlines are near. */
  public Notification.Page readPage(QueryRunner runner, long nowMs) throws InterruptedException {
    BlockHeader head = archive.findLatestHead().map(Head::header).orElse(null);
    if (head != null && head.extension().isPresent()) {
      long endNumber = head.extension().get().firstProposalNumber() + head.batchSize();
      if (cursor.openingStep() < 2 * endNumber) {
        hasMore = runner.runQuery(() -> addOpenings(endNumber));
      }
      if (!isSelected(Event.DEADLINE)) {
        cursor = cursor.withNextDeadline(0);
      } else if (cursor.openingStep() % 2 == 0 && cursor.openingStep() <= 2 * endNumber) {
        addDeadlines(runner, nowMs + selection.deadlineWarningMs());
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

  /** Returns whether openings remain. */
  private boolean addOpenings(long endNumber) {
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
      for (long number = cursor.openingStep() / 2;
          number < firstNumber + proposals.size() && !isFull();
          number++) {
        SignedProposal proposal = proposals.get((int) (number - firstNumber));
        readByteCount += proposal.byteCount();
        addOpening(proposal, number);
      }
    }
    return false;
  }

  private void addOpening(SignedProposal proposal, long number) {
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
    } else if (archive.findDecisionIndex(proposal.id()).isEmpty()) {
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
