package coop.cirrane.node.values;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.SplittableRandom;

/** Draws the keys and values of the reference workload, and knows the version of each key. */
final class ValueWorkload {
  static final String TYPE = "dispatch_rule";

  private static final int ZIPF_KEY_COUNT = 100_000;
  private static final int MEMBER_COUNT = 600;
  private static final int WRITES_PER_CLUSTER = 75_000;

  /** How a write chooses its key. */
  enum Keys {
    /** One of 100,000, by Zipf(1.0). */
    ZIPF,
    /** The next number of one of 600 members, who is chosen by Zipf(1.0). */
    NUMBERED,
    /** A new, uniformly random one. */
    RANDOM,
    /**
     * Like {@link #RANDOM}, with one first byte for each 75,000 consecutive writes. That builds the
     * same tree faster, because the written pages fit in memory.
     */
    CLUSTERED
  }

  /** {@code previousVersion} is the version that the key must have before the write. */
  record Write(ByteBuffer key, ByteBuffer value, long previousVersion) {}

  private final Keys keys;
  private final SplittableRandom random;
  private final byte[] valueBytes = new byte[1 << 20];
  private final int[] writeCounts = new int[ZIPF_KEY_COUNT];

  ValueWorkload(Keys keys, long seed) {
    this.keys = keys;
    random = new SplittableRandom(seed);
    for (int index = 0; index < valueBytes.length; index++) {
      valueBytes[index] = (byte) random.nextInt('A', 'Z');
    }
  }

  Write drawWrite() {
    long previousVersion = 0;
    String key =
        switch (keys) {
          case ZIPF -> {
            int rank = drawZipf(ZIPF_KEY_COUNT);
            previousVersion = writeCounts[rank]++;
            // Scatters the busy keys over the key order.
            yield "feeder/" + rank * 61_803L % ZIPF_KEY_COUNT;
          }
          case NUMBERED -> {
            int member = drawZipf(MEMBER_COUNT);
            yield "member-" + member + "/" + (100_000_000 + writeCounts[member]++);
          }
          case RANDOM -> "order/" + Long.toHexString(random.nextLong());
          case CLUSTERED ->
              "order/"
                  + Long.toHexString(
                      (long) (writeCounts[0]++ / WRITES_PER_CLUSTER) << 56
                          | random.nextLong() >>> 8);
        };
    int percentile = random.nextInt(100);
    int length =
        percentile < 90
            ? random.nextInt(64, 256)
            : percentile < 99 ? random.nextInt(256, 1_024) : random.nextInt(1_024, 8_192);
    return new Write(
        ByteBuffer.wrap(key.getBytes(StandardCharsets.UTF_8)),
        ByteBuffer.wrap(valueBytes, random.nextInt(valueBytes.length - length), length),
        previousVersion);
  }

  /** A log-uniform draw from [0.5, count + 0.5) is within 10% of Zipf(1.0) at every rank. */
  private int drawZipf(int count) {
    return (int) (0.5 * Math.pow(2 * count + 1, random.nextDouble()) - 0.5);
  }
}
