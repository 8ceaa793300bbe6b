package coop.cirrane.consensus;

import coop.cirrane.consensus.host.BlockStage;
import coop.cirrane.consensus.host.EpochContext;
import coop.cirrane.consensus.pacing.CatchUpRules;
import coop.cirrane.consensus.pacing.Pacemaker;
import coop.cirrane.consensus.protocol.EpochCertificate;
import coop.cirrane.consensus.safety.CertificateStore;
import coop.cirrane.consensus.safety.CommitRule;
import coop.cirrane.consensus.sync.ChainComparator;
import coop.cirrane.core.vote.Certificate;
import coop.cirrane.core.vote.Statement;
import coop.cirrane.core.vote.VoteKind;
import java.util.List;
import java.util.Optional;

/** Takes one epoch's certificates into its store, and tells the components that follow them. */
final class CertificateReceiver {
  private final EpochContext context;
  private final SharedComponents shared;
  private final CertificateStore certificates;
  private final Pacemaker pacemaker;

  CertificateReceiver(
      EpochContext context,
      SharedComponents shared,
      CertificateStore certificates,
      Pacemaker pacemaker) {
    this.context = context;
    this.shared = shared;
    this.certificates = certificates;
    this.pacemaker = pacemaker;
  }

  /** Verifies and adds the certificates that this node lacks. */
  void addCertificates(int senderIndex, List<Certificate> received) {
    for (Certificate certificate : received) {
      Statement statement = certificate.statement();
      if (statement.view() <= certificates.getCommittedView()) {
        shared.forkDetector.onPastCertificate(
            context.getNodeId(senderIndex), context.getEpochNumber(), certificate);
      } else if (certificates.isNeeded(statement)
          && CatchUpRules.isUseful(statement, certificates, context.isReplaying())) {
        if (!certificate.verify(context.replica.scheme(), context.epoch)) {
          context.ignoreNode(senderIndex, "invalid certificate for " + statement);
          return;
        }
        addVerifiedCertificate(certificate);
        context.requestAdvance();
      }
    }
  }

  void addVerifiedCertificate(Certificate certificate) {
    Optional<Certificate> conflicting =
        CommitRule.findConflictingFinalization(certificate, certificates);
    if (conflicting.isPresent()) {
      shared.reportFork(
          new ChainComparator.Fork(
              new EpochCertificate(context.epoch, conflicting.get()),
              new EpochCertificate(context.epoch, certificate),
              List.of()));
    } else if (certificates.isNeeded(certificate.statement())) {
      certificates.add(certificate);
      if (certificate.kind() == VoteKind.FINALIZE) {
        context.schedule.getTerms().onFinalized(certificate.view());
      }
      shared.offenses.addCertificate(certificate);
      shared.recovery.checkCertificate(certificate);
      if (certificate.kind() != VoteKind.NULLIFY) {
        context
            .replica
            .listener()
            .onBlockStage(
                certificate.view(),
                certificate.kind() == VoteKind.NOTARIZE
                    ? BlockStage.NOTARIZED
                    : BlockStage.FINALIZED);
      } else if (pacemaker.onNullification(certificate)) {
        context.replica.listener().onWindowNullified(certificate.statement().window());
        shared.nullifiedWindowCount++;
        context.log(
            "view "
                + certificate.view()
                + " of leader "
                + context.getNodeId(context.schedule.getLeader(certificate.statement().window()))
                + " is nullified");
      }
    }
  }
}
