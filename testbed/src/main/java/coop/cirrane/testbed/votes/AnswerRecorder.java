package coop.cirrane.testbed.votes;

import coop.cirrane.core.epoch.Genesis;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** Builds an {@link AnswerLog}. Thread-safe. */
final class AnswerRecorder {
  /** Bounds the memory, and keeps a log below the size limit of a JSON document. */
  private static final int MAX_ANSWER_COUNT = 30_000_000;

  private static final int MAX_ROW_COUNT = 2_000_000;

  private final Genesis genesis;
  private final List<String> nodeIds;
  private final int maxRowCount;
  private final Map<Long, AnswerLog.Row> rows = new ConcurrentHashMap<>();

  AnswerRecorder(Genesis genesis, List<String> nodeIds) {
    this.genesis = genesis;
    this.nodeIds = nodeIds;
    maxRowCount = Math.min(MAX_ROW_COUNT, MAX_ANSWER_COUNT / nodeIds.size());
  }

  void recordAnswer(long proposalIdPrefix, int nodeIndex, long timeMs) {
    if (!AnswerLog.isSampled(proposalIdPrefix, genesis.snapshot().nodeCount())) {
      return;
    }
    AnswerLog.Row row =
        rows.size() < maxRowCount
            ? rows.computeIfAbsent(proposalIdPrefix, _ -> createRow(proposalIdPrefix, timeMs))
            : rows.get(proposalIdPrefix);
    if (row != null && row.offsetsMs()[nodeIndex] == AnswerLog.NO_ANSWER) {
      row.offsetsMs()[nodeIndex] = Math.clamp(timeMs - row.firstMs(), 0, Integer.MAX_VALUE);
    }
  }

  private AnswerLog.Row createRow(long proposalIdPrefix, long timeMs) {
    int[] offsetsMs = new int[nodeIds.size()];
    Arrays.fill(offsetsMs, AnswerLog.NO_ANSWER);
    return new AnswerLog.Row(proposalIdPrefix, timeMs, offsetsMs);
  }

  AnswerLog createLog() {
    return new AnswerLog(
        AnswerLog.FORMAT_VERSION, genesis.ledgerId(), nodeIds, List.copyOf(rows.values()));
  }
}
