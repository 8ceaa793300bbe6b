package coop.cirrane.node.policy;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import coop.cirrane.consensus.host.BallotPolicy;
import coop.cirrane.consensus.host.ReplicaListener;
import coop.cirrane.core.ballot.Choice;
import coop.cirrane.core.block.Head;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.ledger.Batch;
import coop.cirrane.ledger.ExecutedBlock;
import coop.cirrane.ledger.LedgerState;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;

/**
 * Casts a node's ballots from its rules, its webhook and its operator. A rule's decision to defer
 * stands until the policy changes, so that a proposal is never both unlisted and without a ballot.
 * All state belongs to the replica thread.
 */
public final class PolicyEngine implements BallotPolicy, ReplicaListener, AutoCloseable {
  private static final long POLL_INTERVAL_MS = 500;
  private static final long SWEEP_INTERVAL_MS = 5_000;

  private final ReplicaAccess replica;
  private final Optional<PolicyWatcher> watcher;
  private final WebhookDispatcher webhook;
  private final ManualVoting manualVoting;
  private final Map<Digest, Deferral> deferrals = new HashMap<>();
  private final ScheduledExecutorService background =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().name("policy").daemon().factory());
  private volatile RuleSet rules;
  private volatile int awaitingCount;

  /**
   * Loads the policy and the stored manual votes. An absent or invalid policy is not an error: it
   * leaves every ballot to the operator.
   */
  public PolicyEngine(
      String nodeId, Optional<Path> policyFile, Path dataDirectory, ReplicaAccess replica)
      throws IOException {
    this.replica = replica;
    manualVoting =
        new ManualVoting(nodeId, new ManualVoteFile(dataDirectory), deferrals, replica, background);
    watcher = policyFile.map(PolicyWatcher::new);
    rules =
        watcher
            .map(PolicyWatcher::load)
            .orElseGet(() -> RuleSet.createManual("the node has no policy", false));
    webhook = new WebhookDispatcher(replica);
    webhook.reset(rules.findWebhook());
  }

  /** Starts reloading and retrying. Requires that the replica's executor accepts tasks. */
  public void start() {
    background.scheduleWithFixedDelay(this::poll, POLL_INTERVAL_MS, POLL_INTERVAL_MS, MILLISECONDS);
    background.scheduleWithFixedDelay(
        () -> replica.executor().execute(this::sweep),
        SWEEP_INTERVAL_MS,
        SWEEP_INTERVAL_MS,
        MILLISECONDS);
  }

  @Override
  public Choice decide(SignedProposal proposal, LedgerState state) {
    Choice manualChoice = manualVoting.getChoice(proposal.id());
    if (manualChoice != Choice.BLANK) {
      return manualChoice;
    }
    Deferral deferral = deferrals.get(proposal.id());
    if (deferral != null) {
      return deferral.action.toChoice();
    }
    RuleSet.Verdict verdict = rules.evaluate(PolicyInput.create(proposal, state));
    if (verdict.action().toChoice() == Choice.BLANK) {
      deferral = new Deferral(proposal, verdict);
      deferrals.put(proposal.id(), deferral);
      if (deferral.isAwaitingWebhook()) {
        webhook.enqueue(deferral);
      }
    }
    return verdict.action().toChoice();
  }

  @Override
  public void onCommitted(ExecutedBlock block, Optional<Head> head) {
    manualVoting.removeDecided(block.entries());
    webhook.dispatch();
  }

  public ManualVoting getManualVoting() {
    return manualVoting;
  }

  /** Returns why the policy file is not in force, if it is not. Thread-safe. */
  public Optional<String> findPolicyError() {
    return rules.findLoadError();
  }

  /** Returns why the latest webhook request failed, if it did. Thread-safe. */
  public Optional<String> findWebhookError() {
    return webhook.findLastError();
  }

  public void registerMetrics(MeterRegistry registry) {
    Gauge.builder("cirrane.policy.invalid", () -> findPolicyError().isPresent() ? 1 : 0)
        .description("1 if the policy file is unreadable or invalid")
        .register(registry);
    Gauge.builder("cirrane.policy.webhook.failing", () -> findWebhookError().isPresent() ? 1 : 0)
        .description("1 if the latest webhook request failed")
        .register(registry);
    Gauge.builder("cirrane.policy.awaiting.ballots", () -> awaitingCount)
        .description("Open proposals that await the webhook or the operator")
        .register(registry);
  }

  /** Waits for a manual vote that is being written. */
  @Override
  public void close() {
    background.close();
  }

  /** Runs on the background thread, which also compiles a changed policy. */
  void poll() {
    Optional<RuleSet> changedRules = watcher.flatMap(PolicyWatcher::pollChange);
    replica
        .executor()
        .execute(
            () -> {
              changedRules.ifPresent(this::replaceRules);
              webhook.dispatch();
            });
  }

  private void replaceRules(RuleSet newRules) {
    rules = newRules;
    webhook.reset(newRules.findWebhook());
    deferrals.values().removeIf(Deferral::isAwaiting);
    replica.reevaluateBallots().run();
  }

  /**
   * Drops the deferrals that no final batch holds: their block was abandoned or their batch is
   * closed. The replica then asks again about those whose block is merely not final yet.
   */
  void sweep() {
    if (deferrals.isEmpty()) {
      awaitingCount = 0;
      return;
    }
    webhook.retryOmitted();
    LedgerState state = replica.finalizedState().get();
    Set<Digest> batchedIds = new HashSet<>();
    for (Batch batch : state.getBatches()) {
      batch.proposals().forEach(proposal -> batchedIds.add(proposal.id()));
    }
    // After an epoch boundary, open proposals are in no batch until they are carried over.
    boolean mayCarryOver = state.hasQueuedWork();
    if (!mayCarryOver) {
      awaitingCount = manualVoting.collectAwaiting(state).size();
    }
    boolean hasRemoved =
        deferrals
            .values()
            .removeIf(
                deferral ->
                    !deferral.isReserved
                        && !batchedIds.contains(deferral.proposal.id())
                        && !(mayCarryOver && state.containsProposal(deferral.proposal)));
    if (hasRemoved) {
      webhook.removeIf(deferral -> !deferrals.containsKey(deferral.proposal.id()));
      replica.reevaluateBallots().run();
    }
  }
}
