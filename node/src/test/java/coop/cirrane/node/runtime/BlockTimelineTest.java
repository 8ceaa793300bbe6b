package coop.cirrane.node.runtime;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import coop.cirrane.consensus.host.BlockStage;
import coop.cirrane.core.block.BlockHeader;
import coop.cirrane.ledger.ExecutedBlock;
import coop.cirrane.node.storage.SampleLedger;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class BlockTimelineTest {
  private final List<String> lines = new ArrayList<>();
  private long nowMs;
  private final BlockTimeline timeline =
      new BlockTimeline(() -> Instant.ofEpochMilli(nowMs), lines::add);

  @Test
  void reportsStagesRelativeToTheTimestampOnce() {
    ExecutedBlock block = SampleLedger.createModelled().chain().commitAnyBlock(_ -> {});
    BlockHeader header = block.block().header();
    nowMs = header.timestampMs() + 20;
    timeline.onBlockReceived(header);
    nowMs += 5;
    timeline.onBlockReceived(header);
    timeline.onBlockStage(header.view(), BlockStage.EXECUTED);
    timeline.onBlockStage(header.view() + 1, BlockStage.STORED);
    nowMs += 100;
    timeline.onCommitted(block, Optional.empty());
    timeline.onCommitted(block, Optional.empty());

    assertEquals(2, lines.size());
    assertTrue(lines.getFirst().startsWith("block height=" + header.height() + " "));
    assertTrue(
        lines.getFirst().endsWith(" received=20 executed=25 committed=125"), lines.getFirst());
    assertFalse(lines.getLast().contains("received"), lines.getLast());
  }
}
