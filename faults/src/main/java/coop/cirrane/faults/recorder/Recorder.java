package coop.cirrane.faults.recorder;

import coop.cirrane.client.CirraneClient;
import coop.cirrane.client.ClientContext;
import coop.cirrane.core.Limits;
import coop.cirrane.core.api.ApiLimits;
import coop.cirrane.core.ballot.Choice;
import coop.cirrane.core.entry.Entry;
import coop.cirrane.core.epoch.Epoch;
import coop.cirrane.core.epoch.Genesis;
import coop.cirrane.core.epoch.NodeInfo;
import coop.cirrane.core.epoch.ProposalType;
import coop.cirrane.core.epoch.Snapshot;
import coop.cirrane.core.evidence.OffenseKind;
import coop.cirrane.core.proposal.KeyChange;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.core.receipt.ReceiptVerifier;
import coop.cirrane.crypto.NativeSignatureScheme;
import coop.cirrane.faults.history.Answer;
import coop.cirrane.faults.history.Event;
import coop.cirrane.faults.history.ExpectedChoices;
import coop.cirrane.faults.history.HistoryWriter;
import coop.cirrane.testbed.devnet.Devnet;
import coop.cirrane.testbed.devnet.DevnetNode;
import coop.cirrane.testbed.votes.DelayedPattern;
import coop.cirrane.testbed.votes.DevnetPolicy;
import coop.cirrane.testbed.votes.DevnetTypes;
import coop.cirrane.testbed.votes.VotePattern;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Puts a network under load, and records every request and reply in one history. */
public final class Recorder implements AutoCloseable {
  private static final int KEY_COUNT = 200;
  private static final int FINAL_READER_COUNT = 32;

  /** A contested proposal can hinge on the ballot of a silent node, and must then expire. */
  private static final Duration CONTESTED_DEADLINE = Duration.ofSeconds(10);

  /** Long enough for the slowest answer of a webhook, and to cross a boundary. */
  private static final Duration DELAYED_DEADLINE = Duration.ofSeconds(25);

  private static final Duration DEADLINE_RACE_INTERVAL = Duration.ofMillis(100);
  private static final int MAX_RACE_DEADLINE_MS = 300;

  /** The yes weight that lets a proposal pass through weight changes and lost manual votes. */
  private static final int MIN_LONG_LIVED_YES_PERCENT = 85;

  private static final int MAX_OPERATOR_DELAY_MS = 8_000;

  /** How long a stored manual vote may take to reach a block, once all faults have ended. */
  private static final Duration MANUAL_BALLOT_TIMEOUT = Duration.ofSeconds(15);

  private final Devnet devnet;
  private final HistoryWriter history;
  private final ClientContext context;
  private final CirraneClient client;
  private final List<DevnetNode> nodes;
  private final NodeReader reader;
  private final Submitter submitter;
  private final ReadLoad reads;
  private final long seed;
  private final SplittableRandom random;
  private final List<Thread> generators = new ArrayList<>();
  private final List<DoubleSigner> doubleSigners = new ArrayList<>();
  private final ExpectedChoices expectedChoices;
  private @Nullable Operators operators;

  /** Starts the reads. {@code readNodes} are the honest nodes. */
  public Recorder(
      Devnet devnet, List<DevnetNode> readNodes, Path historyFile, double readsPerSecond, long seed)
      throws IOException {
    this.devnet = devnet;
    this.seed = seed;
    Genesis genesis = devnet.readGenesis();
    expectedChoices = new ExpectedChoices(genesis);
    random = new SplittableRandom(seed);
    history = new HistoryWriter(historyFile, genesis);
    nodes = new CopyOnWriteArrayList<>(readNodes);
    context = new ClientContext(new ReceiptVerifier(NativeSignatureScheme.INSTANCE, genesis), 2, 4);
    client = new CirraneClient(context, readNodes.stream().map(DevnetNode::apiUrl).toList());
    reader = new NodeReader(history, context.getVerifier());
    submitter = new Submitter(devnet, readNodes, context, history, random);
    reads = new ReadLoad(reader, nodes, readsPerSecond);
    submitter.addListener((_, receipt) -> reads.onReceipt(receipt));
  }

  public HistoryWriter getHistory() {
    return history;
  }

  public Submitter getSubmitter() {
    return submitter;
  }

  /** Returns a client whose requests are not recorded. */
  public CirraneClient getClient() {
    return client;
  }

