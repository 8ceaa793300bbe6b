package coop.cirrane.ledger;

import coop.cirrane.core.block.Block;
import coop.cirrane.core.entry.Entry;
import coop.cirrane.core.epoch.Epoch;
import coop.cirrane.core.epoch.SnapshotChange;
import coop.cirrane.core.evidence.Evidence;
import coop.cirrane.ledger.table.MerkleNode;
import coop.cirrane.ledger.table.StateChange;
import java.util.List;

/** A valid block with its effects. Tail blocks are never executed. */
public interface ExecutedBlock extends BatchEffects {
  Block block();

  /** Returns the epoch of the block itself. */
  Epoch epoch();

  LedgerState state();

  /** Returns the entries that the block appends: decisions, offenses, then an epoch change. */
  List<Entry> entries();

  /** Returns the decisions among {@link #entries}, in order. */
  List<DecidedProposal> decisions();

  /** Returns the evidence of entries that is no input. Rules versions 1 to 3 derive none. */
  default List<Evidence> listDerivedEvidence() {
    return List.of();
  }

  /** Returns the subtrees that the entries complete, the leaves included, in post-order. */
  List<MerkleNode> merkleNodes();

  /** Returns the edits that produce the next snapshot; empty unless this is a boundary block. */
  List<SnapshotChange> snapshotChanges();

  /** Returns the block's writes to the state table, in order. */
  List<StateChange> stateChanges();
}
