package coop.cirrane.faults.scenario;

import java.time.Duration;
import java.util.List;

/** Faults that strike while rules, webhooks and operators vote on long-lived proposals. */
final class BallotScenarios {
  private static final double LONG_LIVED_PROPOSALS_PER_SECOND = 10;
  private static final double MANUAL_PROPOSALS_PER_SECOND = 2;

  private BallotScenarios() {}

  static void injectEachFault(Run run) throws Exception {
    run.recorder.startLongLivedDelayedProposals(LONG_LIVED_PROPOSALS_PER_SECOND);
    run.recorder.startManualProposals(MANUAL_PROPOSALS_PER_SECOND);
    run.recorder.startWeightChanges(Duration.ofSeconds(15));
    run.recorder.startOffenses(
        run.recorder.connectDoubleSigner(EpochScenarios.getOffenderId(run)),
        Duration.ofSeconds(10));
    Thread.sleep(Duration.ofSeconds(15));

    pauseNodesFor(run, run.nodeIds.subList(0, 3), Duration.ofSeconds(20));

    List<String> killedIds = run.drawNodeIds(15);
    run.killNodes(killedIds);
    run.partitionNodes(run.drawNodeIds(10), true, true);
    Thread.sleep(Duration.ofSeconds(15));
    run.startNodes(killedIds);
    run.healPartition();
    run.awaitBallots(run.nodeIds);

    // The kill interrupts the signing of the ballots that the rotation has voided.
    List<String> rotatedIds = List.of(run.nodeIds.get(1));
    EpochScenarios.rotateNodeKeys(run, rotatedIds.getFirst());
    run.killNodes(rotatedIds);
    run.startNodes(rotatedIds);

    List<String> wipedIds = run.drawNodeIds(10);
    run.wipeNodes(wipedIds);
    run.startNodes(wipedIds);
    run.awaitBallots(run.nodeIds);

    String restoredId = run.drawNodeId();
    run.rollBackNode(restoredId);
    run.startNodes(List.of(restoredId));
    run.partitionNodes(run.drawNodeIds(20), true, false);
    Thread.sleep(Duration.ofSeconds(8));
    run.healPartition();
    EpochScenarios.rotateNodeKeys(run, wipedIds.getFirst());

    pauseNodesFor(run, run.drawNodeIds(45), Duration.ofSeconds(8));

    killedIds = run.drawNodeIds(40);
    run.killNodes(killedIds);
    run.startNodes(killedIds);
    run.awaitBallots(run.nodeIds);
    Thread.sleep(Duration.ofSeconds(15));
  }

  private static void pauseNodesFor(Run run, List<String> nodeIds, Duration duration)
      throws InterruptedException {
    run.pauseNodes(nodeIds);
    Thread.sleep(duration);
    run.resumeNodes(nodeIds);
  }
}
