package coop.cirrane.consensus;

import static com.google.common.base.Preconditions.checkArgument;

import coop.cirrane.core.Limits;
import java.util.List;

/**
 * Settings that affect speed and liveness, never safety. Nodes may use different values.
 *
 * @param blockIntervalMs the least time between two blocks of a leader; 0 derives it from the node
 *     count
 * @param batchIntervalMs the least time between two blocks that open a batch; 0 derives it likewise
 * @param viewTimeoutMs the least time without progress before a node nullifies a window
 * @param directSendLimit the largest node count at which a leader sends blocks without relays
 * @param pipelineDepth the number of blocks that a leader may propose above its highest
 *     notarization
 * @param bootstrapPeerIds peers outside the snapshot that this node may ask for finalized blocks
 */
public record ReplicaConfig(
    int blockIntervalMs,
    int batchIntervalMs,
    int viewTimeoutMs,
    int directSendLimit,
    int pipelineDepth,
    List<String> bootstrapPeerIds) {
  public static final ReplicaConfig DEFAULT =
      new ReplicaConfig(0, 0, 400, Limits.MAX_NODE_COUNT, 4, List.of());

  public ReplicaConfig {
    checkArgument(blockIntervalMs >= 0, "block_interval_ms must be >= 0, got %s", blockIntervalMs);
    checkArgument(batchIntervalMs >= 0, "batch_interval_ms must be >= 0, got %s", batchIntervalMs);
    checkArgument(viewTimeoutMs >= 50, "view_timeout_ms must be >= 50, got %s", viewTimeoutMs);
    checkArgument(directSendLimit >= 0, "direct_send_limit must be >= 0, got %s", directSendLimit);
    checkArgument(pipelineDepth >= 1, "pipeline_depth must be >= 1, got %s", pipelineDepth);
    bootstrapPeerIds = List.copyOf(bootstrapPeerIds);
  }
}
