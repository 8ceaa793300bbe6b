package coop.cirrane.node.policy;

import coop.cirrane.core.ballot.Choice;
import coop.cirrane.core.entry.Entry;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.ledger.archive.HistoryUnavailableException;
import coop.cirrane.node.policy.AwaitingPage.State;
import coop.cirrane.node.policy.rules.Action;
import coop.cirrane.node.policy.rules.LedgerView;
import coop.cirrane.node.policy.rules.RuleBudget;
import coop.cirrane.node.policy.rules.RuleSet;
import coop.cirrane.node.policy.rules.Verdict;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * Applies the rules to the final pages on which this node has blank positions, and routes each
 * position to the replica, the webhook or the operator. A rule's decision to defer stands until the
 * policy changes. The policy thread owns all of it.
 */
final class DeferredBallots {

  /** An older page is part of a backlog, which is evaluated between the tasks of new ones. */
  private static final long MAX_FRESH_AGE_MS = 10_000;

  /**
   * A page that is further from its deadlines and, if open, from its opening is background work.
   */
  static final long URGENT_INTERVAL_MS = 60_000;

  /** During a pause of the background work, a page can arrive or get near its deadline. */
  private static final long MAX_UNCHECKED_PAUSE_MS = 100;

  private static final long UNREADABLE_RETRY_MS = 5_000;

  /** From this many decided positions that wait for this node, further pages are postponed. */
  static final int MAX_LATE_BACKLOG = 8_192;

  /** The same for pages near a deadline. */
  private static final int MAX_URGENT_LATE_BACKLOG = 2 * MAX_LATE_BACKLOG;

  /** The pace at which the rules judge decided pages. A page counts as 32 more positions. */
  private static final int LATE_POSITIONS_PER_MS = 8;

  private static final int POSITIONS_PER_PAGE = 32;

  final AwaitingIndex index;
  final ChoiceSender sender;
  final PageLoader loader;
  final HeldBallots holds;
  private final PolicyThread thread;
  private final LedgerViews.FinalView ledger;
  private final OwnVotes votes;
  private final WebhookRequest.Origin origin;
  private final RuleFailures ruleFailures;
  private final Queue<AwaitingPage> backlog = new ArrayDeque<>();
  private final DeadlineQueue oldBacklog;
  private final DeadlineQueue lateBacklog;
  private final CostlyProposals costlyProposals;
  private RuleSet rules;
  private Optional<WebhookDispatcher> webhook;

  /** The pages that were open at the last reload and still follow earlier rules. They can close. */
  private final Queue<AwaitingPage> stalePages = new ArrayDeque<>();

  private boolean isBacklogScheduled;
  private boolean isBackgroundScheduled;
  private long budgetPauseEndMs;

  DeferredBallots(
      PolicyThread thread,
      ReplicaAccess replica,
      LedgerViews.FinalView ledger,
      OwnVotes votes,
      HeldBallots holds,
      RuleFailures ruleFailures,
      WebhookRequest.Origin origin,
      RuleSet rules) {
    this.thread = thread;
    this.ledger = ledger;
    this.votes = votes;
    this.ruleFailures = ruleFailures;
    this.rules = rules;
    this.holds = holds;
    holds.onRulesLoaded(rules);
    index = new AwaitingIndex(thread::getElapsedMs, holds);
    sender = new ChoiceSender(thread, replica, ledger, index);
    oldBacklog = new DeadlineQueue(ledger::getTimeMs);
    lateBacklog = new DeadlineQueue(ledger::getTimeMs);
    budgetPauseEndMs = thread.getElapsedMs();
    loader =
        new PageLoader(
            thread, replica, this::addLoadedPage, this::hasLateCapacity, ledger::getTimeMs);
    costlyProposals = new CostlyProposals(thread, new CostlyEvaluator());
    this.origin = origin;
    webhook = createDispatcher();
  }

  private Optional<WebhookDispatcher> createDispatcher() {
    return rules
        .findWebhook()
        .map(_ -> new WebhookDispatcher(thread, sender, ledger, index, origin, rules));
  }

  void close() {
    webhook.ifPresent(WebhookDispatcher::close);
  }

  /** Takes a final page about which the replica has asked. */
  void addPage(BlankPositions blanks) {
    AwaitingPage page = blanks.page;
    if (page.decidedPositions.cardinality() == page.size()
        && !hasLateCapacity(page.findNextDeadlineMs(ledger.getTimeMs()))) {
      loader.postponePage(page);
    } else {
      addLoadedPage(blanks);
    }
  }

