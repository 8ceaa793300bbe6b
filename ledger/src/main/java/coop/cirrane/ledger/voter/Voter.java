package coop.cirrane.ledger.voter;

import static com.google.common.base.Preconditions.checkState;

import coop.cirrane.core.codec.ByteReader;
import coop.cirrane.core.codec.ByteWriter;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.codec.Encodable;
import coop.cirrane.core.range.Anchor;

/**
 * What the state knows of one voter's starts and keys.
 *
 * @param nonce that of its latest signed fence; zero if it has none, and so cannot vote yet
 * @param fenceHeight the block of its latest fence, signed or implied by a change of its keys
 * @param fenceHash the hash of that block
 * @param fenceEndNumber the number of proposals that were opened up to and including that block
 * @param keyHeight the boundary that admitted it or last changed a signing key, or 0
 * @param fencesFullMs the block time at which its bucket of fences is full again
 */
public record Voter(
    Digest nonce,
    long fenceHeight,
    Digest fenceHash,
    long fenceEndNumber,
    long keyHeight,
    long fencesFullMs)
    implements Encodable {
  static final Voter INITIAL = new Voter(Digest.ZERO, 0, Digest.ZERO, 0, 0, 0);

  public boolean hasSignedFence() {
    return !nonce.isZero();
  }

  /** Returns the anchor of a record on numbers below {@link #fenceEndNumber}. */
  public Anchor getFenceAnchor() {
    checkState(hasSignedFence(), "the voter has no fence");
    return new Anchor(fenceHeight, fenceHash);
  }

  Voter withFenceHash(Digest hash) {
    return new Voter(nonce, fenceHeight, hash, fenceEndNumber, keyHeight, fencesFullMs);
  }

  static Voter read(ByteReader reader) {
    return new Voter(
        Digest.read(reader),
        reader.readLong(),
        Digest.read(reader),
        reader.readLong(),
        reader.readLong(),
        reader.readLong());
  }

  @Override
  public void write(ByteWriter writer) {
    writer
        .write(nonce)
        .writeLong(fenceHeight)
        .write(fenceHash)
        .writeLong(fenceEndNumber)
        .writeLong(keyHeight)
        .writeLong(fencesFullMs);
  }
}
