package coop.cirrane.testbed.bench;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.DoubleNode;
import com.fasterxml.jackson.databind.node.NullNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import coop.cirrane.cli.Output;
import java.util.Arrays;
import java.util.stream.LongStream;

/** Exact nearest-rank quantiles of durations, which may be {@link Samples#INFINITE_US}. */
final class Quantiles {
  private final long[] sortedUs;

  Quantiles(LongStream durationsUs) {
    sortedUs = durationsUs.toArray();
    Arrays.sort(sortedUs);
  }

  /** Returns milliseconds: null without data, and the JSON string "Infinity" if unbounded. */
  JsonNode getQuantileMs(int perMille) {
    if (sortedUs.length == 0) {
      return NullNode.getInstance();
    }
    long valueUs = sortedUs[(int) Math.ceilDiv((long) sortedUs.length * perMille, 1000) - 1];
    return DoubleNode.valueOf(
        valueUs == Samples.INFINITE_US ? Double.POSITIVE_INFINITY : toMilliseconds(valueUs));
  }

  ObjectNode toJson() {
    ObjectNode json = Output.createObject();
    json.set("p50", getQuantileMs(500));
    json.set("p90", getQuantileMs(900));
    json.set("p99", getQuantileMs(990));
    json.set("max", getQuantileMs(1000));
    return json;
  }

  static double toMilliseconds(long durationUs) {
    return roundTo(durationUs / 1e3, 1);
  }

  static double roundTo(double value, int decimalCount) {
    double scale = Math.pow(10, decimalCount);
    return Math.round(value * scale) / scale;
  }
}
