package coop.cirrane.core.api;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableSortedMap;
import coop.cirrane.core.Limits;
import coop.cirrane.core.codec.ByteReader;
import coop.cirrane.core.codec.ByteWriter;
import coop.cirrane.core.codec.Encodable;
import coop.cirrane.core.entry.Outcome;
import coop.cirrane.core.json.Json;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The counts of some decisions. docs/members/governing.md defines them.
 *
 * @param outcomes by the JSON name of each outcome that occurs
 * @param members ordered by ID
 */
public record DecisionCounts(Map<String, Long> outcomes, List<Member> members)
    implements Encodable {
  public DecisionCounts {
    outcomes = ImmutableSortedMap.copyOf(outcomes);
    members = List.copyOf(members);
    outcomes.forEach(
        (name, count) -> {
          checkArgument(
              Arrays.stream(Outcome.values()).map(Json::toName).anyMatch(name::equals),
              "unknown outcome \"%s\"",
              name);
          checkCount(count);
        });
  }

  private static void checkCount(long count) {
    checkArgument(
        count >= 0 && count <= Limits.MAX_JSON_INTEGER,
        "a count must be in 0..%s, got %s",
        Limits.MAX_JSON_INTEGER,
        count);
  }

  /** One member's counts of decisions. */
  public record Member(
      String memberId,
      long yesCount,
      long noCount,
      long abstainCount,
      long absentCount,
      long lateCount,
      long splitCount,
      long dissentCount,
      long proposedCount)
      implements Encodable {
    static final int COLUMN_COUNT = 8;

    public Member {
      requireNonNull(memberId, "member_id");
      for (long count :
          new long[] {
            yesCount,
            noCount,
            abstainCount,
            absentCount,
            lateCount,
            splitCount,
            dissentCount,
            proposedCount
          }) {
        checkCount(count);
      }
    }

    static Member create(String memberId, long[] counts) {
      return new Member(
          memberId, counts[0], counts[1], counts[2], counts[3], counts[4], counts[5], counts[6],
          counts[7]);
    }

    long[] listCounts() {
      return new long[] {
        yesCount,
        noCount,
        abstainCount,
        absentCount,
        lateCount,
        splitCount,
        dissentCount,
        proposedCount
      };
    }

    static Member read(ByteReader reader) {
      String memberId = reader.readString(MAX_NAME_BYTES);
      long[] counts = new long[COLUMN_COUNT];
      Arrays.setAll(counts, _ -> reader.readCount(Integer.MAX_VALUE));
      return create(memberId, counts);
    }

    @Override
    public void write(ByteWriter writer) {
      writer.writeString(memberId);
      for (long count : listCounts()) {
        writer.writeCount(Math.toIntExact(count));
      }
    }
  }

  private static final int MAX_NAME_BYTES = 256;
  private static final int MAX_MEMBER_COUNT = 1 << 20;

  public static DecisionCounts read(ByteReader reader) {
    Map<String, Long> outcomes = new HashMap<>();
    for (Outcome outcome : Outcome.values()) {
      long count = reader.readCount(Integer.MAX_VALUE);
      if (count > 0) {
        outcomes.put(Json.toName(outcome), count);
      }
    }
    return new DecisionCounts(outcomes, reader.readList(MAX_MEMBER_COUNT, Member::read));
  }

  /** Requires counts below 2^31. */
  @Override
  public void write(ByteWriter writer) {
    for (Outcome outcome : Outcome.values()) {
      writer.writeCount(Math.toIntExact(outcomes.getOrDefault(Json.toName(outcome), 0L)));
    }
    writer.writeList(members);
  }
}