  public Epoch getLatestEpoch() {
    return context.getVerifier().getLatestEpoch();
  }

  public void addNode(DevnetNode node) {
    nodes.add(node);
  }

  /**
   * Starts arrivals of proposals that the nodes' webhooks answer by the delayed pattern. On half of
   * them the answers vary between requests.
   */
  public void startDelayedProposals(double proposalsPerSecond) {
    startArrivals(
        proposalsPerSecond,
        new SplittableRandom(seed + 2),
        source -> {
          String prefix =
              source.nextBoolean()
                  ? DelayedPattern.VARYING_KEY_PREFIX
                  : VotePattern.DELAYED.getKeyPrefix();
          submitter.submitProposal(
              submitter.signProposal(
                  drawType(source).name(),
                  prefix + Submitter.drawSkewed(KEY_COUNT, source),
                  Long.toString(source.nextLong()),
                  DELAYED_DEADLINE,
                  source));
        });
  }

  /** Starts arrivals of proposals that webhooks answer, with a deadline beyond the run. */
  public void startLongLivedDelayedProposals(double proposalsPerSecond) {
    startArrivals(
        proposalsPerSecond,
        new SplittableRandom(seed + 3),
        source ->
            submitter.submitProposal(
                signPassingProposal(VotePattern.DELAYED.getKeyPrefix(), source)));
  }

  /** Starts arrivals of proposals on which each operator votes, before or after the outcome. */
  public void startManualProposals(double proposalsPerSecond) throws IOException {
    List<DevnetNode> votingNodes = List.copyOf(nodes);
    var started =
        new Operators(devnet.getGenesisFile().resolveSibling("nodes"), votingNodes, history);
    operators = started;
    Snapshot snapshot = getLatestEpoch().snapshot();
    startArrivals(
        proposalsPerSecond,
        new SplittableRandom(seed + 4),
        source -> {
          SignedProposal signed = signPassingProposal(DevnetPolicy.BACKLOG_KEY_PREFIX, source);
          submitter.submitProposal(signed);
          for (DevnetNode node : votingNodes) {
            started.scheduleVote(
                node.nodeId(),
                signed.id(),
                getChoice(snapshot.getNode(snapshot.indexOf(node.nodeId())), signed),
                Duration.ofMillis(source.nextInt(MAX_OPERATOR_DELAY_MS)));
          }
        });
  }

  private SignedProposal signPassingProposal(String keyPrefix, RandomGenerator source) {
    Snapshot snapshot = context.getVerifier().genesis().snapshot();
    while (true) {
      SignedProposal signed =
          submitter.signProposal(
              ProposalType.DISPATCH_RULE,
              keyPrefix + Submitter.drawSkewed(KEY_COUNT, source),
              Long.toString(source.nextLong()),
              source);
      long yesWeight =
          snapshot.nodes().stream()
              .filter(node -> getChoice(node, signed) == Choice.YES)
              .mapToLong(NodeInfo::weight)
              .sum();
      if (100 * yesWeight >= MIN_LONG_LIVED_YES_PERCENT * snapshot.totalWeight()) {
        return signed;
      }
    }
  }

  private Choice getChoice(NodeInfo node, SignedProposal signed) {
    return expectedChoices.getChoice(node, signed.id(), signed.proposal());
  }

  /** Calls {@code submitProposal} open loop, at the times of a Poisson process. */
  private void startArrivals(
      double proposalsPerSecond, RandomGenerator source, Consumer<RandomGenerator> submitProposal) {
    startGenerator(
        () -> {
          for (long dueNs = System.nanoTime();
              ;
              dueNs += (long) (source.nextExponential() * 1e9 / proposalsPerSecond)) {
            Thread.sleep(Duration.ofNanos(Math.max(0, dueNs - System.nanoTime())));
            submitProposal.accept(source);
          }
        });
  }

  private static ProposalType drawType(RandomGenerator source) {
    int typeDraw = source.nextInt(10);
    return DevnetTypes.WORKLOAD_TYPES.get(typeDraw < 7 ? 0 : typeDraw < 9 ? 1 : 2);
  }

