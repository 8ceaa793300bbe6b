package coop.cirrane.simulation.scenario;

import coop.cirrane.consensus.host.ReplicaConfig;
import coop.cirrane.consensus.protocol.Message;
import coop.cirrane.core.ballot.Choice;
import coop.cirrane.core.block.UpgradeConsent;
import coop.cirrane.core.entry.Outcome;
import coop.cirrane.core.epoch.Epoch;
import coop.cirrane.core.epoch.NodeInfo;
import coop.cirrane.core.epoch.ProposalType;
import coop.cirrane.core.epoch.RulesVersion;
import coop.cirrane.core.epoch.Snapshot;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.simulation.byzantine.BehaviorKind;
import coop.cirrane.simulation.byzantine.CombinedBehavior;
import coop.cirrane.simulation.cluster.ClusterOptions;
import coop.cirrane.simulation.cluster.SimulatedClient;
import coop.cirrane.simulation.cluster.SimulatedCluster;
import coop.cirrane.simulation.cluster.SimulatedNode;
import coop.cirrane.simulation.cluster.VotePattern;
import coop.cirrane.simulation.invariant.DelayInvariant;
import coop.cirrane.simulation.invariant.DurableProofInvariant;
import coop.cirrane.simulation.invariant.Invariants;
import coop.cirrane.simulation.invariant.MemoryInvariant;
import coop.cirrane.simulation.invariant.ReceiptInvariant;
import coop.cirrane.simulation.invariant.Violation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.function.LongSupplier;

/**
 * One run that a seed determines: a random cluster under random load and faults, and then the
 * liveness and quiescence checks.
 */
public final class RandomScenario {
  private static final List<Integer> NODE_COUNTS = List.of(4, 4, 4, 5, 5, 6, 7, 10);
  private static final Duration RECOVERY_TIMEOUT = Duration.ofMinutes(2);
  private static final Duration BALLOT_TIMEOUT = Duration.ofSeconds(45);
  private static final Duration IDLE_TIME = Duration.ofSeconds(6);

  /** The real storage takes as long as a whole run. */
  private static final int RECEIPT_CHECK_PERIOD = 16;

  /** Only a timely run can notice most of what these do, so it prefers them. */
  private static final List<BehaviorKind> DELAYING_KINDS =
      List.of(
          BehaviorKind.ADAPTIVE_LEADER,
          BehaviorKind.ADAPTIVE_LEADER,
          BehaviorKind.ENDS_WINDOWS,
          BehaviorKind.FILLS_QUOTAS,
          BehaviorKind.FRAGMENTS_BALLOTS,
          BehaviorKind.COLD_PAGES,
          BehaviorKind.LIES_ABOUT_STATE);

  /** All faulty nodes of a run must share these, so they have their own seeds. */
  private static final List<BehaviorKind> SHARED_KINDS =
      List.of(
          BehaviorKind.CANCELLING_KEYS,
          BehaviorKind.COVERT_CONFLICTING_BALLOTS,
          BehaviorKind.SPLITS_HANDOVERS,
          BehaviorKind.FORGES_PARTS);

  private static final int SHARED_KIND_PERIOD = 29;

  /** Coprime with the number of {@link #NODE_COUNTS}. */
  private static final int UPGRADE_PERIOD = 7;

  private final SplittableRandom random;
  private final List<Integer> weights;
  private final List<Integer> faultyIndexes;
  private final List<Integer> unreliableDiskIndexes = new ArrayList<>();
  private final ReplicaConfig config;
  private final ClusterOptions options;
  private final StringBuilder description = new StringBuilder();
  private boolean isTimely;
  private final boolean checksReceipts;
  private boolean areVotesUnanimous;
  private boolean isUpgrade;
  private boolean stepsClocks;
  private LongSupplier getWallTimeMs = () -> 0;

