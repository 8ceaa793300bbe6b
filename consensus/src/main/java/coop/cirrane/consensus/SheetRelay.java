package coop.cirrane.consensus;

import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.epoch.NodeSet;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.OptionalInt;
import java.util.function.Supplier;

/**
 * Returns sheets to the leader through the relays that delivered their block. A message costs the
 * leader about as much as a signature check, and a relay turns its group's messages into two or
 * three. A sheet that a relay withholds is resent directly.
 */
final class SheetRelay {
  private static final long LINGER_MS = 15;
  private static final int MAX_TRACKED_BLOCK_COUNT = 16;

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

  SheetRelay(EpochContext context, Supplier<LeaderTargets> getTargets) {
    this.context = context;
    this.getTargets = getTargets;
  }

  /** Notes that another node relayed a block to this one. */
  void onBlockReceived(Digest blockHash, int relayIndex) {
    if (context.selfIndex >= 0 && !isDirectSender(context.selfIndex)) {
      relaysByBlock.put(blockHash, relayIndex);
      limitSize(relaysByBlock);
    }
  }

  /** Returns the relay for the first sheet of a batch. Later sheets and resends get none. */
  OptionalInt takeRelay(Digest openingHash) {
    Integer relayIndex = relaysByBlock.remove(openingHash);
    return relayIndex == null ? OptionalInt.empty() : OptionalInt.of(relayIndex);
  }

  /** Notes that this node relayed a block to {@code targets}. */
  void onBlockRelayed(Digest blockHash, NodeSet targets) {
    Bundle bundle = bundlesByBlock.computeIfAbsent(blockHash, _ -> new Bundle());
    targets.stream()
        .filter(nodeIndex -> nodeIndex != context.selfIndex && !isDirectSender(nodeIndex))
        .forEach(bundle.awaitedNodes::set);
    limitSize(bundlesByBlock);
  }

  /** Returns whether the sheet is one that this node passes on. */
  boolean onSheet(int senderIndex, Message.SheetVote vote) {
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

  private static void limitSize(LinkedHashMap<Digest, ?> byBlock) {
    if (byBlock.size() > MAX_TRACKED_BLOCK_COUNT) {
      byBlock.pollFirstEntry();
    }
  }
}
