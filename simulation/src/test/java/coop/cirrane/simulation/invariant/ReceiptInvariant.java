package coop.cirrane.simulation.invariant;

import coop.cirrane.core.block.Block;
import coop.cirrane.core.block.ChainSegment;
import coop.cirrane.core.block.Head;
import coop.cirrane.core.entry.Entry;
import coop.cirrane.core.receipt.RangeReceipt;
import coop.cirrane.core.receipt.ReceiptVerifier;
import coop.cirrane.core.receipt.VerificationException;
import coop.cirrane.core.receipt.VerifiedRangeReceipt;
import coop.cirrane.ledger.InvalidBlockException;
import coop.cirrane.ledger.Ledger;
import coop.cirrane.ledger.archive.LedgerArchive;
import coop.cirrane.node.storage.LedgerStorage;
import coop.cirrane.simulation.cluster.SimulatedCluster;
import coop.cirrane.simulation.cluster.SimulatedNode;
import coop.cirrane.simulation.invariant.Violation.Kind;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;

/** Every decision has a receipt that verifies, and that no faulty node can make costly to build. */
public final class ReceiptInvariant {
  private ReceiptInvariant() {}

  /** Replays the chain of {@code node} into the real storage, and builds each receipt from it. */
  public static void checkReceipts(SimulatedCluster cluster, SimulatedNode node) {
    try {
      Path directory = Files.createTempDirectory("cirrane-simulation");
      try (LedgerStorage storage =
          LedgerStorage.open(
              directory,
              cluster.getGenesis(),
              cluster.getScheme(),
              failure -> {
                throw failure;
              })) {
        copyChain(node.getProcess().getLedger(), storage.getLedger());
        storage
            .getArchive()
            .findLatestHead()
            .ifPresent(head -> checkReceipts(cluster, storage, head));
      } finally {
        LedgerStorage.deleteDirectory(directory);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    } catch (InvalidBlockException e) {
      throw new Violation(Kind.FORK, "a final block is invalid on the real storage: " + e);
    }
  }

  private static void copyChain(Ledger source, Ledger target) throws InvalidBlockException {
    while (true) {
      Optional<ChainSegment> segment =
          source.readChain(target.getFinalizedState().height() + 1, 1 << 20);
      if (segment.isEmpty()) {
        return;
      }
      for (Block block : segment.get().blocks()) {
        target.commit(
            target.execute(target.getFinalizedState(), block), segment.get().findHead(block));
      }
    }
  }

  private static void checkReceipts(SimulatedCluster cluster, LedgerStorage storage, Head head) {
    LedgerArchive archive = storage.getArchive();
    ReceiptVerifier verifier = new ReceiptVerifier(cluster.getScheme(), cluster.getGenesis());
    for (long index = 0; index < head.header().ledgerSize(); index++) {
      if (archive.readEntries(index, 1).getFirst().content() instanceof Entry.Decision decision) {
        try {
          Entry entry =
              decision.count().isPresent()
                  ? verifyReceipt(verifier, archive.getProofs().createReceipt(index, head, 0, true))
                  : verifier.verify(archive.createLegacyReceipt(index, head, 0)).entry();
          Violation.check(
              cluster
                  .getInvariants()
                  .findDecision(decision.proposalId())
                  .equals(Optional.of(entry)),
              Kind.INVALID_RECEIPT,
              "the receipt proves %s, which is not in the chain",
              entry);
        } catch (VerificationException e) {
          throw new Violation(Kind.INVALID_RECEIPT, "entry " + index + ": " + e.getMessage());
        }
      }
    }
  }

  private static Entry verifyReceipt(ReceiptVerifier verifier, RangeReceipt receipt) {
    VerifiedRangeReceipt verified = verifier.verify(receipt);
    // However many records a page has, a node adds at most one.
    int recordCount = receipt.records().size() + receipt.lateRecords().size();
    Violation.check(
        recordCount <= verified.snapshot().nodeCount(),
        Kind.RECEIPT_COST,
        "the receipt of entry %d holds %d records",
        verified.entry().index(),
        recordCount);
    return verified.entry();
  }
}
