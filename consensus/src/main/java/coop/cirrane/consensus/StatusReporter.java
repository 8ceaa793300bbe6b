package coop.cirrane.consensus;

import coop.cirrane.consensus.host.EpochContext;
import coop.cirrane.consensus.pacing.CatchUpRules;
import coop.cirrane.consensus.protocol.Message;
import coop.cirrane.consensus.recovery.QueryLimiter;
import coop.cirrane.consensus.safety.CertificateStore;
import java.util.Optional;

/** Derives this node's phase, and reports its state to clients and to the peers that ask. */
final class StatusReporter {
  private final EpochInstance instance;
  private final EpochContext context;
  private final SharedComponents shared;
  private final CertificateStore certificates;
  private final QueryLimiter queryLimiter;

  StatusReporter(EpochInstance instance, SharedComponents shared) {
    this.instance = instance;
    this.shared = shared;
    context = instance.context;
    certificates = instance.certificates;
    queryLimiter = new QueryLimiter(context);
  }

  ReplicaStatus.Phase getPhase() {
    if (shared.findFork().isPresent() || !context.replica.getFinalizedState().isSupported()) {
      return ReplicaStatus.Phase.HALTED;
    }
    if (context.selfIndex < 0) {
      return ReplicaStatus.Phase.OBSERVING;
    }
    if (!shared.recovery.isComplete()) {
      return ReplicaStatus.Phase.RECOVERING;
    }
    if (CatchUpRules.isLagging(certificates) || shared.recovery.isLedgerBehindJournal()) {
      return ReplicaStatus.Phase.CATCHING_UP;
    }
    if (instance.consents.isActive()) {
      return ReplicaStatus.Phase.UPGRADING;
    }
    return shared.recordCaster.needsFence()
        ? ReplicaStatus.Phase.FENCING
        : ReplicaStatus.Phase.READY;
  }

  ReplicaStatus getStatus() {
    return new ReplicaStatus(
        getPhase(),
        context.getEpochNumber(),
        certificates.getCurrentView(),
        context.getNodeId(context.schedule.getLeader(certificates.getCurrentWindow())),
        certificates.getCommittedView(),
        context.replica.getFinalizedState().height(),
        shared.outbox.getProposalCount(),
        shared.nullifiedWindowCount,
        instance.pacemaker.getTimeoutMs(),
        shared.clockProbe.getOffsetMs(),
        instance.availability.findDeclineReason(),
        instance.consents.findStatus());
  }

  Optional<Message> answerBarrier(Message.BarrierQuery query) {
    return getPhase().isVoting()
        ? Optional.of(
            new Message.BarrierReply(
                context.getEpochNumber(), query.nonce(), certificates.findHighestNotarization()))
        : Optional.empty();
  }

  Optional<Message> answerRecovery(int senderIndex, Message.RecoveryQuery query) {
    if (senderIndex >= 0 && query.epoch() == context.getEpochNumber()) {
      shared.recovery.onQuery(senderIndex, query);
    }
    if (senderIndex >= 0 && !queryLimiter.tryAcquire(senderIndex)) {
      return Optional.empty();
    }
    return Optional.of(
        new Message.RecoveryReply(
            context.getEpochNumber(),
            query.nonce(),
            getPhase().isVoting(),
            shared.recovery.getHighestWindow(
                context.getEpochNumber(), certificates.getCurrentWindow()),
            certificates.getHighestCertificates(),
            shared.offenses.listHighestVotes(senderIndex)));
  }
}
