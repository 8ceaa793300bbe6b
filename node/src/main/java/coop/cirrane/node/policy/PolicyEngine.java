package coop.cirrane.node.policy;

import com.google.common.annotations.VisibleForTesting;
import coop.cirrane.consensus.host.BallotPolicy;
import coop.cirrane.consensus.host.ReplicaListener;
import coop.cirrane.consensus.signing.SigningHistory;
import coop.cirrane.core.ballot.ChoiceVector;
import coop.cirrane.core.block.BlockHeader;
import coop.cirrane.core.block.Head;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.entry.Entry;
import coop.cirrane.core.epoch.Epoch;
import coop.cirrane.ledger.Batch;
import coop.cirrane.ledger.ExecutedBlock;
import coop.cirrane.ledger.LedgerState;
import coop.cirrane.ledger.PackedBatch;
import coop.cirrane.ledger.engine.EngineState;
import coop.cirrane.ledger.page.PageView;
import coop.cirrane.node.config.NodeConfig;
import coop.cirrane.node.policy.rules.PolicyWatcher;
import coop.cirrane.node.policy.rules.RuleSet;
import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import java.io.IOException;
import java.nio.file.Path;
import java.time.InstantSource;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Casts a node's ballots from its rules, its webhook and its operator. On the replica thread it
 * evaluates the rules on a new batch, and passes blank positions and outcomes to the policy thread.
 */
public final class PolicyEngine implements BallotPolicy, ReplicaListener, AutoCloseable {
  private static final long TICK_INTERVAL_MS = 500;

  private final String nodeId;
  private final PolicyThread thread;
  private final ReplicaAccess replica;
  private final LedgerViews.FinalView ledger;
  private final Optional<PolicyWatcher> watcher;
  private final ManualVoteStore votes;
  private final RuleFailures ruleFailures = new RuleFailures();
  private final DeferredBallots deferred;
  private final ManualVoting manualVoting;
  private final ManualVoteScanner scanner;
  private final StoredQuestions storedQuestions;

  /** The blank positions of batches whose block is not final. The replica thread owns it. */
  private final Map<Digest, BlankPositions> speculativeBlanks = new HashMap<>();

  /**
   * The finalized height at the first final batch. A checkpoint skipped no later block. The replica
   * thread owns it.
   */
  private long firstFinalizedHeight = Long.MAX_VALUE;

  private volatile RuleSet rules;
  private volatile PolicyStatus status;

  /**
   * Loads the policy and opens the stored manual votes. An absent or invalid policy is not an
   * error: it leaves every ballot to the operator.
   */
  public static PolicyEngine open(
      Digest ledgerId,
      NodeConfig config,
      InstantSource clock,
      ReplicaAccess replica,
      DecidedProposals decidedProposals)
      throws IOException {
    return new PolicyEngine(
        PolicyThread.start(clock, replica.onFailure()),
        new WebhookRequest.Origin(ledgerId, config.nodeId()),
        Optional.ofNullable(config.policy().file()),
        config.dataDirectory(),
        replica,
        decidedProposals);
  }

  PolicyEngine(
      PolicyThread thread,
      WebhookRequest.Origin origin,
      Optional<Path> policyFile,
      Path dataDirectory,
      ReplicaAccess replica,
      DecidedProposals decidedProposals)
      throws IOException {
    nodeId = origin.nodeId();
    this.thread = thread;
    this.replica = replica;
    ledger = new LedgerViews.FinalView(replica);
    votes = new ManualVoteStore(dataDirectory);
    watcher = policyFile.map(PolicyWatcher::new);
    rules =
        watcher
            .map(PolicyWatcher::load)
            .orElseGet(() -> RuleSet.createManual("the node has no policy", false));
    deferred =
        new DeferredBallots(
            thread, replica, ledger, votes, decidedProposals, ruleFailures, origin, rules);
    manualVoting =
        new ManualVoting(nodeId, thread, replica, ledger, deferred.index, votes, decidedProposals);
    scanner = new ManualVoteScanner(thread, replica, ledger, votes, decidedProposals);
    storedQuestions =
        new StoredQuestions(nodeId, thread, replica, deferred, decidedProposals, dataDirectory);
    status = deferred.getStatus();
  }

