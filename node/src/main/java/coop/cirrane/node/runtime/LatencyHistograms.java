package coop.cirrane.node.runtime;

import io.micrometer.core.instrument.Meter;
import io.micrometer.core.instrument.config.MeterFilter;
import io.micrometer.core.instrument.distribution.DistributionStatisticConfig;
import java.util.stream.DoubleStream;

/** Gives the stage timers and the garbage collector's pauses histogram buckets. */
public final class LatencyHistograms implements MeterFilter {
  private static final double[] BOUNDS_NS =
      DoubleStream.of(
              1, 2, 5, 10, 15, 20, 30, 50, 75, 100, 150, 200, 300, 400, 600, 1_000, 2_000, 5_000)
          .map(boundMs -> boundMs * 1e6)
          .toArray();

  @Override
  public DistributionStatisticConfig configure(Meter.Id id, DistributionStatisticConfig config) {
    return id.getName().endsWith(".stage") || id.getName().equals("jvm.gc.pause")
        ? DistributionStatisticConfig.builder()
            .serviceLevelObjectives(BOUNDS_NS)
            .build()
            .merge(config)
        : config;
  }
}
