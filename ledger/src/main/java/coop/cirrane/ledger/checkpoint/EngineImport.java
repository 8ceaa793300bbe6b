package coop.cirrane.ledger.checkpoint;

import static java.util.Objects.requireNonNull;

import coop.cirrane.core.block.Block;
import coop.cirrane.core.block.BlockHeader;
import coop.cirrane.core.block.HeaderExtension;
import coop.cirrane.core.codec.ByteReader;
import coop.cirrane.core.codec.DecodingException;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.merkle.MerkleProofs;
import coop.cirrane.core.receipt.VerificationException;
import coop.cirrane.ledger.LedgerStore;
import coop.cirrane.ledger.engine.HeaderLogStore;
import coop.cirrane.ledger.engine.LedgerEngine;
import coop.cirrane.ledger.page.StoredPages;
import coop.cirrane.ledger.table.EngineKeys;
import coop.cirrane.ledger.table.MerkleNode;
import coop.cirrane.ledger.table.StateChange;
import coop.cirrane.ledger.table.StateKeys;
import coop.cirrane.ledger.table.StateTable;
import coop.cirrane.ledger.values.ChunkRequest;
import coop.cirrane.ledger.values.MapChunk;
import coop.cirrane.ledger.values.MapImport;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;

/**
 * Fetches and verifies what a state of rules version 4 needs besides its hashed rows: the map of
 * values, the blocks of its open and its hot pages, and the header log's proof of each page. A
 * decided page needs no block, so the size of a checkpoint does not follow the deadlines' length.
 */
final class EngineImport {
  private static final int WINDOW_PAGE_COUNT = 4_096;

  private final LedgerStore store;
  private final StateTable staging;
  private final CheckpointSource source;
  private final BlockHeader tipHeader;
  private final HeaderExtension extension;
  private final StoredPages pages;

  /** The heights of the staged blocks that this import has verified. */
  private final Set<Long> verifiedHeights = new HashSet<>();

  /** The hash that the next older replayed block must have. */
  private Digest expectedHash;

  EngineImport(
      LedgerStore store, StateTable staging, CheckpointSource source, BlockHeader tipHeader) {
    this.store = store;
    this.staging = staging;
    this.source = source;
    this.tipHeader = tipHeader;
    extension = tipHeader.extension().orElseThrow();
    pages = new StoredPages(staging, tipHeader);
    expectedHash = tipHeader.computeHash();
  }

  /** Requires the verified hashed rows. */
  void fetchAll() throws CheckpointException {
    long firstReplayedHeight = pages.findFirstReplayedHeight().orElse(tipHeader.height() + 1);
    fetchReplayedBlocks(firstReplayedHeight);
    for (List<StoredPages.Opening> window = pages.listOpenings(0, WINDOW_PAGE_COUNT);
        !window.isEmpty();
        window = pages.listOpenings(window.getLast().lastNumber() + 1, WINDOW_PAGE_COUNT)) {
      fetchOpeningBlocks(window, firstReplayedHeight);
      fetchPaths(window);
    }
    deleteUnverifiedBlocks();
    fetchMap();
    store.writeState(LedgerEngine.listCheckpointChanges(staging, tipHeader));
  }

  /** Each block gives the hash of the next older one, so a staged block splits the requests. */
  private void fetchReplayedBlocks(long firstHeight) throws CheckpointException {
    long height = tipHeader.height();
    while (height >= firstHeight) {
      Optional<Block> staged = findStagedBlock(height, expectedHash);
      if (staged.isPresent()) {
        expectedHash = staged.get().header().parentHash();
        height--;
        continue;
      }
      List<RowRequest> requests = new ArrayList<>();
      do {
        requests.add(new RowRequest(StateKeys.forImportedBlock(height--), Digest.ZERO));
      } while (height >= firstHeight
          && staging.getState(StateKeys.forImportedBlock(height)) == null);
      source.fetchRows(
          requests,
          true,
          (request, row) -> {
            Optional<Block> block = stageBlock(request, row, expectedHash);
            block.ifPresent(fetched -> expectedHash = fetched.header().parentHash());
            return block.isPresent();
          });
    }
  }

