package coop.cirrane.consensus.sync;

import coop.cirrane.consensus.host.EpochContext;
import coop.cirrane.consensus.host.ReplicaContext;
import coop.cirrane.consensus.protocol.Message;
import coop.cirrane.consensus.safety.BlockTree;
import coop.cirrane.consensus.safety.CertificateStore;
import coop.cirrane.consensus.safety.PendingBlock;
import coop.cirrane.core.block.BlockHeader;
import coop.cirrane.core.vote.Views;
import java.util.OptionalLong;

/**
 * Asks peers for the certificates that this node lacks. A reply holds a limited number of
 * nullifications, so each request starts at the first view that this node cannot pass.
 */
public final class CertificateFetcher {
  private final EpochContext context;
  private final CertificateStore certificates;
  private final BlockTree tree;
  private long requestMs = ReplicaContext.NEVER_MS;
  private int requestCount;
  private long continuedMs = ReplicaContext.NEVER_MS;
  private long continuedView = Views.BASE_VIEW;

  /** The first window of an epoch starts without a certificate. */
  private long informedView = 0;

  public CertificateFetcher(EpochContext context, CertificateStore certificates, BlockTree tree) {
    this.context = context;
    this.certificates = certificates;
    this.tree = tree;
  }

  /** Returns whether a certificate or a block shows that this node lacks earlier certificates. */
  public boolean isMissingCertificates() {
    return certificates.isMissingCertificates() || findUnjustifiedView().isPresent();
  }

  /** Asks a random peer, at most once per {@code intervalMs}. */
  public void requestCertificates(long intervalMs, boolean isStalled) {
    if (context.getNowMs() - requestMs >= intervalMs) {
      requestMs = context.getNowMs();
      int peerIndex = context.samplePeer(requestCount++);
      sendRequest(peerIndex);
      if (isStalled) {
        // Peers are drawn by weight, so none may ask a light node that alone holds a certificate.
        sendCertificates(peerIndex);
      }
    }
  }

  /**
   * Sends a leader whose first block is late the certificates that start its window, once. It drops
   * those of the collectors that it ignores, and its own requests can miss every holder.
   */
  public void informLeader() {
    long view = certificates.getCurrentView();
    if (Views.isWindowStart(view) && view > informedView) {
      informedView = view;
      sendCertificates(context.schedule.getLeader(certificates.getCurrentWindow()));
    }
  }

  private void sendCertificates(int peerIndex) {
    context.send(
        peerIndex,
        new Message.Certificates(
            context.getEpochNumber(),
            certificates.getCertificatesFrom(certificates.getNotarizedView())));
  }

  /**
   * Asks the sender of several certificates for the rest, if some are still missing. A request for
   * the same view is repeated only after a view timeout, since the sender may lack them too.
   */
  public void continueRequest(int senderIndex, Message.Certificates reply) {
    if (reply.certificates().size() > 1
        && isMissingCertificates()
        && (getRequestView() != continuedView
            || context.getNowMs() - continuedMs >= context.replica.config().viewTimeoutMs())) {
      continuedView = getRequestView();
      continuedMs = context.getNowMs();
      sendRequest(senderIndex);
    }
  }

  private void sendRequest(int peerIndex) {
    context.send(
        peerIndex, new Message.CertificateRequest(context.getEpochNumber(), getRequestView()));
  }

  private long getRequestView() {
    return findUnjustifiedView().orElse(certificates.getCurrentView() - 1);
  }

  /** Returns the view from which the first block of the current window lacks certificates. */
  private OptionalLong findUnjustifiedView() {
    for (PendingBlock pending : tree.getCandidates()) {
      BlockHeader header = pending.header();
      long parentView = header.parentView();
      if (Views.isWindowStart(header.view()) && parentView >= certificates.getCommittedView()) {
        if (!tree.isChildOfCommitted(header)
            && !certificates.isNotarized(parentView, header.parentHash())) {
          return OptionalLong.of(parentView);
        }
        if (!certificates.isGapNullified(parentView, header.view())) {
          return OptionalLong.of(certificates.findFirstUncoveredView(parentView) - 1);
        }
      }
    }
    return OptionalLong.empty();
  }
}
