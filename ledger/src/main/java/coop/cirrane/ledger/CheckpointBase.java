package coop.cirrane.ledger;

import coop.cirrane.core.block.EpochTransition;
import coop.cirrane.core.block.Head;
import coop.cirrane.ledger.table.MerkleNode;
import java.util.List;

/**
 * What a store needs to continue the chain from a checkpoint.
 *
 * @param transitions the transitions of the closed epochs that the store lacks
 * @param frontier the complete subtrees that cover the ledger at {@code head}, largest first
 */
public record CheckpointBase(
    Head head, List<EpochTransition> transitions, List<MerkleNode> frontier) {}
