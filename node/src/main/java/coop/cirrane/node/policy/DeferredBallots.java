package coop.cirrane.node.policy;

import coop.cirrane.consensus.signing.DeferredChoice;
import coop.cirrane.core.ballot.Choice;
import coop.cirrane.core.entry.Entry;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.node.policy.AwaitingBatch.State;
import coop.cirrane.node.policy.rules.RuleSet;
import coop.cirrane.node.policy.rules.Verdict;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * Applies the rules to the final batches on which this node has blank positions, and routes each
 * position to the replica, the webhook or the operator. A rule's decision to defer stands until the
 * policy changes. The policy thread owns all of it.
 */
final class DeferredBallots {

  /** An older batch is part of a backlog, which is evaluated between the tasks of new ones. */
  private static final long MAX_FRESH_AGE_MS = 10_000;

  static final long UNREADABLE_RETRY_MS = 5_000;

  final AwaitingIndex index;
  private final PolicyThread thread;
  private final ReplicaAccess replica;
  private final LedgerViews.FinalView ledger;
  private final ManualVoteStore votes;
  private final WebhookRequest.Origin origin;
  private final RuleFailures ruleFailures;
  private final EarlierBallotChecker earlierBallotChecker;
  private final Queue<AwaitingBatch> backlog = new ArrayDeque<>();
  private RuleSet rules;
  private Optional<WebhookDispatcher> webhook;

  /** The open batches above the first height and up to the second still follow earlier rules. */
  private long reloadedHeight;

  private long lastReloadHeight;
  private boolean isBacklogScheduled;

  DeferredBallots(
      PolicyThread thread,
      ReplicaAccess replica,
      LedgerViews.FinalView ledger,
      ManualVoteStore votes,
      DecidedProposals decidedProposals,
      RuleFailures ruleFailures,
      WebhookRequest.Origin origin,
      RuleSet rules) {
    this.thread = thread;
    this.replica = replica;
    this.ledger = ledger;
    this.votes = votes;
    this.ruleFailures = ruleFailures;
    this.rules = rules;
    index = new AwaitingIndex(thread::getElapsedMs);
    earlierBallotChecker =
        new EarlierBallotChecker(thread, replica, index, decidedProposals, this::addToBacklog);
    this.origin = origin;
    webhook = createDispatcher();
  }

  private Optional<WebhookDispatcher> createDispatcher() {
    return rules
        .findWebhook()
        .map(_ -> new WebhookDispatcher(thread, this::castAnswers, ledger, index, origin, rules));
  }

  /** A question can outlive its batch in {@link #index}, so only the store shows a manual vote. */
  private void castAnswers(List<DeferredChoice> answers) {
    replica
        .castBallots()
        .accept(
            answers.stream()
                .filter(answer -> votes.getChoice(answer.proposalId()) == Choice.BLANK)
                .toList());
  }

  void close() {
    webhook.ifPresent(WebhookDispatcher::close);
  }

  void addBatch(BlankPositions blanks) {
    if (!index.addBatch(blanks.batch, blanks.positions)) {
      return;
    }
    AwaitingBatch batch = blanks.batch;
    if (!batch.uncheckedPositions.isEmpty()) {
      earlierBallotChecker.addBatch(batch);
    }
    if (ledger.getTimeMs() - batch.openedMs > MAX_FRESH_AGE_MS) {
      addToBacklog(batch);
      return;
    }
    if (blanks.hasVerdictsOf(rules)) {
      batch.unconditionalPositions.or(blanks.unconditionalPositions);
      for (int position = 0; position < batch.size(); position++) {
        Verdict verdict = blanks.findVerdict(position);
        if (verdict != null && blanks.positions.get(position)) {
          ruleFailures.recordVerdict(rules, verdict, batch.openedMs);
          index.defer(batch, position, verdict);
        }
      }
    }
    evaluateBatch(batch, state -> state == State.RULES);
    if (batch.hasState(State.WEBHOOK)) {
      webhook.orElseThrow().addCommitted(batch);
    }
  }

  /** Adds the blank {@code positions} of a batch that has left the state. */
  void addDecidedBatch(AwaitingBatch batch, BitSet positions) {
    batch.decidedPositions.or(positions);
    if (!positions.isEmpty() && index.addBatch(batch, positions)) {
      addToBacklog(batch);
    }
  }

  void onEntries(List<Entry> entries) {
    AwaitingBatch batch = null;
    for (Entry entry : entries) {
      index.onLedgerSize(entry.index() + 1);
      if (entry.content() instanceof Entry.Decision decision) {
        if (batch == null || !batch.openingHash.equals(decision.openingHash())) {
          batch = index.findBatch(decision.openingHash()).orElse(null);
        }
        if (batch != null) {
          index.markDecided(batch, decision.position());
        }
      }
    }
  }

