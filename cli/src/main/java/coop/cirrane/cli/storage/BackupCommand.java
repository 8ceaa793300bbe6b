package coop.cirrane.cli.storage;

import static com.google.common.base.Preconditions.checkArgument;

import com.fasterxml.jackson.databind.node.ObjectNode;
import coop.cirrane.cli.CommandException;
import coop.cirrane.cli.ExitCode;
import coop.cirrane.cli.GenesisOption;
import coop.cirrane.cli.Output;
import coop.cirrane.cli.TemporaryDirectory;
import coop.cirrane.core.epoch.Genesis;
import coop.cirrane.core.receipt.VerificationException;
import coop.cirrane.node.audit.ArchiveWriter;
import coop.cirrane.node.audit.SegmentSource;
import coop.cirrane.node.storage.LedgerStorage;
import coop.cirrane.node.storage.segment.PageCopyFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Copies a node's blocks to a backup. */
@Command(
    name = "backup",
    description =
        "Create or extend a backup of a node's ledger. The node may be running. No key and no signing journal is copied.")
public final class BackupCommand implements Callable<Integer> {
  @Option(
      names = "--data-dir",
      required = true,
      paramLabel = "DIR",
      description = "The data directory of a node or a mirror. Its archived segments are included.")
  private Path dataDirectory;

  @Mixin private GenesisOption genesisOption;

  @Option(
      names = "--output",
      required = true,
      paramLabel = "DIR",
      description =
          "The backup's directory or s3:// URL. The blocks that it lacks are copied, and the others are checked.")
  private SegmentSource backup;

  @Mixin private Output output;

  @Override
  public Integer call() throws IOException {
    Genesis genesis = genesisOption.readGenesis();
    checkArgument(
        Files.isDirectory(dataDirectory.resolve(LedgerStorage.SEGMENTS_DIRECTORY)),
        "%s is not a node's data directory",
        dataDirectory);
    ObjectNode result = Output.createObject();
    Path backupDirectory =
        backup.findDirectory().isPresent()
            ? backup.findDirectory().get()
            : Files.createTempDirectory("cirrane-backup-");
    try (var _ =
            backup.findDirectory().isPresent() ? null : new TemporaryDirectory(backupDirectory);
        ArchiveWriter writer = new ArchiveWriter(backup, backupDirectory, genesis.ledgerId());
        var _ =
            TemporaryDirectory.deleteOnSignal(
                backupDirectory.resolve(ArchiveWriter.STAGING_DIRECTORY))) {
      long firstHeight = writer.getNextHeight();
      writer.copyFrom(dataDirectory);
      VerificationException.check(
          writer.getNextHeight() > 1, "%s holds no final block", dataDirectory);
      PageCopyFiles.checkSyncedEnd(dataDirectory.resolve(LedgerStorage.SEGMENTS_DIRECTORY));
      result
          .put("block_count", writer.getNextHeight() - 1)
          .put("copied_block_count", writer.getNextHeight() - firstHeight);
    } catch (VerificationException e) {
      throw new CommandException(ExitCode.NEGATIVE_RESULT, String.valueOf(e.getMessage()), e);
    }
    output.printResult(result);
    return ExitCode.SUCCESS;
  }
}
