package coop.cirrane.core.api;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Suppliers;
import coop.cirrane.core.codec.ByteReader;
import coop.cirrane.core.receipt.ReceiptBundle;
import coop.cirrane.core.receipt.ReceiptVerifier;
import coop.cirrane.core.receipt.SharedBallots;
import coop.cirrane.core.receipt.VerifiedReceipt;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;

/** The blocks whose ballots a node has shared on one stream. Not thread-safe. */
public final class BallotWindow {
  private record Slot(int byteCount, Supplier<SharedBallots> ballots) {}

  private final ReceiptVerifier verifier;
  private final Map<Long, Slot> slotsByHeight = new HashMap<>();
  private long byteCount;

  public BallotWindow(ReceiptVerifier verifier) {
    this.verifier = verifier;
  }

  /**
   * Updates the window, and returns the verification of the frame's receipts, for any thread.
   *
   * @throws IllegalArgumentException if the frame exceeds the window or names a block outside it
   */
  public Supplier<List<VerifiedReceipt>> applyFrame(StreamFrame.SharedReceipts frame) {
    return applyFrame(frame, UnaryOperator.identity());
  }

  /**
   * {@code completeBundle} runs at each verification, and adds the transitions of an abridged
   * bundle.
   */
  public Supplier<List<VerifiedReceipt>> applyFrame(
      StreamFrame.SharedReceipts frame, UnaryOperator<ReceiptBundle> completeBundle) {
    frame.droppedHeights().forEach(this::removeBlock);
    for (StreamFrame.SharedBlock block : frame.addedBlocks()) {
      removeBlock(block.height());
      byteCount += StreamFrame.SharedBlock.getCost(block.body().length);
      checkArgument(
          byteCount <= ApiLimits.MAX_SHARED_BALLOT_BYTES,
          "the shared ballots of a stream must have at most %s bytes, got %s",
          ApiLimits.MAX_SHARED_BALLOT_BYTES,
          byteCount);
      slotsByHeight.put(
          block.height(),
          new Slot(
              block.body().length,
              Suppliers.memoize(() -> verifier.decodeSharedBallots(block.body()))));
    }
    List<List<Slot>> slotsByGroup =
        frame.heightsByGroup().stream()
            .map(heights -> heights.stream().map(this::getSlot).toList())
            .toList();
    byte[] bundleBytes = frame.bundleBytes();
    return () ->
        verifier.verify(
            completeBundle.apply(ByteReader.decode(bundleBytes, ReceiptBundle::read)),
            slotsByGroup.stream()
                .map(slots -> slots.stream().map(slot -> slot.ballots().get()).toList())
                .toList());
  }

  private Slot getSlot(long height) {
    Slot slot = slotsByHeight.get(height);
    if (slot == null) {
      throw new IllegalArgumentException("the ballots of block " + height + " were not shared");
    }
    return slot;
  }

  private void removeBlock(long height) {
    Slot slot = slotsByHeight.remove(height);
    byteCount -= slot == null ? 0 : StreamFrame.SharedBlock.getCost(slot.byteCount());
  }
}
