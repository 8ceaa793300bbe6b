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
    return readFromTable(StateTable.openActive(store), block);
  }

  /** Like {@link #read}, given the rows of one state. */
  public static Optional<List<SignedProposal>> readFromTable(StateReader table, Block block) {
    if (block.hasParts()) {
      return Optional.of(block.readProposals());
    }
    BlockBody body = block.getBody();
    if (body.carryOverCount() == 0) {
      return Optional.of(body.proposals());
    }
    return Optional.ofNullable(
            table.getState(StateKeys.forCarriedProposals(block.header().height())))
        .map(
            row ->
                ByteReader.decode(
                    row, reader -> reader.readList(Limits.MAX_BATCH_SIZE, SignedProposal::read)))
        .map(carried -> ImmutableList.copyOf(Iterables.concat(carried, body.proposals())));
  }
}
