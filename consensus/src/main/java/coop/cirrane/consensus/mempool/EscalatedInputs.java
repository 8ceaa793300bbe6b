package coop.cirrane.consensus.mempool;

import coop.cirrane.consensus.host.EpochContext;
import coop.cirrane.consensus.host.ReplicaContext;
import coop.cirrane.consensus.host.Tuning;
import coop.cirrane.core.block.BlockBody;
import coop.cirrane.ledger.BlockBuilder;
import coop.cirrane.ledger.LedgerState;
import java.util.Arrays;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * The escalated inputs that wait for this node's next block: one per monitor. They bypass every
 * pool, so that no node can fill a quota and then blame this leader for an omission.
 */
public final class EscalatedInputs {
  private final EpochContext context;
  private final Map<Integer, BlockBody> inputsBySender = new LinkedHashMap<>();
  private final long[] servedMs;

  public EscalatedInputs(EpochContext context) {
    this.context = context;
    servedMs = new long[context.getNodeCount()];
    Arrays.fill(servedMs, ReplicaContext.NEVER_MS);
  }

  /** Replaces the sender's earlier input, which it monitors no longer. */
  void addInput(int senderIndex, BlockBody input) {
    inputsBySender.put(senderIndex, input);
  }

  void clear() {
    inputsBySender.clear();
  }

  /** Returns when a block should take an input, or {@link Long#MAX_VALUE} if there is none. */
  public long getDueMs() {
    return inputsBySender.keySet().stream().mapToLong(this::getDueMs).min().orElse(Long.MAX_VALUE);
  }

  /** An honest monitor sends one input per timeout. */
  private long getDueMs(int senderIndex) {
    return servedMs[senderIndex] + context.replica.config().viewTimeoutMs() * 3L / 4;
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
            .map(entry -> Map.entry(entry.getKey(), entry.getValue()))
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
      boolean fits = trial.addInputs(input) > 0;
      if (!fits && InputTrial.startBlock(context, parent, timestampMs).addInputs(input) > 0) {
        continue; // It waits for a block with space.
      }
      inputsBySender.remove(entry.getKey());
      servedMs[entry.getKey()] = context.getNowMs();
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