  private boolean hasLateCapacity(long deadlineMs) {
    boolean isUrgent = deadlineMs <= ledger.getTimeMs() + URGENT_INTERVAL_MS;
    return index.countLateBacklog() < (isUrgent ? MAX_URGENT_LATE_BACKLOG : MAX_LATE_BACKLOG)
        && index.countDecided(State.ANSWER) < AwaitingIndex.MAX_RETAINED_LOAD
        && rules.findLoadError().isEmpty();
  }

  private void addLoadedPage(BlankPositions blanks) {
    if (blanks.positions.isEmpty()) {
      return;
    }
    AwaitingPage page = index.addPage(blanks.page, blanks.positions);
    if (!page.equals(blanks.page)
        || page.openCount == 0
        || ledger.getTimeMs() - page.openedMs > MAX_FRESH_AGE_MS) {
      addToBacklog(page);
      return;
    }
    if (blanks.hasVerdictsOf(rules)) {
      applyVerdicts(blanks);
    } else {
      page.unconditionalPositions.clear();
    }
    if (page.hasState(State.RULES)) {
      evaluatePage(page, state -> state == State.RULES);
    }
    if (page.hasState(State.WEBHOOK)) {
      webhook.orElseThrow().addCommitted(page);
    }
  }

  private void applyVerdicts(BlankPositions blanks) {
    for (int position = 0; position < blanks.page.size(); position++) {
      Verdict verdict = blanks.findVerdict(position);
      if (verdict != null && blanks.positions.get(position)) {
        ruleFailures.recordVerdict(rules, verdict, blanks.page.openedMs);
        index.defer(blanks.page, position, verdict);
      }
    }
  }

  void onEntries(List<Entry> entries) {
    AwaitingPage page = null;
    for (Entry entry : entries) {
      index.onEntry(entry);
      if (entry.content() instanceof Entry.Decision decision && decision.count().isPresent()) {
        long number = decision.count().get().proposalNumber();
        if (page == null || page.firstNumber != number - decision.position()) {
          page = index.findPage(number);
        }
        if (page != null) {
          index.markDecided(page, decision.position());
        }
      }
    }
  }

  void replaceRules(RuleSet newRules) {
    rules = newRules;
    holds.onRulesLoaded(rules);
    close();
    webhook = createDispatcher();
    loader.onRulesReplaced();
    stalePages.clear();
    stalePages.addAll(index.listOpenPages());
    for (AwaitingPage page : index.listClosedPages()) {
      IntStream.range(0, page.size())
          .filter(position -> page.getState(position).needsChoice())
          .forEach(position -> index.setState(page, position, State.RULES));
      addToBacklog(page);
    }
    scheduleBacklog();
  }

  private void addToBacklog(AwaitingPage page) {
    long timeMs = ledger.getTimeMs();
    if (page.openCount > 0
        && (timeMs - page.openedMs <= URGENT_INTERVAL_MS || page.hasNearDeadline(timeMs))) {
      backlog.add(page);
      scheduleBacklog();
      return;
    }
    (page.openCount > 0 ? oldBacklog : lateBacklog).addPage(page);
    if (!isBackgroundScheduled) {
      isBackgroundScheduled = true;
      thread.execute(this::evaluateBackgroundPage);
    }
  }

  /**
   * Old pages wait for the urgent open ones, and decided pages for all that are open. A page near a
   * deadline precedes those, and does not wait for the budget that it shares with a backfill.
   */
  private void evaluateBackgroundPage() {
    isBackgroundScheduled = !oldBacklog.isEmpty() || !lateBacklog.isEmpty();
    if (!isBackgroundScheduled) {
      return;
    }
    boolean isLate =
        oldBacklog.isEmpty() || (lateBacklog.hasUrgentPage() && !oldBacklog.hasUrgentPage());
    DeadlineQueue queue = isLate ? lateBacklog : oldBacklog;
    long remainingPauseMs = queue.hasUrgentPage() ? 0 : budgetPauseEndMs - thread.getElapsedMs();
    long delayMs = POSITIONS_PER_PAGE / LATE_POSITIONS_PER_MS;
    if (remainingPauseMs > 0) {
      delayMs = Math.min(remainingPauseMs, MAX_UNCHECKED_PAUSE_MS);
    } else if (!isBacklogScheduled) {
      AwaitingPage page = queue.getFirstPage();
      queue.removeFirstPage();
      delayMs = isLate ? delayMs + page.countState(State.RULES) / LATE_POSITIONS_PER_MS : 0;
      long pauseMs =
          thread.runBackgroundStep(() -> evaluateOldPage(page, state -> state == State.RULES));
      budgetPauseEndMs = thread.getElapsedMs() + pauseMs;
    }
    if (delayMs == 0) {
      thread.execute(this::evaluateBackgroundPage);
    } else {
      thread.schedule(this::evaluateBackgroundPage, delayMs);
    }
  }