  /** Draws a cluster of 4 to 10 nodes, whose faulty nodes have any behavior. */
  public RandomScenario(long seed) {

    this(seed, NODE_COUNTS.get(Math.floorMod(seed, NODE_COUNTS.size())), listKinds(seed), true);

    if (Math.floorMod(seed, UPGRADE_PERIOD) == UPGRADE_PERIOD - 1 && !isTimely) {
      startBeforeUpgrade(random.nextInt(RulesVersion.FIRST, RulesVersion.FOURTH));
    }
  }

  private static List<BehaviorKind> listKinds(long seed) {
    int index = SHARED_KIND_PERIOD - 1 - Math.floorMod(seed, SHARED_KIND_PERIOD);
    return index < SHARED_KINDS.size()
        ? List.of(SHARED_KINDS.get(index))
        : Arrays.stream(BehaviorKind.values())
            .filter(kind -> !SHARED_KINDS.contains(kind))
            .toList();
  }

  /** Draws a cluster in which just under a third of the weight has the behavior {@code kind}. */
  public RandomScenario(long seed, int nodeCount, BehaviorKind kind) {
    this(seed, nodeCount, List.of(kind), false);
  }

  private RandomScenario(long seed, int nodeCount, List<BehaviorKind> kinds, boolean mixesFaults) {
    random = new SplittableRandom(seed).split();
    weights = WeightTables.drawWeights(random, nodeCount);
    isTimely = random.nextInt(3) == 0;
    checksReceipts = random.nextInt(RECEIPT_CHECK_PERIOD) == 0;
    List<Integer> ranks = random.ints(nodeCount).boxed().toList();
    faultyIndexes =
        new ArrayList<>(
            WeightTables.selectFaultyIndexes(weights, Comparator.comparing(ranks::get)));
    // The honest nodes of a timely run reach the lowest threshold alone.
    while (isTimely
        && 100L * faultyIndexes.stream().mapToInt(weights::get).sum()
            > 33 * WeightTables.sumWeights(weights)) {
      faultyIndexes.removeLast();
    }
    config = drawConfig(seed, kinds);
    options = new ClusterOptions(seed, weights).setConfig(config).setVotePattern(drawVotePattern());
    description.append("weights ").append(weights);
    description.append(isTimely ? ", timely" : "");
    // Some faults take several nodes with one plan.
    List<BehaviorKind> sharedPlan = random.nextBoolean() ? drawPlan(kinds, mixesFaults) : List.of();
    int byzantinePercent =
        mixesFaults && !isTimely ? List.of(0, 70, 100, 100).get(random.nextInt(4)) : 100;
    for (int index : faultyIndexes) {
      if (random.nextInt(100) < byzantinePercent) {
        List<BehaviorKind> plan = sharedPlan.isEmpty() ? drawPlan(kinds, mixesFaults) : sharedPlan;
        options.setBehavior(
            index,
            CombinedBehavior.combine(plan.stream().map(BehaviorKind::createBehavior).toList()));
        if (plan.contains(BehaviorKind.CANCELLING_KEYS)) {
          options.useCancellingKeys();
        }
        description.append(", node ").append(index).append(' ').append(plan);
      } else {
        unreliableDiskIndexes.add(index);
      }
    }
  }

  /** Returns one behavior, or up to three that stack. */
  private List<BehaviorKind> drawPlan(List<BehaviorKind> kinds, boolean combinesKinds) {
    List<BehaviorKind> plan = new ArrayList<>();
    for (int count = combinesKinds ? Math.max(1, random.nextInt(4)) : 1; count > 0; count--) {
      List<BehaviorKind> candidates =
          combinesKinds && kinds.size() > 1 && isTimely && random.nextBoolean()
              ? DELAYING_KINDS
              : kinds;
      BehaviorKind kind = candidates.get(random.nextInt(candidates.size()));
      if (!plan.contains(kind)) {
        plan.add(kind);
      }
    }
    return plan.stream().anyMatch(BehaviorKind::isExclusive) ? plan.subList(0, 1) : plan;
  }

