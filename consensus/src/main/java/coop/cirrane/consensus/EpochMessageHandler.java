package coop.cirrane.consensus;

import coop.cirrane.consensus.host.EpochContext;
import coop.cirrane.consensus.protocol.Message;
import coop.cirrane.core.vote.Statement;
import coop.cirrane.core.vote.Views;
import coop.cirrane.core.vote.VoteKind;

/** Passes the messages of an epoch's nodes to its components. */
final class EpochMessageHandler {
  private final EpochInstance instance;
  private final EpochContext context;
  private final SharedComponents shared;

  EpochMessageHandler(EpochInstance instance, SharedComponents shared) {
    this.instance = instance;
    this.shared = shared;
    context = instance.context;
  }

  /** Requires a message of this epoch from one of its nodes. */
  void onMessage(int senderIndex, Message message) {
    switch (message) {
      case Message.BlockProposal proposal -> {
        instance.certificateReceiver.queueCertificates(senderIndex, proposal.certificates());
        instance.receiver.onBlock(senderIndex, proposal);
        context.scheduleAdvance();
      }
      case Message.BlockAnnouncement announcement -> {
        instance.certificateReceiver.queueCertificates(senderIndex, announcement.certificates());
        instance.relay.onAnnouncement(senderIndex, announcement);
      }
      case Message.Part part -> {
        instance.certificateReceiver.queueCertificates(senderIndex, part.certificates());
        instance.parts.onPart(senderIndex, part);
      }
      case Message.PartRequest request -> instance.parts.onRequest(senderIndex, request);
      case Message.RelayAck ack -> instance.disseminator.onAcknowledged(senderIndex, ack.view());
      case Message.Vote vote -> onVote(senderIndex, vote);
      case Message.Certificates batch -> {
        instance.certificateReceiver.queueCertificates(senderIndex, batch.certificates());
        instance.certificateFetcher.continueRequest(senderIndex, batch);
      }
      case Message.Records sent -> {
        instance.pipeline.onRecords(senderIndex, sent);
        if (!sent.isForRelay()) {
          instance.proposer.onRecords(sent.records());
        }
      }
      case Message.InputSubmission submission ->
          instance.pipeline.onSubmission(senderIndex, submission.inputs());
      case Message.InputEscalation escalation ->
          instance.escalatedInput.onEscalation(senderIndex, escalation.input());
      case Message.Consent consent -> instance.consents.onConsent(senderIndex, consent.signature());
      case Message.Decline decline -> {
        instance.pacemaker.onDecline(senderIndex, decline.window());
        instance.monitor.nullifyIfDue();
      }
      case Message.Objection objection ->
          instance.objector.onObjection(senderIndex, objection.window());
      case Message.Status status -> onStatus(senderIndex, status);
      case Message.CertificateRequest request ->
          context.send(
              senderIndex,
              new Message.Certificates(
                  context.getEpochNumber(),
                  instance.certificates.getCertificatesFrom(
                      Math.clamp(request.fromView(), Views.BASE_VIEW, Views.MAX_VIEW))));
      case Message.ForwardedVotes _ -> {} // The offense detector has taken them.
      default ->
          throw new IllegalArgumentException(
              "not a consensus message: " + message.getClass().getSimpleName());
    }
  }

  private void onVote(int senderIndex, Message.Vote vote) {
    Statement statement = vote.statement();
    if (statement.kind() == VoteKind.PROPOSE
        || !shared.offenses.isCollectable(statement.window())) {
      return;
    }
    instance.collector.onVote(senderIndex, vote);
    shared.recovery.onVote(senderIndex, statement);
    if (statement.kind() == VoteKind.NULLIFY) {
      instance.pacemaker.onNullifyVote(senderIndex, statement.view());
      instance.monitor.nullifyIfDue();
    }
  }

  private void onStatus(int senderIndex, Message.Status status) {
    instance.pacemaker.onHeartbeat(senderIndex);
    instance.certificateReceiver.addCertificates(senderIndex, status.certificates());
    instance.pacemaker.getPace().onHeartbeat(senderIndex);
    long window = instance.certificates.getCurrentWindow();
    status
        .proposal()
        .filter(
            proposal ->
                proposal.kind() == VoteKind.PROPOSE
                    && proposal.window() == window
                    && senderIndex == context.schedule.getLeader(window))
        .ifPresent(instance.fetcher::onProposalAnnounced);
  }
}
