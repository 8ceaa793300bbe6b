package coop.cirrane.simulation.scenario;

import coop.cirrane.consensus.Replica;
import coop.cirrane.core.Limits;
import coop.cirrane.core.epoch.ProposalType;
import coop.cirrane.core.proposal.KeyChange;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.simulation.cluster.SimulatedClient;
import coop.cirrane.simulation.cluster.SimulatedCluster;
import coop.cirrane.simulation.cluster.SimulatedNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/** Submits random proposals, snapshot changes, withdrawals and reads. */
final class RandomWorkload {
  private final SimulatedCluster cluster;
  private final SimulatedClient client;
  private final SplittableRandom random;
  private final List<Integer> faultyIndexes;
  private final boolean changesSnapshots;
  private final ExtendedWorkload extendedWorkload;

  /** The range of each genesis node's weight over all changes submitted so far. */
  private final List<Integer> minWeights;

  private final List<Integer> maxWeights;

  RandomWorkload(
      SimulatedCluster cluster,
      SimulatedClient client,
      SplittableRandom random,
      List<Integer> weights,
      List<Integer> faultyIndexes) {
    this.cluster = cluster;
    this.client = client;
    this.random = random;
    this.faultyIndexes = faultyIndexes;
    changesSnapshots = random.nextInt(3) != 0;
    minWeights = new ArrayList<>(weights);
    maxWeights = new ArrayList<>(weights);
    extendedWorkload =
        new ExtendedWorkload(
            cluster,
            client,
            random,
            () -> drawWeightChange(cluster.getNode(random.nextInt(weights.size()))));
  }

  void submitRequest() {
    SimulatedNode node = cluster.getNode(random.nextInt(minWeights.size()));
    int draw = random.nextInt(40);
    if (draw < 16) {
      node.startBarrier(_ -> {});
    } else if (draw < 18 && !client.getProposals().isEmpty()) {
      client.withdraw(
          client.getProposals().get(random.nextInt(client.getProposals().size())), node);
    } else if (draw < 21) {
      (random.nextBoolean() ? List.of(node) : cluster.getNodes())
          .forEach(target -> target.reevaluateBallots());
    } else if (draw == 21) {
      node.execute(replica -> replica.probeNodes(_ -> {}));
      cluster.getNodes().forEach(target -> target.execute(Replica::yieldLeadership));
    } else if (draw < 25 && changesSnapshots) {
      changeSnapshot(node);
    } else if (draw < 27 && !node.isHonest()) {
      SignedProposal proposal =
          client.createProposal(ProposalType.DISPATCH_RULE, "key", "1", drawLifetime());
      node.execute(replica -> replica.submitProposal(proposal));
    } else if (draw >= 36) {
      extendedWorkload.submitProposal(changesSnapshots, drawLifetime());
    } else {
      client.submit(
          random.nextBoolean() ? ProposalType.DISPATCH_RULE : ProposalType.TARIFF_PARAMETER,
          drawLifetime());
    }
  }

  private void changeSnapshot(SimulatedNode node) {
    int index = node.getIndex();
    if (faultyIndexes.contains(index) && random.nextInt(4) == 0) {
      client.submit(ProposalType.NODE_BAN, node.getId(), "\"faulty\"", drawLifetime());
      return;
    }
    if (cluster.getNodes().size() < minWeights.size() + 2 && random.nextInt(12) == 0) {
      SimulatedNode addedNode = cluster.addNode();
      addedNode.start();
      client.submitNode(addedNode, minWeights.get(index), drawLifetime());
      return;
    }
    drawWeightChange(node)
        .ifPresent(
            change -> client.submit(change.type(), change.key(), change.value(), drawLifetime()));
  }

  private Optional<KeyChange> drawWeightChange(SimulatedNode node) {
    int index = node.getIndex();
    int weight = random.nextInt(1, Math.min(Limits.MAX_WEIGHT, 2 * maxWeights.get(index)) + 1);
    List<Integer> bounds = faultyIndexes.contains(index) ? maxWeights : minWeights;
    int previousBound = bounds.get(index);
    bounds.set(
        index,
        faultyIndexes.contains(index)
            ? Math.max(previousBound, weight)
            : Math.min(previousBound, weight));
    if (isFaultBoundKept()) {
      return Optional.of(
          new KeyChange(ProposalType.WEIGHT_CHANGE, node.getId(), Integer.toString(weight)));
    }
    bounds.set(index, previousBound);
    return Optional.empty();
  }

  /** Returns whether the faulty nodes stay under a third, whichever of the changes pass. */
  private boolean isFaultBoundKept() {
    return IntStream.range(0, minWeights.size())
            .mapToLong(
                index ->
                    faultyIndexes.contains(index)
                        ? -2L * maxWeights.get(index)
                        : minWeights.get(index))
            .sum()
        > 0;
  }

  /** Some proposals outlast the faults, so that a lost ballot shows. */
  private Duration drawLifetime() {
    if (random.nextInt(4) == 0) {
      return Duration.ofSeconds(100);
    }
    return Duration.ofMillis(random.nextInt(500, 15_000));
  }
}