  private void scheduleBacklog() {
    if (!isBacklogScheduled) {
      isBacklogScheduled = true;
      thread.execute(this::evaluateBacklogPage);
    }
  }

  private void evaluateBacklogPage() {
    isBacklogScheduled = false;
    AwaitingPage stale = stalePages.poll();
    if (stale != null) {
      if (!stale.isRemoved) {
        evaluateOldPage(stale, State::needsChoice);
      }
    } else if (!backlog.isEmpty()) {
      evaluateOldPage(backlog.remove(), state -> state == State.RULES);
    } else {
      return;
    }
    scheduleBacklog();
  }

  private void evaluateOldPage(AwaitingPage page, Predicate<State> isSelected) {
    page.unconditionalPositions.clear();
    evaluatePage(page, isSelected);
    addWebhookBacklog(page);
  }

  private void addWebhookBacklog(AwaitingPage page) {
    if (page.hasState(State.WEBHOOK)) {
      webhook.ifPresent(dispatcher -> dispatcher.addBacklog(page, 0));
    }
  }

  private void evaluatePage(AwaitingPage page, Predicate<State> isSelected) {
    var pageBudget = new PageBudget(thread::getElapsedMs);
    boolean isReadable = true;
    boolean hasHistory = true;
    for (int position = 0; position < page.size(); position++) {
      if (isSelected.test(page.getState(position))) {
        SignedProposal proposal = isReadable ? page.findProposal(position) : null;
        if (proposal == null) {
          isReadable = false;
          index.setState(page, position, State.RULES);
        } else {
          String memberId = proposal.proposal().memberId();
          RuleBudget budget = pageBudget.startProposal(memberId);
          hasHistory &= evaluateProposal(page, position, proposal, budget);
          if (!pageBudget.finishProposal(memberId, budget)) {
            index.setState(page, position, State.RULES);
            costlyProposals.addPosition(memberId, page, position);
          }
        }
      }
    }
    sender.sendChoices();
    if (!isReadable || !hasHistory) {
      retryUnreadablePage(page);
    }
  }

  private final class CostlyEvaluator implements CostlyProposals.Evaluator {
    private boolean isReadable = true;
    private boolean hasHistory = true;

    @Override
    public void evaluatePosition(AwaitingPage page, int position, RuleBudget budget) {
      if (isReadable && !page.isRemoved && page.getState(position) == State.RULES) {
        SignedProposal proposal = page.findProposal(position);
        isReadable = proposal != null;
        if (proposal != null) {
          hasHistory &= evaluateProposal(page, position, proposal, budget);
        }
      }
    }

    @Override
    public void finishPage(AwaitingPage page) {
      sender.sendChoices();
      if (!page.isRemoved) {
        addWebhookBacklog(page);
      }
      if ((!isReadable || !hasHistory) && !page.isRemoved) {
        retryUnreadablePage(page);
      }
      isReadable = true;
      hasHistory = true;
    }
  }

  private void retryUnreadablePage(AwaitingPage page) {
    if (page.openCount > 0
        || page.hasUnsentChoice()
        || page.hasState(State.WEBHOOK)
        || page.hasState(State.ANSWER)
        || !page.costlyPositions.isEmpty()) {
      scheduleRetry(page);
    } else {
      index.removePage(page);
      loader.postponeUnreadablePage(page);
    }
  }

  private void scheduleRetry(AwaitingPage page) {
    if (!page.isRetryScheduled) {
      page.isRetryScheduled = true;
      thread.schedule(
          () -> {
            page.isRetryScheduled = false;
            addToBacklog(page);
          },
          UNREADABLE_RETRY_MS);
    }
  }

