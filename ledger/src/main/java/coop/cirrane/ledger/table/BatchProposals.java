package coop.cirrane.ledger.table;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import coop.cirrane.core.Limits;
import coop.cirrane.core.block.Block;
import coop.cirrane.core.block.BlockBody;
import coop.cirrane.core.codec.ByteReader;
import coop.cirrane.core.proposal.SignedProposal;
import java.util.List;
import java.util.Optional;

/** Reads the proposals of the batch that a block opened, by position. */
public final class BatchProposals {
  private BatchProposals() {}

  /**
   * Thread-safe for a final block. Returns empty if the block carried proposals over by copying
   * them, and its batch has left the state.
   */
  public static Optional<List<SignedProposal>> read(StateReader store, Block block) {
    BlockBody body = block.getBody();
    if (body.carryOverCount() == 0) {
      return Optional.of(body.proposals());
    }
    return Optional.ofNullable(
            StateTable.openActive(store)
                .getState(StateKeys.forCarriedProposals(block.header().height())))
        .map(row -> joinCarried(row, body));
  }

  /** Returns the proposals in {@code carriedRow}, followed by those of {@code body}. */
  public static List<SignedProposal> joinCarried(byte[] carriedRow, BlockBody body) {
    List<SignedProposal> carried =
        ByteReader.decode(
            carriedRow, reader -> reader.readList(Limits.MAX_BATCH_SIZE, SignedProposal::read));
    return ImmutableList.copyOf(Iterables.concat(carried, body.proposals()));
  }
}
