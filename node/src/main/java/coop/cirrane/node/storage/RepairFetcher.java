package coop.cirrane.node.storage;

import com.google.common.collect.Iterables;
import com.google.common.primitives.Bytes;
import coop.cirrane.core.block.BlockHeader;
import coop.cirrane.core.block.EpochTransition;
import coop.cirrane.core.block.Head;
import coop.cirrane.core.codec.ByteReader;
import coop.cirrane.core.codec.DecodingException;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.merkle.MerkleProofs;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.crypto.SignatureScheme;
import coop.cirrane.ledger.archive.ArchivedBlock;
import coop.cirrane.node.rpc.PeerOrder;
import coop.cirrane.node.storage.StorageMessage.BlockPartRequest;
import coop.cirrane.node.storage.StorageMessage.BlockPartResponse;
import coop.cirrane.node.storage.StorageMessage.BlocksRequest;
import coop.cirrane.node.storage.StorageMessage.BlocksResponse;
import coop.cirrane.node.storage.StorageMessage.ProvedBlock;
import coop.cirrane.node.storage.StorageMessage.UnprovedBlockRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.IntFunction;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Fetches replacements for damaged blocks from untrusted peers, and authenticates them. */
record RepairFetcher(
    LedgerStorage storage, SignatureScheme scheme, StoragePeers peers, String ownNodeId) {
  private static final Logger LOG = LoggerFactory.getLogger(RepairFetcher.class);
  private static final int MAX_PEER_COUNT = 16;

  /**
   * Returns up to {@code count} blocks from {@code lastHeight} down, or none if no peer delivers.
   *
   * @param child the block after {@code lastHeight}, if it is known
   */
  List<ArchivedBlock> fetchBlocks(long lastHeight, int count, Optional<ArchivedBlock> child) {
    BlocksRequest request =
        new BlocksRequest(lastHeight, Math.min(count, StorageMessage.MAX_BLOCK_COUNT));
    for (String peerId : drawPeerIds()) {
      List<ArchivedBlock> blocks = new ArrayList<>();
      for (ProvedBlock proved : requestBlocks(peerId, request)) {
        if (blocks.size() == count
            || proved.archived().height() != lastHeight - blocks.size()
            || !isAuthentic(proved, blocks.isEmpty() ? child : Optional.of(blocks.getLast()))) {
          LOG.warn(
              "Peer {} served a block at height {} that cannot be authenticated",
              peerId,
              lastHeight - blocks.size());
          break;
        }
        blocks.add(proved.archived());
      }
      if (!blocks.isEmpty() || Thread.currentThread().isInterrupted()) {
        return blocks;
      }
    }
    return List.of();
  }

  /**
   * Returns the block before {@code child}, which need not be indexed on any node. It has no
   * entries, and a head only if it closes an epoch.
   */
  Optional<ArchivedBlock> fetchParent(ArchivedBlock child) {
    IntFunction<StorageMessage.Request> createRequest =
        partIndex -> new UnprovedBlockRequest(child.height() - 1, partIndex);
    for (String peerId : drawPeerIds()) {
      Optional<ArchivedBlock> parent =
          collectParts(
                  peerId,
                  sendRequest(peerId, createRequest.apply(0)),
                  createRequest,
                  ArchivedBlock::read)
              .map(
                  archived ->
                      new ArchivedBlock(
                          archived.block(),
                          archived.head().filter(_ -> archived.header().closesEpoch()),
                          List.of(),
                          List.of(),
                          List.of()))
              .filter(archived -> isOnChain(archived, Optional.of(child)));
      if (parent.isPresent() || Thread.currentThread().isInterrupted()) {
        return parent;
      }
    }
    return Optional.empty();
  }

  private Iterable<String> drawPeerIds() {
    return Iterables.limit(
        PeerOrder.drawPeerIds(storage.getLatestEpoch().snapshot(), ownNodeId), MAX_PEER_COUNT);
  }

  private Optional<StorageMessage.Body> sendRequest(String peerId, StorageMessage.Request request) {
    return peers.sendRequest(peerId, request, StorageMessage.Body.class).get();
  }

  /** Returns one peer's unauthenticated blocks. */
  private List<ProvedBlock> requestBlocks(String peerId, BlocksRequest request) {
    Optional<StorageMessage.Body> response = sendRequest(peerId, request);
    if (response.orElse(null) instanceof BlocksResponse(List<ProvedBlock> blocks)) {
      return blocks;
    }
    return collectParts(
            peerId,
            response,
            partIndex -> new BlockPartRequest(request.lastHeight(), partIndex),
            ProvedBlock::read)
        .stream()
        .toList();
  }

  /** Requests the parts after {@code firstResponse}, and decodes all of them. */
  private <T> Optional<T> collectParts(
      String peerId,
      Optional<StorageMessage.Body> firstResponse,
      IntFunction<StorageMessage.Request> createRequest,
      Function<ByteReader, T> readValue) {
    List<byte[]> parts = new ArrayList<>();
    Optional<StorageMessage.Body> response = firstResponse;
    while (response.orElse(null) instanceof BlockPartResponse(byte[] bytes)) {
      parts.add(bytes);
      response =
          bytes.length < StorageMessage.BLOCK_PART_BYTES
                  || parts.size() == StorageMessage.MAX_BLOCK_PART_COUNT
              ? Optional.empty()
              : sendRequest(peerId, createRequest.apply(parts.size()));
    }
    try {
      return Optional.of(ByteReader.decode(Bytes.concat(parts.toArray(byte[][]::new)), readValue));
    } catch (DecodingException _) {
      return Optional.empty();
    }
  }

  /** Returns this node's own copy in an orphan, unless it is of another chain. */
  Optional<ArchivedBlock> findOrphanedBlock(long height, Optional<ArchivedBlock> child) {
    return storage
        .getStore()
        .findOrphanedBlock(height)
        .filter(archived -> isOnChain(archived, child));
  }

  private boolean isAuthentic(ProvedBlock proved, Optional<ArchivedBlock> child) {
    ArchivedBlock archived = proved.archived();
    return isOnChain(archived, child)
        && hasAuthenticEntries(proved)
        && hasAuthenticBatch(archived)
        && archived.hasAuthenticContradictions()
        && hasAuthenticChanges(archived);
  }

  private boolean isOnChain(ArchivedBlock archived, Optional<ArchivedBlock> child) {
    Digest hash = archived.block().hash();
    boolean isLinked =
        child
            .map(block -> block.header().parentHash().equals(hash))
            .orElseGet(() -> isProvableWithoutChild(archived));
    return isLinked
        && archived.head().map(head -> isFinalization(head, archived.header())).orElse(true);
  }

  /** Retired keys can sign a head of a closed epoch, so such a head does not prove its block. */
  private boolean isProvableWithoutChild(ArchivedBlock archived) {
    return archived.head().isPresent()
        && (archived.header().epoch() == storage.getLatestEpoch().number()
            || storage
                .getStore()
                .findLatestHead()
                .filter(head -> head.matchesBlock(archived.header()))
                .isPresent());
  }

  private boolean isFinalization(Head head, BlockHeader block) {
    return head.matchesBlock(block)
        && storage
            .getLedger()
            .findEpoch(head.header().epoch())
            .filter(epoch -> head.verify(scheme, epoch))
            .isPresent();
  }

  private boolean hasAuthenticEntries(ProvedBlock proved) {
    ArchivedBlock archived = proved.archived();
    BlockHeader header = archived.header();
    int indexedCount =
        Optional.ofNullable(
                storage.getStore().getIndex().getState(IndexKeys.forEntries(header.ledgerSize())))
            .map(EntriesRow::new)
            .filter(row -> row.getHeight() == header.height())
            .map(EntriesRow::getEntryCount)
            .orElse(0);
    // The first entries after a pruned edge have no row, and no read reaches them.
    boolean isCountValid =
        archived.entries().size() == indexedCount
            || header.ledgerSize() <= storage.getStore().getManifest().pruned().ledgerSize();
    return isCountValid
        && (archived.entries().isEmpty()
            || MerkleProofs.verifyInclusion(
                archived.entries().getLast().computeHash(),
                header.ledgerSize() - 1,
                header.ledgerSize(),
                proved.lastEntryPath(),
                header.ledgerRoot()));
  }

  private boolean hasAuthenticBatch(ArchivedBlock archived) {
    return archived.carriedProposals().size() == ArchivedBlock.getCarryOverCount(archived.block())
        && archived.buildBatchTree().computeRoot().equals(archived.header().batchRoot())
        && SignedProposal.verifyAll(
            scheme, storage.getStore().getManifest().ledgerId(), archived.carriedProposals());
  }

  private boolean hasAuthenticChanges(ArchivedBlock archived) {
    return archived
        .snapshotChanges()
        .equals(
            storage
                .getStore()
                .findTransition(archived.header().epoch())
                .filter(_ -> archived.header().closesEpoch())
                .map(EpochTransition::changes)
                .orElse(List.of()));
  }
}