  /**
   * Changes nothing if the rules exceed a partial {@code budget}. Returns false, and leaves the
   * position to the rules, if they read a value whose history is still to arrive.
   */
  private boolean evaluateProposal(
      AwaitingPage page, int position, SignedProposal proposal, RuleBudget budget) {
    Choice choice = votes.getChoice(proposal.id(), Optional.of(page.batch));
    if (choice == Choice.BLANK) {
      LedgerView view = index.createView(ledger, page, position, proposal);
      holds.holdByOpeningPolicy(
          page,
          position,
          proposal,
          view,
          () -> budget.isPartial() ? budget : new RuleBudget(),
          () -> view.isAwaitingHistory() || (budget.isExceeded() && budget.isPartial()));
      Verdict verdict = rules.evaluate(proposal.proposal(), proposal.id(), view, budget);
      if (budget.isExceeded() && budget.isPartial()) {
        return true;
      }
      if (view.isAwaitingHistory()) {
        index.setState(page, position, State.RULES);
        return false;
      }
      ruleFailures.recordVerdict(rules, verdict, page.openedMs);
      verdict = HeldBallots.applyHold(page, position, verdict);
      choice = verdict.action().toChoice();
      if (choice == Choice.BLANK) {
        index.defer(page, position, verdict);
        return true;
      }
    }
    sender.addChoice(page, position, choice);
    return true;
  }

  /**
   * Returns whether only the board can vote on a position that needs a choice. The rules are
   * evaluated here, since a backlog or a reload may not have reached it. Throws {@link
   * HistoryUnavailableException} if the answer depends on history that is still to arrive.
   */
  boolean isReserved(AwaitingPage page, int position) {
    if (page.heldPositions.get(position) && !holds.hasBoard()) {
      return page.boardPositions.get(position);
    }
    SignedProposal proposal = AwaitingPage.readProposal(page.batch, position);
    LedgerView view = index.createView(ledger, page, position, proposal);
    boolean isReserved =
        holds.holdByOpeningPolicy(
            page, position, proposal, view, RuleBudget::new, view::isAwaitingHistory);
    if (page.heldPositions.get(position) && page.boardPositions.get(position)) {
      return true;
    }
    if (!isReserved && holds.hasBoard()) {
      Verdict verdict = rules.evaluate(proposal.proposal(), proposal.id(), view);
      isReserved = verdict.action() == Action.BOARD || verdict.mayBeReserved();
    }
    if (isReserved && view.isAwaitingHistory()) {
      throw new HistoryUnavailableException("a rule for the board reads a value that is missing");
    }
    return isReserved;
  }

  /** Lets the current rules judge a held position. Returns false if it is not held. */
  boolean releaseHold(AwaitingPage page, int position) {
    if (!page.heldPositions.get(position) || !page.getState(position).needsChoice()) {
      return false;
    }
    holds.removeHold(page, position);
    boolean isQueued = page.countState(State.RULES) > costlyProposals.countPositions(page);
    index.setState(page, position, State.RULES);
    if (!isQueued) {
      addToBacklog(page);
    }
    return true;
  }

  /** Does the work that time alone makes due. */
  void processTimers() {
    holds.writeHolds();
    holds.removeExpiredRows(ledger.getTimeMs());
    index.removeClosedPages(
        ledger.getTimeMs(),
        this::awaitsAutomaticChoice,
        loader::postponePage,
        loader::postponeUntilReload);
    loader.resumeLoading();
    webhook.ifPresent(WebhookDispatcher::processTimers);
  }

  /** The operator's positions await the rules again while the policy file is invalid. */
  private boolean awaitsAutomaticChoice(AwaitingPage page) {
    return page.hasState(State.RULES)
        || page.hasState(State.WEBHOOK)
        || page.hasState(State.ANSWER)
        || (page.hasState(State.OPERATOR) && rules.findLoadError().isPresent());
  }

  int countWebhookRequests() {
    return webhook.map(WebhookDispatcher::getRunningCount).orElse(0);
  }

  PolicyStatus getStatus() {
    long nowMs = thread.getWallTimeMs();
    return new PolicyStatus(
        rules.findHash().orElse(null),
        rules.listUnknownTypes().stream().map(RuleSet.UnknownType::type).distinct().toList(),
        rules.findLoadError().orElse(null),
        ruleFailures.findLatest().orElse(null),
        webhook.flatMap(WebhookDispatcher::findError).orElse(null),
        webhook.map(WebhookDispatcher::getFailingMs).orElse(0L),
        index.countOpen(State.OPERATOR),
        index.countOpen(State.WEBHOOK) + index.countOpen(State.ANSWER),
        index.findOpenPageAfter(-1).map(page -> Math.max(0, nowMs - page.openedMs)).orElse(0L));
  }
}
