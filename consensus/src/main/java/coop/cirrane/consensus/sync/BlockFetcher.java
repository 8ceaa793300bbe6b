package coop.cirrane.consensus.sync;

import com.google.common.collect.Iterables;
import coop.cirrane.consensus.host.EpochContext;
import coop.cirrane.consensus.host.ReplicaContext;
import coop.cirrane.consensus.host.Tuning;
import coop.cirrane.consensus.pacing.CatchUpRules;
import coop.cirrane.consensus.pacing.Pacemaker;
import coop.cirrane.consensus.protocol.Message;
import coop.cirrane.consensus.safety.BlockTree;
import coop.cirrane.consensus.safety.CertificateStore;
import coop.cirrane.consensus.safety.PendingBlock;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.epoch.NodeSet;
import coop.cirrane.core.vote.Certificate;
import coop.cirrane.core.vote.Statement;
import coop.cirrane.core.vote.Views;
import java.util.Arrays;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;

/** Asks peers for the blocks that dissemination did not deliver. */
public final class BlockFetcher {

  private static final int MAX_MISSING_COUNT = 16;
  private static final int MAX_REQUESTED_COUNT = 4;

  /** How long a peer that has left a request unanswered is asked only as a last resort. */
  private static final long SILENT_PEER_MS = 2_000;

  private static final class MissingBlock {
    final long view;
    final Optional<NodeSet> holders;
    boolean isCertified;
    long requestMs;
    int attempt;
    int askedPeerIndex;

    MissingBlock(long view, Optional<NodeSet> holders, long requestMs) {
      this.view = view;
      this.holders = holders;
      this.requestMs = requestMs;
    }
  }

  private final EpochContext context;
  private final CertificateStore certificates;
  private final BlockTree tree;
  private final Pacemaker pacemaker;
  private Map<Digest, MissingBlock> missingBlocks = new LinkedHashMap<>();
  private Optional<Statement> announcedProposal = Optional.empty();

  /** By node index, when a request to it last timed out. */
  private final long[] timeoutTimesMs;

  public BlockFetcher(
      EpochContext context, CertificateStore certificates, BlockTree tree, Pacemaker pacemaker) {
    this.context = context;
    this.pacemaker = pacemaker;
    this.certificates = certificates;
    this.tree = tree;
    timeoutTimesMs = new long[context.getNodeCount()];
    Arrays.fill(timeoutTimesMs, ReplicaContext.NEVER_MS);
  }

  /** Notes the block that the current leader says it has sent. */
  public void onProposalAnnounced(Statement proposal) {
    announcedProposal = Optional.of(proposal);
  }

  /** Returns whether the current leader has announced a block that this node lacks. */
  public boolean isProposalMissing() {
    return announcedProposal
        .filter(proposal -> proposal.view() >= certificates.getCurrentView())
        .isPresent();
  }

  public boolean isRequested(Digest blockHash) {
    return missingBlocks.containsKey(blockHash);
  }

  /** A peer that had a requested block has its parent too, so that request leaves at once. */
  public void onBlockReceived(int senderIndex, PendingBlock pending) {
    MissingBlock received = missingBlocks.get(pending.hash());
    if (received != null && received.attempt > 0) {
      updateMissingBlocks();
      MissingBlock parent = missingBlocks.get(pending.header().parentHash());
      if (parent != null && parent.attempt == 0) {
        request(senderIndex, pending.header().parentHash(), parent);
      }
    }
  }

  public void requestMissingBlocks() {
    updateMissingBlocks();
    // Copies of many blocks would deepen the congestion that delays them. Certified blocks come
    // first, so that a faulty leader cannot use up the requests.
    missingBlocks.entrySet().stream()
        .sorted(
            Map.Entry.comparingByValue(
                Comparator.comparing((MissingBlock missing) -> !missing.isCertified)
                    .thenComparingLong(missing -> missing.view)))
        .limit(CatchUpRules.isLagging(certificates) ? 1 : MAX_REQUESTED_COUNT)
        .filter(entry -> context.getNowMs() >= entry.getValue().requestMs)
        .forEach(
            entry -> request(selectHolder(entry.getValue()), entry.getKey(), entry.getValue()));
  }

