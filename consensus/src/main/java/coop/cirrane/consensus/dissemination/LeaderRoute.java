package coop.cirrane.consensus.dissemination;

import coop.cirrane.consensus.host.EpochContext;
import coop.cirrane.consensus.host.ReplicaContext;
import coop.cirrane.consensus.pacing.LeaderTargets;
import coop.cirrane.consensus.protocol.Message;
import coop.cirrane.core.block.Block;
import coop.cirrane.core.block.BlockBody;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.proposal.SignedProposal;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.OptionalInt;
import java.util.SequencedMap;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * Sends sheets and single proposals to the leader through the relay that delivers its blocks. A
 * message costs the leader about as much as a signature check, and a relay turns its group's
 * messages into a few. What a relay withholds is resent directly. See journal/leader-load.md.
 */
public final class LeaderRoute {
  private static final long LINGER_MS = 15;
  private static final long PROPOSAL_LINGER_MS = 20;
  private static final int MAX_TRACKED_BLOCK_COUNT = 16;

  /** A larger submission amortizes its own message. */
  private static final int MAX_RELAYED_PROPOSAL_COUNT = 2;

  private static final int MAX_BUFFERED_PROPOSAL_COUNT = 64;

  /** A node uses a relay only while blocks keep coming through it. The relay serves for longer. */
  private static final long RELAY_FRESHNESS_MS = 350;

  private static final long RELAY_SERVICE_MS = 1_000;

  /** A node with this fraction of the total weight sends directly, since decisions wait for it. */
  private static final int DIRECT_WEIGHT_DIVISOR = 200;

  /** The sheets of one relayed block. */
  private static final class Bundle {
    final BitSet awaitedNodes = new BitSet();
    final List<Message.SheetBundle.Item> items = new ArrayList<>();
  }

  private final EpochContext context;
  private final Supplier<LeaderTargets> getTargets;
  private final LinkedHashMap<Digest, Integer> relaysByBlock = new LinkedHashMap<>();
  private final LinkedHashMap<Digest, Bundle> bundlesByBlock = new LinkedHashMap<>();

  private final List<SignedProposal> bufferedProposals = new ArrayList<>();
  private int lastRelayIndex = -1;

  private long lastReceivedMs = ReplicaContext.NEVER_MS;
  private long lastRelayedMs = ReplicaContext.NEVER_MS;

  public LeaderRoute(EpochContext context, Supplier<LeaderTargets> getTargets) {
    this.context = context;
    this.getTargets = getTargets;
  }

  /** Notes that another node relayed a block to this one. */
  public void onBlockReceived(Block block, int relayIndex) {
    lastRelayIndex = relayIndex;

    lastReceivedMs = context.getNowMs();
    if (context.selfIndex >= 0 && !isDirectSender(context.selfIndex)) {
      relaysByBlock.put(block.hash(), relayIndex);
      limitSize(relaysByBlock);
    }
  }

  /** Returns the relay for the first sheet of a batch. Later sheets and resends get none. */
  public OptionalInt takeRelay(Digest openingHash) {
    Integer relayIndex = relaysByBlock.remove(openingHash);
    return relayIndex == null ? OptionalInt.empty() : OptionalInt.of(relayIndex);
  }

  /** Notes that this node relayed a block to {@code targets}. */
  void onBlockRelayed(Digest blockHash, IntStream targets) {
    lastRelayedMs = context.getNowMs();
    Bundle bundle = bundlesByBlock.computeIfAbsent(blockHash, _ -> new Bundle());
    targets.filter(nodeIndex -> !isDirectSender(nodeIndex)).forEach(bundle.awaitedNodes::set);
    limitSize(bundlesByBlock);
  }

  /** Returns whether the sheet is one that this node passes on. */
  public boolean onSheet(int senderIndex, Message.SheetVote vote) {
    Bundle bundle = bundlesByBlock.get(vote.sheet().openingHash());
    if (bundle == null || !bundle.awaitedNodes.get(senderIndex)) {
      return false;
    }
    bundle.awaitedNodes.clear(senderIndex);
    bundle.items.add(
        new Message.SheetBundle.Item(
            senderIndex, vote.sheet().choices(), vote.blsSignature(), vote.ed25519Signature()));
    Digest openingHash = vote.sheet().openingHash();
    if (bundle.awaitedNodes.isEmpty()
        || bundle.items.size() == Message.SheetBundle.MAX_ITEM_COUNT) {
      flush(openingHash, bundle);
    } else if (bundle.items.size() == 1) {
      context.runLater(LINGER_MS, () -> flush(openingHash, bundle));
    }
    return true;
  }

  /**
   * Returns the relay for a first submission of {@code proposalCount} proposals, if it should use
   * one.
   */
  public OptionalInt findProposalRelay(int proposalCount) {
    boolean isUseful =
        proposalCount <= MAX_RELAYED_PROPOSAL_COUNT
            && context.getNowMs() - lastReceivedMs <= RELAY_FRESHNESS_MS;
    return isUseful ? OptionalInt.of(lastRelayIndex) : OptionalInt.empty();
  }

  /**
   * Passes proposals on if this node is a relay. It verifies them, because the leader holds it
   * responsible for what it sends.
   */
  public void onProposals(int senderIndex, List<SignedProposal> proposals) {
    if (proposals.isEmpty()
        || proposals.size() > MAX_RELAYED_PROPOSAL_COUNT
        || context.getNowMs() - lastRelayedMs > RELAY_SERVICE_MS
        || bufferedProposals.size() >= MAX_BUFFERED_PROPOSAL_COUNT) {
      return;
    }
    if (!SignedProposal.verifyAll(
        context.replica.scheme(), context.epoch.genesis().ledgerId(), proposals)) {
      context.ignoreNode(senderIndex, "invalid signature on a proposal");
      return;
    }
    if (bufferedProposals.isEmpty()) {
      context.runLater(
          PROPOSAL_LINGER_MS,
          () -> {
            context.send(
                getTargets.get().streamLeadersAfter(-1, context.schedule),
                new Message.Submission(
                    context.getEpochNumber(), BlockBody.ofProposals(bufferedProposals)));
            bufferedProposals.clear();
          });
    }
    bufferedProposals.addAll(proposals);
  }

  private void flush(Digest openingHash, Bundle bundle) {
    if (!bundle.items.isEmpty()) {
      context.send(
          getTargets.get().streamLeadersAfter(-1, context.schedule),
          new Message.SheetBundle(
              context.getEpochNumber(), openingHash, List.copyOf(bundle.items)));
      bundle.items.clear();
    }
  }

  private boolean isDirectSender(int nodeIndex) {
    return (long) context.getWeight(nodeIndex) * DIRECT_WEIGHT_DIVISOR
        >= context.epoch.snapshot().totalWeight();
  }

  private static void limitSize(SequencedMap<Digest, ?> byBlock) {
    if (byBlock.size() > MAX_TRACKED_BLOCK_COUNT) {
      byBlock.pollFirstEntry();
    }
  }
}