  private void fetchOpeningBlocks(List<StoredPages.Opening> window, long endHeight)
      throws CheckpointException {
    Map<Long, Digest> hashesByHeight = new TreeMap<>();
    for (StoredPages.Opening opening : window) {
      if (opening.header().height() < endHeight
          && pages.hasOpenProposals(opening)
          && findStagedBlock(opening.header().height(), opening.header().computeHash()).isEmpty()) {
        hashesByHeight.put(opening.header().height(), opening.header().computeHash());
      }
    }
    source.fetchRows(
        hashesByHeight.keySet().stream()
            .map(height -> new RowRequest(StateKeys.forImportedBlock(height), Digest.ZERO))
            .toList(),
        false,
        (request, row) ->
            stageBlock(
                    request,
                    row,
                    requireNonNull(hashesByHeight.get(StateKeys.readHeight(request.key()))))
                .isPresent());
  }

  /** Returns the block with {@code hash}, if an interrupted import has staged it. */
  private Optional<Block> findStagedBlock(long height, Digest hash) {
    return Optional.ofNullable(staging.getState(StateKeys.forImportedBlock(height)))
        .flatMap(row -> verifyBlock(row, hash));
  }

  private Optional<Block> stageBlock(RowRequest request, byte[] row, Digest hash) {
    Optional<Block> block = verifyBlock(row, hash);
    block.ifPresent(_ -> store.writeState(List.of(staging.createPut(request.key(), row))));
    return block;
  }

  private Optional<Block> verifyBlock(byte[] row, Digest hash) {
    Optional<Block> block;
    try {
      block =
          Optional.of(ByteReader.decode(row, Block::read)).filter(read -> read.hash().equals(hash));
    } catch (DecodingException e) {
      return Optional.empty();
    }
    block.ifPresent(verified -> verifiedHeights.add(verified.header().height()));
    return block;
  }

  private void deleteUnverifiedBlocks() {
    List<StateChange> deletions = new ArrayList<>();
    staging.scanState(
        StateKeys.forImportedBlock(0),
        StateKeys.forImportedBlock(Long.MAX_VALUE),
        (key, _) -> {
          if (!verifiedHeights.contains(StateKeys.readHeight(key))) {
            deletions.add(staging.createDelete(key));
          }
          return true;
        });
    store.writeState(deletions);
  }

  /** The tip's own leaf is not in its log yet, and needs only the frontier. */
  private void fetchPaths(List<StoredPages.Opening> window) throws CheckpointException {
    Map<Long, Digest> leavesByIndex = new TreeMap<>();
    for (StoredPages.Opening opening : window) {
      if (opening.logIndex() < extension.headerCount()) {
        leavesByIndex.put(opening.logIndex(), opening.toLogLeaf().computeHash());
      }
    }
    if (leavesByIndex.isEmpty()) {
      return;
    }
    Set<MerkleNode> nodes = new LinkedHashSet<>();
    source.fetchRows(
        leavesByIndex.keySet().stream().map(ComputedRows::requestPath).toList(),
        true,
        (request, row) -> {
          long index = EngineKeys.readNumber(request.key(), 0);
          List<Digest> path;
          try {
            path = ComputedRows.decodePath(row);
          } catch (DecodingException e) {
            return false;
          }
          boolean isValid =
              MerkleProofs.verifyInclusion(
                  requireNonNull(leavesByIndex.get(index)),
                  index,
                  extension.headerCount(),
                  path,
                  extension.headerRoot());
          if (isValid) {
            nodes.addAll(HeaderLogStore.listPathNodes(index, extension.headerCount(), path));
          }
          return isValid;
        });
    store.writeState(nodes.stream().map(HeaderLogStore::createPut).toList());
  }

  private void fetchMap() throws CheckpointException {
    MapImport map = new MapImport(staging, extension.valueRoot(), ChunkRequest.MAX_BYTE_COUNT);
    while (!map.isComplete()) {
      source.fetchRows(
          List.of(ComputedRows.requestChunk(map.getRequest())),
          true,
          (_, row) -> {
            try {
              store.writeState(map.addChunk(ByteReader.decode(row, MapChunk::read)));
              return true;
            } catch (DecodingException | VerificationException e) {
              return false;
            }
          });
    }
  }
}
