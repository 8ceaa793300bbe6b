package coop.cirrane.consensus.dissemination;

import com.google.common.base.Suppliers;
import coop.cirrane.consensus.host.EpochContext;
import coop.cirrane.consensus.protocol.Message;
import coop.cirrane.consensus.safety.CertificateStore;
import coop.cirrane.core.block.Block;
import coop.cirrane.core.block.SignedBlock;
import coop.cirrane.core.vote.Views;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Supplier;

/**
 * The fallback for when both relays of a group fail. A node announces blocks to its listeners in
 * the {@link GossipGraph} while the view does not advance, or if it lately got a block from no
 * relay. It sends nothing on a cluster that is only busy. See journal/block-dissemination.md.
 */
final class BlockGossip {
  private final EpochContext context;
  private final CertificateStore certificates;
  private final Supplier<GossipGraph> graph;
  private final NavigableMap<Long, Block> unannouncedByView = new TreeMap<>();

  /** The recent views whose blocks this node got on request, and from no relay. */
  private final NavigableSet<Long> unrelayedViews = new TreeSet<>();

  private long awaitedView = Views.BASE_VIEW;
  private long waitStartMs;

  BlockGossip(EpochContext context, CertificateStore certificates) {
    this.context = context;
    this.certificates = certificates;
    graph =
        Suppliers.memoize(
            () -> new GossipGraph(context.schedule, context.epoch.snapshot(), context.selfIndex));
  }

  boolean isSource(int nodeIndex) {
    return graph.get().isSource(nodeIndex);
  }

  boolean hasMissedBlocks() {
    return !unrelayedViews.isEmpty();
  }

  void onBlockRelayed(long view) {
    unrelayedViews.remove(view);
  }

  void onBlockAdded(SignedBlock signed, boolean isUnrelayed) {
    if (unannouncedByView.isEmpty()) {
      awaitedView = certificates.getCurrentView();
      waitStartMs = context.getNowMs();
    }
    unannouncedByView.put(signed.block().view(), signed.block());
    if (isUnrelayed) {
      unrelayedViews.add(signed.block().view());
    }
    if (hasMissedBlocks()) {
      announceBlocks();
    }
  }

  void tick() {
    unrelayedViews.headSet(certificates.getNotarizedView() - Views.WINDOW_LENGTH).clear();
    unannouncedByView.headMap(certificates.getCurrentView()).clear();
    if (awaitedView != certificates.getCurrentView()) {
      awaitedView = certificates.getCurrentView();
      waitStartMs = context.getNowMs();
    } else if (context.getNowMs() - waitStartMs
        >= context.replica.config().viewTimeoutMs() * 3L / 8) {
      announceBlocks();
    }
  }

  private void announceBlocks() {
    for (Block block : unannouncedByView.values()) {
      context.send(graph.get().streamListeners(), createAnnouncement(block));
    }
    unannouncedByView.clear();
  }

  Message createAnnouncement(Block block) {
    return new Message.BlockAnnouncement(
        context.getEpochNumber(),
        block.view(),
        block.hash(),
        certificates.getJustification(block.header()));
  }
}
