package coop.cirrane.consensus.ballotsigning;

import coop.cirrane.consensus.ballotsigning.BallotResult.Refusal.Reason;
import coop.cirrane.core.block.BlockHeader;
import coop.cirrane.core.block.HeaderExtension;
import coop.cirrane.core.block.HeaderLogLeaf;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.merkle.MerkleFrontier;
import coop.cirrane.core.merkle.MerkleHashes;
import coop.cirrane.core.merkle.MerkleProofs;
import coop.cirrane.core.range.Anchor;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The blocks that the signer can use as anchors: its head, recently seen ancestors of the head, and
 * a tree of descendants. A descendant needs no signature, because a record on a forged one is void.
 * Nothing here is durable, since a started signer needs a new head for its fence.
 */
final class VerifiedChain {
  /** Without a finalization, nodes open batches for 256 views. Later blocks need not be added. */
  static final int MAX_UNFINALIZED_BLOCK_COUNT = 4_096;

  /** About four minutes of blocks under load. An older anchor costs one Merkle path. */
  static final int MAX_FINAL_BLOCK_COUNT = 4_096;

  /** A block with the header log of its children, which ends with its own leaf. */
  private record LinkedBlock(ChainBlock block, Digest parentHash, MerkleFrontier log) {}

  /** Each block follows its parent. */
  private final Map<Digest, LinkedBlock> unfinalizedBlocks = new LinkedHashMap<>();

  /** The least recently used block is first. */
  private final SequencedMap<Digest, ChainBlock> finalBlocks = new LinkedHashMap<>();

  private @Nullable LinkedBlock head;
  private long headerCount;
  private Digest headerRoot = MerkleHashes.EMPTY_ROOT;

  long getHeadHeight() {
    return head == null ? 0 : head.block().height();
  }

  /**
   * Makes {@code header}, whose finalization is verified, the head. Returns the blocks that are now
   * known to be final, oldest first.
   */
  List<ChainBlock> advanceHead(BlockHeader header, List<Digest> peaks) throws RefusalException {
    HeaderExtension extension = getExtension(header);
    LinkedBlock newHead = unfinalizedBlocks.get(header.computeChainHash());
    List<ChainBlock> blocks;
    if (newHead == null) {
      MerkleFrontier log = verifyPeaks(extension, peaks);
      newHead = linkBlock(createBlock(header, header.computeChainHash()), header, log);
      blocks = List.of(newHead.block());
    } else {
      blocks = listUnfinalizedBlocks(newHead.block());
    }
    head = newHead;
    headerCount = extension.headerCount();
    headerRoot = extension.headerRoot();
    blocks.forEach(this::cacheFinalBlock);
    Set<Digest> parentHashes = new HashSet<>(Set.of(newHead.block().hash()));
    for (Iterator<LinkedBlock> links = unfinalizedBlocks.values().iterator(); links.hasNext(); ) {
      LinkedBlock link = links.next();
      if (parentHashes.contains(link.parentHash())) {
        parentHashes.add(link.block().hash());
      } else {
        links.remove();
      }
    }
    return blocks;
  }

  private static MerkleFrontier verifyPeaks(HeaderExtension extension, List<Digest> peaks)
      throws RefusalException {
    if (peaks.size() == Long.bitCount(extension.headerCount())) {
      MerkleFrontier log = new MerkleFrontier(extension.headerCount(), peaks);
      if (log.computeRoot().equals(extension.headerRoot())) {
        return log;
      }
    }
    throw new RefusalException(
        Reason.UNKNOWN_BLOCK, "the head was not added, and peaks do not produce its headerRoot");
  }

