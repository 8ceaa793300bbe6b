package coop.cirrane.simulation.scenario;

import coop.cirrane.core.Limits;
import coop.cirrane.core.epoch.ProposalType;
import coop.cirrane.simulation.byzantine.BehaviorKind;
import coop.cirrane.simulation.cluster.ClusterOptions;
import coop.cirrane.simulation.cluster.SimulatedClient;
import coop.cirrane.simulation.cluster.SimulatedCluster;
import coop.cirrane.simulation.cluster.SimulatedNode;
import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;

/**
 * Hundreds of nodes with random weights, of which just under a third is Byzantine, through a
 * partition, restarts and a change of epoch.
 */
public final class LargeScenario {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);

  private final ClusterOptions options;

  public LargeScenario(
      long seed,
      int nodeCount,
      List<BehaviorKind> kinds,
      boolean areLightNodesFaulty,
      boolean usesRelays) {
    SplittableRandom random = new SplittableRandom(seed);
    List<Integer> weights = WeightTables.drawHeavyTailedWeights(random, nodeCount);
    Comparator<Integer> lightestFirst = Comparator.comparing(weights::get);
    options = new ClusterOptions(seed, weights).setConfig(Configs.create(usesRelays));
    for (int index :
        WeightTables.selectFaultyIndexes(
            weights, areLightNodesFaulty ? lightestFirst : lightestFirst.reversed())) {
      options.setBehavior(index, kinds.get(random.nextInt(kinds.size())).createBehavior());
    }
  }

  public ClusterOptions getOptions() {
    return options;
  }

  public SimulatedCluster run() {
    SimulatedCluster cluster = options.start();
    SimulatedClient client = new SimulatedClient(cluster);
    cluster.runUntilReady(TIMEOUT);
    List<SimulatedNode> honestNodes = cluster.getHonestNodes();
    SimulatedNode heaviest =
        Collections.max(
            honestNodes,
            Comparator.comparingInt(
                node -> cluster.getGenesis().snapshot().getWeight(node.getIndex())));
    client.submitWeightChange(heaviest, Limits.MAX_WEIGHT, Duration.ofSeconds(3));
    submitRequests(cluster, client);
    cluster
        .getNetwork()
        .partition(honestNodes.stream().filter(_ -> cluster.getRandom().nextInt(10) == 0).toList());
    heaviest.losePower();
    submitRequests(cluster, client);
    cluster.getNetwork().heal();
    heaviest.start();
    RandomScenario.checkLiveness(cluster, client);
    return cluster;
  }

  private static void submitRequests(SimulatedCluster cluster, SimulatedClient client) {
    for (int index = 0; index < 4; index++) {
      client.submit(ProposalType.DISPATCH_RULE, Duration.ofSeconds(3));
      cluster.getNode(cluster.getRandom().nextInt(cluster.getNodes().size())).startBarrier(_ -> {});
      cluster.advanceTime(Duration.ofMillis(150));
    }
  }
}
