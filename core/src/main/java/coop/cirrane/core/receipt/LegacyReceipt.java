package coop.cirrane.core.receipt;

import coop.cirrane.core.ballot.BallotProof;
import coop.cirrane.core.block.BlockHeader;
import coop.cirrane.core.block.EpochTransition;
import coop.cirrane.core.block.Head;
import coop.cirrane.core.block.TransitionRange;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.entry.Entry;
import coop.cirrane.core.proposal.SignedProposal;
import java.util.List;

/**
 * A receipt of rules versions 1 to 3.
 *
 * @param batchPath the path from the proposal ID to the batch root in {@code openingHeader}
 * @param ballots the sheets and leaves that contribute a counted ballot, in chain order
 * @param inclusionPath the path from {@code entry} to the ledger root in {@code head}
 * @param transitions consecutive epoch changes that end in the epoch of {@code head}
 */
public record LegacyReceipt(
    SignedProposal proposal,
    BlockHeader openingHeader,
    List<Digest> batchPath,
    List<BallotProof> ballots,
    Entry entry,
    List<Digest> inclusionPath,
    Head head,
    List<EpochTransition> transitions)
    implements Receipt {
  public LegacyReceipt {
    batchPath = List.copyOf(batchPath);
    ballots = List.copyOf(ballots);
    inclusionPath = List.copyOf(inclusionPath);
    transitions = TransitionRange.copyList(transitions);
  }

  public ReceiptBundle toBundle() {
    var item = new ReceiptBundle.Item(proposal, batchPath, entry, inclusionPath);
    return new ReceiptBundle(
        transitions, head, List.of(new ReceiptBundle.Group(openingHeader, ballots, List.of(item))));
  }

  @Override
  public LegacyReceipt withTransitions(List<EpochTransition> replacement) {
    return withHead(head, inclusionPath, replacement);
  }

  @Override
  public LegacyReceipt withHead(Head otherHead, List<Digest> path, List<EpochTransition> chain) {
    return new LegacyReceipt(
        proposal, openingHeader, batchPath, ballots, entry, path, otherHead, chain);
  }
}
