package coop.cirrane.consensus.mempool;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import coop.cirrane.consensus.host.EpochContext;
import coop.cirrane.consensus.host.Tuning;
import coop.cirrane.consensus.pacing.LeaderTargets;
import coop.cirrane.consensus.safety.BlockTree;
import coop.cirrane.core.Limits;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.ledger.BlockBuilder;
import coop.cirrane.ledger.LedgerState;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.Set;

/**
 * The proposals that wait for this node's blocks. Members take turns at the signature check and in
 * each block, so one that floods delays only its own proposals. A dropped proposal is resent by the
 * node that accepted it. See journal/fair-admission.md.
 */
public final class ProposalPool {
  private static final long MAX_QUEUED_BYTES = 16 << 20;
  private static final int PROPOSAL_OVERHEAD_BYTES = 512;
  private static final int VERIFICATION_CHUNK_SIZE = 256;

  /** A result waits for the replica thread, so the worker needs another chunk meanwhile. */
  private static final int MAX_PENDING_CHUNK_COUNT = 3;

  private final EpochContext context;
  private final BlockTree tree;
  private final Runnable onWork;
  private final Map<String, MemberQueue> queuesByMember = new HashMap<>();
  private final SequencedSet<MemberQueue> verificationTurns = new LinkedHashSet<>();
  private final SequencedSet<MemberQueue> blockTurns = new LinkedHashSet<>();
  private final long[] receivedByteCounts;

  /** By sender, the latest deadline among its proposals that were late on arrival. */
  private final long[] lateDeadlinesMs;

  private long receivedByteCount;
  private long verifiedByteCount;
  private int pendingChunkCount;

  /** Counts the calls of {@link #clear}, after which a worker's result is void. */
  private int generation;

  public ProposalPool(EpochContext context, BlockTree tree, Runnable onWork) {
    this.context = context;
    this.tree = tree;
    this.onWork = onWork;
    receivedByteCounts = new long[context.getNodeCount()];
    lateDeadlinesMs = new long[context.getNodeCount()];
  }

  public boolean hasProposals() {
    return !blockTurns.isEmpty();
  }

  void addProposals(int senderIndex, List<SignedProposal> proposals) {
    for (SignedProposal signed : proposals) {
      long deadlineMs = signed.proposal().deadlineMs();
      if (deadlineMs < context.replica.host().getWallTimeMs()) {
        // The block for one late proposal makes the refusal of all earlier ones final too.
        if (deadlineMs <= lateDeadlinesMs[senderIndex]) {
          continue;
        }
        lateDeadlinesMs[senderIndex] = deadlineMs;
      }
      String memberId = signed.proposal().memberId();
      long senderByteCount = receivedByteCounts[senderIndex];
      boolean isWithinShare = senderByteCount < MAX_QUEUED_BYTES / context.getNodeCount();
      boolean hasSpace =
          receivedByteCount < MAX_QUEUED_BYTES && senderByteCount < MAX_QUEUED_BYTES / 4;
      if ((isWithinShare || hasSpace)
          && context.epoch.snapshot().findMember(memberId).isPresent()) {
        MemberQueue queue = queuesByMember.computeIfAbsent(memberId, _ -> new MemberQueue());
        if (queue.addReceived(senderIndex, signed)) {
          addReceivedBytes(senderIndex, estimateByteCount(signed));
          verificationTurns.add(queue);
        }
      }
    }
    verifyNextChunk();
  }

  /**
   * Moves proposals into a block, and returns whether they need it: it opens one, or its time makes
   * the refusal of a late one final.
   */
  public boolean takeProposals(BlockBuilder builder, LedgerState parent, long timestampMs) {
    Map<MemberQueue, Integer> countsByMember = new HashMap<>();
    List<MemberQueue> servedQueues = new ArrayList<>();
    int count = 0;
    long byteCount = 0;
    boolean needsBlock = false;
    while (!blockTurns.isEmpty()
        && !builder.isBatchFull()
        && count < Tuning.MAX_BLOCK_PROPOSAL_COUNT) {
      MemberQueue queue = blockTurns.removeFirst();
      int share = countsByMember.getOrDefault(queue, 0);
      if (share >= Math.max(Tuning.MEMBER_PROPOSALS_PER_BLOCK, (count - share) / 2)) {
        servedQueues.add(queue);
        continue;
      }
      SignedProposal signed = queue.removeVerified();
      byteCount += estimateByteCount(signed);
      if (builder.addProposal(signed)) {
        count++;
        countsByMember.put(queue, share + computeShareCost(signed));
        needsBlock = true;
      } else {
        needsBlock |= isNewlyLate(signed, parent, timestampMs);
      }
      if (queue.hasVerified()) {
        blockTurns.add(queue);
      }
      if (queue.needsVerification()) {
        verificationTurns.add(queue);
      }
    }
    blockTurns.addAll(servedQueues);
    verifiedByteCount -= byteCount;
    verifyNextChunk();
    return needsBlock;
  }

