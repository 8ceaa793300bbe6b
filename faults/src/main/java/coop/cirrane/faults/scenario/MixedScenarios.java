package coop.cirrane.faults.scenario;

import coop.cirrane.core.epoch.ProposalType;
import coop.cirrane.core.evidence.OffenseKind;
import coop.cirrane.faults.recorder.DoubleSigner;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Scenarios that combine several kinds of fault. */
final class MixedScenarios {
  private static final int RANDOM_ROUND_COUNT = 14;

  private MixedScenarios() {}

  /** One fault of each main kind, with no assertion about time. */
  static void runSmoke(Run run) throws Exception {
    DoubleSigner signer = run.recorder.connectDoubleSigner(EpochScenarios.getOffenderId(run));
    CompletableFuture<Duration> proofTime =
        signer.startOffense(OffenseKind.DOUBLE_NOTARIZE, true, true);
    run.waitUntil("the offense is proven", proofTime::isDone);
    run.changeSnapshot(ProposalType.WEIGHT_CHANGE, run.nodeIds.getFirst(), "1100");
    run.partitionNodes(List.of(run.findLeaderId()), false, true);
    run.awaitCommits();
    run.healPartition();
    List<String> leaderIds = List.of(run.findLeaderId());
    run.wipeNodes(leaderIds);
    run.awaitCommits();
    run.startNodes(leaderIds);
    run.awaitBallots(run.nodeIds);
    run.killNodes(run.nodeIds);
    run.startNodes(run.nodeIds);
  }

  /** Seeded faults, some of them overlapping, with weight changes and offenses throughout. */
  static void runRandomFaults(Run run) throws Exception {
    run.recorder.startWeightChanges(Duration.ofSeconds(4));
    run.recorder.startOffenses(
        run.recorder.connectDoubleSigner(EpochScenarios.getOffenderId(run)), Duration.ofSeconds(3));
    for (int round = 0; round < RANDOM_ROUND_COUNT; round++) {
      switch (run.random.nextInt(8)) {
        case 0 -> {
          run.wipeNodes(run.drawNodeIds(25));
          injectTransientFault(run, 0);
        }
        case 1 -> run.rollBackNode(run.drawNodeId());
        case 2 -> DiskScenarios.tearNodeFiles(run, run.drawNodeId());
        case 3 -> run.killNodes(run.nodeIds);
        default -> {
          for (int count = run.random.nextInt(1, 4); count > 0; count--) {
            injectTransientFault(run, run.random.nextInt(15, 70));
          }
        }
      }
      run.resumeNodes(run.nodeIds);
      run.startNodes(run.nodeIds);
      if (run.random.nextBoolean()) {
        // A second fault meets the nodes while they recover from the first.
        injectTransientFault(run, 50);
        run.resumeNodes(run.nodeIds);
        run.startNodes(run.nodeIds);
      }
      run.healPartition();
      run.awaitBallots(run.nodeIds);
    }
  }

  /** Hits up to {@code maxPercent} of the weight, or the leader if no node is that light. */
  private static void injectTransientFault(Run run, int maxPercent) throws InterruptedException {
    List<String> drawnIds = run.drawNodeIds(maxPercent);
    List<String> targetIds = drawnIds.isEmpty() ? List.of(run.findLeaderId()) : drawnIds;
    Thread.sleep(run.random.nextInt(2_500));
    int mode = run.random.nextInt(5);
    switch (mode) {
      case 3 -> run.pauseNodes(targetIds);
      case 4 -> run.killNodes(targetIds);
      default -> run.partitionNodes(targetIds, mode != 1, mode != 2);
    }
    Thread.sleep(run.random.nextInt(200, 4_000));
  }
}
