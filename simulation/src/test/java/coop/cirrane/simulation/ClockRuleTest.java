package coop.cirrane.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import coop.cirrane.core.block.Block;
import coop.cirrane.core.entry.Outcome;
import coop.cirrane.ledger.Ledger;
import coop.cirrane.simulation.byzantine.Adversary;
import coop.cirrane.simulation.cluster.ClusterOptions;
import coop.cirrane.simulation.cluster.SimulatedNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The block times that voters accept, and how a node with a wrong clock finds out. */
class ClockRuleTest extends ClusterTest {
  private final List<String> events = new ArrayList<>();

  /** Node 0 signs a block whose time is {@code offsetMs} from the true time. */
  private Block proposeWithOffset(long offsetMs) {
    start(createOptions(1, 7).setBehavior(0, SCRIPTED).setRegionIndexes(_ -> 0));
    advanceSeconds(10);
    rotateLeaderUntil(leader -> leader.getIndex() == 0);
    Adversary adversary = new Adversary(cluster.getNode(0).getProcess());
    Ledger ledger = adversary.process().getLedger();
    long view = cluster.getNode(0).getStatus().view();
    Block block =
        ledger
            .startBlock(ledger.getFinalizedState(), view, 0, cluster.getWallTimeMs() + offsetMs)
            .build()
            .block();
    adversary.process().transmit(adversary.getPeerIds(), adversary.signBlock(block, List.of()));
    cluster.advanceTime(Duration.ofMillis(50));
    return block;
  }

  @ParameterizedTest(name = "offset {0} ms")
  @CsvSource({"1990, true", "2100, false", "-2790, true", "-2810, false"})
  void votersAcceptTwoSecondsAheadAndTwoTimeoutsMoreBehind(long offsetMs, boolean isAccepted) {
    Block block = proposeWithOffset(offsetMs);
    assertEquals(
        isAccepted,
        cluster.getInvariants().getBlocks().stream()
            .anyMatch(each -> each.hash().equals(block.hash())));
  }

  @Test
  void aTimeThatEqualsTheParentsIsAcceptedByASlowerClock() {
    proposeWithOffset(1_990);
    cluster.getNode(0).crash();
    cluster.getHonestNodes().forEach(node -> node.setClockOffsetMs(-20_000));
    assertEquals(Outcome.PASSED, client.waitForOutcome(submitProposal(), Duration.ofSeconds(3)));
  }

  @ParameterizedTest(name = "offset {0} ms")
  @ValueSource(longs = {-300_000, -2_200, 2_200, 300_000})
  void onlyTheNodeWithAWrongClockReportsIt(long offsetMs) {
    start(createOptions(1, 4).setTraceSink(events::add));
    cluster.getNode(2).crash();
    SimulatedNode skewed = cluster.getNode(3);
    skewed.setClockOffsetMs(offsetMs);
    advanceSeconds(17);
    assertEquals((double) offsetMs, (double) skewed.getStatus().clockOffsetMs(), 70);
    assertTrue(skewed.getStatus().findClockFault().isPresent());
    for (SimulatedNode node : cluster.getNodes(0, 1)) {
      assertEquals(0, node.getStatus().clockOffsetMs());
    }
    assertEquals(1, events.stream().filter(line -> line.contains("synchronize the clock")).count());

    skewed.setClockOffsetMs(0);
    advanceSeconds(3);
    assertEquals(Optional.empty(), skewed.getStatus().findClockFault());
    assertProposalPasses();
  }

  @Test
  void lessThanAThirdOfTheWeightCannotMakeANodeReportItsClock() {
    start(new ClusterOptions(1, List.of(33, 23, 22, 22)).setBehavior(0, SCRIPTED));
    cluster.getNode(0).setClockOffsetMs(300_000);
    advanceSeconds(20);
    cluster.getHonestNodes().forEach(node -> assertEquals(0, node.getStatus().clockOffsetMs()));
  }
}
