package coop.cirrane.ledger.execution;

import coop.cirrane.core.block.Block;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.entry.Entry;
import coop.cirrane.core.epoch.Epoch;
import coop.cirrane.core.epoch.SnapshotChange;
import coop.cirrane.ledger.AddedBallots;
import coop.cirrane.ledger.Batch;
import coop.cirrane.ledger.DecidedProposal;
import coop.cirrane.ledger.ExecutedBlock;
import coop.cirrane.ledger.state.BatchSummary;
import coop.cirrane.ledger.state.ChainState;
import coop.cirrane.ledger.table.MerkleNode;
import coop.cirrane.ledger.table.StateChange;
import java.util.List;
import java.util.Optional;

/**
 * An executed block.
 *
 * @param previousBatches the parent's versions of the batches that the block changed or removed
 */
record BlockResult(
    Block block,
    Epoch epoch,
    ChainState state,
    List<Entry> entries,
    List<DecidedProposal> decisions,
    Optional<Batch> openedBatch,
    List<AddedBallots> addedBallots,
    List<Digest> closedBatches,
    List<MerkleNode> merkleNodes,
    List<SnapshotChange> snapshotChanges,
    List<StateChange> stateChanges,
    List<BatchSummary> previousBatches)
    implements ExecutedBlock {}
