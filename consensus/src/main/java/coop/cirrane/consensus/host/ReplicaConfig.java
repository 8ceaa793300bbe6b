package coop.cirrane.consensus.host;

import static com.google.common.base.Preconditions.checkArgument;

import coop.cirrane.consensus.protocol.BlockPart;
import java.util.List;

/**
 * Settings that affect speed and liveness, never safety. Nodes may use different values.
 *
 * @param blockIntervalMs the least time between two blocks of a leader; 0 derives it from the node
 *     count
 * @param batchIntervalMs the least time between two blocks that open a batch
 * @param viewTimeoutMs the least time without progress before a node nullifies a window
 * @param directSendLimit the largest node count at which a leader sends blocks without relays
 * @param pipelineDepth the unnotarized blocks that a leader proposes at the block interval. Further
 *     ones follow more slowly, up to one less than twice this number
 * @param minBallotGroupSize the fewest identical records that a leader records as one BLS
 *     aggregate. Smaller groups cost less to verify as Ed25519 signatures
 *     (journal/ballot-certificates.md)
 * @param partBytes the size of the parts in which a leader with relays sends inputs ahead of their
 *     block; 0 sends every block whole
 * @param bootstrapPeerIds peers outside the snapshot that this node may ask for finalized blocks
 */
public record ReplicaConfig(
    int blockIntervalMs,
    int batchIntervalMs,
    int viewTimeoutMs,
    int directSendLimit,
    int pipelineDepth,
    int minBallotGroupSize,
    int partBytes,
    List<String> bootstrapPeerIds) {
  public static final ReplicaConfig DEFAULT =
      new ReplicaConfig(0, 0, 400, 32, 4, 16, BlockPart.MAX_INPUT_BYTES, List.of());

  public ReplicaConfig {
    checkArgument(blockIntervalMs >= 0, "block_interval_ms must be >= 0, got %s", blockIntervalMs);
    checkArgument(batchIntervalMs >= 0, "batch_interval_ms must be >= 0, got %s", batchIntervalMs);
    checkArgument(viewTimeoutMs >= 50, "view_timeout_ms must be >= 50, got %s", viewTimeoutMs);
    checkArgument(directSendLimit >= 0, "direct_send_limit must be >= 0, got %s", directSendLimit);
    checkArgument(pipelineDepth >= 1, "pipeline_depth must be >= 1, got %s", pipelineDepth);
    checkArgument(
        minBallotGroupSize >= 1, "min_ballot_group_size must be >= 1, got %s", minBallotGroupSize);
    checkArgument(
        partBytes >= 0 && partBytes <= BlockPart.MAX_INPUT_BYTES,
        "part_bytes must be in 0..%s, got %s",
        BlockPart.MAX_INPUT_BYTES,
        partBytes);
    bootstrapPeerIds = List.copyOf(bootstrapPeerIds);
  }
}
