package coop.cirrane.core.ballot;

import static com.google.common.base.Preconditions.checkArgument;

import coop.cirrane.core.Limits;
import coop.cirrane.core.codec.ByteReader;
import coop.cirrane.core.codec.ByteWriter;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.codec.Domain;
import coop.cirrane.core.codec.Encodable;
import coop.cirrane.core.epoch.Epoch;
import coop.cirrane.core.epoch.EpochId;
import coop.cirrane.crypto.Ed25519Signature;
import coop.cirrane.crypto.SignatureScheme;
import java.util.List;

/**
 * A node's choices on proposals whose batches accept no more ballots. They count for nothing, and
 * the ledger checks none of the IDs: readers do.
 *
 * @param sequence the number of late-ballot records of this signer that the epoch holds before this
 *     one, so that nobody can record it twice at the member's expense
 */
public record LateBallots(
    int signerIndex, int sequence, List<Item> items, Ed25519Signature signature)
    implements Encodable {
  public static final int MAX_ITEM_COUNT = 256;
  public static final int MAX_COUNT_PER_BLOCK = 16;

  /** One choice, which is not blank. */
  public record Item(Digest proposalId, Choice choice) implements Encodable {
    public Item {
      checkArgument(choice != Choice.BLANK, "a late choice must not be blank");
    }

    public static Item read(ByteReader reader) {
      return new Item(Digest.read(reader), reader.readEnum(Choice.values()));
    }

    @Override
    public void write(ByteWriter writer) {
      writer.write(proposalId).writeEnum(choice);
    }
  }

  public LateBallots {
    checkArgument(
        signerIndex >= 0 && sequence >= 0,
        "signerIndex and sequence must be >= 0, got %s and %s",
        signerIndex,
        sequence);
    checkArgument(
        !items.isEmpty() && items.size() <= MAX_ITEM_COUNT,
        "the item count must be in 1..%s, got %s",
        MAX_ITEM_COUNT,
        items.size());
    items = List.copyOf(items);
  }

  public static LateBallots read(ByteReader reader) {
    return new LateBallots(
        reader.readCount(Limits.MAX_NODE_COUNT - 1),
        reader.readCount(Integer.MAX_VALUE),
        reader.readList(MAX_ITEM_COUNT, Item::read),
        reader.readEd25519Signature());
  }

  @Override
  public void write(ByteWriter writer) {
    writer
        .writeCount(signerIndex)
        .writeCount(sequence)
        .writeList(items)
        .writeFixed(signature.toBytes());
  }

  /** Returns the distinct choices on a proposal, in order. An honest node signs at most one. */
  public List<Choice> listChoices(Digest proposalId) {
    return items.stream()
        .filter(item -> item.proposalId.equals(proposalId))
        .map(Item::choice)
        .distinct()
        .toList();
  }

  public static byte[] toSignedBytes(EpochId epochId, int sequence, List<Item> items) {
    return epochId
        .startMessage(Domain.LATE_BALLOTS)
        .writeCount(sequence)
        .writeList(items)
        .toBytes();
  }

  public boolean verify(SignatureScheme scheme, Epoch epoch) {
    return epoch.verifySingle(
        scheme, signerIndex, toSignedBytes(epoch.id(), sequence, items), signature);
  }
}
