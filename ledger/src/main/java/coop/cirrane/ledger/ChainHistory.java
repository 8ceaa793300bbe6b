package coop.cirrane.ledger;

import coop.cirrane.core.block.Block;
import coop.cirrane.core.block.BlockHeader;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.entry.Entry;
import java.util.List;
import java.util.Optional;
import java.util.function.IntFunction;
import java.util.function.LongPredicate;

/**
 * Looks up the final blocks of a {@link LedgerStore} for one task of one thread. A method returns
 * empty if the store lacks what it needs, and throws {@code DamagedBlockException} if that awaits a
 * repair.
 */
public interface ChainHistory {
  /** A block with its entries. */
  record FinalBlock(Block block, List<Entry> entries) {}

  /** The block that opened a batch, and the ID at each position. */
  record Opening(BlockHeader header, IntFunction<Digest> getProposalId) {}

  /** A block with a late record of one signer that names a given proposal. */
  record LateRow(long epoch, int signerIndex, long height) {}

  Optional<FinalBlock> findBlock(long height);

  Optional<Opening> findOpening(Digest openingHash);

  /** Like {@link LedgerStore#scanBallotBlocks}, but it reads no block. */
  void scanBallotHeights(AddedBallots filter, long fromHeight, LongPredicate visitor);

  Optional<Entry> findDecision(Digest proposalId);

  /**
   * Returns whether a decided proposal has this ID, or shares its indexed prefix. It reads no
   * block. Throws {@code HistoryUnavailableException} in place of false if the store lacks a block.
   */
  boolean hasDecision(Digest proposalId);

  Optional<List<Digest>> proveInclusion(long ledgerIndex, long ledgerSize);

  /** Returns the first row from {@code start} on, in the order of epoch, signer and height. */
  Optional<LateRow> findLateRow(Digest proposalId, LateRow start);
}
