package coop.cirrane.cli.storage;

import coop.cirrane.cli.GenesisOption;
import coop.cirrane.cli.Output;
import coop.cirrane.cli.TemporaryDirectory;
import coop.cirrane.core.epoch.Genesis;
import coop.cirrane.crypto.NativeSignatureScheme;
import coop.cirrane.node.audit.LedgerRestorer;
import coop.cirrane.node.audit.SegmentSource;
import coop.cirrane.node.disk.DataDirectory;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Builds a node's ledger from a backup. */
@Command(
    name = "restore",
    description =
        "Audit a backup or an archive and install it as a stopped node's ledger. The signing journal is left as it is.")
public final class RestoreCommand implements Callable<Integer> {
  @Option(
      names = "--from",
      required = true,
      paramLabel = "DIR",
      description = "The directory or s3:// URL of the backup or archive.")
  private SegmentSource source;

  @Option(
      names = "--keep-archived",
      description =
          "Leave the old segments in the archive tier that --from names, which the node must then be configured with.")
  private boolean keepsArchived;

  @Option(
      names = "--data-dir",
      required = true,
      paramLabel = "DIR",
      description = "The node's data directory, which must hold no ledger.")
  private Path dataDirectory;

  @Mixin private TierOption tierOption;
  @Mixin private GenesisOption genesisOption;

  @Mixin private Output output;

  @Override
  public Integer call() throws IOException {
    Genesis genesis = genesisOption.readGenesis();
    tierOption.checkSource(source);
    try (DataDirectory locked = DataDirectory.lock(dataDirectory);
        var _ =
            TemporaryDirectory.deleteOnSignal(
                dataDirectory.resolve(LedgerRestorer.STAGING_DIRECTORY))) {
      return AuditCommand.runAudit(
          output,
          () ->
              LedgerRestorer.restore(
                  source,
                  keepsArchived,
                  locked.getRoot(),
                  genesis,
                  NativeSignatureScheme.INSTANCE,
                  new AuditProgress(output)));
    }
  }
}
