package coop.cirrane.consensus.sync;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import coop.cirrane.consensus.host.EpochContext;
import coop.cirrane.consensus.host.ReplicaContext;
import coop.cirrane.consensus.host.Tuning;
import coop.cirrane.consensus.protocol.EpochCertificate;
import coop.cirrane.consensus.protocol.Message;
import coop.cirrane.core.block.Block;
import coop.cirrane.core.block.BlockHeader;
import coop.cirrane.core.block.ChainSegment;
import coop.cirrane.core.block.Head;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.epoch.Epoch;
import coop.cirrane.core.epoch.NodeInfo;
import coop.cirrane.core.vote.Certificate;
import coop.cirrane.core.vote.EpochView;
import coop.cirrane.core.vote.VoteKind;
import coop.cirrane.crypto.BlsPublicKey;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Deque;
import java.util.LinkedHashSet;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Finds a finalization of any epoch that is not on this node's chain, which takes a third of the
 * weight to produce. Nodes announce their heads to random peers, because branches in different
 * epochs accept no other message from each other. See journal/fork-detection.md.
 */
public final class ForkDetector {
  private static final int MAX_RECENT_HASH_COUNT = 1_024;

  /** Covers the messages of a peer that halts. */
  private static final int MAX_COMPARISONS_PER_PEER = 6;

  private static final int MAX_QUEUED_HEADER_COUNT = 2 * ChainSegment.MAX_HEADER_COUNT;

  /** A proof of this size is queued although another peer has filled the limit. Most are. */
  private static final int RESERVED_HEADER_COUNT = 4;

  /** Limits comparisons to a tenth of one worker's time. */
  private static final int IDLE_TIME_FACTOR = 9;

  private record Comparison(
      String peerId,
      int headerCount,
      Function<ChainComparator, Optional<ChainComparator.Fork>> findFork) {}

  private final ReplicaContext replica;
  private final Consumer<ChainComparator.Fork> onFork;

  /** A finalization of one of these blocks needs neither a signature check nor a disk read. */
  private final LinkedHashSet<Digest> recentHashes = new LinkedHashSet<>();

  private final Deque<Comparison> comparisons = new ArrayDeque<>();
  private final Multiset<String> queuedPeerIds = HashMultiset.create();
  private int queuedHeaderCount;
  private @Nullable EpochView lastBoundary;
  private long nextComparisonMs = ReplicaContext.NEVER_MS;
  private long announcedMs = ReplicaContext.NEVER_MS;
  private int announcementCount;
  private boolean hasReportedRetiredFork;

  public ForkDetector(ReplicaContext replica, Consumer<ChainComparator.Fork> onFork) {
    this.replica = replica;
    this.onFork = onFork;
    recentHashes.add(replica.getFinalizedState().blockHash());
  }

  /** {@code finalizations} are those of the block's epoch that were above the committed view. */
  public void onCommitted(Block block, Collection<Certificate> finalizations) {
    recentHashes.add(block.hash());
    if (recentHashes.size() > MAX_RECENT_HASH_COUNT) {
      recentHashes.removeFirst();
    }
    if (block.header().closesEpoch()) {
      lastBoundary = block.header().epochView();
    }
    for (Certificate finalization : finalizations) {
      if (finalization.view() <= block.view()) {
        onPastCertificate(replica.identity().nodeId(), block.header().epoch(), finalization);
      }
    }
  }

  /** Takes an unverified certificate of a view that the chain has passed. */
  public void onPastCertificate(String peerId, long epochNumber, Certificate certificate) {
    boolean mayBeOfTailBlock =
        lastBoundary != null
            && lastBoundary.epoch() == epochNumber
            && lastBoundary.view() < certificate.view();
    if (certificate.kind() == VoteKind.FINALIZE
        && !mayBeOfTailBlock
        && !recentHashes.contains(certificate.blockHash())) {
      enqueue(
          new Comparison(
              peerId,
              0,
              comparator ->
                  replica
                      .ledger()
                      .findEpoch(epochNumber)
                      .flatMap(epoch -> comparator.findFork(epoch, certificate))));
    }
  }