  /**
   * Gives the ledger a history of {@code rulesVersion}, which the nodes upgrade during the faults.
   */
  public void startBeforeUpgrade(int rulesVersion) {
    isUpgrade = true;
    isTimely = false;
    options.setRulesVersion(rulesVersion);
    description.append(", upgrade from version ").append(rulesVersion);
  }

  /** Adds wrong and stepping clocks to the faults, also on restored nodes. */
  public void enableClockSteps() {
    stepsClocks = true;
    isTimely = false;
    description.append(", clock steps");
  }

  public boolean isTimely() {
    return isTimely;
  }

  public String describeFaults() {
    return description.toString();
  }

  public ClusterOptions getOptions() {
    return options;
  }

  /** The blocks of these runs are small, so only tiny parts make a leader stream them. */
  private ReplicaConfig drawConfig(long seed, List<BehaviorKind> kinds) {
    boolean forgesParts = kinds.equals(List.of(BehaviorKind.FORGES_PARTS));
    return Configs.create(
        random.nextBoolean() || forgesParts,
        random.nextInt(1, 6),
        random.nextInt(1, 6),
        forgesParts || (kinds.size() > 1 && seed % 3 == 0)
            ? 256
            : ReplicaConfig.DEFAULT.partBytes());
  }

  /** Includes a policy that defers ballots, and answers differently each time that it is asked. */
  private VotePattern drawVotePattern() {

    SplittableRandom policyRandom = random.split();
    List<Choice> choices =
        List.of(
            Choice.YES,
            Choice.YES,
            Choice.YES,
            Choice.YES,
            Choice.YES,
            Choice.BLANK,
            Choice.BLANK,
            Choice.NO,
            Choice.ABSTAIN);
    VotePattern pattern =
        switch (random.nextInt(3)) {
          case 0 -> VotePattern.UNANIMOUS;
          case 1 -> VotePattern.INDEPENDENT;
          default -> (_, _) -> choices.get(policyRandom.nextInt(choices.size()));
        };
    return (nodeIndex, proposal) ->
        isTimely
            ? TimelyRun.decide(nodeIndex, proposal, getWallTimeMs.getAsLong())
            : areVotesUnanimous ? Choice.YES : pattern.decide(nodeIndex, proposal);
  }

  /** Throws {@link Violation}, or whatever a replica throws. */
  public SimulatedCluster run() {
    SimulatedCluster cluster = isUpgrade ? options.create() : options.start();
    cluster.getTrace().log("scenario", () -> description + ", " + config);
    SimulatedClient client = new SimulatedClient(cluster);
    getWallTimeMs = cluster::getWallTimeMs;
    if (isTimely) {
      TimelyRun run = new TimelyRun(cluster, client, random.split());
      DelayInvariant delays = run.offerLoad();
      checkIdleCluster(cluster);
      cluster.getInvariants().checkConflictsAreProved();
      delays.stop();
      checkResources(cluster);
      run.rollBackHonestNode();
    } else {
      DurableProofInvariant proofs =
          cluster.getInvariants().startProofChecks(DurableProofInvariant.BUSY_STORE_DELAY_MS);
      injectFaults(cluster, client);
      if (isUpgrade) {
        consentForByzantineNodes(cluster);
      }
      cluster.runUntilReady(RECOVERY_TIMEOUT);
      checkAcceptedChoicesAreRecorded(cluster);
      checkBallotsAreRecorded(cluster, client);
      checkLiveness(cluster, client);
      proofs.waitForProofs();

      checkResources(cluster);
      checkQuiescence(cluster, client);
      cluster.getInvariants().checkConflictsAreProved();
    }
    return cluster;
  }

