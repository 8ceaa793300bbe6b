package coop.cirrane.node.storage;

import coop.cirrane.consensus.protocol.Message;
import coop.cirrane.core.block.Head;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.ledger.archive.ArchivedBlock;
import coop.cirrane.ledger.archive.HistoryUnavailableException;
import coop.cirrane.ledger.archive.LedgerArchive;
import coop.cirrane.node.storage.StorageMessage.BlockPartRequest;
import coop.cirrane.node.storage.StorageMessage.BlockPartResponse;
import coop.cirrane.node.storage.StorageMessage.BlocksRequest;
import coop.cirrane.node.storage.StorageMessage.BlocksResponse;
import coop.cirrane.node.storage.StorageMessage.HoldingRequest;
import coop.cirrane.node.storage.StorageMessage.HoldingResponse;
import coop.cirrane.node.storage.StorageMessage.ProvedBlock;
import coop.cirrane.node.storage.StorageMessage.ReceiptRequest;
import coop.cirrane.node.storage.StorageMessage.ReceiptResponse;
import coop.cirrane.node.storage.StorageMessage.UnprovedBlockRequest;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TreeSet;

/** Answers the storage requests of peers. What it cannot serve is left out of the response. */
record HistoryServer(LedgerStorage storage, boolean hasRetention, VerifiedRanges verifiedRanges) {
  private static final int MAX_RESPONSE_BYTES = 1 << 20;

  /** The rest of the frame is for the message's header. */
  private static final int MAX_FRAME_BLOCK_BYTES = Message.MAX_BYTE_COUNT - 64;

  HistoryServer(LedgerStorage storage, boolean hasRetention) {
    this(storage, hasRetention, new VerifiedRanges(storage.getStore().getBlocks()));
  }

  StorageMessage.Body createResponse(StorageMessage.Request request) {
    return switch (request) {
      case BlocksRequest(long lastHeight, int count) -> readBlocks(lastHeight, count);
      case BlockPartRequest(long height, int partIndex) ->
          createPart(
              findBlock(new EntryReader(storage.getStore()), height)
                  .map(ProvedBlock::encode)
                  .orElse(new byte[0]),
              partIndex);
      case UnprovedBlockRequest(long height, int partIndex) ->
          createPart(
              storage
                  .getStore()
                  .findArchivedBlock(height)
                  .or(() -> storage.getStore().findOrphanedBlock(height))
                  .map(ArchivedBlock::encode)
                  .orElse(new byte[0]),
              partIndex);
      case HoldingRequest(long fromHeight) -> new HoldingResponse(getArchivedHeight(fromHeight));
      case ReceiptRequest(Digest proposalId, long knownEpoch) ->
          new ReceiptResponse(encodeReceipt(proposalId, knownEpoch));
    };
  }

  private long getArchivedHeight(long fromHeight) {
    // A node whose archive fails may have lost blocks below fromHeight.
    if (hasRetention
        || storage
            .getArchive()
            .findTierStatus()
            .filter(status -> status.segmentCount() > 0 && status.fault() != null)
            .isPresent()) {
      return 0;
    }
    long heldHeight =
        storage.getStore().getBlocks().getDamagedHeights().stream()
            .map(height -> height - 1)
            .reduce(storage.getStore().syncCompleteHistory(), Math::min);
    return verifiedRanges.verifyBlocks(Math.max(1, fromHeight), heldHeight);
  }

  private StorageMessage.Body readBlocks(long lastHeight, int count) {
    EntryReader reader = new EntryReader(storage.getStore());
    List<ProvedBlock> blocks = new ArrayList<>();
    long byteCount = 0;
    while (blocks.size() < count && byteCount < MAX_RESPONSE_BYTES) {
      ProvedBlock block = findBlock(reader, lastHeight - blocks.size()).orElse(null);
      if (block == null) {
        break;
      }
      byte[] encoding = block.encode();
      byteCount += encoding.length;
      if (byteCount <= MAX_FRAME_BLOCK_BYTES) {
        blocks.add(block);
      } else if (blocks.isEmpty()) {
        return createPart(encoding, 0);
      }
    }
    return new BlocksResponse(blocks);
  }

  private static Optional<ProvedBlock> findBlock(EntryReader reader, long height) {
    try {
      ArchivedBlock archived = reader.getBlock(height);
      long ledgerSize = archived.header().ledgerSize();
      return Optional.of(
          new ProvedBlock(
              archived,
              archived.entries().isEmpty()
                  ? List.of()
                  : reader.proveInclusion(ledgerSize - 1, ledgerSize)));
    } catch (HistoryUnavailableException _) {
      return Optional.empty();
    }
  }

  private static BlockPartResponse createPart(byte[] encoding, int partIndex) {
    int offset = Math.min(encoding.length, partIndex * StorageMessage.BLOCK_PART_BYTES);
    return new BlockPartResponse(
        Arrays.copyOfRange(
            encoding, offset, Math.min(encoding.length, offset + StorageMessage.BLOCK_PART_BYTES)));
  }

  private byte[] encodeReceipt(Digest proposalId, long knownEpoch) {
    LedgerArchive archive = storage.getArchive();
    try {
      OptionalLong ledgerIndex = archive.findDecisionIndex(proposalId);
      if (ledgerIndex.isEmpty()) {
        return new byte[0];
      }
      Head head = archive.selectHead(ledgerIndex.getAsLong(), knownEpoch);
      byte[] bundle =
          archive
              .openBundleStream(_ -> List.of())
              .writeBundle(
                  new TreeSet<>(List.of(ledgerIndex.getAsLong())), head, head.header().epoch());
      return bundle.length <= MAX_FRAME_BLOCK_BYTES ? bundle : new byte[0];
    } catch (HistoryUnavailableException | IllegalArgumentException _) {
      return new byte[0];
    }
  }
}
