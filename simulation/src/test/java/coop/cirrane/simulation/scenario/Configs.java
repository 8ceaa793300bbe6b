package coop.cirrane.simulation.scenario;

import coop.cirrane.consensus.host.ReplicaConfig;
import coop.cirrane.core.Limits;
import java.util.List;

/** Variants of the default replica configuration. */
public final class Configs {
  private Configs() {}

  public static ReplicaConfig create(
      boolean usesRelays, int pipelineDepth, int minBallotGroupSize) {
    return create(usesRelays, pipelineDepth, minBallotGroupSize, ReplicaConfig.DEFAULT.partBytes());
  }

  public static ReplicaConfig create(
      boolean usesRelays, int pipelineDepth, int minBallotGroupSize, int partBytes) {
    ReplicaConfig defaults = ReplicaConfig.DEFAULT;
    return new ReplicaConfig(
        defaults.blockIntervalMs(),
        defaults.batchIntervalMs(),
        defaults.viewTimeoutMs(),
        usesRelays ? 0 : Limits.MAX_NODE_COUNT,
        pipelineDepth,
        minBallotGroupSize,
        partBytes,
        List.of());
  }

  public static ReplicaConfig createWithInterval(int blockIntervalMs) {
    ReplicaConfig defaults = ReplicaConfig.DEFAULT;
    return new ReplicaConfig(
        blockIntervalMs,
        defaults.batchIntervalMs(),
        defaults.viewTimeoutMs(),
        defaults.directSendLimit(),
        defaults.pipelineDepth(),
        defaults.minBallotGroupSize(),
        defaults.partBytes(),
        List.of());
  }

  public static ReplicaConfig create(boolean usesRelays) {
    ReplicaConfig defaults = ReplicaConfig.DEFAULT;
    return create(usesRelays, defaults.pipelineDepth(), defaults.minBallotGroupSize());
  }
}
