package coop.cirrane.core.block;

import static com.google.common.base.Preconditions.checkArgument;

import coop.cirrane.core.Limits;
import coop.cirrane.core.codec.ByteReader;
import coop.cirrane.core.codec.ByteWriter;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.codec.Domain;
import coop.cirrane.core.codec.Encodable;
import coop.cirrane.core.epoch.RulesVersion;
import coop.cirrane.core.vote.EpochView;
import coop.cirrane.core.vote.Views;
import java.util.Optional;

/**
 * A block's position in the chain and the result of executing it.
 *
 * <p>A boundary block has a non-zero {@code nextSnapshotHash}. Its descendants in the same epoch
 * are tail blocks: they have an empty body and batch, hold the boundary block's hash in {@code
 * boundaryHash}, and repeat its height, time, ledger size, ledger root, state hash, next snapshot
 * hash and extension. The next epoch builds on the boundary block.
 *
 * @param height the number of blocks since genesis, tail blocks excluded; the first block has 1
 * @param parentView {@link Views#BASE_VIEW} for the first block of an epoch
 * @param parentHash the ledger ID for the block at height 1
 * @param batchRoot the Merkle root of the IDs of the proposals that this block opens
 * @param ledgerSize the number of entries after this block
 * @param stateHash the commitment that checkpoints are verified against
 * @param extension present exactly if the epoch has rules version 4 or later
 */
public record BlockHeader(
    long epoch,
    Digest snapshotHash,
    long view,
    long height,
    long parentView,
    Digest parentHash,
    int leaderIndex,
    long timestampMs,
    Digest bodyHash,
    int batchSize,
    Digest batchRoot,
    long ledgerSize,
    Digest ledgerRoot,
    Digest stateHash,
    Digest nextSnapshotHash,
    Digest boundaryHash,
    Optional<HeaderExtension> extension)
    implements Encodable {
  /** Starts a header with an extension. Any other starts with its epoch, which is not negative. */
  private static final int EXTENSION_MARKER = 0x84;

  public BlockHeader {
    Views.checkView(view);
    checkArgument(
        parentView >= Views.BASE_VIEW
            && parentView < view
            && (Views.isWindowStart(view) || parentView == view - 1),
        "parentView %s is invalid for view %s",
        parentView,
        view);
    checkArgument(
        epoch >= 0 && height >= 1 && leaderIndex >= 0 && timestampMs >= 0 && ledgerSize >= 0,
        "header field out of range: epoch %s, height %s, leaderIndex %s, timestampMs %s, ledgerSize %s",
        epoch,
        height,
        leaderIndex,
        timestampMs,
        ledgerSize);
    checkArgument(
        batchSize >= 0 && batchSize <= Limits.MAX_BATCH_SIZE,
        "batchSize must be in 0..%s, got %s",
        Limits.MAX_BATCH_SIZE,
        batchSize);
  }

  /** Creates a header of rules versions 1 to 3. */
  public BlockHeader(
      long epoch,
      Digest snapshotHash,
      long view,
      long height,
      long parentView,
      Digest parentHash,
      int leaderIndex,
      long timestampMs,
      Digest bodyHash,
      int batchSize,
      Digest batchRoot,
      long ledgerSize,
      Digest ledgerRoot,
      Digest stateHash,
      Digest nextSnapshotHash,
      Digest boundaryHash) {
    this(
        epoch,
        snapshotHash,
        view,
        height,
        parentView,
        parentHash,
        leaderIndex,
        timestampMs,
        bodyHash,
        batchSize,
        batchRoot,
        ledgerSize,
        ledgerRoot,
        stateHash,
        nextSnapshotHash,
        boundaryHash,
        Optional.empty());
  }

  public BlockHeader withExtension(Optional<HeaderExtension> replacement) {
    return new BlockHeader(
        epoch,
        snapshotHash,
        view,
        height,
        parentView,
        parentHash,
        leaderIndex,
        timestampMs,
        bodyHash,
        batchSize,
        batchRoot,
        ledgerSize,
        ledgerRoot,
        stateHash,
        nextSnapshotHash,
        boundaryHash,
        replacement);
  }

  public static BlockHeader read(ByteReader reader) {
    boolean hasExtension = reader.peekByte() == EXTENSION_MARKER;
    if (hasExtension) {
      reader.skipFixed(1);
    }
    return new BlockHeader(
        reader.readLong(),
        Digest.read(reader),
        reader.readLong(),
        reader.readLong(),
        reader.readLong(),
        Digest.read(reader),
        reader.readInt(),
        reader.readLong(),
        Digest.read(reader),
        reader.readInt(),
        Digest.read(reader),
        reader.readLong(),
        Digest.read(reader),
        Digest.read(reader),
        Digest.read(reader),
        Digest.read(reader),
        hasExtension ? Optional.of(HeaderExtension.read(reader)) : Optional.empty());
  }

  @Override
  public void write(ByteWriter writer) {
    if (extension.isPresent()) {
      writer.writeByte(EXTENSION_MARKER);
    }
    writer
        .writeLong(epoch)
        .write(snapshotHash)
        .writeLong(view)
        .writeLong(height)
        .writeLong(parentView)
        .write(parentHash)
        .writeInt(leaderIndex)
        .writeLong(timestampMs)
        .write(bodyHash)
        .writeInt(batchSize)
        .write(batchRoot)
        .writeLong(ledgerSize)
        .write(ledgerRoot)
        .write(stateHash)
        .write(nextSnapshotHash)
        .write(boundaryHash);
    extension.ifPresent(writer::write);
  }

  public Digest computeHash() {
    return Domain.HEADER.hash(this);
  }

  /**
   * Returns the hash of the chain's block at this height: the boundary block's for a tail block.
   */
  public Digest computeChainHash() {
    return isTail() ? boundaryHash : computeHash();
  }

  /** Returns whether this header has the form of {@code rulesVersion}. */
  public boolean hasFormOf(int rulesVersion) {
    return extension.isPresent() == (rulesVersion >= RulesVersion.FOURTH);
  }

  /** Returns this header's leaf, which no header log holds for a tail. Requires the extension. */
  public HeaderLogLeaf toLogLeaf() {
    return new HeaderLogLeaf(extension.orElseThrow().firstProposalNumber(), computeHash());
  }

  /** Returns whether the two headers show by themselves that no chain holds both blocks. */
  public boolean excludes(BlockHeader other) {
    if (height == other.height) {
      return !computeChainHash().equals(other.computeChainHash());
    }
    if (height > other.height) {
      return other.excludes(this);
    }
    return !epochView().isBefore(other.epochView())
        || (epoch == other.epoch && (closesEpoch() || other.parentView < view))
        || (other.height == height + 1
            && !other.isTail()
            && !other.parentHash.equals(computeChainHash()))
        || (ledgerSize == other.ledgerSize && !ledgerRoot.equals(other.ledgerRoot));
  }

  /**
   * Returns where this block's batch counts as opened in {@code ballotEpoch}, its own or a later
   * one.
   */
  public EpochView getOpeningView(long ballotEpoch) {
    return ballotEpoch == epoch ? epochView() : new EpochView(ballotEpoch, 0);
  }

  public EpochView epochView() {
    return new EpochView(epoch, view);
  }

  /** Returns whether a finalization of this block closes its epoch. */
  public boolean closesEpoch() {
    return !nextSnapshotHash.isZero();
  }

  public boolean isTail() {
    return !boundaryHash.isZero();
  }

  public boolean hasEmptyBody() {
    return bodyHash.equals(Block.EMPTY_BODY_HASH);
  }
}
