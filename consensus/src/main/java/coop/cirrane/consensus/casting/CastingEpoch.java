package coop.cirrane.consensus.casting;

import coop.cirrane.consensus.host.EpochContext;
import coop.cirrane.consensus.pacing.CatchUpRules;
import coop.cirrane.consensus.records.RecordSender;
import coop.cirrane.consensus.safety.BlockTree;
import coop.cirrane.consensus.safety.CertificateStore;
import coop.cirrane.ledger.LedgerState;
import coop.cirrane.ledger.engine.EngineState;
import coop.cirrane.ledger.voter.Voter;

/** The components of the current epoch that the caster uses. */
public record CastingEpoch(
    EpochContext context,
    CertificateStore certificates,
    BlockTree tree,
    RecordSender sender,
    OwnFence.Sink fenceSink) {
  int getSelfIndex() {
    return context.selfIndex;
  }

  EngineState getFinalizedState() {
    return (EngineState) context.replica.getFinalizedState();
  }

  /** Returns the state that the next block most likely builds on, within this epoch. */
  EngineState getTipState() {
    LedgerState tip = tree.getTipState();
    return tip.epoch().number() == context.getEpochNumber()
        ? (EngineState) tip
        : getFinalizedState();
  }

  /** Returns whether the tip is too old to show what the leaders have recorded lately. */
  boolean isLagging() {
    return context.isReplaying() || CatchUpRules.isLagging(certificates);
  }

  Voter getVoter() {
    return getFinalizedState().voters().getVoter(context.selfIndex);
  }
}
