package coop.cirrane.core.epoch;

import static com.google.common.base.Preconditions.checkArgument;

import coop.cirrane.core.Limits;
import coop.cirrane.core.codec.ByteReader;
import coop.cirrane.core.codec.ByteWriter;
import coop.cirrane.core.codec.Encodable;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The voter numbers of a snapshot. A node gets its number at its admission, and no number is
 * reused.
 *
 * @param voterNumbers distinct numbers, by node index
 * @param nextVoterNumber the number of the next admission, which is above all earlier ones
 */
public record VoterTable(List<Integer> voterNumbers, int nextVoterNumber) implements Encodable {
  public VoterTable {
    voterNumbers = List.copyOf(voterNumbers);
    for (int voterNumber : voterNumbers) {
      checkArgument(
          voterNumber >= 0 && voterNumber < nextVoterNumber,
          "voter_number must be >= 0 and below next_voter_number %s, got %s",
          nextVoterNumber,
          voterNumber);
    }
    checkArgument(
        voterNumbers.stream().distinct().count() == voterNumbers.size(),
        "each voter_number must occur once");
  }

  /** Returns the table in which each voter number is the node index. */
  public static VoterTable createDefault(int nodeCount) {
    return new VoterTable(IntStream.range(0, nodeCount).boxed().toList(), nodeCount);
  }

  public boolean isDefault() {
    return nextVoterNumber == voterNumbers.size()
        && IntStream.range(0, nextVoterNumber).allMatch(index -> voterNumbers.get(index) == index);
  }

  static VoterTable read(ByteReader reader) {
    return new VoterTable(
        reader.readList(Limits.MAX_NODE_COUNT, in -> in.readCount(Integer.MAX_VALUE)),
        reader.readCount(Integer.MAX_VALUE));
  }

  @Override
  public void write(ByteWriter writer) {
    writer.writeCount(voterNumbers.size());
    voterNumbers.forEach(writer::writeCount);
    writer.writeCount(nextVoterNumber);
  }
}
