package coop.cirrane.simulation.invariant;

import static java.util.Objects.requireNonNull;

import coop.cirrane.consensus.protocol.BlockPart;
import coop.cirrane.core.block.Block;
import coop.cirrane.core.block.BlockHeader;
import coop.cirrane.core.codec.ByteReader;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.simulation.invariant.Violation.Kind;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;

/** All blocks that are committed, or for which a finalization can be assembled, form one chain. */
final class ChainInvariant {
  private final Map<Digest, BlockHeader> headers = new HashMap<>();
  private final NavigableMap<Long, Digest> finalHashes = new TreeMap<>();

  ChainInvariant(Digest ledgerId) {
    finalHashes.put(0L, ledgerId);
  }

  void addHeader(Block block) {
    headers.putIfAbsent(block.hash(), block.header());
  }

  void addCompactBlock(BlockPart part) {
    try {
      BlockHeader header = BlockHeader.read(new ByteReader(part.payload()));
      headers.putIfAbsent(header.computeHash(), header);
    } catch (IllegalArgumentException e) {
      // A faulty leader has signed bytes that name no block.
    }
  }

  BlockHeader getHeader(Digest blockHash) {
    return requireNonNull(
        headers.get(blockHash), () -> "no node stored or sent block " + blockHash);
  }

  Optional<BlockHeader> findHeader(Digest blockHash) {
    return Optional.ofNullable(headers.get(blockHash));
  }

  long getHeight() {
    return finalHashes.lastKey();
  }

  /** Adds a block and its ancestors to the chain. */
  void addFinalBlock(Digest blockHash) {
    BlockHeader header = getHeader(blockHash);
    Digest hash = header.isTail() ? header.boundaryHash() : blockHash;
    for (long height = header.height(); ; height--) {
      Digest existing = finalHashes.putIfAbsent(height, hash);
      if (existing != null) {
        Violation.check(
            existing.equals(hash),
            Kind.FORK,
            "blocks %s and %s are both final at height %d",
            existing,
            hash,
            height);
        return;
      }
      hash = getHeader(hash).parentHash();
    }
  }
}
