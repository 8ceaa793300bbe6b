package coop.cirrane.consensus.protocol;

import coop.cirrane.core.Limits;
import coop.cirrane.core.ballot.BallotSet;
import coop.cirrane.core.ballot.LateBallots;
import coop.cirrane.core.block.BlockBody;
import coop.cirrane.core.proposal.SignedProposal;
import java.util.ArrayList;
import java.util.List;

/** The kinds of input that can travel ahead of their block: proposals, sets and late ballots. */
public final class StreamedInputs {
  private StreamedInputs() {}

  /** Returns the inputs of these kinds, in the order of the body. */
  public static List<Object> listInputs(BlockBody body) {
    List<Object> inputs = new ArrayList<>(body.proposals());
    inputs.addAll(body.ballotSets());
    inputs.addAll(body.lateBallots());
    return inputs;
  }

  /** Returns {@code body} with {@code inputs} in place of its own inputs of these kinds. */
  public static BlockBody replaceInputs(BlockBody body, List<?> inputs) {
    List<SignedProposal> proposals = new ArrayList<>();
    List<BallotSet> sets = new ArrayList<>();
    List<LateBallots> lateBallots = new ArrayList<>();
    for (Object input : inputs) {
      switch (input) {
        case SignedProposal proposal -> proposals.add(proposal);
        case BallotSet set -> sets.add(set);
        default -> lateBallots.add((LateBallots) input);
      }
    }
    return new BlockBody(
        body.carryOverCount(),
        proposals,
        body.ballots(),
        body.withdrawals(),
        body.evidence(),
        body.rejoins(),
        sets,
        lateBallots);
  }

  /** Returns whether the decoder of a body accepts this many inputs of each of these kinds. */
  public static boolean hasValidCounts(BlockBody body) {
    return body.proposals().size() <= Limits.MAX_BATCH_SIZE
        && body.ballotSets().size() <= Limits.MAX_BALLOT_RECORDS_PER_BLOCK
        && body.lateBallots().size() <= LateBallots.MAX_COUNT_PER_BLOCK;
  }

  /** Returns the encoded size of an input. That of a set leaves out its opening hashes. */
  public static int getByteCount(Object input) {
    return switch (input) {
      case SignedProposal proposal -> proposal.byteCount();
      case BallotSet set -> set.getByteCount();
      default -> ((LateBallots) input).encode().length;
    };
  }

  /** Estimates the memory that a decoded and verified input takes. */
  public static int estimateMemoryBytes(Object input) {
    return input instanceof BallotSet set
        ? SharedSet.estimateByteCount(set)
        : 256 + 2 * getByteCount(input);
  }
}
