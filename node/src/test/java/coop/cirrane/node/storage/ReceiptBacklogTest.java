package coop.cirrane.node.storage;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Bounds the work for receipts whose ballots span more blocks than the caches hold. */
class ReceiptBacklogTest {
  private static final PausedLedger LEDGER = new PausedLedger(200, 30);

  @TempDir private Path directory;

  @Test
  void aBacklogOnTheDiskDecodesEachBlockOncePerPass() throws Exception {
    PausedLedger.Cost cost = LEDGER.sendReceipts(directory, 40, PausedLedger.Delivery.RESUBSCRIBED);
    assertTrue(cost.receiptCount() > 100, cost.toString());
    // A block is decoded for its records, and for its proposals. A paused test can repeat a pass.
    assertTrue(cost.readCount() <= 4L * LEDGER.getBlockCount(), cost.toString());
  }

  @Test
  void preparedBallotsStayUntilTheirReceiptsAreSent() throws Exception {
    PausedLedger.Cost cost = LEDGER.sendReceipts(directory, 10, PausedLedger.Delivery.SUBSCRIBED);
    assertTrue(cost.receiptCount() > 20, cost.toString());
    assertEquals(0, cost.readCount());
  }

  @Test
  void aBusyClientsBacklogReadsNoBlock() throws Exception {
    PausedLedger.Cost cost = LEDGER.sendReceipts(directory, 180, PausedLedger.Delivery.SUBSCRIBED);
    assertTrue(cost.receiptCount() > 600, cost.toString());
    assertEquals(0, cost.readCount());
  }
}
