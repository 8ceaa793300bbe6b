package coop.cirrane.node.policy;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.annotations.VisibleForTesting;
import coop.cirrane.consensus.host.PagePolicy;
import coop.cirrane.consensus.host.ReplicaListener;
import coop.cirrane.core.ballot.ChoiceVector;
import coop.cirrane.core.block.Block;
import coop.cirrane.core.block.BodyPart;
import coop.cirrane.core.block.Head;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.entry.Entry;
import coop.cirrane.core.epoch.Epoch;
import coop.cirrane.core.range.Fence;
import coop.cirrane.ledger.ExecutedBlock;
import coop.cirrane.ledger.LedgerState;
import coop.cirrane.ledger.engine.EngineState;
import coop.cirrane.ledger.page.PageView;
import coop.cirrane.node.config.NodeConfig;
import coop.cirrane.node.policy.rules.PolicyWatcher;
import coop.cirrane.node.policy.rules.RuleSet;
import coop.cirrane.node.runtime.BackgroundBudget;
import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.MultiGauge;
import io.micrometer.core.instrument.Tags;
import io.netty.channel.EventLoop;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.ToLongFunction;

/**
 * Casts a node's ballots from its rules, its webhook and its operator. On the replica thread it
 * evaluates the rules on a new page, and passes blank positions and outcomes to the policy thread.
 */
public final class PolicyEngine implements PagePolicy, ReplicaListener, AutoCloseable {
  private static final long TIMER_INTERVAL_MS = 500;

  /** Releases up to 0.3.0 listed in it the decided proposals that awaited the webhook. */
  static final String OBSOLETE_FILE_NAME = "policy-questions";

  private final PolicyThread thread;
  final ReplicaAccess replica;
  final LedgerViews.FinalView ledger;
  private final Optional<PolicyWatcher> watcher;
  private final ManualVoteStore votes;
  private final ProposalLocator locator;
  private final PolicyHistory history;
  private final RuleFailures ruleFailures = new RuleFailures();
  final DeferredBallots deferred;
  private final ManualVoting manualVoting;
  private final ManualVoteScanner scanner;

  /** The blank positions of pages whose block is not final. The replica thread owns it. */
  private final Map<Digest, BlankPositions> speculativeBlanks = new HashMap<>();

  /** The rules as the file gives them. The policy thread owns this and the next field. */
  private RuleSet fileRules;

  private List<String> boundTypes;
  private Optional<MultiGauge> hashGauge = Optional.empty();
  private volatile RuleSet rules;
  private volatile boolean hasBeenReady;
  private volatile PolicyStatus status;

  /**
   * Loads the policy and opens the stored manual votes. An absent or invalid policy is not an
   * error: it leaves every ballot to the operator.
   */
  public static PolicyEngine open(
      Digest ledgerId,
      NodeConfig config,
      InstantSource clock,
      BackgroundBudget budget,
      ReplicaAccess replica)
      throws IOException {
    return new PolicyEngine(
        PolicyThread.start(clock, budget, replica.onFailure()),
        new WebhookRequest.Origin(ledgerId, config.nodeId()),
        Optional.ofNullable(config.policy().file()),
        PolicyWatcher::readChangeTimeMs,
        config.dataDirectory(),
        replica);
  }

  PolicyEngine(
      PolicyThread thread,
      WebhookRequest.Origin origin,
      Optional<Path> policyFile,
      ToLongFunction<Path> readChangeTimeMs,
      Path dataDirectory,
      ReplicaAccess replica)
      throws IOException {
    this.thread = thread;
    this.replica = replica;
    ledger = new LedgerViews.FinalView(replica);
    Files.deleteIfExists(dataDirectory.resolve(OBSOLETE_FILE_NAME));
    votes = new ManualVoteStore(dataDirectory);
    watcher = policyFile.map(PolicyWatcher::new);
    fileRules =
        watcher
            .map(PolicyWatcher::load)
            .orElseGet(() -> RuleSet.createManual("the node has no policy", false));
    boundTypes = replica.listTypeNames();
    rules = fileRules.bindTypes(boundTypes);
    locator = new ProposalLocator(origin.nodeId(), replica);
    var ownVotes = new OwnVotes(votes, locator);
    history =
        new PolicyHistory(
            dataDirectory, thread, () -> replica.finalizedState().get().timestampMs());
    // An earlier release has left its holds, and no history.
    if (policyFile.isPresent()
        && history.isEmpty()
        && !Files.exists(dataDirectory.resolve(HeldBallots.DIRECTORY_NAME))) {
      history.addFirstPolicy(getPolicyText(), readChangeTimeMs.applyAsLong(policyFile.get()));
    } else {
      history.addPolicy(getPolicyText());
    }
    var holds = new HeldBallots(dataDirectory, locator, history);
    deferred =
        new DeferredBallots(thread, replica, ledger, ownVotes, holds, ruleFailures, origin, rules);
    manualVoting = new ManualVoting(thread, locator, ledger, deferred, ownVotes);
    scanner = new ManualVoteScanner(thread, ledger, ownVotes, deferred.loader);
    status = deferred.getStatus();
  }

  /** Starts reloading and retrying. */
  public void start() {
    thread.schedule(this::processTimers, TIMER_INTERVAL_MS);
  }

