package coop.cirrane.testbed.votes;

import static com.google.common.base.Preconditions.checkArgument;

import coop.cirrane.core.codec.Digest;
import java.util.List;

/**
 * When one webhook server first gave each node its answer, for a sample of the proposals.
 *
 * @param nodeIds the nodes that the server answers, in the order of each row's offsets
 */
public record AnswerLog(int formatVersion, Digest ledgerId, List<String> nodeIds, List<Row> rows) {
  public static final int FORMAT_VERSION = 1;
  public static final int NO_ANSWER = -1;

  /** A network of up to twice this many nodes has all of its proposals in the sample. */
  private static final int ANSWERS_PER_PROPOSAL = 20;

  /**
   * The answers to one proposal.
   *
   * @param firstMs milliseconds since the Unix epoch
   * @param offsetsMs for each node, the time since {@code firstMs}, or {@link #NO_ANSWER}
   */
  @SuppressWarnings("ArrayRecordComponent")
  public record Row(long proposalIdPrefix, long firstMs, int[] offsetsMs) {}

  public AnswerLog {
    checkArgument(
        formatVersion == FORMAT_VERSION,
        "format_version of an answer log must be %s, got %s",
        FORMAT_VERSION,
        formatVersion);
    checkArgument(
        ledgerId != null && nodeIds != null && rows != null,
        "an answer log needs ledger_id, node_ids and rows");
    checkArgument(
        rows.stream()
            .allMatch(
                row ->
                    row != null && row.offsetsMs != null && row.offsetsMs.length == nodeIds.size()),
        "each row of an answer log needs %s offsets_ms",
        nodeIds.size());
  }

  /** Returns whether the logs of a network of {@code nodeCount} nodes hold the proposal. */
  public static boolean isSampled(long proposalIdPrefix, int nodeCount) {
    // These bits determine neither the proposal's kind nor its ballots.
    return (proposalIdPrefix >>> 8 & 0xff_ffff) % Math.max(1, nodeCount / ANSWERS_PER_PROPOSAL)
        == 0;
  }
}
