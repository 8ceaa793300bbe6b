package coop.cirrane.simulation.cluster;

import coop.cirrane.consensus.ReplicaStatus;
import coop.cirrane.consensus.protocol.Schedule;
import coop.cirrane.core.block.Block;
import coop.cirrane.core.block.Head;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.epoch.Charter;
import coop.cirrane.core.epoch.Genesis;
import coop.cirrane.core.epoch.MemberInfo;
import coop.cirrane.core.epoch.NodeInfo;
import coop.cirrane.core.epoch.ProposalType;
import coop.cirrane.core.epoch.RulesVersion;
import coop.cirrane.core.epoch.Snapshot;
import coop.cirrane.core.vote.EpochView;
import coop.cirrane.crypto.Ed25519Signer;
import coop.cirrane.crypto.ModelledSignatureScheme;
import coop.cirrane.crypto.SignatureScheme;
import coop.cirrane.ledger.ExecutedBlock;
import coop.cirrane.simulation.invariant.Invariants;
import coop.cirrane.simulation.invariant.Violation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;

/** Nodes, their network and simulated time. The seed of the options determines the whole run. */
public final class SimulatedCluster {
  /** Receives every commit of an honest node. */
  @FunctionalInterface
  public interface CommitListener {
    void onCommitted(SimulatedNode node, ExecutedBlock block, Optional<Head> head);
  }

  public static final long START_TIME_MS = 1_800_000_000_000L;
  public static final int MEMBER_COUNT = 8;

  /** A proposal type with a threshold of 80% and no effect on the snapshot. */
  public static final String SUPERMAJORITY_TYPE = "charter_amendment";

  /** In larger clusters receivers share the sender's objects, which saves memory. */
  private static final int MAX_ENCODING_NODE_COUNT = 64;

  private static final long POLL_INTERVAL_MS = 20;

  private final ClusterOptions options;
  private final SplittableRandom random;
  private final EventQueue events = new EventQueue();
  private final Trace trace;
  private final Network network;
  private final Genesis genesis;
  private final Invariants invariants;
  private final List<Ed25519Signer> memberKeys = new ArrayList<>();
  private final List<SimulatedNode> nodes = new ArrayList<>();
  private final Map<String, Keys> faultyKeys = new TreeMap<>();
  private final Map<Digest, Long> buildTimesMs = new HashMap<>();
  private final List<CommitListener> commitListeners = new ArrayList<>();

  SimulatedCluster(ClusterOptions options) {
    this.options = options;
    random = new SplittableRandom(options.seed);
    trace = new Trace(events, options.traceSink);
    network =
        new Network(
            events, trace, random.split(), options.weights.size() <= MAX_ENCODING_NODE_COUNT);
    List<MemberInfo> members = new ArrayList<>();
    for (int index = 0; index < MEMBER_COUNT; index++) {
      memberKeys.add(SimulatedKeys.derive(options.scheme, formatMemberId(index)).ed25519());
      members.add(new MemberInfo(formatMemberId(index), memberKeys.getLast().getPublicKey()));
    }
    List<NodeInfo> nodeInfos = new ArrayList<>();
    for (int weight : options.weights) {
      nodeInfos.add(describeNode(addNode(), weight));
    }
    List<ProposalType> types = new ArrayList<>(ProposalType.DEFAULTS);
    types.add(new ProposalType(SUPERMAJORITY_TYPE, 80));
    // The name enters the ledger ID, and thereby the leader schedule.
    genesis =
        new Genesis(
            "seed-" + options.seed,
            0,
            types,
            options.rulesVersion == RulesVersion.FIRST
                ? Snapshot.createVersion1(0, members, nodeInfos)
                : new Snapshot(
                    options.rulesVersion, 0, members, nodeInfos, Optional.of(Charter.DEFAULT)));
    invariants = new Invariants(this);
    nodes.stream()
        .filter(node -> !node.isHonest())
        .forEach(node -> invariants.addFaultyNode(node.getId()));
  }