  /**
   * Takes over the journal's batches whose ballots an earlier process may have left unrecorded.
   * Must precede a checkpoint and the replica's start.
   */
  public void restoreJournalBatches(SigningHistory history) {
    storeJournalRows(history, List.of(), /* importsCheckpoint= */ false);
  }

  /**
   * Stores the journal's positions that may still need a ballot, since a checkpoint skips the
   * closing of their batches. Must precede the checkpoint and {@link #start}.
   *
   * @param unfinalizedHeaders those of the block log, which can be ahead of the ledger
   */
  public void storeUnrecordedBatches(SigningHistory history, List<BlockHeader> unfinalizedHeaders) {
    storeJournalRows(history, unfinalizedHeaders, /* importsCheckpoint= */ true);
  }

  private void storeJournalRows(
      SigningHistory history, List<BlockHeader> unfinalizedHeaders, boolean importsCheckpoint) {
    var batches = new UnrecordedBatches(nodeId, replica, history, importsCheckpoint);
    storedQuestions.addRows(batches.listRows(replica.finalizedState().get(), unfinalizedHeaders));
    storedQuestions.setOpeningResolver(new OpeningResolver(replica, history, batches::findRow));
  }

  /** Starts reloading and retrying. */
  public void start() {
    thread.execute(storedQuestions::restoreQuestions);
    thread.schedule(this::onTick, TICK_INTERVAL_MS);
  }

  @Override
  public ChoiceVector decide(Batch batch, ChoiceVector castChoices, LedgerState state) {
    var blanks = new BlankPositions(batch.packed(), castChoices);
    LedgerState finalized = replica.finalizedState().get();
    if (blanks.batch.height <= finalized.height()) {
      // After a restart this is a backlog of any size, which the replica thread must not read.
      addFinalBatch(blanks, finalized);
      return castChoices;
    }
    ChoiceVector choices = blanks.applyRules(rules, state, votes);
    if (!blanks.positions.isEmpty()) {
      speculativeBlanks.put(batch.openingHash(), blanks);
    }
    return castChoices.fillBlanks(choices);
  }

  @Override
  public ChoiceVector decidePage(PageView page, BitSet positions, EngineState state) {
    var blanks = new BlankPositions(page.batch(), ChoiceVector.createBlank(page.layout().size()));
    blanks.positions.and(positions);
    blanks.positions.and(page.listOpenPositions());
    return blanks.applyRules(rules, state, votes);
  }

  @Override
  public void onBatchMissed(PackedBatch batch, ChoiceVector castChoices) {
    addFinalBatch(new BlankPositions(batch, castChoices), replica.finalizedState().get());
  }

  @Override
  public boolean needsSheet(Digest openingHash) {
    return storedQuestions.needsSheet(openingHash);
  }

  private void addFinalBatch(BlankPositions blanks, LedgerState finalized) {
    ledger.updateTime(finalized);
    Batch current = finalized.findBatch(blanks.batch.openingHash).orElse(null);
    blanks.positions.stream()
        .filter(position -> current == null || current.isDecided(position))
        .forEach(blanks.batch.decidedPositions::set);
    firstFinalizedHeight = Math.min(firstFinalizedHeight, finalized.height());
    if (blanks.batch.openingEpoch < finalized.epoch().number()
        || blanks.batch.height <= firstFinalizedHeight) {
      blanks.batch.uncheckedPositions.or(blanks.batch.decidedPositions);
    }
    if (!blanks.positions.isEmpty()) {
      storedQuestions.markUnstored(blanks.batch.openingHash);
      long ledgerSize = finalized.ledgerSize();
      thread.execute(
          () -> {
            deferred.index.onLedgerSize(ledgerSize);
            deferred.addBatch(blanks);
            if (blanks.batch.wasDecidedWhenAdded) {
              storedQuestions.scheduleStore();
            }
          });
    }
  }

