package coop.cirrane.ledger.archive;

import coop.cirrane.core.api.EntryBallots;
import coop.cirrane.core.api.TallyResponse;
import coop.cirrane.core.block.BlockHeader;
import coop.cirrane.core.block.ReadPoint;
import coop.cirrane.core.entry.Entry;
import coop.cirrane.core.proposal.SignedProposal;
import java.util.List;
import java.util.Map;

/**
 * The openings and ballots of proposals, as of a final height. It is thread-safe, and throws like
 * {@link LedgerArchive}. A {@code knownEpoch} is one that the recipient has verified.
 */
public interface TallyArchive {
  /** Requires a height that the latest head covers. */
  ReadPoint getReadPoint(long height);

  BlockHeader getOpeningHeader(long proposalNumber);

  /** Returns the proposals that the block at {@code openingHeight} opened, by position. */
  List<SignedProposal> readProposals(long openingHeight);

  /** Requires that the proposal is open at {@code point}. */
  TallyResponse createOpenTally(long openingHeight, int position, ReadPoint point, long knownEpoch);

  /** Requires a decision of rules version 4 that {@code point} covers. */
  TallyResponse createFinalTally(Entry entry, ReadPoint point, long knownEpoch);

  /**
   * Returns the counted ballots of decisions of rules version 4, and the late ones up to {@code
   * lastHeight}, by ledger index. It reads each block once for all of them.
   */
  Map<Long, EntryBallots> readBallots(List<Entry> decisions, long lastHeight);
}
