package coop.cirrane.core.ballot;

import static com.google.common.base.Preconditions.checkArgument;

import coop.cirrane.core.Limits;
import coop.cirrane.core.codec.ByteReader;
import coop.cirrane.core.codec.ByteWriter;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.codec.Encodable;
import java.util.List;

/** The ballot records that one block adds to one batch. */
public record BatchBallots(Digest openingHash, List<BallotRecord> records) implements Encodable {
  public BatchBallots {
    checkArgument(!records.isEmpty(), "records of batch %s must not be empty", openingHash);
    records = List.copyOf(records);
  }

  public static BatchBallots read(ByteReader reader) {
    return new BatchBallots(
        Digest.read(reader),
        reader.readList(Limits.MAX_BALLOT_RECORDS_PER_BLOCK, BallotRecord::read));
  }

  @Override
  public void write(ByteWriter writer) {
    writer.write(openingHash).writeList(records);
  }
}
