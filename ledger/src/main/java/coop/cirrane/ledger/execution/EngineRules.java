package coop.cirrane.ledger.execution;

import coop.cirrane.core.block.Block;
import coop.cirrane.core.block.Head;
import coop.cirrane.core.codec.DecodingException;
import coop.cirrane.core.epoch.Epoch;
import coop.cirrane.ledger.BlockBuilder;
import coop.cirrane.ledger.ExecutedBlock;
import coop.cirrane.ledger.InvalidBlockException;
import coop.cirrane.ledger.LedgerState;
import coop.cirrane.ledger.engine.BlockOutcome;
import coop.cirrane.ledger.engine.EngineBuilder;
import coop.cirrane.ledger.engine.EngineState;
import coop.cirrane.ledger.engine.LedgerEngine;
import java.util.Optional;

/** Rules version 4. */
record EngineRules(LedgerEngine engine) implements Rules {
  @Override
  public LedgerState getFinalizedState() {
    return engine.getFinalizedState();
  }

  @Override
  public ExecutedBlock execute(LedgerState parent, Block block) throws InvalidBlockException {
    return engine.execute((EngineState) parent, block);
  }

  @Override
  public boolean verifySignatures(Epoch epoch, Block block) {
    try {
      return engine.verifyParts(epoch, block.getParts());
    } catch (DecodingException e) {
      return false;
    }
  }

  @Override
  public BlockBuilder startBlock(LedgerState parent, long view, int leaderIndex, long timestampMs) {
    EngineState state = (EngineState) parent;
    return new EngineBuilder(state, engine.startBlock(state, timestampMs), view, leaderIndex);
  }

  @Override
  public void commit(ExecutedBlock block, Optional<Head> head) {
    engine.commit((BlockOutcome) block, head);
  }
}
