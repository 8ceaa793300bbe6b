package coop.cirrane.core.block;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.primitives.Bytes;
import coop.cirrane.core.Limits;
import coop.cirrane.core.ballot.BallotSet;
import coop.cirrane.core.ballot.BatchBallots;
import coop.cirrane.core.ballot.LateBallots;
import coop.cirrane.core.codec.ByteReader;
import coop.cirrane.core.codec.ByteWriter;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.codec.Encodable;
import coop.cirrane.core.evidence.Evidence;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.core.proposal.Withdrawal;
import java.util.List;

/**
 * The inputs of one block.
 *
 * @param carryOverCount in rules version 1, the number of proposals of earlier epochs that this
 *     block opens again; they precede {@code proposals} in its batch
 */
public record BlockBody(
    int carryOverCount,
    List<SignedProposal> proposals,
    List<BatchBallots> ballots,
    List<Withdrawal> withdrawals,
    List<Evidence> evidence,
    List<Rejoin> rejoins,
    List<BallotSet> ballotSets,
    List<LateBallots> lateBallots)
    implements Encodable {
  /** Starts a body that has ballot sets or late ballots. No carry-over count has this value. */
  private static final int VERSION_2_MARKER = Limits.MAX_BATCH_SIZE + 1;

  public static final BlockBody EMPTY =
      new BlockBody(0, List.of(), List.of(), List.of(), List.of(), List.of());

  public BlockBody {
    proposals = List.copyOf(proposals);
    ballots = List.copyOf(ballots);
    withdrawals = List.copyOf(withdrawals);
    evidence = List.copyOf(evidence);
    rejoins = List.copyOf(rejoins);
    ballotSets = List.copyOf(ballotSets);
    lateBallots = List.copyOf(lateBallots);
  }

  /** Creates a body without ballot sets and late ballots, which has the layout of version 1. */
  public BlockBody(
      int carryOverCount,
      List<SignedProposal> proposals,
      List<BatchBallots> ballots,
      List<Withdrawal> withdrawals,
      List<Evidence> evidence,
      List<Rejoin> rejoins) {
    this(carryOverCount, proposals, ballots, withdrawals, evidence, rejoins, List.of(), List.of());
  }

  /** Returns whether the body holds what a version 1 epoch refuses. */
  public boolean hasVersion2Ballots() {
    return !ballotSets.isEmpty() || !lateBallots.isEmpty();
  }

  public static BlockBody ofProposals(List<SignedProposal> proposals) {
    return new BlockBody(0, proposals, List.of(), List.of(), List.of(), List.of());
  }

  public static BlockBody ofBallots(List<BatchBallots> ballots) {
    return new BlockBody(0, List.of(), ballots, List.of(), List.of(), List.of());
  }

  public static BlockBody ofBallotSets(List<BallotSet> sets, List<LateBallots> lateBallots) {
    return new BlockBody(
        0, List.of(), List.of(), List.of(), List.of(), List.of(), sets, lateBallots);
  }

  public static BlockBody ofOtherInputs(
      List<Withdrawal> withdrawals, List<Evidence> evidence, List<Rejoin> rejoins) {
    return new BlockBody(0, List.of(), List.of(), withdrawals, evidence, rejoins);
  }

  public BlockBody removeProposals() {
    return new BlockBody(
        0, List.of(), ballots, withdrawals, evidence, rejoins, ballotSets, lateBallots);
  }

  /** Counts each ballot record as one input. */
  public int countInputs() {
    return proposals.size()
        + ballots.stream().mapToInt(batch -> batch.records().size()).sum()
        + ballotSets.size()
        + lateBallots.size()
        + withdrawals.size()
        + evidence.size()
        + rejoins.size();
  }

  /**
   * Consumes a valid body of {@code byteCount} bytes, and returns its encoding without proposals.
   */
  public static byte[] stripProposals(ByteReader reader, int byteCount) {
    int endOffset = reader.getOffset() + byteCount;
    int firstCount = reader.readCount(VERSION_2_MARKER);
    ByteWriter prefix = new ByteWriter(8).writeCount(firstCount);
    if (firstCount == VERSION_2_MARKER) {
      prefix.writeCount(reader.readCount(Limits.MAX_BATCH_SIZE));
    }
    for (int count = reader.readCount(Limits.MAX_BATCH_SIZE); count > 0; count--) {
      var _ = SignedProposal.readWithKnownId(reader, Digest.ZERO);
    }
    return Bytes.concat(
        prefix.writeCount(0).toBytes(), reader.readFixed(endOffset - reader.getOffset()));
  }

  /** Consumes an encoded body up to its first proposal. */
  public static void skipToProposals(ByteReader reader) {
    if (reader.readCount(VERSION_2_MARKER) == VERSION_2_MARKER) {
      var _ = reader.readCount(Limits.MAX_BATCH_SIZE);
    }
    var _ = reader.readCount(Limits.MAX_BATCH_SIZE);
  }

  public static BlockBody read(ByteReader reader) {
    int firstCount = reader.readCount(VERSION_2_MARKER);
    boolean isVersion2 = firstCount == VERSION_2_MARKER;
    BlockBody body =
        new BlockBody(
            isVersion2 ? reader.readCount(Limits.MAX_BATCH_SIZE) : firstCount,
            reader.readList(Limits.MAX_BATCH_SIZE, SignedProposal::read),
            reader.readList(Limits.MAX_BALLOT_RECORDS_PER_BLOCK, BatchBallots::read),
            reader.readList(Limits.MAX_WITHDRAWALS_PER_BLOCK, Withdrawal::read),
            reader.readList(Limits.MAX_EVIDENCE_PER_BLOCK, Evidence::read),
            reader.readList(Limits.MAX_REJOINS_PER_BLOCK, Rejoin::read),
            isVersion2 ? BallotSet.readAll(reader, Limits.MAX_BALLOT_RECORDS_PER_BLOCK) : List.of(),
            isVersion2
                ? reader.readList(LateBallots.MAX_COUNT_PER_BLOCK, LateBallots::read)
                : List.of());
    checkArgument(
        body.hasVersion2Ballots() == isVersion2,
        "a body without ballot sets and late ballots must have the version 1 layout");
    checkArgument(
        body.evidence.stream()
            .allMatch(
                item -> item instanceof Evidence.OfClaims || item instanceof Evidence.OfChoices),
        "evidence of range records needs rules version 4");
    return body;
  }

  @Override
  public void write(ByteWriter writer) {
    writer.ensureCapacity(proposals.stream().mapToInt(SignedProposal::byteCount).sum());
    if (hasVersion2Ballots()) {
      writer.writeCount(VERSION_2_MARKER);
    }
    writer
        .writeCount(carryOverCount)
        .writeList(proposals)
        .writeList(ballots)
        .writeList(withdrawals)
        .writeList(evidence)
        .writeList(rejoins);
    if (hasVersion2Ballots()) {
      BallotSet.writeAll(writer, ballotSets);
      writer.writeList(lateBallots);
    }
  }
}