  /** Starts arrivals of proposals that rules decide. Some draw dissent or are rejected. */
  public void startProposals(double proposalsPerSecond) {
    startDeadlineRaces(new SplittableRandom(seed + 1));
    startArrivals(
        proposalsPerSecond,
        random.split(),
        source -> {
          ProposalType type = drawType(source);
          int patternDraw = source.nextInt(20);
          VotePattern pattern =
              patternDraw == 0
                  ? VotePattern.REJECT
                  : patternDraw < 3 ? VotePattern.INDEPENDENT : VotePattern.UNANIMOUS;
          List<KeyChange> changes = new ArrayList<>();
          changes.add(
              new KeyChange(
                  type.name(),
                  pattern.getKeyPrefix() + Submitter.drawSkewed(KEY_COUNT, source),
                  Long.toString(source.nextLong())));
          if (patternDraw == 3 && !getLatestEpoch().isVersion1()) {
            changes.add(
                new KeyChange(
                    ProposalType.DISPATCH_RULE,
                    "second/" + Submitter.drawSkewed(KEY_COUNT, source),
                    Long.toString(source.nextLong())));
          }
          submitter.submitProposal(
              submitter.signProposal(
                  changes,
                  pattern == VotePattern.INDEPENDENT ? CONTESTED_DEADLINE : Submitter.DEADLINE,
                  source));
        });
  }

  /**
   * Submits proposals whose deadlines race their opening blocks, each through a client and directly
   * to one node. Neither may refuse one that the other gets decided.
   */
  private void startDeadlineRaces(RandomGenerator source) {
    startGenerator(
        () -> {
          while (true) {
            Thread.sleep(DEADLINE_RACE_INTERVAL);
            Duration deadline = Duration.ofMillis(source.nextInt(MAX_RACE_DEADLINE_MS));
            SignedProposal signed =
                submitter.signProposal(
                    ProposalType.DISPATCH_RULE, Submitter.RACE_KEY, "0", deadline, source);
            submitter.submitProposal(signed);
            Thread.sleep(deadline.plusMillis(1));
            reads.startResubmission(signed);
          }
        });
  }

  /**
   * Sets a random node's weight to within 10% of its genesis weight, about once per interval. Half
   * of these proposals also change another weight, or a threshold.
   */
  public void startWeightChanges(Duration meanInterval) {
    RandomGenerator source = random.split();

    startGenerator(
        () -> {
          while (true) {
            Thread.sleep((long) (meanInterval.toMillis() * source.nextDouble(0.5, 1.5)));
            submitter.submitProposal(
                submitter.signProposal(drawSnapshotChanges(source), Submitter.DEADLINE, source));
          }
        });
  }

  private List<KeyChange> drawSnapshotChanges(RandomGenerator source) {
    KeyChange first = drawWeightChange(source);
    KeyChange second =
        source.nextBoolean()
            ? drawWeightChange(source)
            : new KeyChange(
                ProposalType.CHARTER_CHANGE,
                ProposalType.TARIFF_PARAMETER,
                "{\"threshold_percent\":%d}".formatted(source.nextInt(70, 81)));
    return source.nextBoolean() || getLatestEpoch().isVersion1() || first.key().equals(second.key())
        ? List.of(first)
        : List.of(first, second);
  }

  private KeyChange drawWeightChange(RandomGenerator source) {
    Snapshot snapshot = context.getVerifier().genesis().snapshot();
    NodeInfo node = snapshot.getNode(source.nextInt(snapshot.nodeCount()));
    int weight =
        Math.clamp(Math.round(node.weight() * source.nextDouble(0.9, 1.1)), 1, Limits.MAX_WEIGHT);
    return new KeyChange(ProposalType.WEIGHT_CHANGE, node.nodeId(), Integer.toString(weight));
  }

  /** Connects to the network with the keys of {@code nodeId}, whose own process must not run. */
  public DoubleSigner connectDoubleSigner(String nodeId) throws IOException {
    DoubleSigner signer =
        new DoubleSigner(
            devnet.getGenesisFile().resolveSibling("nodes").resolve(nodeId),
            nodeId,
            this::getLatestEpoch,
            client,
            history,
            random.split());
    doubleSigners.add(signer);
    return signer;
  }

  /** Makes {@code signer} commit a random offense about once per interval. */
  public void startOffenses(DoubleSigner signer, Duration meanInterval) {
    RandomGenerator source = random.split();
    startGenerator(
        () -> {
          while (true) {
            Thread.sleep((long) (meanInterval.toMillis() * source.nextDouble(0.5, 1.5)));
            signer.startOffense(
                OffenseKind.values()[source.nextInt(OffenseKind.values().length)],
                source.nextBoolean(),
                true);
          }
        });
  }

  private interface Generator {
    void runUntilInterrupted() throws InterruptedException;
  }