  /**
   * The upgrade needs more weight than a commit, so the Byzantine nodes can have a veto. Then they
   * stop, and their operators consent.
   */
  private static void consentForByzantineNodes(SimulatedCluster cluster) {
    cluster.advanceTime(Duration.ofSeconds(10));
    Invariants invariants = cluster.getInvariants();
    Epoch epoch = invariants.getEpoch();
    long honestWeight =
        cluster.getActiveNodes().stream()
            .mapToLong(node -> epoch.snapshot().getWeight(epoch.snapshot().indexOf(node.getId())))
            .sum();
    if (epoch.rulesVersion() == RulesVersion.FOURTH
        || honestWeight >= UpgradeConsent.getRequiredWeight(epoch)) {
      return;
    }
    List<SimulatedNode> byzantineNodes =
        cluster.getNodes().stream().filter(node -> !node.isHonest()).toList();
    byzantineNodes.forEach(SimulatedNode::crash);
    cluster.runUntil(
        "the upgrade",
        RECOVERY_TIMEOUT,
        () -> {
          Epoch current = invariants.getEpoch();
          for (SimulatedNode sender : byzantineNodes) {
            Message consent =
                new Message.Consent(
                    current.number(),
                    sender.getKeys().bls().sign(UpgradeConsent.toSignedBytes(current.id())));
            cluster
                .getHonestNodes()
                .forEach(
                    node -> node.execute(replica -> replica.onMessage(sender.getId(), consent)));
          }
          return current.rulesVersion() == RulesVersion.FOURTH;
        });
    byzantineNodes.forEach(SimulatedNode::start);
  }

  /** No policy repeats a choice meanwhile, so a node that drops one cannot hide it. */
  private static void checkAcceptedChoicesAreRecorded(SimulatedCluster cluster) {
    long endMs = cluster.getWallTimeMs() + BALLOT_TIMEOUT.toMillis();
    while (cluster.getWallTimeMs() < endMs
        && cluster.getInvariants().findUnrecordedChoice().isPresent()) {
      cluster.advanceTime(Duration.ofMillis(100));
    }
    Optional<String> missing = cluster.getInvariants().findUnrecordedChoice();
    Violation.check(
        missing.isEmpty(),
        Violation.Kind.LOST_BALLOT,
        "%s, which the chain lacks",
        missing.orElse(""));
  }

  /** Once every policy has a choice, each node gets a ballot recorded on each live proposal. */
  private static void checkBallotsAreRecorded(SimulatedCluster cluster, SimulatedClient client) {
    Invariants invariants = cluster.getInvariants();
    cluster.runUntil(
        "every active node has a ballot on every proposal before its deadline",
        BALLOT_TIMEOUT,
        () -> {
          cluster.getNodes().forEach(SimulatedNode::reevaluateBallots);
          return client.getProposals().stream()
              .filter(
                  signed ->
                      invariants.takesBallots(signed.id())
                          && signed.proposal().deadlineMs() >= cluster.getWallTimeMs())
              .allMatch(
                  signed ->
                      cluster.getActiveNodes().stream()
                          .allMatch(
                              node ->
                                  invariants.getRecordedChoice(node.getId(), signed.id())
                                      != Choice.BLANK));
        });
  }

  private void checkResources(SimulatedCluster cluster) {
    List<SimulatedNode> nodes = cluster.getActiveNodes();
    SimulatedNode node = nodes.get(random.nextInt(nodes.size()));
    MemoryInvariant.checkNode(node);
    if (checksReceipts) {
      ReceiptInvariant.checkReceipts(cluster, node);
    }
  }

  /** The Byzantine nodes stay active. They submit no proposal that a block could open. */
  private static void checkIdleCluster(SimulatedCluster cluster) {
    cluster.runUntilQuiescent(IDLE_TIME, RECOVERY_TIMEOUT, Violation.Kind.IDLE_WRITES);
  }

