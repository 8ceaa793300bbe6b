package coop.cirrane.testbed.replay;

import coop.cirrane.consensus.protocol.BlockOutline;
import coop.cirrane.consensus.protocol.BlockPart;
import coop.cirrane.consensus.protocol.BodySegment;
import coop.cirrane.consensus.protocol.PartId;
import coop.cirrane.core.block.Block;
import coop.cirrane.core.codec.ByteReader;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** Assembles the real leader's blocks of one epoch from what any emulated node receives. */
final class BlockAssembler {
  private final NavigableMap<Long, Map<Integer, BlockPart>> partsByView = new TreeMap<>();
  private final NavigableMap<Long, Block> blocksByView = new TreeMap<>();

  void addBlock(Block block) {
    blocksByView.putIfAbsent(block.view(), block);
  }

  void addPart(BlockPart part) {
    Map<Integer, BlockPart> parts =
        partsByView.computeIfAbsent(part.id().view(), _ -> new HashMap<>());
    if (parts.putIfAbsent(part.id().index(), part) != null
        || !parts.containsKey(PartId.OUTLINE_INDEX)) {
      return;
    }
    BlockOutline outline =
        ByteReader.decode(parts.get(PartId.OUTLINE_INDEX).payload(), BlockOutline::read);
    if (outline.partIds().stream().allMatch(id -> parts.containsKey(id.index()))) {
      List<BodySegment> segments =
          outline.partIds().stream()
              .map(id -> ByteReader.decode(parts.get(id.index()).payload(), BodySegment::read))
              .toList();
      addBlock(outline.assemble(segments).orElseThrow().block());
    }
  }

  /** Returns null if the block is incomplete. Discards what precedes {@code view}. */
  Block findBlock(long view) {
    partsByView.headMap(view).clear();
    blocksByView.headMap(view).clear();
    return blocksByView.get(view);
  }
}