  public static String formatNodeId(int index) {
    return "n" + Integer.toString(10_000 + index).substring(1);
  }

  public static String formatMemberId(int index) {
    return "member-" + index;
  }

  /** Adds a stopped machine with a new ID and new keys. */
  public SimulatedNode addNode() {
    String nodeId = formatNodeId(nodes.size());
    Keys keys = SimulatedKeys.derive(options.scheme, nodeId);
    if (options.hasCancellingKeys
        && !faultyKeys.isEmpty()
        && nodes.size() == Collections.max(options.behaviors.keySet())) {
      keys =
          new Keys(
              keys.ed25519(),
              ModelledSignatureScheme.createCancellingBlsSigner(
                  faultyKeys.values().stream()
                      .map(faulty -> faulty.bls().getPublicKey())
                      .toList()));
    }
    return addNode(nodeId, keys, options.behaviors.getOrDefault(nodes.size(), Behavior.HONEST));
  }

  /** Adds a stopped machine. It may share its ID, or its ID and keys, with another one. */
  public SimulatedNode addNode(String nodeId, Keys keys, Behavior behavior) {
    SimulatedNode node = new SimulatedNode(this, options, nodes.size(), nodeId, keys, behavior);
    nodes.add(node);
    network.addNode(node);
    if (!node.isHonest()) {
      faultyKeys.put(nodeId, keys);
    }
    return node;
  }

  public NodeInfo describeNode(SimulatedNode node, int weight) {
    return node.getKeys()
        .toNodeInfo(
            node.getId(),
            formatMemberId(node.getIndex() % MEMBER_COUNT),
            weight,
            "region-" + node.getRegionIndex());
  }

  public SimulatedNode getNode(int index) {
    return nodes.get(index);
  }

  public List<SimulatedNode> getNodes() {
    return Collections.unmodifiableList(nodes);
  }

  public List<SimulatedNode> getNodes(int... indexes) {
    return Arrays.stream(indexes).mapToObj(nodes::get).toList();
  }

  public List<SimulatedNode> getHonestNodes() {
    return nodes.stream().filter(SimulatedNode::isHonest).toList();
  }

  /** Returns the running honest nodes whose keys are in the newest snapshot. */
  public List<SimulatedNode> getActiveNodes() {
    Snapshot snapshot = invariants.getEpoch().snapshot();
    return nodes.stream()
        .filter(
            node -> {
              int index = snapshot.indexOf(node.getId());
              return node.isHonest()
                  && node.isRunning()
                  && index >= 0
                  && snapshot.getNode(index).blsKey().equals(node.getKeys().bls().getPublicKey());
            })
        .toList();
  }

  /** Returns the leader of the newest view that an active node has entered. */
  public SimulatedNode getLeader() {
    String leaderId = getNewestStatus().leaderId();
    return nodes.stream().filter(node -> node.getId().equals(leaderId)).findFirst().orElseThrow();
  }

  /** Returns the status of the active node that has entered the newest view. */
  public ReplicaStatus getNewestStatus() {
    return getNewestNode().getStatus();
  }

  /** Returns the schedule of that node. It follows the terms until that node stops. */
  public Schedule getSchedule() {
    return getNewestNode().getProcess().getReplica().getSchedule();
  }

  private SimulatedNode getNewestNode() {
    return Collections.max(
        getActiveNodes(),
        Comparator.comparing(
            SimulatedNode::getStatus,
            Comparator.comparing(status -> new EpochView(status.epoch(), status.view()))));
  }

  Map<String, Keys> getFaultyKeys() {
    return faultyKeys;
  }

  public Ed25519Signer getMemberKey(int memberIndex) {
    return memberKeys.get(memberIndex);
  }

  public Genesis getGenesis() {
    return genesis;
  }

  public SignatureScheme getScheme() {
    return options.scheme;
  }