  @Override
  public void onEpochStarted(Epoch epoch) {
    LedgerState finalized = replica.finalizedState().get();
    ledger.updateTime(finalized);
    ledger.updateOffenders(finalized);
  }

  @Override
  public void onCommitted(ExecutedBlock block, Optional<Head> head) {
    LedgerState state = block.state();
    List<Entry> entries = block.entries();
    ledger.updateTime(state);
    if (entries.stream().anyMatch(entry -> entry.content() instanceof Entry.Offense)) {
      ledger.updateOffenders(state);
    }
    BlankPositions opened = speculativeBlanks.get(state.blockHash());
    speculativeBlanks.values().removeIf(blanks -> blanks.batch.height <= state.height());
    if (opened != null) {
      storedQuestions.markUnstored(opened.batch.openingHash);
    }
    if (opened != null || !entries.isEmpty()) {
      thread.execute(
          () -> {
            if (opened != null) {
              deferred.addBatch(opened);
            }
            deferred.onEntries(entries);
          });
    }
  }

  private void onTick() {
    watcher
        .flatMap(PolicyWatcher::pollChange)
        .ifPresent(
            newRules -> {
              rules = newRules;
              ruleFailures.clearLatest();
              deferred.replaceRules(newRules);
            });
    storedQuestions.storeQuestions(); // Must see a batch before the tick removes it.
    deferred.onTick();
    scanner.scanSome();
    status = deferred.getStatus();
    thread.schedule(this::onTick, TICK_INTERVAL_MS);
  }

  /** Returns the number of requests in flight. Only the policy thread may call it. */
  @VisibleForTesting
  int countWebhookRequests() {
    return deferred.countWebhookRequests();
  }

  ManualVoting getManualVoting() {
    return manualVoting;
  }

  /** Returns the state as of half a second ago at most. Thread-safe. */
  public PolicyStatus getStatus() {
    return status;
  }

  public void registerMetrics(MeterRegistry registry) {
    Gauge.builder("cirrane.policy.invalid", () -> status.policyError() != null ? 1 : 0)
        .description("1 if the policy file is unreadable or invalid")
        .register(registry);
    FunctionCounter.builder("cirrane.policy.rule.failures", ruleFailures, RuleFailures::getCount)
        .description("Proposals that were left to the operator because a rule failed")
        .register(registry);
    Gauge.builder(
            "cirrane.policy.last.rule.failure.timestamp.seconds",
            () -> ruleFailures.getLastFailureTimeMs() / 1e3)
        .description(
            "The later of the opening and the last reload, for the newest proposal on which a rule failed, or 0")
        .register(registry);
    Gauge.builder("cirrane.policy.webhook.failing", () -> status.webhookError() != null ? 1 : 0)
        .description("1 if the latest webhook request failed")
        .register(registry);
    Gauge.builder(
            "cirrane.policy.awaiting.ballots",
            () -> status.awaitingOperatorCount() + status.awaitingWebhookCount())
        .description("Open proposals that await the webhook or the operator")
        .register(registry);
    Gauge.builder("cirrane.policy.awaiting.operator.ballots", () -> status.awaitingOperatorCount())
        .description("Open proposals that await the operator")
        .register(registry);
    Gauge.builder("cirrane.policy.oldest.awaiting.seconds", () -> status.oldestAwaitingMs() / 1e3)
        .description("The age of the oldest open proposal that awaits the webhook or the operator")
        .register(registry);
  }

  /** Waits for a manual vote that is being written. */
  @Override
  public void close() {
    thread.close();
    deferred.close();
    votes.close();
  }
}
