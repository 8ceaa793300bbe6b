package coop.cirrane.node.runtime;

import coop.cirrane.consensus.host.BlockStage;
import coop.cirrane.consensus.host.ReplicaListener;
import coop.cirrane.core.block.Block;
import coop.cirrane.core.block.BlockHeader;
import coop.cirrane.core.block.Head;
import coop.cirrane.core.epoch.Epoch;
import coop.cirrane.core.json.Json;
import coop.cirrane.ledger.ExecutedBlock;
import java.time.InstantSource;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * Writes one line for each committed block, with the milliseconds from the block's timestamp to
 * each stage on this node. The lines of all nodes show which ones delayed a block. For the replica
 * thread.
 */
public final class BlockTimeline implements ReplicaListener {
  /** Of more blocks that are not final, the oldest get a line without stages. */
  static final int MAX_TRACKED_COUNT = 1_024;

  private final InstantSource clock;
  private final Consumer<String> output;
  private final NavigableMap<Long, Stages> stagesByView = new TreeMap<>();

  private record Stages(BlockHeader header, StringBuilder text) {}

  public BlockTimeline(InstantSource clock, Consumer<String> output) {
    this.clock = clock;
    this.output = output;
  }

  @Override
  public void onBlockReceived(BlockHeader header) {
    if (stagesByView.putIfAbsent(header.view(), new Stages(header, new StringBuilder())) == null) {
      addStage(header.view(), "received");
    }
    if (stagesByView.size() > MAX_TRACKED_COUNT) {
      stagesByView.pollFirstEntry();
    }
  }

  @Override
  public void onBlockStage(long view, BlockStage stage) {
    addStage(view, Json.toName(stage));
  }

  private void addStage(long view, String name) {
    Stages stages = stagesByView.get(view);
    if (stages != null) {
      long delayMs = clock.millis() - stages.header().timestampMs();
      stages.text().append(' ').append(name).append('=').append(delayMs);
    }
  }

  @Override
  public void onCommitted(ExecutedBlock executed, Optional<Head> head) {
    Block block = executed.block();
    BlockHeader header = block.header();
    Stages stages = stagesByView.get(header.view());
    stagesByView.headMap(header.view(), true).clear();
    output.accept(
        "block height=%d view=%d leader=%d bytes=%d proposals=%d records=%d entries=%d time_ms=%d%s committed=%d"
            .formatted(
                header.height(),
                header.view(),
                header.leaderIndex(),
                block.getBodyByteCount(),
                header.batchSize(),
                block.listRecords().size(),
                executed.entries().size(),
                header.timestampMs(),
                stages == null ? "" : stages.text(),
                clock.millis() - header.timestampMs()));
  }

  @Override
  public void onEpochStarted(Epoch epoch) {
    stagesByView.clear();
  }
}
