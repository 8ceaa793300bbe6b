package coop.cirrane.core.receipt;

import coop.cirrane.core.block.BlockHeader;
import coop.cirrane.core.block.EpochTransition;
import coop.cirrane.core.block.Head;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.entry.Entry;
import coop.cirrane.core.proposal.SignedProposal;
import java.util.List;

/**
 * The proof of one proposal's outcome, in the form of its entry's rules version. {@link
 * ReceiptVerifier} checks it offline.
 */
public sealed interface Receipt permits LegacyReceipt, RangeReceipt {
  SignedProposal proposal();

  Entry entry();

  BlockHeader openingHeader();

  /** Returns the path from the proposal ID to the batch root in {@link #openingHeader}. */
  List<Digest> batchPath();

  /** Returns the path from {@link #entry} to the ledger root in {@link #head}. */
  List<Digest> inclusionPath();

  Head head();

  /** Returns consecutive epoch changes that end in the epoch of {@link #head}. */
  List<EpochTransition> transitions();

  Receipt withTransitions(List<EpochTransition> replacement);

  /**
   * Returns the receipt against another head.
   *
   * @param path from the entry to the ledger root in {@code otherHead}
   * @param chain the transitions to {@code otherHead}, from the opening header's epoch or earlier
   */
  Receipt withHead(Head otherHead, List<Digest> path, List<EpochTransition> chain);

  /** Returns the epoch in which the transitions start, which a verifier must know. */
  default long getFirstEpoch() {
    return head().header().epoch() - transitions().size();
  }
}