  public Network getNetwork() {
    return network;
  }

  public EventQueue getEvents() {
    return events;
  }

  public SplittableRandom getRandom() {
    return random;
  }

  public Trace getTrace() {
    return trace;
  }

  public Invariants getInvariants() {
    return invariants;
  }

  public long getWallTimeMs() {
    return START_TIME_MS + events.getTimeMs();
  }

  public void addCommitListener(CommitListener listener) {
    commitListeners.add(listener);
  }

  void notifyBlockBuilt(Digest blockHash) {
    buildTimesMs.put(blockHash, getWallTimeMs());
  }

  /** Returns when a replica completed the block. Its timestamp is that of its first input. */
  public long getBuildTimeMs(Block block) {
    return buildTimesMs.get(block.hash());
  }

  void notifyCommit(SimulatedNode node, ExecutedBlock block, Optional<Head> head) {
    if (node.isHonest()) {
      invariants.onCommitted(node, block, head);
      commitListeners.forEach(listener -> listener.onCommitted(node, block, head));
    }
  }

  public void advanceTime(Duration duration) {
    events.advanceTo(events.getTimeUs() + duration.toNanos() / 1_000);
  }

  /**
   * Runs until {@code condition} holds, or throws a liveness violation that names {@code
   * expectation}.
   */
  public void runUntil(String expectation, Duration timeout, BooleanSupplier condition) {
    runUntil(expectation, timeout, condition, Violation.Kind.LIVENESS);
  }

  private void runUntil(
      String expectation, Duration timeout, BooleanSupplier condition, Violation.Kind kind) {
    long deadlineMs = events.getTimeMs() + timeout.toMillis();
    while (!condition.getAsBoolean()) {
      if (events.getTimeMs() >= deadlineMs) {
        throw new Violation(
            kind,
            "expected within " + timeout.toSeconds() + " s: " + expectation + describeNodes());
      }
      advanceTime(Duration.ofMillis(POLL_INTERVAL_MS));
    }
  }

  public void runUntilReady(Duration timeout) {
    runUntil(
        "all active nodes are ready",
        timeout,
        () -> getActiveNodes().stream().allMatch(SimulatedNode::isReady));
  }

  /** Runs until every active node holds all that is provably final now. */
  public void runUntilCaughtUp(Duration timeout) {
    long height = invariants.getProvableHeight();
    runUntil(
        "all active nodes reach height " + height,
        timeout,
        () -> getActiveNodes().stream().allMatch(node -> node.getHeadHeight() >= height));
  }

  /**
   * Runs until no honest node has written to its disk for {@code idleTime}. Every block is a write.
   */
  public void runUntilQuiescent(Duration idleTime, Duration timeout) {
    runUntilQuiescent(idleTime, timeout, Violation.Kind.LIVENESS);
  }

  public void runUntilQuiescent(Duration idleTime, Duration timeout, Violation.Kind kind) {
    long[] lastWrite = {-1, 0};
    runUntil(
        "no disk write for " + idleTime.toSeconds() + " s",
        timeout,
        () -> {
          long writeCount = countDiskWrites();
          if (writeCount != lastWrite[0]) {
            lastWrite[0] = writeCount;
            lastWrite[1] = events.getTimeMs();
          }
          return events.getTimeMs() - lastWrite[1] >= idleTime.toMillis();
        },
        kind);
  }

  public long countDiskWrites() {
    return nodes.stream()
        .filter(SimulatedNode::isHonest)
        .mapToLong(node -> node.getDisk().getWriteCount())
        .sum();
  }

  private String describeNodes() {
    return nodes.stream()
        .limit(16)
        .map(
            node ->
                "\n  %s %s %s"
                    .formatted(
                        node,
                        node.isHonest() ? "honest" : node.getBehavior().getClass().getSimpleName(),
                        node.isStarted() ? node.getStatus() : "down"))
        .collect(Collectors.joining());
  }
}