  private void startGenerator(Generator generator) {
    generators.add(
        Thread.ofPlatform()
            .daemon()
            .start(
                () -> {
                  try {
                    generator.runUntilInterrupted();
                  } catch (InterruptedException e) {
                    Thread.currentThread().interrupt();
                  }
                }));
  }

  /**
   * Stops the load, waits for the outstanding receipts and evidence, reads from every node, and
   * then appends the final ledger.
   *
   * @param timeout bounds each of these steps
   * @param isFullScan whether each node must serve the whole ledger, or only its head
   */
  public void finish(Duration timeout, boolean isFullScan) throws InterruptedException {
    for (Thread generator : generators) {
      generator.interrupt();
      generator.join();
    }
    history.appendNote("load stopped; waiting for " + submitter.getPendingCount() + " receipts");
    Polling.pollUntil(timeout, () -> submitter.getPendingCount() == 0);
    for (DoubleSigner signer : doubleSigners) {
      signer.finish();
    }
    submitter.close();
    reads.stop();
    BallotReplay replay = new BallotReplay();
    ChainReader chain = new ChainReader(client, context.getVerifier().genesis(), replay);
    awaitBallots(chain, replay, timeout);
    Set<DevnetNode> remaining = ConcurrentHashMap.newKeySet();
    remaining.addAll(nodes);
    Polling.pollUntil(
        timeout,
        () -> {
          try (ExecutorService threads = Executors.newFixedThreadPool(FINAL_READER_COUNT)) {
            List.copyOf(remaining)
                .forEach(
                    node ->
                        threads.execute(
                            () -> {
                              if (reader.readHead(node) instanceof Answer.LatestHead
                                  && (!isFullScan || scanLedger(node).isPresent())) {
                                remaining.remove(node);
                              }
                            }));
          }
          return remaining.isEmpty();
        });
    nodes.forEach(
        node -> history.append(new Event.FinalRead(node.nodeId(), !remaining.contains(node))));
    List<Event.FinalEntry> scannedItems = new ArrayList<>();
    nodes.stream()
        .filter(node -> !remaining.contains(node))
        .flatMap(node -> continueScan(node, scannedItems).stream())
        .findFirst()
        .ifPresent(
            items -> {
              items.forEach(history::append);
              long epoch =
                  items.stream()
                      .filter(item -> item.entry().content() instanceof Entry.EpochChange)
                      .count();
              chain.readToHead(timeout);
              replay.listEvents().forEach(history::append);
              history.append(new Event.End(client.getTransitions(epoch, timeout).join()));
            });
  }

  /** Waits until the chain holds the ballots that the nodes still owe after the outcomes. */
  private void awaitBallots(ChainReader chain, BallotReplay replay, Duration timeout)
      throws InterruptedException {
    List<String> nodeIds = nodes.stream().map(DevnetNode::nodeId).toList();
    Operators startedOperators = operators;
    Polling.pollUntil(
        timeout,
        () ->
            (startedOperators == null || startedOperators.countPendingVotes() == 0)
                && chain.tryReadToHead(timeout)
                && replay.countMissingBallots(nodeIds, expectedChoices) == 0);
    history.appendNote(
        replay.countMissingBallots(nodeIds, expectedChoices) + " automatic ballots are missing");
    if (startedOperators != null) {
      startedOperators.close();
      Thread.sleep(MANUAL_BALLOT_TIMEOUT);
    }
  }

  /** Reads all entries from {@code node}, and returns empty if it refuses a page. */
  public Optional<List<Event.FinalEntry>> scanLedger(DevnetNode node) {
    return continueScan(node, new ArrayList<>());
  }

  /** Appends to {@code items} the entries that follow them. */
  private Optional<List<Event.FinalEntry>> continueScan(
      DevnetNode node, List<Event.FinalEntry> items) {
    while (reader.readPage(node, items.size(), ApiLimits.MAX_PAGE_SIZE, items::addAll)
        instanceof Answer.Page page) {
      if (page.isLedgerEnd()) {
        return Optional.of(items);
      }
    }
    return Optional.empty();
  }

  @Override
  public void close() throws IOException {
    generators.forEach(Thread::interrupt);
    doubleSigners.forEach(DoubleSigner::close);
    if (operators != null) {
      operators.close();
    }
    reads.stop();
    submitter.close();
    client.close();
    reader.close();
    context.close();
    history.close();
  }
}