  @Override
  public ChoiceVector decidePage(PageView page, BitSet positions, EngineState state) {
    var blanks = new BlankPositions(page, positions, state);
    if (blanks.page.height <= replica.finalizedState().get().height()) {
      // After a restart this is a backlog of any size, which the replica thread must not read.
      thread.execute(() -> deferred.addPage(blanks));
      return ChoiceVector.createBlank(blanks.page.size());
    }
    RuleSet currentRules = rules; // A reload changes the history first, so it is read second.
    // The policy thread judges a block from before a reload, whose ballots can be held.
    ChoiceVector choices =
        history.isReplacedSince(blanks.page.openedMs)
            ? ChoiceVector.createBlank(blanks.page.size())
            : blanks.applyRules(currentRules, state, thread::getElapsedMs);
    if (!blanks.positions.isEmpty()) {
      speculativeBlanks.put(page.batch().openingHash(), blanks);
    }
    return choices;
  }

  @Override
  public void onEpochStarted(Epoch epoch) {
    LedgerState finalized = replica.finalizedState().get();
    ledger.updateTime(finalized);
    List<String> offenders = new LedgerViews.BlockView(finalized).listOffenders();
    thread.execute(() -> ledger.setOffenders(offenders));
  }

  @Override
  public void onCommitted(ExecutedBlock block, Optional<Head> head) {
    LedgerState state = block.state();
    List<Entry> entries = block.entries();
    ledger.updateTime(state);
    Optional<List<String>> offenders =
        entries.stream().anyMatch(entry -> entry.content() instanceof Entry.Offense)
            ? Optional.of(new LedgerViews.BlockView(state).listOffenders())
            : Optional.empty();
    if (hasOwnFirstFence(block.block())) {
      long timeMs = state.timestampMs();
      thread.execute(() -> history.onFirstFence(timeMs));
    }
    BlankPositions opened = speculativeBlanks.get(state.blockHash());
    speculativeBlanks.values().removeIf(blanks -> blanks.page.height <= state.height());
    if (opened != null || !entries.isEmpty()) {
      thread.execute(
          () -> {
            deferred.onEntries(entries);
            offenders.ifPresent(ledger::setOffenders);
            if (opened != null) {
              deferred.addPage(opened);
            }
          });
    }
  }

  /** The start's fence precedes the replica's readiness, so no later block is searched. */
  private boolean hasOwnFirstFence(Block block) {
    return !hasBeenReady
        && block.hasParts()
        && block.getParts().stream()
            .anyMatch(
                part ->
                    part instanceof BodyPart.Fences(List<Fence> fences)
                        && fences.stream()
                            .anyMatch(
                                fence ->
                                    fence.previousNonce().isZero()
                                        && fence.voterNumber() == locator.getVoterNumber()));
  }

  /** Reports that the replica is ready, and so has committed this process's fence. Thread-safe. */
  public void onReplicaReady() {
    hasBeenReady = true;
    thread.execute(history::confirmLoadTime);
  }

  /** Applies a changed file, or a new type of the ledger that the file names. */
  private void reloadRules() {
    Optional<RuleSet> changed = watcher.flatMap(PolicyWatcher::pollChange);
    List<String> types = replica.listTypeNames();
    if (changed.isEmpty() && types.equals(boundTypes)) {
      return;
    }
    boundTypes = types;
    fileRules = changed.orElse(fileRules);
    if (changed.isPresent()) {
      history.addPolicy(getPolicyText());
    }
    RuleSet bound = fileRules.bindTypes(types);
    if (changed.isPresent() || !bound.listUnknownTypes().equals(rules.listUnknownTypes())) {
      rules = bound;
      ruleFailures.clearLatest();
      deferred.replaceRules(bound);
      publishHash();
    }
  }

  private byte[] getPolicyText() {
    return fileRules.findLoadError().isPresent()
        ? new byte[0]
        : watcher
            .map(PolicyWatcher::getLoadedBytes)
            .orElse(PolicyHistory.MANUAL_POLICY.getBytes(UTF_8));
  }

  private void processTimers() {
    history.correctLoadTime();
    reloadRules();
    deferred.processTimers();
    scanner.scanVotes();
    status = deferred.getStatus();
    thread.schedule(this::processTimers, TIMER_INTERVAL_MS);
  }

  /** Returns the number of requests in flight. Only the policy thread may call it. */
  @VisibleForTesting
  int countWebhookRequests() {
    return deferred.countWebhookRequests();
  }

  /** Returns the number of pages in memory. Only the policy thread may call it. */
  @VisibleForTesting
  int countPages() {
    return deferred.index.countPages();
  }

  /** Returns the rules in force. Thread-safe. */
  public RuleSet getRules() {
    return rules;
  }

  /** Returns -1 while this node is not in the snapshot. Thread-safe. */
  public int getVoterNumber() {
    return locator.getVoterNumber();
  }

  EventLoop getEventLoop() {
    return thread.getEventLoop();
  }

  ManualVoting getManualVoting() {
    return manualVoting;
  }

  /** Returns the state as of half a second ago at most. Thread-safe. */
  public PolicyStatus getStatus() {
    return status;
  }

  private void publishHash() {
    List<MultiGauge.Row<?>> rows = new ArrayList<>();
    rules
        .findHash()
        .ifPresent(hash -> rows.add(MultiGauge.Row.of(Tags.of("hash", hash.toHex()), 1)));
    hashGauge.ifPresent(gauge -> gauge.register(rows));
  }

  /** Must precede {@link #start}. */
  public void registerMetrics(MeterRegistry registry) {
    hashGauge =
        Optional.of(
            MultiGauge.builder("cirrane.policy.loaded")
                .description("1, labeled with the SHA-256 of the policy file in force")
                .register(registry));
    publishHash();
    Gauge.builder("cirrane.policy.unknown.types", () -> status.unknownTypes().size())
        .description("Types that the policy's rules name and the ledger lacks")
        .register(registry);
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
    deferred.holds.close();
  }
}
