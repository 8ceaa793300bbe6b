package coop.cirrane.simulation.byzantine;

import static java.util.Objects.requireNonNull;

import coop.cirrane.consensus.ReplicaStatus;
import coop.cirrane.consensus.protocol.Message;
import coop.cirrane.consensus.protocol.Message.BlockProposal;
import coop.cirrane.core.Limits;
import coop.cirrane.core.block.Block;
import coop.cirrane.core.block.BlockBody;
import coop.cirrane.core.block.BlockHeader;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.codec.Domain;
import coop.cirrane.core.vote.EpochView;
import coop.cirrane.core.vote.Views;
import coop.cirrane.simulation.cluster.Behavior;
import coop.cirrane.simulation.cluster.NodeProcess;
import java.lang.reflect.Constructor;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Proposes blocks of the greatest size that descend from a long chain of such blocks, which it
 * serves on request. No node can execute any of them.
 */
public final class LargeAncestorLeader implements Behavior {
  private static final int ANCESTOR_COUNT = 96;
  private static final long POLL_INTERVAL_MS = 60;

  /** All blocks share one body, so that the sender needs no memory and hashes it once. */
  private static final byte[] BODY = new byte[Limits.MAX_BODY_BYTES];

  private static final Digest BODY_HASH = Domain.BODY.hash(Digest.hash(BODY));

  private final Map<Digest, BlockProposal> blocks = new HashMap<>();
  private long dueMs;
  private EpochView lastView = new EpochView(0, Views.BASE_VIEW);

  @Override
  public void onStart(NodeProcess process) {
    Adversary adversary = new Adversary(process);
    adversary.repeat(POLL_INTERVAL_MS, () -> proposeChain(adversary));
  }

  private void proposeChain(Adversary adversary) {
    ReplicaStatus status = adversary.getStatus();
    EpochView currentView = new EpochView(status.epoch(), status.view());
    long nowMs = adversary.process().getWallTimeMs();
    if (!currentView.equals(lastView)) {
      lastView = currentView;
      // Fetching takes a round trip per block, so a view that lasts is worth a chain.
      dueMs = nowMs + (Views.isWindowStart(status.view()) ? 0 : adversary.drawInt(800) + 200);
    }
    if (!adversary.isLeader() || nowMs < dueMs) {
      return;
    }
    dueMs = Long.MAX_VALUE;
    // The ancestors claim views of far windows, or start at the current view.
    long view = adversary.drawInt(4) == 0 ? status.view() : 1L << (20 + adversary.drawInt(20));
    Digest parentHash = adversary.drawDigest();
    // The first block of a window may name any earlier view as that of its parent.
    boolean claimsNearParents = adversary.drawBoolean();
    boolean pushesAncestors = adversary.drawInt(4) == 0;
    for (int count = 0; count < ANCESTOR_COUNT; count++) {
      view =
          adversary.findOwnView(
              claimsNearParents ? Views.getFirstView(Views.getWindow(view) + 1) : view + 1);
      BlockProposal ancestor =
          signLargeBlock(adversary, view, claimsNearParents ? status.view() : view - 1, parentHash);
      parentHash = ancestor.block().block().hash();
      if (pushesAncestors) {
        adversary.sendToSubset(ancestor);
      }
    }
    long tipView = adversary.findOwnView(status.view() + 1 + adversary.drawInt(10));
    adversary
        .process()
        .transmit(
            adversary.getPeerIds(), signLargeBlock(adversary, tipView, tipView - 1, parentHash));
  }

  private BlockProposal signLargeBlock(
      Adversary adversary, long view, long parentView, Digest parentHash) {
    try {
      Constructor<Block> constructor =
          Block.class.getDeclaredConstructor(BlockHeader.class, byte[].class, BlockBody.class);
      constructor.setAccessible(true);
      Block block =
          constructor.newInstance(
              adversary.createHeader(view, parentView, parentHash, BODY_HASH), BODY, null);
      return blocks.computeIfAbsent(block.hash(), _ -> adversary.signBlock(block, List.of()));
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("cannot create a Block that shares its body", e);
    }
  }

  @Override
  public void receive(NodeProcess process, String peerId, Message message) {
    if (message instanceof Message.BlockRequest request
        && blocks.containsKey(request.blockHash())) {
      process.transmit(List.of(peerId), requireNonNull(blocks.get(request.blockHash())));
    } else {
      process.deliver(peerId, message);
    }
  }
}