  private void injectFaults(SimulatedCluster cluster, SimulatedClient client) {
    if (isUpgrade) {
      new RandomHistory(cluster, client, random.split())
          .writeHistory(faultyIndexes.stream().map(cluster::getNode).toList());
    }
    RandomWorkload workload =
        new RandomWorkload(cluster, client, random.split(), weights, faultyIndexes);
    FaultInjector faults =
        new FaultInjector(
            cluster, random.split(), unreliableDiskIndexes.stream().map(cluster::getNode).toList());
    if (stepsClocks) {
      faults.enableClockSteps();
    }
    int requestsPerFault = random.nextInt(3, 25);
    int stepCount = random.nextInt(60, 240);
    // The nodes of an upgrade start within a few steps, or over half of the run.
    int[] startSteps =
        isUpgrade
            ? random
                .ints(
                    weights.size(),
                    stepCount - Math.min(stepCount / 2, 1 << random.nextInt(8)),
                    stepCount + 1)
                .toArray()
            : new int[0];
    for (int step = stepCount; step > 0; step--) {
      for (int index = 0; index < startSteps.length; index++) {
        if (startSteps[index] == step) {
          cluster.getNode(index).start();
        }
      }
      workload.submitRequest();
      if (random.nextInt(requestsPerFault) == 0) {
        faults.injectFault();
      }
      cluster.advanceTime(Duration.ofMillis(random.nextInt(random.nextInt(30) == 0 ? 1_500 : 80)));
    }
    faults.repairAll();
    areVotesUnanimous = true;
  }

  /**
   * With the Byzantine nodes still active, everything is decided, and every node catches up and
   * serves reads.
   */
  public static void checkLiveness(SimulatedCluster cluster, SimulatedClient client) {
    cluster.runUntilReady(RECOVERY_TIMEOUT);
    client.waitUntilSettled(RECOVERY_TIMEOUT);
    cluster.runUntilCaughtUp(RECOVERY_TIMEOUT);
    cluster.runUntilReady(RECOVERY_TIMEOUT);
    checkProposalPasses(cluster, client);
    List<SimulatedNode> nodes = cluster.getActiveNodes();
    nodes.stream().limit(4).forEach(node -> node.readUntilComplete(RECOVERY_TIMEOUT));
  }

  private static void checkProposalPasses(SimulatedCluster cluster, SimulatedClient client) {
    SignedProposal proposal =
        client.submit(ProposalType.DISPATCH_RULE, RECOVERY_TIMEOUT.multipliedBy(3));
    cluster.runUntil(
        "a new proposal is opened",
        RECOVERY_TIMEOUT,
        () -> cluster.getInvariants().isOpened(proposal.id()));
    // A change that has passed takes effect before the proposal is opened.
    Snapshot snapshot = cluster.getInvariants().getEpoch().snapshot();
    long honestWeight =
        snapshot.nodes().stream()
            .filter(node -> !cluster.getInvariants().isFaulty(node.nodeId()))
            .mapToLong(NodeInfo::weight)
            .sum();
    // The honest weight can be a commit quorum and still fall short of 67%.
    boolean canPass = 100 * honestWeight >= 67 * snapshot.totalWeight();
    if (!canPass) {
      cluster.runUntilCaughtUp(RECOVERY_TIMEOUT);
      cluster.getActiveNodes().forEach(node -> client.withdraw(proposal, node));
    }
    Outcome outcome = client.waitForOutcome(proposal, RECOVERY_TIMEOUT);
    Violation.check(
        outcome == Outcome.PASSED || !canPass,
        Violation.Kind.LIVENESS,
        "a proposal that all honest nodes approve is %s",
        outcome);
  }

  /**
   * Once the Byzantine nodes have crashed, the others stop producing blocks and writing to disk.
   */
  private static void checkQuiescence(SimulatedCluster cluster, SimulatedClient client) {
    cluster.getTrace().log("scenario", () -> "stops the faulty nodes");
    cluster.getNodes().stream().filter(node -> !node.isHonest()).forEach(SimulatedNode::crash);
    client.waitUntilSettled(RECOVERY_TIMEOUT);
    cluster.runUntilQuiescent(IDLE_TIME, RECOVERY_TIMEOUT);
    cluster.runUntilCaughtUp(Duration.ZERO);
  }
}
