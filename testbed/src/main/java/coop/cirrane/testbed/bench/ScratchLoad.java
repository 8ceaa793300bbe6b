package coop.cirrane.testbed.bench;

import coop.cirrane.cli.node.WarmUpLoad;
import coop.cirrane.core.Limits;
import coop.cirrane.node.runtime.Resources;
import coop.cirrane.testbed.devnet.Devnet;
import coop.cirrane.testbed.devnet.Host;
import coop.cirrane.testbed.devnet.ScratchNetwork;
import coop.cirrane.testbed.devnet.WebhookPlan;
import coop.cirrane.testbed.votes.VotePattern;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ExecutionException;

/** Warms up a node's process with each kind of ballot, on a scratch network. */
public final class ScratchLoad implements WarmUpLoad {
  /** With these, the four nodes and their clients leave the compilers half of one core. */
  private static final int RATE = 300;

  private static final int BLOCK_INTERVAL_MS = 100;

  private static final Duration PATTERN_DURATION = Duration.ofSeconds(7);
  private static final Duration TIMEOUT = Duration.ofSeconds(2);

  @Override
  public void run(Path scratchDirectory)
      throws IOException, InterruptedException, ExecutionException {
    try (Resources resources = new Resources()) {
      Devnet devnet = ScratchNetwork.start(scratchDirectory, null, BLOCK_INTERVAL_MS, resources);
      WebhookPlan.startServer(devnet, Host.LOOPBACK).ifPresent(resources::add);
      LoadPlan plan = LoadPlan.create(devnet.readNodes(), Limits.MAX_NODE_COUNT, null, 0, 1);
      Shard shard = resources.add(new Shard(devnet, plan, "warm-up", _ -> {}));
      for (VotePattern votes :
          List.of(VotePattern.UNANIMOUS, VotePattern.INDEPENDENT, VotePattern.DELAYED)) {
        var settings =
            new BenchSettings(
                devnet.readGenesis().ledgerId(),
                RATE,
                votes,
                votes.ordinal(),
                1,
                Limits.MAX_NODE_COUNT,
                0,
                0,
                0,
                PATTERN_DURATION.toMillis(),
                System.currentTimeMillis());
        var _ = shard.recordLoad(settings, Set.of(), Outages.NONE, TIMEOUT, TIMEOUT);
      }
    }
  }
}