  /**
   * Adds a descendant of the head. Evidence trusts an anchor's height and header log, so a header
   * that misstates either could tie two branches into an offense.
   */
  void addHeader(BlockHeader header) throws RefusalException {
    HeaderExtension extension = getExtension(header);
    Digest hash = header.computeHash();
    if (findBlock(hash) != null) {
      return;
    }
    LinkedBlock parent =
        head != null && head.block().hash().equals(header.parentHash())
            ? head
            : unfinalizedBlocks.get(header.parentHash());
    if (parent == null) {
      throw new RefusalException(
          Reason.UNKNOWN_BLOCK,
          "parent %s is neither the head nor an added descendant",
          header.parentHash());
    }
    if (header.height() != parent.block().height() + 1
        || extension.firstProposalNumber() != parent.block().endNumber()
        || extension.headerCount() != parent.log().size()
        || !extension.headerRoot().equals(parent.log().computeRoot())) {
      throw new RefusalException(
          Reason.INVALID,
          "height, firstProposalNumber or header log of %s do not continue its parent",
          hash);
    }
    if (unfinalizedBlocks.size() == MAX_UNFINALIZED_BLOCK_COUNT) {
      throw new RefusalException(
          Reason.CAPACITY, "%s added blocks are not final", MAX_UNFINALIZED_BLOCK_COUNT);
    }
    unfinalizedBlocks.put(hash, linkBlock(createBlock(header, hash), header, parent.log()));
  }

  /** Adds an ancestor of the head. */
  ChainBlock addFinalHeader(BlockHeader header, List<Digest> path) throws RefusalException {
    HeaderExtension extension = getExtension(header);
    // The chain hash of a tail block would leave all other fields of this header unproved.
    Digest hash = header.computeHash();
    ChainBlock block = findFinalBlock(hash);
    if (block == null) {
      verifyLeaf(
          new HeaderLogLeaf(extension.firstProposalNumber(), hash), extension.headerCount(), path);
      block = createBlock(header, hash);
      cacheFinalBlock(block);
    }
    return block;
  }

  void verifyLeaf(HeaderLogLeaf leaf, long leafIndex, List<Digest> path) throws RefusalException {
    if (!MerkleProofs.verifyInclusion(
        leaf.computeHash(), leafIndex, headerCount, path, headerRoot)) {
      throw new RefusalException(
          Reason.INVALID,
          "path does not prove leaf %s in the signer's header log of %s leaves",
          leafIndex,
          headerCount);
    }
  }

  void cacheFinalBlock(ChainBlock block) {
    finalBlocks.putLast(block.hash(), block);
    if (finalBlocks.size() > MAX_FINAL_BLOCK_COUNT) {
      finalBlocks.pollFirstEntry();
    }
  }

  @Nullable ChainBlock findFinalBlock(Digest hash) {
    ChainBlock block =
        head != null && head.block().hash().equals(hash) ? head.block() : finalBlocks.get(hash);
    if (block != null) {
      cacheFinalBlock(block);
    }
    return block;
  }

  @Nullable ChainBlock findBlock(Digest hash) {
    LinkedBlock link = unfinalizedBlocks.get(hash);
    return link == null ? findFinalBlock(hash) : link.block();
  }

  /** Returns {@code block} and its ancestors, as far as they are not final, oldest first. */
  List<ChainBlock> listUnfinalizedBlocks(ChainBlock block) {
    List<ChainBlock> blocks = new ArrayList<>();
    for (LinkedBlock link = unfinalizedBlocks.get(block.hash());
        link != null;
        link = unfinalizedBlocks.get(link.parentHash())) {
      blocks.add(link.block());
    }
    return blocks.reversed();
  }

  private static LinkedBlock linkBlock(ChainBlock block, BlockHeader header, MerkleFrontier log) {
    return new LinkedBlock(block, header.parentHash(), log.append(block.hashLeaf()));
  }

  private static ChainBlock createBlock(BlockHeader header, Digest hash) {
    return new ChainBlock(
        new Anchor(header.height(), hash),
        header.extension().orElseThrow().firstProposalNumber(),
        header.batchSize());
  }

  private static HeaderExtension getExtension(BlockHeader header) throws RefusalException {
    return header
        .extension()
        .orElseThrow(
            () ->
                new RefusalException(
                    Reason.INVALID,
                    "the header at height %s precedes rules version 4",
                    header.height()));
  }
}
