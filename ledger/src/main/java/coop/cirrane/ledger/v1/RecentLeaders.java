package coop.cirrane.ledger.v1;

import coop.cirrane.core.codec.ByteReader;
import coop.cirrane.core.codec.ByteWriter;
import coop.cirrane.core.codec.Encodable;
import coop.cirrane.core.epoch.Snapshot;
import java.util.List;
import java.util.stream.Stream;

/**
 * The epoch's three most recent distinct leaders, each with its last block time, newest first. They
 * delay expiry in rules version 1, and are empty in later versions.
 */
public record RecentLeaders(List<Leader> leaders) implements Encodable {
  public static final RecentLeaders EMPTY = new RecentLeaders(List.of());
  private static final int LEADER_COUNT = 3;

  record Leader(int index, long timestampMs) implements Encodable {
    @Override
    public void write(ByteWriter writer) {
      writer.writeInt(index).writeLong(timestampMs);
    }
  }

  public static RecentLeaders read(ByteReader reader) {
    return new RecentLeaders(
        reader.readList(LEADER_COUNT, input -> new Leader(input.readInt(), input.readLong())));
  }

  @Override
  public void write(ByteWriter writer) {
    writer.writeList(leaders);
  }

  public RecentLeaders addBlock(int leaderIndex, long timestampMs) {
    return new RecentLeaders(
        Stream.concat(
                Stream.of(new Leader(leaderIndex, timestampMs)),
                leaders.stream().filter(leader -> leader.index != leaderIndex))
            .limit(LEADER_COUNT)
            .toList());
  }

  /**
   * Returns the time before which every deadline is followed by blocks of three leaders, or of two
   * that hold more than half of the weight. Without the second case, expiry can wait hours for a
   * light node's turn.
   */
  public long getExpiryTimeMs(Snapshot snapshot) {
    if (leaders.size() >= 2
        && 2L
                * (snapshot.getWeight(leaders.get(0).index)
                    + snapshot.getWeight(leaders.get(1).index))
            > snapshot.totalWeight()) {
      return leaders.get(1).timestampMs;
    }
    return leaders.size() < LEADER_COUNT ? 0 : leaders.getLast().timestampMs;
  }
}
