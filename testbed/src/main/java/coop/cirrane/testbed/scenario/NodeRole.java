package coop.cirrane.testbed.scenario;

import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.collect.Multimaps;
import coop.cirrane.cli.weights.WeightTable;
import coop.cirrane.core.api.NodeDiagnostics;
import coop.cirrane.core.epoch.Genesis;
import coop.cirrane.testbed.bench.Outages;
import coop.cirrane.testbed.devnet.DevnetNode;
import coop.cirrane.testbed.devnet.HostNodes;
import coop.cirrane.testbed.devnet.NodeProber;
import coop.cirrane.testbed.devnet.NodeProcess;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/** Starts the nodes of one host and causes their part of each fault. */
record NodeRole(
    Timetable timetable, Genesis genesis, HostNodes host, ScheduleOptions options, RunLog log) {
  private static final int THROTTLE_PERCENT = 40;
  private static final int DELAY_MS = 500;
  private static final int SYNC_MS = 5;
  private static final long READINESS_POLL_MS = 100;

  void run() throws IOException, InterruptedException {
    Timetable.sleepUntil(timetable.startMs());
    host.startNodes(host.getNodes());
    for (Step step : timetable.steps()) {
      log.startTask(step.name(), () -> runStep(step)).join();
    }
  }

  private void runStep(Step step) throws IOException, InterruptedException {
    List<String> affectedIds =
        Lists.transform(timetable.listAffectedNodes(step), WeightTable.Row::nodeId);
    List<DevnetNode> nodes =
        host.getNodes().stream().filter(node -> affectedIds.contains(node.nodeId())).toList();
    if (step.fault() == Step.Fault.KILL_LEADER) {
      killLeaders(step);
    } else if (step.fault() == Step.Fault.STALL) {
      stallNodes(step);
    } else if (step.fault() == Step.Fault.ROLLING_RESTART) {
      restartInTurn(step);
    } else if (step.name().equals(Step.MEAN_RATE)) {
      measureWrites(step);
    } else if (!nodes.isEmpty()) {
      Timetable.sleepUntil(step.getFaultStartMs());
      causeFault(step, nodes);
    }
    Timetable.sleepUntil(step.getEndMs());
    // The later steps are meant to measure a whole network.
    for (DevnetNode node : host.listStoppedNodes()) {
      log.addError(step.name(), node.nodeId() + " has exited, and is started again");
      host.startNodes(List.of(node));
    }
  }

  private void causeFault(Step step, List<DevnetNode> nodes)
      throws IOException, InterruptedException {
    switch (step.fault()) {
      case PAUSE -> {
        host.signalNodes(NodeProcess.Signal.STOP, nodes);
        holdFault(step, "paused", nodes);
        host.signalNodes(NodeProcess.Signal.CONT, nodes);
      }
      case THROTTLE -> {
        try (var _ = host.throttleNodes(nodes, THROTTLE_PERCENT)) {
          holdFault(step, "throttled", nodes);
        }
      }
      case DELAY -> holdCommandFault(step, DELAY_MS, "delayed", nodes);
      case PARTITION -> holdCommandFault(step, 1, "cut off", nodes);
      case SLOW_SYNC -> holdCommandFault(step, SYNC_MS, "slowed the syncs of", nodes);
      case RESTART -> {
        host.signalNodes(NodeProcess.Signal.STOP, nodes);
        holdFault(step, "paused", nodes);
        restartNode(step, nodes.getFirst(), NodeProcess.Signal.KILL);
      }
      case POWER_LOSS, MASS_RESTART -> {
        host.signalNodes(NodeProcess.Signal.KILL, nodes);
        for (DevnetNode node : nodes) {
          if (timetable.listWipedNodeIds(step).contains(node.nodeId())) {
            host.deleteData(node);
          }
        }
        holdFault(step, "killed", nodes);
        startAndMeasure(step, nodes);
      }
      default -> {}
    }
  }

  private void stallNodes(Step step) throws IOException, InterruptedException {
    for (List<Outages.Outage> outages :
        Multimaps.asMap(Multimaps.index(timetable.listOutages(step), Outages.Outage::startMs))
            .values()) {
      List<String> nodeIds = Lists.transform(outages, Outages.Outage::nodeId);
      List<DevnetNode> nodes =
          host.getNodes().stream().filter(node -> nodeIds.contains(node.nodeId())).toList();
      Timetable.sleepUntil(step.startMs() + outages.getFirst().startMs());
      host.signalNodes(NodeProcess.Signal.STOP, nodes);
      nodes.forEach(node -> log.addFault(step, "stopped " + node.nodeId()));
      Timetable.sleepUntil(step.startMs() + outages.getFirst().endMs());
      host.signalNodes(NodeProcess.Signal.CONT, nodes);
    }
  }

  private void holdFault(Step step, String verb, List<DevnetNode> nodes)
      throws InterruptedException {
    nodes.forEach(node -> log.addFault(step, verb + " " + node.nodeId()));
    Timetable.sleepUntil(step.getFaultEndMs());
  }

  private void holdCommandFault(Step step, int argument, String verb, List<DevnetNode> nodes)
      throws IOException, InterruptedException {
    String command = options.findCommand(step.fault()).orElseThrow();
    runCommand(command, argument);
    holdFault(step, verb, nodes);
    runCommand(command, 0);
  }

  private static void runCommand(String command, int argument)
      throws IOException, InterruptedException {
    int exitCode =
        new ProcessBuilder(command, Integer.toString(argument))
            .redirectOutput(ProcessBuilder.Redirect.DISCARD)
            .redirectError(ProcessBuilder.Redirect.INHERIT)
            .start()
            .waitFor();
    if (exitCode != 0) {
      throw new IOException(command + " " + argument + " exited with " + exitCode);
    }
  }

  private void restartInTurn(Step step) throws IOException, InterruptedException {
    Map<String, DevnetNode> nodesById = Maps.uniqueIndex(host.getNodes(), DevnetNode::nodeId);
    for (Outages.Outage outage : timetable.listOutages(step)) {
      DevnetNode node = nodesById.get(outage.nodeId());
      if (node != null) {
        Timetable.sleepUntil(step.startMs() + outage.startMs());
        log.addFault(step, "restarted " + node.nodeId());
        restartNode(step, node, NodeProcess.Signal.TERM);
      }
    }
  }

  private void restartNode(Step step, DevnetNode node, NodeProcess.Signal signal)
      throws IOException, InterruptedException {
    host.signalNodes(signal, List.of(node));
    startAndMeasure(step, List.of(node));
  }

  /** A node is ready once its fence is final, and signs ballots from then on. */
  private void startAndMeasure(Step step, List<DevnetNode> nodes)
      throws IOException, InterruptedException {
    try (NodeProber prober = new NodeProber(genesis)) {
      long startMs = System.currentTimeMillis();
      host.startNodes(nodes);
      List<DevnetNode> waiting = new ArrayList<>(nodes);
      while (!waiting.isEmpty()) {
        if (System.currentTimeMillis() - startMs > Timetable.PROPOSAL_TIMEOUT.toMillis()) {
          throw new IOException(
              "not ready %d s after the start: %s"
                  .formatted(
                      Timetable.PROPOSAL_TIMEOUT.toSeconds(),
                      Lists.transform(waiting, DevnetNode::nodeId)));
        }
        Thread.sleep(READINESS_POLL_MS);
        for (DevnetNode node : List.copyOf(waiting)) {
          if (prober.probeNode(node).join().filter(NodeProber::isReady).isPresent()) {
            waiting.remove(node);
            log.addMeasurement(
                step,
                timetable.listWipedNodeIds(step).contains(node.nodeId())
                    ? RunLog.Kind.WIPED_START_MS
                    : RunLog.Kind.START_MS,
                node.nodeId(),
                System.currentTimeMillis() - startMs);
          }
        }
      }
    }
  }

  /** Measures the host's first node. */
  private void measureWrites(Step step) throws IOException, InterruptedException {
    DevnetNode node = host.getNodes().getFirst();
    Timetable.sleepUntil(step.startMs());
    long initialBytes = host.readWrittenBytes(node);
    Timetable.sleepUntil(step.getEndMs());
    log.addMeasurement(
        step, RunLog.Kind.WRITTEN_BYTES, node.nodeId(), host.readWrittenBytes(node) - initialBytes);
  }

  /** All hosts ask their own nodes at the same time, and the one that has the leader kills it. */
  private void killLeaders(Step step) throws IOException, InterruptedException {
    long intervalMs = (step.getFaultEndMs() - step.getFaultStartMs()) / Step.KILL_COUNT;
    try (NodeProber prober = new NodeProber(genesis)) {
      // The first request loads classes and connects, which would delay the first kill.
      var _ = prober.probeNodes(host.getNodes());
      for (int index = 0; index < Step.KILL_COUNT; index++) {
        long killTimeMs = step.getFaultStartMs() + index * intervalMs;
        Timetable.sleepUntil(killTimeMs);
        Set<String> leaderIds =
            prober.probeNodes(host.getNodes()).values().stream()
                .filter(NodeProber::isReady)
                .map(NodeDiagnostics::leaderId)
                .limit(1)
                .collect(Collectors.toSet());
        List<DevnetNode> leaders =
            host.getNodes().stream().filter(node -> leaderIds.contains(node.nodeId())).toList();
        host.signalNodes(NodeProcess.Signal.KILL, leaders);
        leaders.forEach(node -> log.addFault(step, "killed " + node.nodeId()));
        Timetable.sleepUntil(killTimeMs + intervalMs / 5);
        host.startNodes(leaders);
      }
    }
  }
}
