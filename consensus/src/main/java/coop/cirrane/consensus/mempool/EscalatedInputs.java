package coop.cirrane.consensus.mempool;

import static java.util.Objects.requireNonNull;

import coop.cirrane.consensus.host.EpochContext;
import coop.cirrane.consensus.host.ReplicaContext;
import coop.cirrane.consensus.host.Tuning;
import coop.cirrane.core.block.BlockBody;
import coop.cirrane.ledger.BlockBuilder;
import coop.cirrane.ledger.LedgerState;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * The escalated inputs that wait for this node's next block: a few per monitor. They bypass every
 * pool, so that no node can fill a quota and then blame this leader for an omission.
 */
public final class EscalatedInputs {
  private final EpochContext context;
  private final RejoinLimiter rejoinLimiter;
  private final Map<Integer, Deque<BlockBody>> inputsBySender = new LinkedHashMap<>();

  /** By sender, when its served inputs would have ended at one per input interval. */
  private final long[] servedMs;

  EscalatedInputs(EpochContext context, RejoinLimiter rejoinLimiter) {
    this.rejoinLimiter = rejoinLimiter;
    this.context = context;
    servedMs = new long[context.getNodeCount()];
    Arrays.fill(servedMs, ReplicaContext.NEVER_MS);
  }

  /** Replaces the sender's oldest input, which it monitors no longer. */
  void addInput(int senderIndex, BlockBody input) {
    Deque<BlockBody> inputs = inputsBySender.computeIfAbsent(senderIndex, _ -> new ArrayDeque<>());
    inputs.add(input);
    if (inputs.size() > Tuning.MONITORED_INPUT_COUNT) {
      inputs.remove();
    }
  }

  void clear() {
    inputsBySender.clear();
  }

  /** Returns when a block should take an input, or {@link Long#MAX_VALUE} if there is none. */
  public long getDueMs() {
    return inputsBySender.keySet().stream().mapToLong(this::getDueMs).min().orElse(Long.MAX_VALUE);
  }

  /** An honest monitor sends its inputs at once, and the next ones a timeout later. */
  private long getDueMs(int senderIndex) {
    return servedMs[senderIndex] - (Tuning.MONITORED_INPUT_COUNT - 1) * getInputIntervalMs();
  }

  private void removeInput(int senderIndex, BlockBody input) {
    Deque<BlockBody> inputs = requireNonNull(inputsBySender.get(senderIndex));
    inputs.remove(input);
    if (inputs.isEmpty()) {
      inputsBySender.remove(senderIndex);
    }
    servedMs[senderIndex] =
        Math.max(servedMs[senderIndex], context.getNowMs()) + getInputIntervalMs();
  }

  private long getInputIntervalMs() {
    return context.replica.config().viewTimeoutMs() / (2L * Tuning.MONITORED_INPUT_COUNT);
  }

  /** Moves the due inputs into a block, smallest first, and returns whether they need the block. */
  public boolean takeInputs(BlockBuilder builder, LedgerState parent, long timestampMs) {
    if (inputsBySender.isEmpty()) {
      return false;
    }
    // A builder cannot take an input back, and only one that fits is worth its signature check.
    BlockBuilder trial = InputTrial.startBlock(context, parent, timestampMs);
    List<Map.Entry<Integer, BlockBody>> dueInputs =
        inputsBySender.entrySet().stream()
            .filter(entry -> getDueMs(entry.getKey()) <= context.getNowMs())
            .flatMap(
                entry -> entry.getValue().stream().map(input -> Map.entry(entry.getKey(), input)))
            .sorted(
                Comparator.comparingInt(entry -> InputTrial.countProposalBytes(entry.getValue())))
            .toList();
    boolean needsBlock = false;
    int byteCount = 0;
    for (Map.Entry<Integer, BlockBody> entry : dueInputs) {
      BlockBody input = entry.getValue();
      if (byteCount >= Tuning.LARGE_BLOCK_BYTES) {
        break;
      }
      if (!input.rejoins().stream().allMatch(rejoinLimiter::isWork)) {
        removeInput(entry.getKey(), input);
        continue;
      }
      boolean fits = trial.addInputs(input) > 0;
      if (!fits && InputTrial.startBlock(context, parent, timestampMs).addInputs(input) > 0) {
        continue; // It waits for a block with space.
      }
      removeInput(entry.getKey(), input);
      if (fits && !context.replica.ledger().verifyInputs(context.epoch, input)) {
        context.ignoreNode(entry.getKey(), "invalid signature on an escalated input");
      } else if (fits) {
        needsBlock |= builder.addInputs(input) > 0;
        byteCount += InputTrial.countProposalBytes(input);
      } else {
        needsBlock |=
            input.proposals().stream()
                .anyMatch(proposal -> ProposalPool.isNewlyLate(proposal, parent, timestampMs));
      }
    }
    return needsBlock;
  }
}
