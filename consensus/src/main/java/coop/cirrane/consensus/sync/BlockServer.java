package coop.cirrane.consensus.sync;

import coop.cirrane.consensus.host.ReplicaContext;
import coop.cirrane.consensus.protocol.Message;
import coop.cirrane.consensus.safety.BlockTree;
import coop.cirrane.consensus.safety.PendingBlock;
import coop.cirrane.core.block.Block;
import coop.cirrane.core.block.SignedBlock;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.vote.Views;
import coop.cirrane.ledger.LedgerState;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/** Serves blocks to peers that lack them, within a byte budget. */
public final class BlockServer {
  private static final int SEGMENT_BYTE_COUNT = 1 << 20;
  private static final int MAX_CONCURRENT_READ_COUNT = 2;
  private static final long MAX_RECENT_BYTES = 4 << 20;
  private static final int MAX_RECENT_COUNT = 2 * Views.WINDOW_LENGTH;
  private static final long BLOCK_OVERHEAD_BYTES = 512;

  private final ReplicaContext replica;
  private final ByteBudget budget;
  private final Set<String> readingPeerIds = new HashSet<>();

  /** The last committed blocks. The store lacks their leader signatures. */
  private final LinkedHashMap<Digest, SignedBlock> recentBlocks = new LinkedHashMap<>();

  private long recentByteCount;

  public BlockServer(ReplicaContext replica) {
    this.replica = replica;
    budget = new ByteBudget(replica);
  }

  public void addCommitted(SignedBlock signed) {
    recentBlocks.put(
        signed.block().hash(),
        new SignedBlock(signed.block().withoutDecodedBody(), signed.signature()));
    recentByteCount += signed.block().getBodyByteCount();
    while (recentBlocks.size() > MAX_RECENT_COUNT
        || (recentByteCount > MAX_RECENT_BYTES && recentBlocks.size() > 1)) {
      recentByteCount -= recentBlocks.pollFirstEntry().getValue().block().getBodyByteCount();
    }
  }

  public void serveBlock(String peerId, Digest blockHash, BlockTree tree) {
    PendingBlock pending = tree.find(blockHash);
    SignedBlock signed = pending != null ? pending.signed : recentBlocks.get(blockHash);
    if (signed != null && budget.isAvailable(peerId)) {
      budget.charge(peerId, countBytes(signed.block()));
      replica.send(
          peerId, new Message.BlockProposal(signed.block().header().epoch(), signed, List.of()));
    }
  }

  public void serveChain(String peerId, long fromHeight) {
    LedgerState state = replica.getFinalizedState();
    long epochNumber = state.epoch().number();
    if (fromHeight < 1
        || fromHeight > state.height()
        || readingPeerIds.size() >= MAX_CONCURRENT_READ_COUNT
        || !budget.isAvailable(peerId)
        || !readingPeerIds.add(peerId)) {
      replica.send(peerId, new Message.ChainResponse(epochNumber, Optional.empty()));
      return;
    }
    replica
        .host()
        .offload(
            () -> replica.ledger().readChain(fromHeight, SEGMENT_BYTE_COUNT),
            segment -> {
              readingPeerIds.remove(peerId);
              segment.ifPresent(
                  found ->
                      budget.charge(
                          peerId,
                          found.blocks().stream().mapToLong(BlockServer::countBytes).sum()));
              replica.send(peerId, new Message.ChainResponse(epochNumber, segment));
            });
  }

  private static long countBytes(Block block) {
    return BLOCK_OVERHEAD_BYTES + block.getBodyByteCount();
  }
}
