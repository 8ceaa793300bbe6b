package coop.cirrane.faults.scenario;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.base.Stopwatch;
import coop.cirrane.core.epoch.ProposalType;
import coop.cirrane.faults.recorder.Submitter;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/** Scenarios in which nodes lose or damage their disks. */
final class DiskScenarios {
  /** Leaves the node's log, which shares the limit, room to say why the node stops. */
  private static final int LOG_ALLOWANCE_BYTES = 16 << 10;

  /** More than the lag beyond which a node fetches a checkpoint. */
  private static final int CHECKPOINT_LAG_ENTRY_COUNT = 200_000;

  /** More than the age of its last block beyond which a node asks for a checkpoint. */
  private static final Duration CHECKPOINT_STATE_AGE = Duration.ofSeconds(21);

  private static final int BURST_SIZE = 4_000;

  private DiskScenarios() {}

  /** A wiped node and an old one return far behind. One is killed while it lacks the history. */
  static void syncFromCheckpoint(Run run) throws Exception {
    List<String> absentIds =
        List.copyOf(run.nodeIds.subList(run.nodeIds.size() - 2, run.nodeIds.size()));
    run.awaitCommits();
    run.killNodes(absentIds);
    Stopwatch downtime = Stopwatch.createStarted();
    run.wipeNodes(List.of(absentIds.getFirst()));
    Submitter submitter = run.recorder.getSubmitter();
    for (int count = 0; count < CHECKPOINT_LAG_ENTRY_COUNT; count += BURST_SIZE) {
      CompletableFuture.allOf(
              IntStream.range(0, BURST_SIZE)
                  .mapToObj(
                      index ->
                          submitter.submitProposal(
                              submitter.signProposal(
                                  ProposalType.DISPATCH_RULE, "burst/" + index, "1", run.random)))
                  .toArray(CompletableFuture<?>[]::new))
          .get(Run.TIMEOUT.toSeconds(), TimeUnit.SECONDS);
    }
    run.changeSnapshot(
        ProposalType.WEIGHT_CHANGE,
        absentIds.getFirst(),
        Integer.toString(run.network.getNode(absentIds.getFirst()).weight() + 1));
    // Thread.sleep returns at once for a negative duration.
    Thread.sleep(CHECKPOINT_STATE_AGE.minus(downtime.elapsed()));
    restartNodes(run, absentIds, false);
    for (String nodeId : absentIds) {
      checkState(
          hasLogged(run, nodeId, "checkpoint at height"), "%s fetched no checkpoint", nodeId);
    }
    run.killNodes(List.of(absentIds.getFirst()));
    restartNodes(run, List.of(absentIds.getFirst()), false);
    for (String nodeId : absentIds) {
      run.waitUntil(
          nodeId + " restores the history",
          () -> hasLogged(run, nodeId, "the history is complete"));
    }
  }

