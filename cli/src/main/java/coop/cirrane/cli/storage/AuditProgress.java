package coop.cirrane.cli.storage;

import coop.cirrane.cli.Output;
import coop.cirrane.ledger.ExecutedBlock;
import coop.cirrane.ledger.archive.ArchivedBlock;
import java.util.function.BiConsumer;

/** Prints the position of a long audit every few seconds. */
final class AuditProgress implements BiConsumer<ExecutedBlock, ArchivedBlock> {
  private static final long INTERVAL_NS = 5_000_000_000L;

  private final Output output;
  private long lastPrintTimeNs = System.nanoTime();

  AuditProgress(Output output) {
    this.output = output;
  }

  @Override
  public void accept(ExecutedBlock executed, ArchivedBlock archived) {
    if (System.nanoTime() - lastPrintTimeNs > INTERVAL_NS) {
      lastPrintTimeNs = System.nanoTime();
      output.printProgress(
          "executed "
              + archived.height()
              + " blocks with "
              + archived.header().ledgerSize()
              + " entries");
    }
  }
}
