package coop.cirrane.faults.scenario;

import static com.google.common.base.Preconditions.checkState;

import coop.cirrane.core.api.NodeDiagnostics;
import coop.cirrane.core.ballot.Choice;
import coop.cirrane.core.entry.Outcome;
import coop.cirrane.core.epoch.Snapshot;
import coop.cirrane.core.receipt.VerifiedReceipt;
import coop.cirrane.faults.history.Event;
import coop.cirrane.faults.history.HistoryWriter;
import coop.cirrane.faults.recorder.Polling;
import coop.cirrane.faults.recorder.Recorder;
import coop.cirrane.faults.recorder.Submitter;
import coop.cirrane.testbed.devnet.NodeProber;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;

/** The steps from which scenarios are built: faults, their repairs, and waits. */
final class Run implements AutoCloseable {
  /** Bounds a hang. It is no speed assertion. */
  static final Duration TIMEOUT = Duration.ofSeconds(90);

  private static final int RECEIPTS_PER_WAIT = 50;

  final LocalNetwork network;
  final Recorder recorder;
  final HistoryWriter history;
  final RandomGenerator random;

  /** The nodes that have a process, heaviest first. */
  final List<String> nodeIds;

  private final NodeProber prober;
  private final Map<String, Long> outageStartsNs = new HashMap<>();
  private final Map<String, Long> isolationStartsNs = new HashMap<>();

  /** For each node, the latest submit time of a receipt that counts its ballot. */
  private final Map<String, Long> ballotTimesNs = new ConcurrentHashMap<>();

  Run(LocalNetwork network, List<String> nodeIds, Recorder recorder, long seed) throws IOException {
    this.network = network;
    this.nodeIds = new ArrayList<>(nodeIds);
    this.recorder = recorder;
    history = recorder.getHistory();
    random = new SplittableRandom(~seed);
    prober = new NodeProber(network.devnet.readGenesis());
    recorder
        .getSubmitter()
        .addListener(
            (submitTimeNs, receipt) -> {
              for (int index = 0; index < receipt.snapshot().nodeCount(); index++) {
                if (receipt.choicesByNode().get(index) != Choice.BLANK) {
                  ballotTimesNs.merge(
                      receipt.snapshot().getNode(index).nodeId(), submitTimeNs, Math::max);
                }
              }
            });
  }

  void killNodes(List<String> targetIds) {
    startOutage("kill", targetIds);
  }

  void stopNodes(List<String> targetIds) {
    startOutage("stop", targetIds);
  }

  void pauseNodes(List<String> targetIds) throws InterruptedException {
    history.appendNote("pause " + targetIds);
    network.runDevnet("pause", targetIds);
    Thread.sleep(200); // A signal stops the threads of a process one by one.
    targetIds.forEach(nodeId -> outageStartsNs.putIfAbsent(nodeId, history.getTimeNs()));
  }

  private void startOutage(String subcommand, List<String> targetIds) {
    history.appendNote(subcommand + " " + targetIds);
    network.runDevnet(subcommand, targetIds);
    targetIds.forEach(nodeId -> outageStartsNs.putIfAbsent(nodeId, history.getTimeNs()));
  }

  void startNodes(List<String> targetIds) {
    endOutage("start", targetIds);
    network.runDevnet("start", targetIds, "--no-wait");
  }

  void resumeNodes(List<String> targetIds) {
    endOutage("resume", targetIds);
    network.runDevnet("resume", targetIds);
  }

  private void endOutage(String verb, List<String> targetIds) {
    history.appendNote(verb + " " + targetIds);
    for (String nodeId : targetIds) {
      Long startNs = outageStartsNs.remove(nodeId);
      if (startNs != null) {
        history.append(new Event.Outage(startNs, history.getTimeNs(), nodeId));
      }
    }
  }

  /** Requires that the node is stopped or paused. */
  void addLostJournal(String nodeId) {
    history.append(new Event.LostJournal(nodeId, history.getTimeNs()));
  }

  void wipeNodes(List<String> targetIds) throws IOException {
    killNodes(targetIds);
    for (String nodeId : targetIds) {
      history.appendNote("wipe " + nodeId);
      addLostJournal(nodeId);
      Disks.deleteDirectory(network.getDataDirectory(nodeId));
    }
  }

  /** Copies the node's disk, lets the node vote on, then kills it and restores the copy. */
  void rollBackNode(String nodeId) throws Exception {
    Path dataDirectory = network.getDataDirectory(nodeId);
    Path backup = dataDirectory.resolveSibling(nodeId + ".backup");
    pauseNodes(List.of(nodeId));
    Disks.copyDirectory(dataDirectory, backup);
    resumeNodes(List.of(nodeId));
    awaitBallots(List.of(nodeId));
    awaitCommits();
    killNodes(List.of(nodeId));
    history.appendNote("roll back " + nodeId);
    addLostJournal(nodeId);
    Disks.deleteDirectory(dataDirectory);
    Files.move(backup, dataDirectory);
  }

