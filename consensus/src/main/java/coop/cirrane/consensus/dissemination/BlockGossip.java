package coop.cirrane.consensus.dissemination;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Suppliers;
import coop.cirrane.consensus.host.EpochContext;
import coop.cirrane.consensus.host.ReplicaContext;
import coop.cirrane.consensus.host.Tuning;
import coop.cirrane.consensus.pacing.CatchUpRules;
import coop.cirrane.consensus.protocol.Message;
import coop.cirrane.consensus.safety.BlockTree;
import coop.cirrane.consensus.safety.CertificateStore;
import coop.cirrane.core.block.SignedBlock;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.vote.Statement;
import coop.cirrane.core.vote.Views;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Supplier;

/**
 * Gets blocks past relays that withhold them. While blocks are late, each node announces those that
 * it gets to its listeners, which request what they lack. It sends nothing while the relays work.
 * See journal/block-dissemination.md.
 */
public final class BlockGossip {
  /** A block that this node lacks, and the hash that each source has announced for its view. */
  private static final class MissingBlock {
    final Map<Integer, Digest> unaskedSources = new LinkedHashMap<>();
    final BitSet announcedSources = new BitSet();
    final BitSet askedSources = new BitSet();
    boolean awaitsReliableSource;
  }

  private record HeldBlock(SignedBlock signed, long receivedMs) {}

  private final EpochContext context;
  private final CertificateStore certificates;
  private final BlockTree tree;
  private final Supplier<GossipGraph> graph;
  private final NavigableMap<Long, MissingBlock> missingByView = new TreeMap<>();
  private final NavigableMap<Long, HeldBlock> unannouncedByView = new TreeMap<>();

  /** The sources that have not answered their last request. */
  private final BitSet unreliableSources = new BitSet();

  /** The recent views whose blocks this node got on request, and from no relay. */
  private final NavigableSet<Long> unrelayedViews = new TreeSet<>();

  private long activeUntilMs = ReplicaContext.NEVER_MS;

  public BlockGossip(EpochContext context, CertificateStore certificates, BlockTree tree) {
    this.context = context;
    this.certificates = certificates;
    this.tree = tree;
    graph = Suppliers.memoize(() -> new GossipGraph(context.schedule, context.selfIndex));
  }

  /** Takes any copy of a block, and returns whether this node requested it here. */
  public boolean onBlockMessage(int senderIndex, long view) {
    MissingBlock missing = missingByView.get(view);
    if (missing == null || !missing.askedSources.get(senderIndex)) {
      unrelayedViews.remove(view);
      return false;
    }
    unreliableSources.clear(senderIndex);
    return true;
  }

  /** Takes a block that has entered the tree. */
  public void onBlockAdded(SignedBlock signed, boolean isRequested) {
    if (context.selfIndex < 0 || !Disseminator.usesRelays(context)) {
      return;
    }
    unannouncedByView.put(signed.block().view(), new HeldBlock(signed, context.getNowMs()));
    if (isRequested) {
      unrelayedViews.add(signed.block().view());
      activate();
    } else if (isActive()) {
      announceBlocks();
    }
  }

  /** Returns whether a recent block reached this node through no relay. */
  boolean hasMissedBlocks() {
    return !unrelayedViews.isEmpty();
  }

  private boolean isActive() {
    return context.getNowMs() < activeUntilMs;
  }

  public void tick() {
    unrelayedViews.headSet(certificates.getNotarizedView() - 2L * Views.WINDOW_LENGTH).clear();
    missingByView.headMap(certificates.getCommittedView(), true).clear();
    unannouncedByView.headMap(certificates.getCurrentView()).clear();
    if (!unannouncedByView.isEmpty()
        && context.getNowMs() - unannouncedByView.firstEntry().getValue().receivedMs()
            >= context.replica.config().viewTimeoutMs() * 3L / 8) {
      activate();
    }
  }

  private void activate() {
    activeUntilMs = context.getNowMs() + Tuning.GOSSIP_DURATION_MS;
    announceBlocks();
  }

  private void announceBlocks() {
    for (HeldBlock held : unannouncedByView.values()) {
      context.send(
          graph.get().streamListeners(),
          new Message.Status(
              context.getEpochNumber(),
              0,
              certificates.getJustification(held.signed().block().header()),
              Optional.of(held.signed().toClaim().statement())));
    }
    unannouncedByView.clear();
  }

  /** Takes a peer's unverified claim that it holds a block. */
  public void onAnnouncement(int senderIndex, Statement proposal) {
    long view = proposal.view();
    if (context.selfIndex < 0
        || !Disseminator.usesRelays(context)
        || view <= certificates.getCommittedView()
        || Math.abs(view - certificates.getCurrentView()) > Views.WINDOW_LENGTH
        || CatchUpRules.isLagging(certificates)
        // A loaded leader has no time to serve requests.
        || (context.load.isHigh() && senderIndex == context.schedule.getLeader(proposal.window()))
        || tree.hasBlockAt(view)
        || !graph.get().isSource(senderIndex)) {
      return;
    }
    MissingBlock missing = missingByView.computeIfAbsent(view, _ -> new MissingBlock());
    if (missing.announcedSources.get(senderIndex)) {
      return;
    }
    missing.announcedSources.set(senderIndex);
    missing.unaskedSources.put(senderIndex, proposal.blockHash());
    // While the relays deliver every block, a request at once would only bring a second copy.
    if (hasMissedBlocks() && !missing.awaitsReliableSource && !unreliableSources.get(senderIndex)) {
      requestBlock(missing, senderIndex);
    } else if (missing.unaskedSources.size() == 1) {
      context.runLater(Tuning.GOSSIP_RETRY_MS, () -> askRemainingSources(view, missing));
    }
  }

  /** Asks the unreliable sources, which may have become reliable, and the first reliable one. */
  private void askRemainingSources(long view, MissingBlock missing) {
    if (tree.hasBlockAt(view) || view <= certificates.getCommittedView()) {
      return;
    }
    missing.awaitsReliableSource = false;
    for (int sourceIndex : List.copyOf(missing.unaskedSources.keySet())) {
      if (!missing.awaitsReliableSource || unreliableSources.get(sourceIndex)) {
        requestBlock(missing, sourceIndex);
      }
    }
    if (!missing.unaskedSources.isEmpty()) {
      context.runLater(Tuning.GOSSIP_RETRY_MS, () -> askRemainingSources(view, missing));
    }
  }

  private void requestBlock(MissingBlock missing, int sourceIndex) {
    Digest blockHash = requireNonNull(missing.unaskedSources.remove(sourceIndex));
    missing.awaitsReliableSource |= !unreliableSources.get(sourceIndex);
    missing.askedSources.set(sourceIndex);
    unreliableSources.set(sourceIndex);
    context.send(sourceIndex, new Message.BlockRequest(context.getEpochNumber(), blockHash));
  }
}
