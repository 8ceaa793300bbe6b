package coop.cirrane.consensus.evidence;

import coop.cirrane.consensus.host.EpochContext;
import coop.cirrane.consensus.protocol.Sender;
import coop.cirrane.consensus.records.RecordSender;
import coop.cirrane.consensus.safety.CertificateStore;
import coop.cirrane.core.vote.EpochView;
import coop.cirrane.core.vote.Views;
import java.util.stream.IntStream;

/** The components of the newest epoch, through which signatures of any epoch are forwarded. */
public record CurrentEpoch(
    EpochContext context, CertificateStore certificates, RecordSender recordSender) {
  long getNumber() {
    return context.getEpochNumber();
  }

  long getWindow() {
    return certificates.getCurrentWindow();
  }

  /** Returns whether {@code view} is in the previous window, the current one or a later one. */
  boolean isActive(EpochView view) {
    return view.epoch() == getNumber() && Views.getWindow(view.view()) >= getWindow() - 1;
  }

  /** Returns -1 for a node that the snapshot lacks. */
  int getNodeIndex(String nodeId) {
    return context.epoch.snapshot().indexOf(nodeId);
  }

  boolean isIgnored(String nodeId) {
    int nodeIndex = getNodeIndex(nodeId);
    return nodeIndex < 0 || context.isIgnored(nodeIndex);
  }

  /** Returns true also for a sender whose key is retired. */
  boolean isIgnored(Sender sender) {
    return sender.findIndex(context.epoch.snapshot()) < 0 || isIgnored(sender.nodeId());
  }

  void ignoreNode(Sender sender, String cause) {
    if (!isIgnored(sender)) {
      context.ignoreNode(getNodeIndex(sender.nodeId()), cause);
    }
  }

  /** Requires a node of the snapshot. */
  Sender getSender(String nodeId) {
    return Sender.of(context.epoch.snapshot(), nodeId);
  }

  /**
   * Returns the nodes that broadcast the votes which holders forward. They change with each window,
   * also during a leader's term, and nodes that are a window apart agree on two of them.
   */
  IntStream streamAggregators() {
    return IntStream.rangeClosed(3, 5)
        .map(offset -> context.schedule.drawLeader(getWindow() + offset));
  }

  boolean isAggregator(int nodeIndex) {
    return streamAggregators().anyMatch(aggregator -> aggregator == nodeIndex);
  }
}
