package coop.cirrane.ledger.execution;

import com.google.common.collect.Lists;
import coop.cirrane.core.block.Block;
import coop.cirrane.core.block.BlockBody;
import coop.cirrane.core.block.BodyPart;
import coop.cirrane.core.block.Head;
import coop.cirrane.core.block.NumberedWithdrawal;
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
import java.util.ArrayList;
import java.util.List;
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

  /** Validity bounds the work of every block. */
  @Override
  public Optional<ExecutedBlock> executeWithinExpiryLimit(LedgerState parent, Block block)
      throws InvalidBlockException {
    return Optional.of(execute(parent, block));
  }

  @Override
  public boolean verifySignatures(Epoch epoch, Block block) {
    try {
      return engine.verifyParts(epoch, block.getParts());
    } catch (DecodingException e) {
      return false;
    }
  }

  /** A body of parts has no remainder, so this checks all of it. */
  @Override
  public boolean verifyRemainder(Epoch epoch, Block block, BlockBody remainder) {
    return verifySignatures(epoch, block);
  }

  @Override
  public boolean verifyInputs(Epoch epoch, BlockBody body) {
    List<BodyPart> parts = new ArrayList<>();
    if (!body.proposals().isEmpty()) {
      parts.add(new BodyPart.Proposals(body.proposals()));
    }
    if (!body.withdrawals().isEmpty()) {
      parts.add(
          new BodyPart.Withdrawals(
              Lists.transform(body.withdrawals(), input -> new NumberedWithdrawal(0, input))));
    }
    if (!body.evidence().isEmpty()) {
      parts.add(new BodyPart.EvidenceList(body.evidence()));
    }
    return body.countInputs() == parts.stream().mapToInt(part -> part.inputs().size()).sum()
        && engine.verifyParts(epoch, parts);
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
