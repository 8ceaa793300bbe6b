package coop.cirrane.ledger.engine;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import coop.cirrane.core.block.Block;
import coop.cirrane.core.entry.Entry;
import coop.cirrane.core.epoch.Epoch;
import coop.cirrane.core.epoch.SnapshotChange;
import coop.cirrane.core.evidence.Evidence;
import coop.cirrane.core.range.RangeRecord;
import coop.cirrane.ledger.DecidedProposal;
import coop.cirrane.ledger.ExecutedBlock;
import coop.cirrane.ledger.page.PageLayout;
import coop.cirrane.ledger.page.PartialVote;
import coop.cirrane.ledger.table.MerkleNode;
import coop.cirrane.ledger.table.StateChange;
import java.util.List;

/**
 * A valid block of rules version 4 with its effects. Tail blocks are never executed.
 *
 * @param decisions the decisions among {@code entries}, in order
 * @param evidence the evidence that the offenses and conflicts among {@code entries} name
 * @param votedPages the pages on which the block records a ballot, by number
 * @param skippingRecords those of its records that may have a ballot past its deadline
 * @param ballotCount the ballots that it records
 * @param lateBallotCount those of them on proposals that an earlier block has decided
 * @param load that of the pages of its inputs: about the memory that it holds until it is final
 * @param headerLogNodes the subtrees of the header log that it completes, in post-order
 */
public record BlockOutcome(
    Block block,
    Epoch epoch,
    EngineState state,
    List<Entry> entries,
    List<DecidedProposal> decisions,
    List<Evidence> evidence,
    List<PageLayout> votedPages,
    List<PartialVote> partialVotes,
    List<RangeRecord> skippingRecords,
    long ballotCount,
    long lateBallotCount,
    long load,
    List<MerkleNode> merkleNodes,
    List<MerkleNode> headerLogNodes,
    List<SnapshotChange> snapshotChanges,
    List<StateChange> stateChanges)
    implements ExecutedBlock {
  @Override
  public List<Evidence> listDerivedEvidence() {
    return evidence.stream().filter(Evidence.OfContradiction.class::isInstance).toList();
  }

  BlockOutcome addStateChanges(List<StateChange> changes) {
    return new BlockOutcome(
        block,
        epoch,
        state,
        entries,
        decisions,
        evidence,
        votedPages,
        partialVotes,
        skippingRecords,
        ballotCount,
        lateBallotCount,
        load,
        merkleNodes,
        headerLogNodes,
        snapshotChanges,
        ImmutableList.copyOf(Iterables.concat(stateChanges, changes)));
  }
}
