package coop.cirrane.faults.scenario;

import static com.google.common.base.Preconditions.checkState;

import coop.cirrane.core.api.NodeDiagnostics;
import coop.cirrane.core.entry.Entry;
import coop.cirrane.core.epoch.ProposalType;
import coop.cirrane.core.evidence.OffenseKind;
import coop.cirrane.core.vote.Views;
import coop.cirrane.faults.byzantine.Attack;
import coop.cirrane.testbed.devnet.DevnetNode;
import coop.cirrane.testbed.votes.VotePattern;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;

/** Scenarios in which the nodes without an honest process run the simulator's behaviors. */
final class ByzantineScenarios {
  private static final int MIN_FAULTY_WINDOW_COUNT = 3;

  /** Ignored nodes cannot end a term. Without terms, they would lead 3 of this many windows. */
  private static final int IGNORED_WINDOW_COUNT = 16;

  /** For a proposal that needs no ballot of a faulty node. */
  private static final Duration MAX_DECISION_TIME = Duration.ofSeconds(10);

  private ByzantineScenarios() {}

  static void attackAsLeaders(Run run) throws Exception {
    for (Attack attack :
        List.of(
            Attack.DELAYING_LEADER,
            Attack.ADAPTIVE_LEADER,
            Attack.CENSORING_LEADER,
            Attack.EQUIVOCATING_LEADER,
            Attack.INVALID_BLOCKS,
            Attack.SKIPS_VIEWS,
            Attack.LARGE_ANCESTORS)) {
      runAttack(run, attack);
    }
    requireOffense(run, OffenseKind.DOUBLE_NOTARIZE);
  }

  static void attackAsRelays(Run run) throws Exception {
    for (Attack attack :
        List.of(
            Attack.WITHHOLDING_RELAY,
            Attack.FORGING_RELAY,
            Attack.FILLS_QUOTAS,
            Attack.FRAGMENTS_BALLOTS,
            Attack.MUTATED_MESSAGES)) {
      runAttack(run, attack);
    }
    requireOffense(run, OffenseKind.CONFLICTING_BALLOTS);
  }

  /** Runs the attack until the faulty nodes have led some windows. */
  private static void runAttack(Run run, Attack attack) throws Exception {
    List<String> faultyIds =
        run.network.getNodes().stream()
            .map(DevnetNode::nodeId)
            .filter(nodeId -> !run.nodeIds.contains(nodeId))
            .toList();
    // Nodes ignore a peer that has sent an invalid signature until the epoch ends.
    run.changeSnapshot(
        ProposalType.WEIGHT_CHANGE,
        run.nodeIds.getFirst(),
        Integer.toString(
            run.network.getNode(run.nodeIds.getFirst()).weight() + 1 + attack.ordinal()));
    long startNs = run.history.getTimeNs();
    AtomicLong maxLatencyNs = new AtomicLong();
    run.recorder
        .getSubmitter()
        .addListener(
            (submitTimeNs, receipt) -> {
              if (submitTimeNs > startNs
                  && VotePattern.fromKey(receipt.proposal().proposal().changes().getFirst().key())
                      == VotePattern.UNANIMOUS) {
                maxLatencyNs.accumulateAndGet(run.history.getTimeNs() - submitTimeNs, Math::max);
              }
            });
    try (ByzantineProcesses processes = new ByzantineProcesses(run, faultyIds, attack)) {
      run.awaitCommits();
      run.waitUntil("each faulty node is ready or ignored with " + attack, processes::areAllActive);
      long firstWindow = Views.getWindow(probeHonestNode(run).view());
      long earlierNullifiedCount = processes.countNullifiedWindows();
      Set<Long> faultyWindows = new HashSet<>();
      run.waitUntil(
          "faulty nodes have led "
              + MIN_FAULTY_WINDOW_COUNT
              + " windows with "
              + attack
              + ", or are ignored",
          () -> {
            processes.checkRunning();
            NodeDiagnostics status = probeHonestNode(run);
            long window = Views.getWindow(status.view());
            if (window > firstWindow && faultyIds.contains(status.leaderId())) {
              faultyWindows.add(window);
            }
            // A window that is nullified at once can fall between two probes.
            return processes.countNullifiedWindows() - earlierNullifiedCount
                    >= MIN_FAULTY_WINDOW_COUNT
                || faultyWindows.stream().filter(led -> led < window).count()
                    >= MIN_FAULTY_WINDOW_COUNT
                || (window - firstWindow > IGNORED_WINDOW_COUNT && processes.areAllIgnored());
          });
      run.awaitBallots(run.nodeIds);
      processes.checkRunning();
    }
    Duration maxLatency = Duration.ofNanos(maxLatencyNs.get());
    run.history.appendNote(
        "the slowest decision under " + attack + " took " + maxLatency.toMillis() + " ms");
    checkState(
        maxLatency.compareTo(MAX_DECISION_TIME) <= 0,
        "a decision under %s took %s, expected at most %s",
        attack,
        maxLatency,
        MAX_DECISION_TIME);
  }

  private static NodeDiagnostics probeHonestNode(Run run) {
    return run.probeNode(run.nodeIds.getFirst()).orElseThrow();
  }

  private static void requireOffense(Run run, OffenseKind kind) throws Exception {
    DevnetNode node = run.network.getNode(run.nodeIds.getFirst());
    run.waitUntil(
        "the ledger proves " + kind,
        () ->
            run.recorder.scanLedger(node).orElse(List.of()).stream()
                .anyMatch(
                    item ->
                        item.entry().content() instanceof Entry.Offense offense
                            && offense.kind() == kind));
  }
}
