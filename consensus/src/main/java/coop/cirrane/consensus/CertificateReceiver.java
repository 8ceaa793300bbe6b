package coop.cirrane.consensus;

import com.google.common.collect.Lists;
import coop.cirrane.consensus.host.BlockStage;
import coop.cirrane.consensus.host.EpochContext;
import coop.cirrane.consensus.pacing.CatchUpRules;
import coop.cirrane.consensus.pacing.Pacemaker;
import coop.cirrane.consensus.protocol.EpochCertificate;
import coop.cirrane.consensus.protocol.Terms;
import coop.cirrane.consensus.safety.CertificateStore;
import coop.cirrane.consensus.safety.CommitRule;
import coop.cirrane.consensus.sync.ChainComparator;
import coop.cirrane.core.vote.Certificate;
import coop.cirrane.core.vote.Statement;
import coop.cirrane.core.vote.Views;
import coop.cirrane.core.vote.VoteKind;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;

/**
 * Takes one epoch's certificates into its store, and tells the components that follow them. A node
 * that is late reads several at once, and then verifies fewer. See journal/block-cost.md.
 */
final class CertificateReceiver {
  private static final int MAX_QUEUED_COUNT = 64;

  /** A block's view can exceed its justification's by 7, and the current view by at most 11. */
  private static final int MAX_QUEUED_VIEW_LEAD = 4;

  private record Unverified(int senderIndex, Certificate certificate) {}

  private final EpochContext context;
  private final SharedComponents shared;
  private final CertificateStore certificates;
  private final Pacemaker pacemaker;
  private final List<Unverified> queue = new ArrayList<>();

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
      if (needsVerification(senderIndex, certificate)
          || shared.recovery.needsCertificate(certificate)) {
        if (!certificate.verify(context.replica.scheme(), context.epoch)) {
          context.ignoreNode(senderIndex, "invalid certificate for " + certificate.statement());
          return;
        }
        addVerifiedCertificate(certificate);
        context.requestAdvance();
      }
    }
  }

  /** Also passes a certificate of a committed view to the fork detector. */
  private boolean needsVerification(int senderIndex, Certificate certificate) {
    Statement statement = certificate.statement();
    if (statement.view() <= certificates.getCommittedView()) {
      shared.forkDetector.onPastCertificate(
          context.getNodeId(senderIndex), context.getEpochNumber(), certificate);
      return false;
    }
    return certificates.isNeeded(statement)
        && CatchUpRules.isUseful(statement, certificates, context.isReplaying());
  }

  /**
   * Like {@link #addCertificates}, but a certificate on which no other message depends waits for
   * {@link #verifyQueuedCertificates}, and so for the messages that have already arrived.
   */
  void queueCertificates(int senderIndex, List<Certificate> received) {
    if (received.size() != 1
        || !canQueue(received.getFirst().statement())
        || shared.recovery.needsCertificate(received.getFirst())) {
      addCertificates(senderIndex, received);
    } else if (needsVerification(senderIndex, received.getFirst())) {
      queue.add(new Unverified(senderIndex, received.getFirst()));
      context.scheduleAdvance();
    }
  }

  /** Only the current view and the leaders decide whether a block, part or vote is accepted. */
  private boolean canQueue(Statement statement) {
    long window = certificates.getCurrentWindow();
    return queue.size() < MAX_QUEUED_COUNT
        && statement.kind() != VoteKind.NULLIFY
        && statement.window() == window
        && statement.view() < certificates.getCurrentView() + MAX_QUEUED_VIEW_LEAD
        && (statement.view() <= Views.getLastView(window) - Terms.RENEWAL_VIEW_COUNT
            || context.isContinued(window + 1));
  }

  /**
   * Verifies the highest queued finalization and the notarizations above it, in one product of
   * pairings. The other certificates stay queued, and need no verification if the caller's advance
   * commits their views.
   */
  void verifyQueuedCertificates() {
    queue.removeIf(this::isObsolete);
    if (queue.isEmpty()) {
      return;
    }
    List<Unverified> selected = selectHighestCertificates();
    boolean areValid =
        selected.size() > 1
            && Certificate.verifyAll(
                context.replica.scheme(),
                context.epoch,
                Lists.transform(selected, Unverified::certificate));
    for (Unverified next : selected) {
      if (areValid) {
        addVerifiedCertificate(next.certificate);
      } else if (!context.isIgnored(next.senderIndex)) {
        addCertificates(next.senderIndex, List.of(next.certificate));
      }
    }
    queue.removeIf(this::isObsolete);
    if (!queue.isEmpty()) {
      context.scheduleAdvance();
    }
  }

  private boolean isObsolete(Unverified queued) {
    return context.isIgnored(queued.senderIndex)
        || !needsVerification(queued.senderIndex, queued.certificate);
  }

  /** Returns one queued certificate per view, from that of the highest finalization upward. */
  private List<Unverified> selectHighestCertificates() {
    NavigableMap<Long, Unverified> queuedByView = new TreeMap<>();
    long finalizedView = Views.BASE_VIEW;
    for (Unverified queued : queue) {
      long view = queued.certificate.view();
      if (queued.certificate.kind() == VoteKind.FINALIZE && view > finalizedView) {
        finalizedView = view;
        queuedByView.put(view, queued);
      } else {
        queuedByView.putIfAbsent(view, queued);
      }
    }
    return List.copyOf(queuedByView.tailMap(finalizedView).values());
  }

  void addVerifiedCertificate(Certificate certificate) {
    shared.recovery.checkCertificate(certificate);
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