  /** A large proposal takes the share of several small ones. */
  static int computeShareCost(SignedProposal signed) {
    return 1 + signed.proposal().byteCount() / Tuning.VALUE_BYTES_PER_SHARE;
  }

  /** Returns whether a child of {@code parent} is the first block that is too late for it. */
  static boolean isNewlyLate(SignedProposal signed, LedgerState parent, long timestampMs) {
    long deadlineMs = signed.proposal().deadlineMs();
    return deadlineMs < timestampMs && parent.checkProposal(signed, deadlineMs).isEmpty();
  }

  void clear() {
    queuesByMember.clear();
    verificationTurns.clear();
    blockTurns.clear();
    Arrays.fill(receivedByteCounts, 0);
    Arrays.fill(lateDeadlinesMs, 0);
    receivedByteCount = 0;
    verifiedByteCount = 0;
    generation++;
  }

  /**
   * The next leader waits for the current one's last block, which opens most of what both were
   * sent.
   */
  public void verifyNextChunk() {
    if (pendingChunkCount == MAX_PENDING_CHUNK_COUNT
        || verificationTurns.isEmpty()
        || verifiedByteCount >= Limits.MAX_BODY_BYTES
        || !LeaderTargets.isNextBlockOwn(context, tree)) {
      return;
    }
    Map<Integer, List<SignedProposal>> chunk = removeChunk(tree.getTipState());
    if (chunk.isEmpty()) {
      return;
    }
    int chunkGeneration = generation;
    pendingChunkCount++;
    context.offload(
        () -> findInvalidSenders(chunk),
        invalidSenders -> {
          pendingChunkCount--;
          invalidSenders.forEach(
              senderIndex -> context.ignoreNode(senderIndex, "invalid signature on a proposal"));
          if (chunkGeneration == generation) {
            chunk.forEach(
                (senderIndex, proposals) ->
                    proposals.forEach(
                        signed -> onVerified(signed, !invalidSenders.contains(senderIndex))));
          }
          verifyNextChunk();
          onWork.run();
        });
  }

  private Map<Integer, List<SignedProposal>> removeChunk(LedgerState tip) {
    Map<Integer, List<SignedProposal>> chunk = new LinkedHashMap<>();
    for (int count = 0; count < VERIFICATION_CHUNK_SIZE && !verificationTurns.isEmpty(); ) {
      MemberQueue queue = verificationTurns.removeFirst();
      if (queue.needsVerification()) {
        MemberQueue.Received received = queue.removeReceived();
        SignedProposal signed = received.proposal();
        addReceivedBytes(received.senderIndex(), -estimateByteCount(signed));
        if (!queue.isVerified(signed)
            && !context.isIgnored(received.senderIndex())
            && signed.proposal().deadlineMs() >= tip.timestampMs()
            && !tip.containsProposal(signed)) {
          queue.onVerificationStarted();
          chunk.computeIfAbsent(received.senderIndex(), _ -> new ArrayList<>()).add(signed);
          count++;
        }
        verificationTurns.add(queue);
      }
    }
    return chunk;
  }

  private void onVerified(SignedProposal signed, boolean isValid) {
    MemberQueue queue = requireNonNull(queuesByMember.get(signed.proposal().memberId()));
    boolean isNew = isValid && !queue.isVerified(signed);
    queue.onVerificationEnded(signed, isValid);
    if (isNew) {
      verifiedByteCount += estimateByteCount(signed);
      blockTurns.add(queue);
    } else {
      verificationTurns.add(queue);
    }
  }

  /** This node verified its own submissions when it accepted them. */
  private Set<Integer> findInvalidSenders(Map<Integer, List<SignedProposal>> chunk) {
    Map<Integer, List<SignedProposal>> foreign =
        Maps.filterKeys(chunk, senderIndex -> senderIndex != context.selfIndex);
    // One long list costs far less per signature than one for each sender.
    return verifyAll(foreign.values().stream().flatMap(List::stream).toList())
        ? Set.of()
        : new LinkedHashSet<>(
            Maps.filterValues(foreign, proposals -> foreign.size() == 1 || !verifyAll(proposals))
                .keySet());
  }

  private boolean verifyAll(List<SignedProposal> proposals) {
    return SignedProposal.verifyAll(
        context.replica.scheme(), context.epoch.genesis().ledgerId(), proposals);
  }

  private void addReceivedBytes(int senderIndex, long byteCount) {
    receivedByteCounts[senderIndex] += byteCount;
    receivedByteCount += byteCount;
  }

  /** Approximates the memory that a proposal holds. */
  static int estimateByteCount(SignedProposal signed) {
    return PROPOSAL_OVERHEAD_BYTES + signed.proposal().byteCount();
  }
}
