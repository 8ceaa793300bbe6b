package coop.cirrane.ledger;

import static com.google.common.base.Preconditions.checkArgument;

import coop.cirrane.core.Limits;
import coop.cirrane.core.codec.ByteReader;
import coop.cirrane.core.codec.ByteWriter;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.codec.Encodable;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The comparisons with stored blocks that one final block needs, to prove its offenses. A store
 * writes them atomically with the block, so that no crash loses them. No hash covers them.
 */
public record BallotChecks(Kind kind, long height, List<Target> targets) implements Encodable {
  private static final int FORMAT_VERSION = 1;

  /** The ordinals are stored. */
  public enum Kind {
    /** Execution has found that the ballot contradicts a counted one. */
    CONFLICT,
    /** The leaf names a batch that is closed or unknown, so no tally has compared it. */
    VOID_LEAF
  }

  /** The ballots of one signer in the block, at {@code position} or at {@link #ANY_POSITION}. */
  public record Target(int signerIndex, Digest openingHash, int position) implements Encodable {
    public static final int ANY_POSITION = Limits.MAX_BATCH_SIZE;

    static Target read(ByteReader reader) {
      return new Target(
          reader.readCount(Limits.MAX_NODE_COUNT - 1),
          Digest.read(reader),
          reader.readCount(ANY_POSITION));
    }

    @Override
    public void write(ByteWriter writer) {
      writer.writeCount(signerIndex).write(openingHash).writeCount(position);
    }
  }

  /** Returns at most one element of each kind, and none for most blocks. */
  public static List<BallotChecks> listForBlock(ExecutedBlock executed) {
    long height = executed.block().header().height();
    UncountedBallots uncounted = executed.uncountedBallots();
    List<Target> conflicts =
        uncounted.conflicts().stream()
            .map(found -> new Target(found.signerIndex(), found.openingHash(), found.position()))
            .toList();
    List<Target> voidLeaves =
        uncounted.setsWithVoidLeaves().stream()
            .flatMap(
                set ->
                    IntStream.range(0, set.getLeafCount())
                        .mapToObj(set::getOpeningHash)
                        .filter(hash -> executed.state().findBatch(hash).isEmpty())
                        .map(hash -> new Target(set.signerIndex(), hash, Target.ANY_POSITION)))
            .distinct()
            .toList();
    return Stream.of(
            new BallotChecks(Kind.CONFLICT, height, conflicts),
            new BallotChecks(Kind.VOID_LEAF, height, voidLeaves))
        .filter(checks -> !checks.targets.isEmpty())
        .toList();
  }

  public static BallotChecks read(ByteReader reader) {
    int version = reader.readByte();
    checkArgument(
        version == FORMAT_VERSION,
        "the format version of ballot checks must be %s, got %s",
        FORMAT_VERSION,
        version);
    return new BallotChecks(
        Kind.values()[reader.readTag(Kind.values().length)],
        reader.readLong(),
        reader.readList(LedgerLimits.MAX_BALLOT_BYTES, Target::read));
  }

  @Override
  public void write(ByteWriter writer) {
    writer.writeByte(FORMAT_VERSION).writeByte(kind.ordinal()).writeLong(height).writeList(targets);
  }
}
