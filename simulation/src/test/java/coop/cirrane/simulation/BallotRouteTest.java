package coop.cirrane.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import coop.cirrane.consensus.protocol.Message;
import coop.cirrane.core.ballot.BallotSet;
import coop.cirrane.core.entry.Outcome;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.simulation.cluster.SimulatedNode;
import coop.cirrane.simulation.scenario.Configs;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * How the sets of 60 light nodes reach the leader. Each zone's relays carry a third of the weight.
 */
class BallotRouteTest extends ClusterTest {
  private final Set<SimulatedNode> relays = new HashSet<>();

  @BeforeEach
  void findRelays() {
    start(createOptions(1, 60).setConfig(Configs.create(true)));
    cluster
        .getNetwork()
        .setFilter(
            (_, receiver, message) -> {
              if (message instanceof Message.Ballots ballots && ballots.isForRelay()) {
                relays.add(receiver);
              }
              return true;
            });
    assertProposalPasses();
    advanceSeconds(1);
    assertEquals(6, relays.size());
  }

  /**
   * Returns whether a node that is no relay sent a set directly, while {@code silentRelays} dropped
   * theirs.
   */
  private boolean passWithout(Set<SimulatedNode> silentRelays) {
    boolean[] wasResent = {false};
    cluster
        .getNetwork()
        .setFilter(
            (sender, receiver, message) -> {
              if (!(message instanceof Message.Ballots ballots)) {
                return true;
              }
              wasResent[0] |= !ballots.isForRelay() && !relays.contains(sender);
              return !ballots.isForRelay() || !silentRelays.contains(receiver);
            });
    SignedProposal proposal = submitProposal();
    assertEquals(Outcome.PASSED, client.waitForOutcome(proposal, Duration.ofMillis(1_200)));
    advanceSeconds(3);
    return wasResent[0];
  }

  @Test
  void oneSilentRelayPerGroupCausesNoResend() {
    Set<Integer> regionIndexes = new HashSet<>();
    Set<SimulatedNode> silentRelays = new HashSet<>();
    cluster.getNodes().stream()
        .filter(node -> relays.contains(node) && regionIndexes.add(node.getIndex() % 3))
        .forEach(silentRelays::add);

    assertFalse(passWithout(silentRelays));
  }

  @Test
  void aNewLeaderGetsEachNodesBacklogInOneSet() {
    cluster
        .getNetwork()
        .setFilter(
            (_, _, message) ->
                !(message instanceof Message.Ballots || message instanceof Message.Escalation));
    for (int count = 0; count < 10; count++) {
      submitProposal();
      cluster.advanceTime(Duration.ofMillis(60));
    }
    long height = getCommittedHeight();
    cluster.getLeader().crash();
    cluster.getNetwork().heal();
    client.waitUntilSettled(TIMEOUT);

    List<BallotSet> sets =
        cluster.getInvariants().getBlocks().stream()
            .skip(height)
            .flatMap(block -> block.getBody().ballotSets().stream())
            .toList();
    assertTrue(
        sets.stream().filter(set -> set.getLeafCount() > 8).count() > 40,
        "recorded sets: " + sets.size());
  }

  @Test
  void aLeaderGetsEachSetOnce() {
    List<BallotSet> receivedSets = new ArrayList<>();
    cluster
        .getNetwork()
        .setFilter(
            (_, _, message) -> {
              if (message instanceof Message.Ballots ballots && !ballots.isForRelay()) {
                ballots.sets().forEach(shared -> receivedSets.add(shared.set()));
              }
              return true;
            });
    assertProposalPasses();
    advanceSeconds(3);

    assertEquals(59, receivedSets.size());
    assertEquals(59, Set.copyOf(receivedSets).size());
  }

  @Test
  void aReportThatOvertakesItsSetCausesNoSecondCopy() {
    Multiset<Message> copies = HashMultiset.create();
    List<Runnable> deliveries = new ArrayList<>();
    List<BallotSet> receivedSets = new ArrayList<>();
    cluster
        .getNetwork()
        .setFilter(
            (sender, receiver, message) -> {
              if (!(message instanceof Message.Ballots ballots)
                  || (relays.contains(sender) && ballots.isForRelay())) {
                return true;
              }
              if (!ballots.isForRelay()) {
                ballots.sets().forEach(shared -> receivedSets.add(shared.set()));
                return true;
              }
              // A node sends to its first relay, then to the backup, and here once more.
              int copyCount = copies.add(message, 1);
              if (copyCount == 1) {
                deliveries.add(
                    () -> sender.getProcess().transmit(List.of(receiver.getId()), message));
              }
              return copyCount != 1;
            });
    SignedProposal proposal = submitProposal();
    for (int step = 0; step < 20; step++) {
      List<Runnable> due = List.copyOf(deliveries);
      deliveries.clear();
      cluster.advanceTime(Duration.ofMillis(25));
      due.forEach(Runnable::run);
    }

    assertOutcome(Outcome.PASSED, proposal);
    assertEquals(59, receivedSets.size());
  }

  @Test
  void holdersForwardEachSetAsEvidenceOnceWhileAllBallotsAreLate() {
    Multiset<List<Object>> forwardedSets = HashMultiset.create();
    cluster
        .getNetwork()
        .setFilter(
            (sender, receiver, message) -> {
              if (message instanceof Message.Claims claims) {
                claims.sets().forEach(set -> forwardedSets.add(List.of(sender, receiver, set)));
              }
              return !(message instanceof Message.Escalation)
                  && !(message instanceof Message.Ballots ballots && !ballots.isForRelay());
            });
    SignedProposal proposal = submitProposal();
    advanceSeconds(5);
    assertFalse(forwardedSets.isEmpty());
    assertEquals(forwardedSets.elementSet().size(), forwardedSets.size());

    cluster.getNetwork().heal();
    assertOutcome(Outcome.PASSED, proposal);
  }

  @Test
  void setsGoDirectlyIfBothRelaysAreSilent() {
    assertTrue(passWithout(relays));
  }
}