  private void request(int peerIndex, Digest blockHash, MissingBlock missing) {
    missing.requestMs =
        context.getNowMs()
            + Math.min(Tuning.MAX_BLOCK_RETRY_MS, getRetryIntervalMs() * (1 + missing.attempt / 4));
    missing.attempt++;
    missing.askedPeerIndex = peerIndex;
    context.send(peerIndex, new Message.BlockRequest(context.getEpochNumber(), blockHash));
  }

  /** A block that is only late arrives within this time. It grows when the network is congested. */
  private long getRequestDelayMs() {
    // A new leader does not wait, since its predecessor may have kept blocks from it.
    return context.isNextBlockOwn() ? 0 : pacemaker.getTimeoutMs() / 4;
  }

  /**
   * Grows more slowly than the timeout, so that a longer view allows more attempts past peers that
   * withhold.
   */
  private long getRetryIntervalMs() {
    return (long)
            Math.sqrt((double) pacemaker.getTimeoutMs() * context.replica.config().viewTimeoutMs())
        / 4;
  }

  private int selectHolder(MissingBlock missing) {
    if (missing.attempt > 0 && missing.isCertified) {
      timeoutTimesMs[missing.askedPeerIndex] = context.getNowMs();
    }
    int leaderIndex = context.schedule.getLeader(Views.getWindow(missing.view));
    if (missing.attempt % 4 == 3) {
      return leaderIndex;
    }
    // Most near nodes may be faulty, so only the first attempt ignores weight.
    int samplingAttempt = Math.min(missing.attempt, 1);
    // A node can sign a finalization without the block, so the heavy signers may all be faulty.
    boolean prefersHolders = missing.holders.isPresent() && missing.attempt % 4 != 2;
    int peer = context.samplePeer(samplingAttempt);
    for (int draw = 0;
        draw < 8
            && (peer == leaderIndex
                || isSilent(peer)
                || (prefersHolders && !missing.holders.get().contains(peer)));
        draw++) {
      peer = context.samplePeer(draw >= 2 && isSilent(peer) ? 1 : samplingAttempt);
    }
    return peer;
  }

  private boolean isSilent(int peerIndex) {
    return context.getNowMs() - timeoutTimesMs[peerIndex] < SILENT_PEER_MS;
  }

  private void updateMissingBlocks() {
    Map<Digest, MissingBlock> found = new LinkedHashMap<>();
    for (Certificate certificate :
        Iterables.concat(
            certificates.findHighestNotarization().stream().toList(),
            certificates.getUncommittedFinalizations())) {
      findMissingAncestor(
          certificate.view(), certificate.blockHash(), Optional.of(certificate.signers()), found);
    }
    for (PendingBlock candidate : tree.getBlocksFrom(certificates.getCurrentView())) {
      findMissingAncestor(candidate.view(), candidate.hash(), Optional.empty(), found);
    }
    announcedProposal =
        announcedProposal.filter(
            proposal ->
                proposal.view() >= certificates.getCurrentView()
                    && !tree.hasBlockAt(proposal.view()));
    announcedProposal.ifPresent(
        proposal ->
            findMissingAncestor(proposal.view(), proposal.blockHash(), Optional.empty(), found));
    missingBlocks = found;
  }

  private void findMissingAncestor(
      long startView,
      Digest startHash,
      Optional<NodeSet> holders,
      Map<Digest, MissingBlock> found) {
    long view = startView;
    Digest blockHash = startHash;
    boolean isCertified = certificates.isNotarized(view, blockHash);
    for (PendingBlock pending = tree.find(blockHash);
        pending != null;
        pending = tree.find(blockHash)) {
      if (pending.getExecuted() != null || pending.isInvalid()) {
        return;
      }
      view = pending.header().parentView();
      blockHash = pending.header().parentHash();
      isCertified |= certificates.isNotarized(view, blockHash);
    }
    // Only a certificate makes a block of another window useful.
    if (!isCertified && Views.getWindow(view) != certificates.getCurrentWindow()) {
      return;
    }
    // A node that is far behind gets the final blocks in bulk, through catch-up.
    boolean isBulkFaster =
        view <= certificates.getFinalizedView() && CatchUpRules.isFarBehind(certificates);
    if (view > certificates.getCommittedView()
        && !isBulkFaster
        && found.size() < MAX_MISSING_COUNT) {
      MissingBlock missing = missingBlocks.get(blockHash);
      if (missing == null) {
        missing = new MissingBlock(view, holders, context.getNowMs() + getRequestDelayMs());
      }
      missing.isCertified |= isCertified;
      found.putIfAbsent(blockHash, missing);
    }
  }
}
