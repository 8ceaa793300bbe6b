package coop.cirrane.consensus.recovery;

import coop.cirrane.consensus.casting.OwnFence;
import coop.cirrane.consensus.host.EpochContext;
import coop.cirrane.consensus.safety.BlockTree;
import coop.cirrane.consensus.safety.CertificateStore;
import coop.cirrane.consensus.safety.RestartRules;

/** The components of the current epoch that recovery uses. */
record EpochParts(
    EpochContext context,
    CertificateStore certificates,
    BlockTree tree,
    OwnFence.Sink fenceSink,
    Runnable disableVoting) {
  RestartRules.Quorum getQuorum() {
    return new RestartRules.Quorum(
        context.epoch.snapshot().totalWeight(), context.epoch.getCommitQuorum());
  }

  boolean isLedgerNew() {
    return RestartRules.isLedgerNew(
        context.replica.getFinalizedState().height(),
        certificates.findHighestNotarization().isPresent());
  }

  boolean isCaughtUp() {
    return certificates.getFinalizedView() == certificates.getCommittedView();
  }
}
