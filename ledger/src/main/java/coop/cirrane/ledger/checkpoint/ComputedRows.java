package coop.cirrane.ledger.checkpoint;

import coop.cirrane.core.codec.ByteReader;
import coop.cirrane.core.codec.ByteWriter;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.merkle.MerkleNodeSource;
import coop.cirrane.core.merkle.MerkleProofs;
import coop.cirrane.ledger.archive.HistoryUnavailableException;
import coop.cirrane.ledger.engine.HeaderLogStore;
import coop.cirrane.ledger.table.EngineKeys;
import coop.cirrane.ledger.table.StateReader;
import coop.cirrane.ledger.table.StateTable;
import coop.cirrane.ledger.values.ChunkRequest;
import coop.cirrane.ledger.values.ValueProver;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * What a checkpoint of rules version 4 has besides stored rows. A peer requests these like rows,
 * and only the node that holds the checkpoint open can compute them. Not thread-safe.
 */
final class ComputedRows {
  private static final int MAX_CACHED_NODE_COUNT = 1_024;

  private record NodePosition(int level, long index) {}

  private final StateTable table;
  private final HeaderLogStore headerLog;
  private final long headerCount;

  /** A peer asks for the paths of thousands of consecutive pages, which share most nodes. */
  private final Map<NodePosition, Digest> cachedNodes = new HashMap<>();

  private @Nullable ValueProver prover;

  ComputedRows(StateReader snapshot, long headerCount) {
    this.headerCount = headerCount;
    table = StateTable.openActive(snapshot);
    headerLog = new HeaderLogStore(snapshot);
  }

  static RowRequest requestChunk(ChunkRequest request) {
    return new RowRequest(EngineKeys.MAP_CHUNK.createKey(request.encode()), Digest.ZERO);
  }

  static RowRequest requestPath(long logIndex) {
    return new RowRequest(EngineKeys.HEADER_PATH.createKey(logIndex), Digest.ZERO);
  }

  static List<Digest> decodePath(byte[] row) {
    return ByteReader.decode(
        row, reader -> reader.readList(MerkleProofs.MAX_PATH_LENGTH, Digest::read));
  }

  private Digest getHeaderLogNode(int level, long index) {
    if (cachedNodes.size() == MAX_CACHED_NODE_COUNT) {
      cachedNodes.clear();
    }
    return cachedNodes.computeIfAbsent(
        new NodePosition(level, index), _ -> headerLog.getNode(level, index));
  }

  /** Returns empty for any other key, and for a request that this checkpoint cannot answer. */
  Optional<byte[]> findRow(byte[] key) {
    try {
      if (EngineKeys.MAP_CHUNK.isPrefixOf(key)) {
        ChunkRequest request =
            ByteReader.decode(Arrays.copyOfRange(key, 1, key.length), ChunkRequest::read);
        prover = prover == null ? ValueProver.load(table) : prover;
        return Optional.of(prover.exportChunk(request).encode());
      }
      if (EngineKeys.HEADER_PATH.isPrefixOf(key) && key.length == 1 + Long.BYTES) {
        MerkleNodeSource nodes = this::getHeaderLogNode;
        List<Digest> path = nodes.proveInclusion(EngineKeys.readNumber(key, 0), headerCount);
        return Optional.of(new ByteWriter().writeList(path).toBytes());
      }
      return Optional.empty();
    } catch (IllegalArgumentException | HistoryUnavailableException e) {
      return Optional.empty();
    }
  }
}
