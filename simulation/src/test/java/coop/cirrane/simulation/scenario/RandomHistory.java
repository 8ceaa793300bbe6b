package coop.cirrane.simulation.scenario;

import coop.cirrane.core.ballot.Choice;
import coop.cirrane.core.ballot.ChoiceVector;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.epoch.ProposalType;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.simulation.cluster.ReleasedHistory;
import coop.cirrane.simulation.cluster.SimulatedClient;
import coop.cirrane.simulation.cluster.SimulatedCluster;
import coop.cirrane.simulation.cluster.SimulatedNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;

/**
 * Draws the disks that an earlier release leaves: open proposals, outcomes and journaled ballots.
 */
final class RandomHistory {
  private static final List<Choice> CHOICES =
      List.of(Choice.YES, Choice.YES, Choice.YES, Choice.BLANK, Choice.NO, Choice.ABSTAIN);

  private final SimulatedCluster cluster;
  private final SimulatedClient client;
  private final SplittableRandom random;
  private final ReleasedHistory history;

  RandomHistory(SimulatedCluster cluster, SimulatedClient client, SplittableRandom random) {
    this.cluster = cluster;
    this.client = client;
    this.random = random;
    history = new ReleasedHistory(cluster);
  }

  /** Up to two of the last batches are not committed. {@code laggingNodes} may miss some. */
  void writeHistory(List<SimulatedNode> laggingNodes) {
    for (int count = random.nextInt(random.nextBoolean() ? 4 : 24); count > 0; count--) {
      laggingNodes.stream().filter(_ -> random.nextInt(16) == 0).forEach(history::stopNode);
      addBatch();
    }
    for (ReleasedHistory.Stage stage :
        List.of(ReleasedHistory.Stage.FINALIZABLE, ReleasedHistory.Stage.NOTARIZED)) {
      if (random.nextInt(3) == 0) {
        history.setStage(stage);
        addBatch();
      }
    }
  }

  private void addBatch() {
    List<SignedProposal> proposals = new ArrayList<>();
    for (int count = random.nextInt(1, 6); count > 0; count--) {
      Duration lifetime = Duration.ofSeconds(random.nextBoolean() ? 100 : random.nextInt(1, 15));
      proposals.add(
          client.createProposal(
              ProposalType.DISPATCH_RULE, "key-" + random.nextInt(16), "0", lifetime));
    }
    Digest openingHash = history.openBatch(proposals);
    proposals.forEach(client::submit);
    Map<SimulatedNode, ChoiceVector> recordedChoices = new LinkedHashMap<>();
    for (SimulatedNode node : cluster.getNodes()) {
      ChoiceVector choices =
          ChoiceVector.create(proposals.size(), _ -> CHOICES.get(random.nextInt(CHOICES.size())));
      int draw = choices.countBallots() == 0 ? 0 : random.nextInt(4);
      if (draw == 1) {
        history.signChoices(node, openingHash, choices);
      } else if (draw > 1) {
        recordedChoices.put(node, choices);
      }
    }
    history.recordChoices(openingHash, recordedChoices);
  }
}