  void replaceRules(RuleSet newRules) {
    rules = newRules;
    close();
    webhook = createDispatcher();
    reloadedHeight = -1;
    lastReloadHeight = index.getLastOpenHeight();
    for (AwaitingBatch batch : index.listClosedBatches()) {
      IntStream.range(0, batch.size())
          .filter(position -> batch.getState(position) != State.NONE)
          .forEach(position -> index.setState(batch, position, State.RULES));
      backlog.add(batch);
    }
    scheduleBacklog();
  }

  private void addToBacklog(AwaitingBatch batch) {
    backlog.add(batch);
    scheduleBacklog();
  }

  private void scheduleBacklog() {
    if (!isBacklogScheduled) {
      isBacklogScheduled = true;
      thread.execute(this::evaluateBacklogBatch);
    }
  }

  private void evaluateBacklogBatch() {
    isBacklogScheduled = false;
    AwaitingBatch stale =
        reloadedHeight < lastReloadHeight
            ? index
                .findOpenBatchAfter(reloadedHeight)
                .filter(batch -> batch.height <= lastReloadHeight)
                .orElse(null)
            : null;
    if (stale != null) {
      reloadedHeight = stale.height;
      evaluateOldBatch(stale, state -> state != State.NONE);
    } else if (!backlog.isEmpty()) {
      evaluateOldBatch(backlog.remove(), state -> state == State.RULES);
    } else {
      lastReloadHeight = reloadedHeight;
      return;
    }
    scheduleBacklog();
  }

  private void evaluateOldBatch(AwaitingBatch batch, Predicate<State> isSelected) {
    batch.unconditionalPositions.clear();
    evaluateBatch(batch, isSelected);
    if (batch.hasState(State.WEBHOOK)) {
      webhook.ifPresent(dispatcher -> dispatcher.addBacklog(batch, 0));
    }
  }

  private void evaluateBatch(AwaitingBatch batch, Predicate<State> isSelected) {
    List<DeferredChoice> choices = new ArrayList<>();
    boolean isReadable = true;
    for (int position = 0; position < batch.size() && !batch.isRemoved; position++) {
      if (!isSelected.test(batch.getState(position)) || batch.uncheckedPositions.get(position)) {
        continue;
      }
      SignedProposal proposal = isReadable ? batch.findProposal(position) : null;
      if (proposal == null) {
        isReadable = false;
        index.setState(batch, position, State.RULES);
        continue;
      }
      Choice choice = votes.getChoice(proposal.id());
      if (choice == Choice.BLANK) {
        Verdict verdict =
            rules.evaluate(
                proposal.proposal(),
                proposal.id(),
                index.createView(ledger, batch, position, proposal));
        ruleFailures.recordVerdict(rules, verdict, batch.openedMs);
        choice = verdict.action().toChoice();
        if (choice == Choice.BLANK) {
          index.defer(batch, position, verdict);
          continue;
        }
      }
      index.setState(batch, position, State.NONE);
      choices.add(batch.createChoice(position, proposal, choice));
    }
    if (!isReadable) {
      thread.schedule(() -> addToBacklog(batch), UNREADABLE_RETRY_MS);
    }
    if (!choices.isEmpty()) {
      replica.castBallots().accept(choices);
    }
  }

  /** Does the work that time alone makes due. */
  void onTick() {
    index.removeClosedBatches(this::awaitsAutomaticChoice);
    webhook.ifPresent(WebhookDispatcher::onTick);
  }

  /** The operator's positions await the rules again while the policy file is invalid. */
  private boolean awaitsAutomaticChoice(AwaitingBatch batch) {
    return batch.hasState(State.RULES)
        || batch.hasState(State.WEBHOOK)
        || batch.hasState(State.ANSWER)
        || (batch.hasState(State.OPERATOR) && rules.findLoadError().isPresent());
  }

  /** Returns the positions that await the rules, the webhook or a valid policy file. */
  BitSet findAutomaticPositions(AwaitingBatch batch) {
    BitSet positions = new BitSet();
    if (awaitsAutomaticChoice(batch)) {
      boolean isPolicyInvalid = rules.findLoadError().isPresent();
      for (int position = 0; position < batch.size(); position++) {
        State state = batch.getState(position);
        positions.set(position, state == State.OPERATOR ? isPolicyInvalid : state != State.NONE);
      }
    }
    return positions;
  }

  int countWebhookRequests() {
    return webhook.map(WebhookDispatcher::getRunningCount).orElse(0);
  }

  PolicyStatus getStatus() {
    long nowMs = thread.getWallTimeMs();
    return new PolicyStatus(
        rules.findLoadError().orElse(null),
        ruleFailures.findLatest().orElse(null),
        webhook.flatMap(WebhookDispatcher::findError).orElse(null),
        webhook.map(WebhookDispatcher::getFailingMs).orElse(0L),
        index.countOpen(State.OPERATOR),
        index.countOpen(State.WEBHOOK) + index.countOpen(State.ANSWER),
        index.findOpenBatchAfter(-1).map(batch -> Math.max(0, nowMs - batch.openedMs)).orElse(0L));
  }
}
