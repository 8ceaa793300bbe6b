package coop.cirrane.node.audit;

import static com.google.common.base.Preconditions.checkArgument;

import coop.cirrane.core.epoch.Genesis;
import coop.cirrane.crypto.SignatureScheme;
import coop.cirrane.ledger.ExecutedBlock;
import coop.cirrane.ledger.archive.ArchivedBlock;
import coop.cirrane.node.disk.DurableFiles;
import coop.cirrane.node.storage.LedgerStorage;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.BiConsumer;

/**
 * Builds a node's ledger from an archive under a full audit. It never touches the signing journal.
 */
public final class LedgerRestorer {
  public static final String STAGING_DIRECTORY = "restore.tmp";

  private LedgerRestorer() {}

  /** Leaves {@code dataDirectory} without a ledger if it fails or is killed. */
  public static Auditor.Report restore(
      Path archiveDirectory,
      Path dataDirectory,
      Genesis genesis,
      SignatureScheme scheme,
      BiConsumer<ExecutedBlock, ArchivedBlock> onExecuted)
      throws IOException {
    List<String> names = List.of(LedgerStorage.SEGMENTS_DIRECTORY, LedgerStorage.INDEX_DIRECTORY);
    for (String name : names) {
      checkArgument(
          !Files.exists(dataDirectory.resolve(name)),
          "%s exists; stop the node and move %s away first, and leave the other files",
          dataDirectory.resolve(name),
          String.join(" and ", names));
    }
    Path staging = dataDirectory.resolve(STAGING_DIRECTORY);
    LedgerStorage.deleteDirectory(staging);
    try {
      Auditor.Report report;
      try (LedgerStorage storage = LedgerStorage.open(staging, genesis, scheme, _ -> {});
          Auditor auditor = Auditor.createInto(storage.getLedger(), scheme, onExecuted)) {
        auditor.addDirectory(archiveDirectory);
        report = auditor.awaitChecks();
        storage.sync();
      }
      // The segments move first: without its index the ledger is complete, and a start rebuilds
      // that.
      for (String name : names) {
        Files.move(staging.resolve(name), dataDirectory.resolve(name));
        DurableFiles.sync(dataDirectory);
      }
      return report;
    } finally {
      LedgerStorage.deleteDirectory(staging);
    }
  }
}