  private static boolean hasLogged(Run run, String nodeId, String text) {
    try {
      return Files.readString(run.network.getLogFile(nodeId), StandardCharsets.ISO_8859_1)
          .contains(text);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** The second round misses several epochs, and the third restarts cut off from all peers. */
  static void wipeNodes(Run run) throws Exception {
    for (int round = 0; round < 3; round++) {
      List<String> wipedIds = run.drawNodeIds(round == 1 ? 18 : 30);
      run.wipeNodes(wipedIds);
      run.awaitCommits();
      for (int change = 1; round == 1 && change <= 4; change++) {
        String nodeId = run.nodeIds.getFirst();
        run.changeSnapshot(
            ProposalType.WEIGHT_CHANGE,
            nodeId,
            Integer.toString(run.network.getNode(nodeId).weight() - change));
      }
      restartNodes(run, wipedIds, round == 2);
    }
  }

  /**
   * The last round also restarts every other node, which erases what they remember of its votes.
   */
  static void rollBackNodes(Run run) throws Exception {
    for (int round = 0; round < 4; round++) {
      String nodeId = round == 0 ? run.nodeIds.getFirst() : run.drawNodeId();
      run.rollBackNode(nodeId);
      if (round == 3) {
        run.killNodes(run.nodeIds);
        run.startNodes(run.nodeIds);
      }
      restartNodes(run, List.of(nodeId), round == 1);
    }
    run.awaitBallots(run.nodeIds);
  }

  private static void restartNodes(Run run, List<String> nodeIds, boolean isIsolatedFirst)
      throws Exception {
    if (isIsolatedFirst) {
      run.partitionNodes(nodeIds, true, true);
      run.startNodes(nodeIds);
      run.waitUntil(
          nodeIds + " answer",
          () -> nodeIds.stream().allMatch(nodeId -> run.probeNode(nodeId).isPresent()));
      Thread.sleep(Duration.ofSeconds(5));
      run.healPartition();
    } else {
      run.startNodes(nodeIds);
    }
    run.awaitBallots(nodeIds);
  }

  /** Tears the files that were being written. The node must recover without an operator. */
  static void tearFiles(Run run) throws Exception {
    for (int round = 0; round < 6; round++) {
      tearNodeFiles(run, run.drawNodeId());
    }
  }

  static void tearNodeFiles(Run run, String nodeId) throws Exception {
    long activeSinceMs = System.currentTimeMillis() - 500;
    run.killNodes(List.of(nodeId));
    run.addLostJournal(nodeId);
    for (Path file : Disks.listFiles(run.network.getDataDirectory(nodeId))) {
      if (Files.getLastModifiedTime(file).toMillis() >= activeSinceMs
          && run.random.nextInt(4) > 0) {
        run.history.appendNote(Disks.tearFile(file, run.random));
      }
    }
    restartNodes(run, List.of(nodeId), false);
  }

  /** Flips bits in each kind of file of a stopped node, and then in all files of a running one. */
  static void flipBits(Run run) throws Exception {
    List<String> kinds =
        Disks.listFiles(run.network.getDataDirectory(run.nodeIds.getFirst())).stream()
            .map(Disks::getFileKind)
            .distinct()
            .toList();
    for (int round = 0; round <= kinds.size(); round++) {
      String nodeId = run.drawNodeId();
      boolean isRunning = round == kinds.size();
      if (isRunning) {
        run.pauseNodes(List.of(nodeId));
      } else {
        run.killNodes(List.of(nodeId));
      }
      run.addLostJournal(nodeId);
      List<Path> files = Disks.listFiles(run.network.getDataDirectory(nodeId));
      for (Path file : files) {
        boolean isTarget = isRunning || Disks.getFileKind(file).equals(kinds.get(round));
        for (int count = 0; isTarget && count < 3; count++) {
          run.history.appendNote(Disks.flipBit(file, run.random));
        }
      }
      long logOffset = Files.size(run.network.getLogFile(nodeId));
      run.resumeNodes(List.of(nodeId));
      run.startNodes(List.of(nodeId));
      run.waitUntil(
          nodeId + " serves the whole ledger or exits",
          () ->
              run.network.findProcessId(nodeId).isEmpty()
                  || run.recorder.scanLedger(run.network.getNode(nodeId)).isPresent());
      if (run.network.findProcessId(nodeId).isEmpty()) {
        checkExitIsExplained(run, nodeId, logOffset, "(?i)corrupt|checksum|damaged");
        run.wipeNodes(List.of(nodeId));
        run.startNodes(List.of(nodeId));
      }
      run.awaitBallots(List.of(nodeId));
    }
  }

  /** Makes writes fail. The node must stop, say why, and recover once writes succeed again. */
  static void fillDisks(Run run) throws Exception {
    for (int round = 0; round < 3; round++) {
      String nodeId = round == 0 ? run.findLeaderId() : run.drawNodeId();
      long logOffset = Files.size(run.network.getLogFile(nodeId));
      long maxByteCount = logOffset + LOG_ALLOWANCE_BYTES;
      if (round > 0) {
        // The limit falls in the middle of a later write.
        maxByteCount +=
            Disks.listFiles(run.network.getDataDirectory(nodeId)).stream()
                    .mapToLong(file -> file.toFile().length())
                    .max()
                    .orElseThrow()
                / round;
      }
      run.history.appendNote("limit the files of " + nodeId + " to " + maxByteCount + " bytes");
      Disks.limitFileSize(run.network.findProcessId(nodeId).orElseThrow(), maxByteCount);
      run.waitUntil(nodeId + " exits", () -> run.network.findProcessId(nodeId).isEmpty());
      checkExitIsExplained(run, nodeId, logOffset, "File too large");
      run.awaitCommits();
      restartNodes(run, List.of(nodeId), false);
    }
  }

  private static void checkExitIsExplained(
      Run run, String nodeId, long logOffset, String causePattern) throws IOException {
    String log =
        Files.readString(run.network.getLogFile(nodeId), StandardCharsets.ISO_8859_1)
            .substring((int) logOffset);
    Optional<String> cause =
        log.lines().filter(Pattern.compile(causePattern).asPredicate()).findFirst();
    checkState(cause.isPresent(), "%s exited without naming the cause: %s", nodeId, log);
    run.history.appendNote(nodeId + " exited: " + cause.get());
  }
}
