package coop.cirrane.ledger.execution;

import coop.cirrane.core.block.Block;
import coop.cirrane.core.block.Head;
import coop.cirrane.core.epoch.Epoch;
import coop.cirrane.ledger.BlockBuilder;
import coop.cirrane.ledger.ExecutedBlock;
import coop.cirrane.ledger.InvalidBlockException;
import coop.cirrane.ledger.LedgerState;
import java.util.Optional;

/** The part of {@link Ledger} that depends on the rules version of the finalized state's epoch. */
interface Rules {
  LedgerState getFinalizedState();

  ExecutedBlock execute(LedgerState parent, Block block) throws InvalidBlockException;

  boolean verifySignatures(Epoch epoch, Block block);

  BlockBuilder startBlock(LedgerState parent, long view, int leaderIndex, long timestampMs);

  void commit(ExecutedBlock block, Optional<Head> head);
}