  /** Takes an unverified announcement. */
  public void onAnnouncement(String peerId, Message.HeadAnnouncement announcement) {
    BlockHeader header = announcement.head().header();
    if (recentHashes.contains(header.computeChainHash())) {
      return;
    }
    Epoch epoch = replica.ledger().findEpoch(header.epoch()).orElse(null);
    if (epoch == null) {
      return;
    }
    if (epoch.snapshot().hash().equals(header.snapshotHash())) {
      enqueue(
          new Comparison(
              peerId,
              announcement.headers().size(),
              comparator -> comparator.findFork(epoch, announcement)));
    } else {
      // The two nodes go back in turn, until they reach the last snapshot that they share.
      replica
          .ledger()
          .findClosingHead(header.epoch() - 1)
          .ifPresent(head -> replica.send(peerId, new Message.HeadAnnouncement(head)));
    }
  }

  public void tick(EpochContext context) {
    if (replica.getNowMs() - announcedMs >= Tuning.HEAD_ANNOUNCEMENT_INTERVAL_MS) {
      announcedMs = replica.getNowMs();
      replica
          .ledger()
          .findLatestHead()
          .ifPresent(
              head ->
                  context.send(
                      context.samplePeer(announcementCount++, /* includesIgnored= */ true),
                      new Message.HeadAnnouncement(head)));
    }
    if (!comparisons.isEmpty() && replica.getNowMs() >= nextComparisonMs) {
      replica.ledger().findLatestHead().ifPresent(this::startComparison);
    }
  }

  private void enqueue(Comparison comparison) {
    if (queuedPeerIds.count(comparison.peerId()) < MAX_COMPARISONS_PER_PEER
        && (comparison.headerCount() <= RESERVED_HEADER_COUNT
            || queuedHeaderCount + comparison.headerCount() <= MAX_QUEUED_HEADER_COUNT)) {
      queuedPeerIds.add(comparison.peerId());
      queuedHeaderCount += comparison.headerCount();
      comparisons.add(comparison);
    }
  }

  private void startComparison(Head latestHead) {
    Comparison comparison = comparisons.remove();
    queuedPeerIds.remove(comparison.peerId());
    queuedHeaderCount -= comparison.headerCount();
    ChainComparator comparator =
        new ChainComparator(replica.ledger(), replica.scheme(), latestHead);
    long startMs = replica.getNowMs();
    nextComparisonMs = Long.MAX_VALUE;
    replica
        .host()
        .offload(
            () -> comparison.findFork().apply(comparator),
            fork -> {
              long nowMs = replica.getNowMs();
              nextComparisonMs =
                  nowMs
                      + Math.min(
                          Tuning.MAX_COMPARISON_PAUSE_MS, IDLE_TIME_FACTOR * (nowMs - startMs));
              fork.ifPresent(this::reportFork);
            });
  }

  private void reportFork(ChainComparator.Fork fork) {
    if (canSignersBlockCommits(fork.other())) {
      onFork.accept(fork);
    } else if (!hasReportedRetiredFork) {
      hasReportedRetiredFork = true;
      replica.listener().onRetiredFork(fork.own(), fork.other());
    }
  }

  /**
   * Returns whether each commit quorum of the current epoch holds a BLS key that signed {@code
   * finalization}. Other keys must not be able to halt this node: retired ones can leak at any
   * time.
   */
  private boolean canSignersBlockCommits(EpochCertificate finalization) {
    Set<BlsPublicKey> signerKeys =
        finalization.certificate().signers().stream()
            .mapToObj(index -> finalization.epoch().snapshot().getNode(index).blsKey())
            .collect(Collectors.toSet());
    Epoch current = replica.getFinalizedState().epoch();
    return current.snapshot().nodes().stream()
            .filter(node -> !signerKeys.contains(node.blsKey()))
            .mapToLong(NodeInfo::weight)
            .sum()
        < current.getCommitQuorum();
  }
}
