package coop.cirrane.core.vote;

import static com.google.common.base.Preconditions.checkArgument;

import coop.cirrane.core.codec.ByteReader;
import coop.cirrane.core.codec.ByteWriter;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.codec.Domain;
import coop.cirrane.core.codec.Encodable;
import coop.cirrane.core.epoch.EpochId;

/** The content of a vote. A nullify statement names no block, so its hash is zero. */
public record Statement(VoteKind kind, long view, Digest blockHash) implements Encodable {
  public Statement {
    Views.checkView(view);
    checkArgument(
        (kind == VoteKind.NULLIFY) == blockHash.isZero(),
        "blockHash must be zero exactly for NULLIFY, got %s for %s",
        blockHash,
        kind);
  }

  public static Statement createNullify(long view) {
    return new Statement(VoteKind.NULLIFY, view, Digest.ZERO);
  }

  public static Statement read(ByteReader reader) {
    return new Statement(
        reader.readEnum(VoteKind.values()), reader.readLong(), Digest.read(reader));
  }

  @Override
  public void write(ByteWriter writer) {
    writer.writeEnum(kind).writeLong(view).write(blockHash);
  }

  public long window() {
    return Views.getWindow(view);
  }

  public byte[] toSignedBytes(EpochId epochId) {
    return epochId.startMessage(Domain.VOTE).write(this).toBytes();
  }

  /**
   * The signing rules for votes: returns whether one node must not sign both statements in one
   * epoch. Conflicting statements are always in the same window.
   */
  public boolean conflictsWith(Statement other) {
    boolean namesTwoBlocks =
        kind == other.kind && view == other.view && !blockHash.equals(other.blockHash);
    return namesTwoBlocks || forbidsFinalizing(other) || other.forbidsFinalizing(this);
  }

  private boolean forbidsFinalizing(Statement other) {
    return kind == VoteKind.NULLIFY
        && other.kind == VoteKind.FINALIZE
        && window() == other.window()
        && view <= other.view;
  }
}
