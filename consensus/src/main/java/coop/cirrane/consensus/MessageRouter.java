package coop.cirrane.consensus;

import coop.cirrane.consensus.host.EpochContext;
import coop.cirrane.consensus.host.ReplicaContext;
import coop.cirrane.consensus.pacing.CatchUpRules;
import coop.cirrane.consensus.protocol.Message;
import coop.cirrane.consensus.protocol.Sender;
import java.util.List;

/** Passes each message to the component that handles it, by its kind and its sender's epoch. */
final class MessageRouter {
  private final ReplicaContext replica;
  private final SharedComponents shared;
  private final Committer committer;
  private final EarlyMessages earlyMessages = new EarlyMessages();

  MessageRouter(SharedComponents shared, Committer committer) {
    this.shared = shared;
    this.committer = committer;
    replica = shared.replica;
  }

  void routeMessage(EpochInstance instance, String peerId, Message message) {
    shared.chainSync.updateReplaying(instance.context, instance.certificates);
    if (shared.findFork().isPresent()) {
      return;
    }
    shared.offenses.onMessage(peerId, message);
    dispatchMessage(instance, peerId, message);
    shared.offenses.onMessageHandled(peerId, message);
  }

  private void dispatchMessage(EpochInstance instance, String peerId, Message message) {
    if (instance.context.isReplaying() && !isUsefulDuringReplay(instance, message)) {

      return;
    }
    if (message instanceof Message.HeadAnnouncement announcement) {
      // A node on another branch can be ignored, because it signs under another snapshot.
      shared.forkDetector.onAnnouncement(peerId, announcement);
      return;
    }
    EpochContext context = instance.context;
    int senderIndex = context.epoch.snapshot().indexOf(peerId);
    // An epoch that needs the consent of an ignored node would never end.
    if (senderIndex >= 0
        && context.isIgnored(senderIndex)
        && !(message instanceof Message.Consent)) {

      return;
    }
    long epochNumber = context.getEpochNumber();
    if (message.epoch() > epochNumber) {
      shared.chainSync.onLaterEpochClaimed(peerId);
    }
    switch (message) {
      case Message.ChainRequest request -> shared.blockServer.serveChain(peerId, request);
      case Message.ChainResponse response ->
          shared.chainSync.onResponse(
              context,
              peerId,
              response.segment(),
              segment -> committer.commitSegment(instance, segment));
      case Message.BlockRequest request ->
          shared.blockServer.serveBlock(peerId, request.blockHash(), instance.tree);
      case Message.ClockQuery query ->
          shared.clockProbe.onQuery(
              peerId, query, instance.availability.findDeclineReason().isEmpty());
      case Message.BarrierQuery query ->
          instance
              .status
              .answerBarrier(query)
              .ifPresent(reply -> sendReply(context, peerId, reply));
      case Message.RecoveryQuery query -> {
        instance
            .status
            .answerRecovery(senderIndex, query)
            .ifPresent(reply -> sendReply(context, peerId, reply));
        shared.offenses.scheduleResend(peerId);
      }
      default -> {
        if (message.epoch() == epochNumber && senderIndex >= 0) {
          routeCurrentMessage(instance, senderIndex, message);
          return;
        }

        if (message.epoch() == epochNumber + 1 && senderIndex >= 0) {
          earlyMessages.add(Sender.of(context.epoch.snapshot(), peerId), message);
        } else if (message.epoch() < epochNumber) {
          routeOldMessage(epochNumber, peerId, message);
        }
      }
    }
  }

  /** A node that replays final blocks cannot collect or lead in time. */
  private static boolean isUsefulDuringReplay(EpochInstance instance, Message message) {
    return switch (message) {
      case Message.Vote _,
          Message.Records _,
          Message.InputSubmission _,
          Message.InputEscalation _,
          Message.ForwardedVotes _ ->
          false;
      case Message.Part _, Message.BlockAnnouncement _ ->
          !CatchUpRules.isFarBehind(instance.certificates)
              || message.epoch() != instance.context.getEpochNumber();
      case Message.BlockProposal proposal ->
          (proposal.block().block().view() >= instance.certificates.getFinalizedView()
                  && !CatchUpRules.isFarBehind(instance.certificates))
              || proposal.epoch() != instance.context.getEpochNumber();
      default -> true;
    };
  }

  /**
   * Routes the messages that arrived before the epoch of {@code instance} started, except those of
   * keys that it has retired.
   */
  void routeEarlyMessages(EpochInstance instance) {
    earlyMessages.drain(
        (sender, message) -> {
          if (sender.findIndex(instance.context.epoch.snapshot()) >= 0) {
            routeMessage(instance, sender.nodeId(), message);
          }
        });
  }

  private void routeCurrentMessage(EpochInstance instance, int senderIndex, Message message) {
    switch (message) {
      case Message.ClockReply reply -> {
        shared.clockProbe.onReply(senderIndex, reply);
        shared.barriers.onClockReply(senderIndex, reply);
      }
      case Message.BarrierReply reply -> {
        if (shared.barriers.isAwaited(senderIndex, reply)) {
          instance.certificateReceiver.addCertificates(senderIndex, reply.certificates());
          shared.barriers.onReply(senderIndex, reply, instance.certificates);
          instance.context.requestAdvance();
        }
      }
      case Message.RecoveryReply reply -> {
        if (shared.recovery.onReply(senderIndex, reply)) {
          instance.certificateReceiver.addCertificates(senderIndex, reply.certificates());
          instance.context.requestAdvance();
        }
      }
      default -> {
        if (message instanceof Message.Status status) {
          shared.chainSync.onHeightClaimed(
              instance.context.getNodeId(senderIndex), status.finalizedHeight());
        }
        instance.messages.onMessage(senderIndex, message);
      }
    }
  }

  private void routeOldMessage(long currentEpochNumber, String peerId, Message message) {
    message
        .certificates()
        .forEach(
            certificate ->
                shared.forkDetector.onPastCertificate(peerId, message.epoch(), certificate));
    if (message instanceof Message.CertificateRequest) {
      replica.send(peerId, new Message.Certificates(currentEpochNumber, List.of()));
    }
  }

  private void sendReply(EpochContext context, String peerId, Message reply) {
    if (peerId.equals(replica.identity().nodeId())) {
      context.send(context.selfIndex, reply);
    } else {
      replica.send(peerId, reply);
    }
  }
}