  /** Holds the traffic from {@code targetIds} to the other nodes, or to them, or both. */
  void partitionNodes(List<String> targetIds, boolean isOutboundBlocked, boolean isInboundBlocked) {
    history.appendNote(
        "partition %s, outbound blocked: %s, inbound blocked: %s"
            .formatted(targetIds, isOutboundBlocked, isInboundBlocked));
    if (isOutboundBlocked) {
      network.proxy.blockLinks(targetIds, getOtherIds(targetIds));
    }
    if (isInboundBlocked) {
      network.proxy.blockLinks(getOtherIds(targetIds), targetIds);
    }
    targetIds.forEach(nodeId -> isolationStartsNs.putIfAbsent(nodeId, history.getTimeNs()));
  }

  void healPartition() {
    history.appendNote("heal");
    isolationStartsNs.forEach(
        (nodeId, startNs) ->
            history.append(new Event.Isolation(startNs, history.getTimeNs(), nodeId)));
    isolationStartsNs.clear();
    network.proxy.restoreLinks();
  }

  List<String> getOtherIds(List<String> excludedIds) {
    return nodeIds.stream().filter(nodeId -> !excludedIds.contains(nodeId)).toList();
  }

  String drawNodeId() {
    return nodeIds.get(random.nextInt(nodeIds.size()));
  }

  /**
   * Returns random nodes that hold at most {@code maxPercent} of the weight, with no room for
   * another.
   */
  List<String> drawNodeIds(int maxPercent) {
    Snapshot snapshot = recorder.getLatestEpoch().snapshot();
    List<String> candidateIds = new ArrayList<>(nodeIds);
    Collections.shuffle(candidateIds, random);
    List<String> drawnIds = new ArrayList<>();
    long weight = 0;
    for (String nodeId : candidateIds) {
      int nodeWeight = snapshot.getWeight(snapshot.indexOf(nodeId));
      if (100 * (weight + nodeWeight) <= maxPercent * snapshot.totalWeight()) {
        weight += nodeWeight;
        drawnIds.add(nodeId);
      }
    }
    return drawnIds;
  }

  Optional<NodeDiagnostics> probeNode(String nodeId) {
    return prober.probeNode(network.getNode(nodeId)).join();
  }

  /** Returns the current leader, or a random node if the leader has no process. */
  String findLeaderId() {
    return nodeIds.stream()
        .flatMap(nodeId -> probeNode(nodeId).stream())
        .filter(NodeProber::isReady)
        .map(NodeDiagnostics::leaderId)
        .findFirst()
        .filter(nodeIds::contains)
        .orElseGet(this::drawNodeId);
  }

  void waitUntil(String description, BooleanSupplier condition)
      throws InterruptedException, TimeoutException {
    if (!Polling.pollUntil(TIMEOUT, condition)) {
      throw new TimeoutException("not within " + TIMEOUT.toSeconds() + " s: " + description);
    }
    history.appendNote(description);
  }

  /** Waits for the receipts of proposals that are submitted from now on. */
  void awaitCommits() throws InterruptedException, TimeoutException {
    long startNs = history.getTimeNs();
    AtomicLong receiptCount = new AtomicLong();
    recorder
        .getSubmitter()
        .addListener((submitTimeNs, _) -> receiptCount.addAndGet(submitTimeNs > startNs ? 1 : 0));
    waitUntil("new proposals commit", () -> receiptCount.get() >= RECEIPTS_PER_WAIT);
  }

  /** Waits until each node is ready and has had a new ballot counted. */
  void awaitBallots(List<String> targetIds) throws InterruptedException, TimeoutException {
    long startNs = history.getTimeNs();
    waitUntil(
        targetIds + " vote",
        () ->
            targetIds.stream()
                .allMatch(
                    nodeId ->
                        ballotTimesNs.getOrDefault(nodeId, 0L) > startNs
                            && probeNode(nodeId).filter(NodeProber::isReady).isPresent()));
  }

  /** Passes a proposal that changes the snapshot, and waits for the next epoch. */
  void changeSnapshot(String type, String key, String value) throws Exception {
    history.appendNote("propose " + type + " of " + key);
    Submitter submitter = recorder.getSubmitter();
    VerifiedReceipt receipt =
        submitter
            .submitProposal(submitter.signProposal(type, key, value, random))
            .get(TIMEOUT.toSeconds(), TimeUnit.SECONDS);
    checkState(
        receipt.outcome() == Outcome.PASSED,
        "expected a passed proposal, got %s",
        receipt.toSummary());
    long nextEpoch = receipt.entry().epoch() + 1;
    waitUntil(
        "epoch " + nextEpoch + " commits", () -> recorder.getLatestEpoch().number() >= nextEpoch);
  }

  @Override
  public void close() {
    prober.close();
  }
}
