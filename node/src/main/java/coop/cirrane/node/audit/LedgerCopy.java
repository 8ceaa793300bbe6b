package coop.cirrane.node.audit;

import coop.cirrane.core.codec.ByteReader;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.epoch.Genesis;
import coop.cirrane.core.receipt.VerificationException;
import coop.cirrane.crypto.SignatureScheme;
import coop.cirrane.ledger.ExecutedBlock;
import coop.cirrane.ledger.InvalidBlockException;
import coop.cirrane.ledger.Ledger;
import coop.cirrane.ledger.archive.ArchivedBlock;
import coop.cirrane.ledger.archive.LedgerArchive;
import coop.cirrane.node.storage.LedgerStorage;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.function.BiConsumer;

/**
 * An indexed copy of the blocks of a backup, an archive or a data directory, which it only reads.
 * It executes the blocks and checks no signature, so its user must verify the proofs that it gives.
 */
public final class LedgerCopy implements Closeable {
  /** Keeps a directory that the user names from being taken for, or changed as, a node's ledger. */
  private static final String SUBDIRECTORY = "ledger-copy";

  private final Digest ledgerId;
  private final LedgerStorage storage;

  /** The copy stays in {@code directory}, so that the next one there adds only new blocks. */
  public LedgerCopy(Genesis genesis, SignatureScheme scheme, Path directory) throws IOException {
    ledgerId = genesis.ledgerId();
    storage = LedgerStorage.open(directory.resolve(SUBDIRECTORY), genesis, scheme, _ -> {});
  }

  /** Adds the blocks of {@code source} that the copy lacks. */
  public void addBlocks(SegmentSource source, BiConsumer<ExecutedBlock, ArchivedBlock> onExecuted)
      throws IOException {
    Ledger ledger = storage.getLedger();
    verifyCachedBlocks(source, ledger.getFinalizedState().height());
    try (SegmentReader reader =
        new SegmentReader(source, ledger.getFinalizedState().height() + 1)) {
      for (byte[] payload = reader.readNext(); payload != null; payload = reader.readNext()) {
        ArchivedBlock archived = ByteReader.decode(payload, ArchivedBlock::read);
        ExecutedBlock executed;
        try {
          executed = ledger.execute(ledger.getFinalizedState(), archived.block());
        } catch (InvalidBlockException e) {
          throw new VerificationException(
              "block " + archived.height() + " in " + source + " is invalid: " + e.getMessage());
        }
        ledger.commit(executed, archived.head());
        onExecuted.accept(executed, archived);
      }
    }
  }

  /** A proof from the copy must be one that {@code source} alone gives too. */
  private void verifyCachedBlocks(SegmentSource source, long cachedHeight) throws IOException {
    if (cachedHeight > 0) {
      try {
        SegmentReader.verifyPrefix(
            source,
            ledgerId,
            cachedHeight,
            storage.getStore().findBlock(cachedHeight).orElseThrow().hash());
      } catch (VerificationException e) {
        throw new VerificationException(
            "the cache holds blocks that the source lacks: " + e.getMessage());
      }
    }
  }

  /** Adds all blocks of {@code source} to an empty copy, and checks their signatures too. */
  public Auditor.Report auditBlocks(
      SegmentSource source,
      SignatureScheme scheme,
      BiConsumer<ExecutedBlock, ArchivedBlock> onExecuted)
      throws IOException {
    try (Auditor auditor = Auditor.createInto(storage.getLedger(), scheme, onExecuted)) {
      auditor.addSegments(source);
      return auditor.awaitChecks();
    }
  }

  public LedgerArchive getArchive() {
    return storage.getArchive();
  }

  @Override
  public void close() throws IOException {
    storage.close();
  }
}
