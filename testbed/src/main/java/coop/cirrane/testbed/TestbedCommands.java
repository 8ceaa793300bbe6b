package coop.cirrane.testbed;

import com.google.common.collect.ImmutableMap;
import coop.cirrane.cli.CommandProvider;
import java.util.Map;

/** The subcommands of this module. */
public final class TestbedCommands implements CommandProvider {
  private static final String PREFIX = TestbedCommands.class.getPackageName() + ".";

  @Override
  public Map<String, String> getClassNames() {
    return ImmutableMap.of(
        "demo",
        PREFIX + "devnet.DemoCommand",
        "devnet",
        PREFIX + "devnet.DevnetCommand",
        "bench",
        PREFIX + "bench.BenchCommand",
        "bench-webhook",
        PREFIX + "bench.WebhookCommand",
        "bench-merge",
        PREFIX + "bench.MergeCommand",
        "bench-plot",
        PREFIX + "bench.PlotCommand",
        "scenarios",
        PREFIX + "scenario.ScenariosCommand");
  }
}
