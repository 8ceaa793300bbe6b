package coop.cirrane.core.block;

import static com.google.common.base.Preconditions.checkArgument;

import coop.cirrane.core.codec.ByteReader;
import coop.cirrane.core.codec.ByteWriter;
import coop.cirrane.core.codec.Encodable;
import coop.cirrane.core.proposal.Withdrawal;

/** A withdrawal in a block. The leader adds the number, so execution needs no index by ID. */
public record NumberedWithdrawal(long proposalNumber, Withdrawal withdrawal) implements Encodable {
  public NumberedWithdrawal {
    checkArgument(proposalNumber >= 0, "proposalNumber must be >= 0, got %s", proposalNumber);
  }

  public static NumberedWithdrawal read(ByteReader reader) {
    return new NumberedWithdrawal(reader.readLong(), Withdrawal.read(reader));
  }

  @Override
  public void write(ByteWriter writer) {
    writer.writeLong(proposalNumber).write(withdrawal);
  }
}
