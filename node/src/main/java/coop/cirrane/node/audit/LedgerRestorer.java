package coop.cirrane.node.audit;

import static com.google.common.base.Preconditions.checkArgument;

import coop.cirrane.core.epoch.Genesis;
import coop.cirrane.crypto.SignatureScheme;
import coop.cirrane.ledger.ExecutedBlock;
import coop.cirrane.ledger.archive.ArchivedBlock;
import coop.cirrane.node.config.ArchiveConfig;
import coop.cirrane.node.disk.DurableFiles;
import coop.cirrane.node.storage.ArchiveTier;
import coop.cirrane.node.storage.LedgerStorage;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;

/**
 * Builds a node's ledger from an archive under a full audit. It never touches the signing journal.
 */
public final class LedgerRestorer {
  public static final String STAGING_DIRECTORY = "restore.tmp";

  private static final int BLOCK_OVERHEAD_BYTES = 512;

  private LedgerRestorer() {}

  /** Leaves {@code dataDirectory} without a ledger if it fails or is killed. */
  public static Auditor.Report restore(
      Path archiveDirectory,
      Path dataDirectory,
      Genesis genesis,
      SignatureScheme scheme,
      BiConsumer<ExecutedBlock, ArchivedBlock> onExecuted)
      throws IOException {
    return restore(
        SegmentSource.of(archiveDirectory), false, dataDirectory, genesis, scheme, onExecuted);
  }

  /**
   * With {@code keepsArchived}, the source is an archive tier, and its segments do not stay on the
   * local disk.
   */
  public static Auditor.Report restore(
      SegmentSource source,
      boolean keepsArchived,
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
          ArchiveTier tier =
              keepsArchived
                  ? ArchiveTier.open(
                      storage,
                      scheme,
                      new ArchiveConfig(source.url().toString(), 0, Long.MAX_VALUE))
                  : null;
          Auditor auditor =
              Auditor.createInto(
                  storage.getLedger(),
                  scheme,
                  tier == null ? onExecuted : onExecuted.andThen(createAdopter(tier)))) {
        auditor.addSegments(source);
        report = auditor.awaitChecks();
        if (tier != null) {
          tier.adoptSegments();
        }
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

  /**
   * Deletes local segments after about each segment's worth of blocks, so that the restore needs
   * little disk space.
   */
  private static BiConsumer<ExecutedBlock, ArchivedBlock> createAdopter(ArchiveTier tier)
      throws IOException {
    tier.adoptSegments();
    AtomicLong byteCount = new AtomicLong();
    return (executed, _) -> {
      if (byteCount.addAndGet(BLOCK_OVERHEAD_BYTES + executed.block().getBodyByteCount())
          > LedgerStorage.MAX_SEGMENT_BYTES) {
        byteCount.set(0);
        try {
          tier.adoptSegments();
        } catch (IOException e) {
          throw new UncheckedIOException(e);
        }
      }
    };
  }
}
