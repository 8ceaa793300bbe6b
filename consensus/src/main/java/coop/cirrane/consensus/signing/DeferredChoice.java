package coop.cirrane.consensus.signing;

import static com.google.common.base.Preconditions.checkArgument;

import coop.cirrane.core.Limits;
import coop.cirrane.core.ballot.Choice;
import coop.cirrane.core.codec.ByteReader;
import coop.cirrane.core.codec.ByteWriter;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.codec.Encodable;

/**
 * A choice that a policy makes after it was asked, also after the outcome.
 *
 * @param position the proposal's index in the batch that {@code openingHash} opened
 */
public record DeferredChoice(
    Digest proposalId, Digest openingHash, int position, long deadlineMs, Choice choice)
    implements Encodable {
  public DeferredChoice {
    checkArgument(position >= 0, "position must be >= 0, got %s", position);
    checkArgument(choice != Choice.BLANK, "choice must not be BLANK");
  }

  public static DeferredChoice read(ByteReader reader) {
    return new DeferredChoice(
        Digest.read(reader),
        Digest.read(reader),
        reader.readCount(Limits.MAX_BATCH_SIZE - 1),
        reader.readLong(),
        reader.readEnum(Choice.values()));
  }

  @Override
  public void write(ByteWriter writer) {
    writer
        .write(proposalId)
        .write(openingHash)
        .writeCount(position)
        .writeLong(deadlineMs)
        .writeEnum(choice);
  }
}
