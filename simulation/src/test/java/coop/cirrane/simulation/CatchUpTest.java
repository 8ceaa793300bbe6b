package coop.cirrane.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import coop.cirrane.simulation.cluster.VotePattern;
import coop.cirrane.simulation.scenario.ReturnScenario;
import org.junit.jupiter.api.Test;

class CatchUpTest {
  @Test
  void returningNodesWaitForNoTransferAndDecideTheBacklog() {
    ReturnScenario.Result result =
        new ReturnScenario(1, 600, VotePattern.UNANIMOUS, false)
            .run(ReturnScenario.Absence.PARTITION, 7_000, 2_000);

    assertTrue(result.catchUpMs() <= result.busyMs() + 300, result.toString());
    assertEquals(0, result.undecidedCount(), result.toString());
  }
}
