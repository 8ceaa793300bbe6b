package coop.cirrane.consensus.dissemination;

import coop.cirrane.consensus.host.EpochContext;
import coop.cirrane.consensus.host.Tuning;
import coop.cirrane.consensus.pacing.CatchUpRules;
import coop.cirrane.consensus.protocol.BlockOutline;
import coop.cirrane.consensus.protocol.BodySegment;
import coop.cirrane.consensus.protocol.PartId;
import coop.cirrane.consensus.safety.BlockTree;
import coop.cirrane.consensus.safety.CertificateStore;
import coop.cirrane.consensus.safety.PartialExecution;
import coop.cirrane.core.block.BlockHeader;
import coop.cirrane.core.block.BodyPart;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.vote.Views;
import coop.cirrane.ledger.InvalidBlockException;
import coop.cirrane.ledger.LedgerState;
import coop.cirrane.ledger.engine.EngineBuilder;
import coop.cirrane.ledger.engine.EngineState;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Executes the segments of the next block as they arrive, so that only its last parts and its
 * decisions remain when its header does. It only saves time: a block whose execution has not been
 * started here, or has failed, is executed whole.
 */
final class SegmentExecutor {
  /** The newest body of one view. */
  private static final class Body {
    int firstIndex = -1;
    int startCount;
    int nextIndex;
    long timestampMs;
    boolean isStarted;
    @Nullable PartialExecution execution;
  }

  private final EpochContext context;
  private final CertificateStore certificates;
  private final BlockTree tree;
  private final PartStore store;
  private final NavigableMap<Long, Body> bodiesByView = new TreeMap<>();
  private boolean isScheduled;

  SegmentExecutor(
      EpochContext context, CertificateStore certificates, BlockTree tree, PartStore store) {
    this.context = context;
    this.certificates = certificates;
    this.tree = tree;
    this.store = store;
  }

  /** Takes a segment that has entered the store. */
  void onSegment(long view, BodySegment segment) {
    Body body = bodiesByView.computeIfAbsent(view, _ -> new Body());
    if (segment.firstIndex() > body.firstIndex) {
      body.firstIndex = segment.firstIndex();
      body.nextIndex = segment.firstIndex();
      body.isStarted = false;
      body.execution = null;
    }
    scheduleExecution();
  }

  /** Each segment has its own step, so that votes and blocks wait for at most one. */
  void scheduleExecution() {
    bodiesByView.headMap(certificates.getCurrentView()).clear();
    if (!isScheduled && !bodiesByView.isEmpty()) {
      isScheduled = true;
      context.runLater(
          0,
          () -> {
            isScheduled = false;
            if (executeNextSegment()) {
              scheduleExecution();
            }
          });
    }
  }

  private boolean executeNextSegment() {
    LedgerState tip = tree.getTipState();
    boolean isCurrent =
        tip instanceof EngineState
            && tip.epoch().number() == context.getEpochNumber()
            && !CatchUpRules.isLagging(certificates);
    boolean hasExecuted = false;
    for (Map.Entry<Long, Body> entry : bodiesByView.entrySet()) {
      long view = entry.getKey();
      Body body = entry.getValue();
      // Only the tip is certain to be a valid state, and this bounds the memory of the executors.
      if (body.execution != null && !body.execution.parent().equals(tip)) {
        body.execution = null;
      }
      if (isCurrent
          && !hasExecuted
          && !tree.hasBlockAt(view)
          && (view == tip.view() + 1 || Views.isWindowStart(view))) {
        hasExecuted = executeSegment(view, body, tip);
      }
    }
    return hasExecuted;
  }

  private boolean executeSegment(long view, Body body, LedgerState tip) {
    PartStore.HeldPart held =
        body.nextIndex < PartId.OUTLINE_INDEX
            ? store.findPart(new PartId(view, body.nextIndex))
            : null;
    BodySegment segment = held == null ? null : held.segment();
    if (segment == null) {
      return false;
    }
    if (!body.isStarted
        && body.startCount < BodyStreamer.MAX_BODY_COUNT_PER_VIEW
        && segment.parentHash().equals(tip.blockHash())
        && segment.timestampMs() >= tip.timestampMs()
        && segment.timestampMs()
            <= context.replica.getBlockTimeMs(tip) + Tuning.MAX_CLOCK_SKEW_MS) {
      EngineBuilder builder =
          (EngineBuilder) context.replica.ledger().startBlock(tip, view, 0, segment.timestampMs());
      body.isStarted = true;
      body.startCount++;
      body.timestampMs = segment.timestampMs();
      body.execution = new PartialExecution(builder.parent(), builder.executor(), 0);
    }
    PartialExecution execution = body.execution;
    if (execution == null) {
      return false;
    }
    try {
      for (BodyPart part : segment.parts()) {
        execution.executor().addPart(part);
      }
      body.nextIndex++;
      body.execution =
          new PartialExecution(
              execution.parent(),
              execution.executor(),
              execution.partCount() + segment.parts().size());
    } catch (InvalidBlockException e) {
      body.execution = null; // The execution of the block reports it, if the block holds the part.
    }
    return true;
  }

  /** Hands the execution to the tree, if it is that of the first parts of the assembled block. */
  void onAssembled(BlockOutline outline, Digest blockHash) {
    BlockHeader header = outline.header();
    Body body = bodiesByView.get(header.view());
    PartialExecution execution = body == null ? null : body.execution;
    if (body != null && execution != null) {
      body.execution = null;
      if (body.firstIndex == outline.firstIndex()
          && body.nextIndex <= outline.endIndex()
          && body.timestampMs == header.timestampMs()) {
        tree.attachExecution(blockHash, execution);
      }
    }
  }
}
