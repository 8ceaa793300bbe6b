package coop.cirrane.cli.storage;

import static com.google.common.base.Preconditions.checkArgument;

import coop.cirrane.cli.EntryPages;
import coop.cirrane.cli.FilterNames;
import coop.cirrane.cli.GenesisOption;
import coop.cirrane.cli.MaxAgeOption;
import coop.cirrane.cli.Output;
import coop.cirrane.client.CirraneClient;
import coop.cirrane.client.ClientContext;
import coop.cirrane.client.EntryQuery;
import coop.cirrane.client.Freshness;
import coop.cirrane.core.api.ProvenEntry;
import coop.cirrane.core.block.Head;
import coop.cirrane.core.epoch.Epoch;
import coop.cirrane.core.epoch.Genesis;
import coop.cirrane.core.receipt.ReceiptVerifier;
import coop.cirrane.crypto.NativeSignatureScheme;
import coop.cirrane.ledger.ExecutedBlock;
import coop.cirrane.ledger.archive.ArchivedBlock;
import coop.cirrane.node.audit.Auditor;
import coop.cirrane.node.audit.SegmentSource;
import coop.cirrane.node.storage.segment.PageCopyFiles;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** A mixin that names the ledger to read in full: nodes or a directory. */
final class LedgerSourceOptions {
  @Option(
      names = "--node",
      split = ",",
      paramLabel = "URL",
      description = "The API URL of a node. Further URLs are used for failover.")
  private List<URI> nodeUrls = List.of();

  @Option(
      names = "--data-dir",
      paramLabel = "DIR",
      description =
          "A node's data directory, or the directory or s3:// URL of a backup or an archive. The node may be running.")
  private @Nullable SegmentSource dataDirectory;

  @Mixin private TierOption tierOption;
  @Mixin private GenesisOption genesisOption;

  @Option(
      names = "--timeout",
      defaultValue = "30s",
      paramLabel = "DURATION",
      description = "The time limit of each request (default: ${DEFAULT-VALUE}).")
  private Duration timeout;

  @Option(
      names = "--ca-file",
      paramLabel = "FILE",
      description = "PEM certificates that HTTPS nodes are checked against.")
  private @Nullable Path caFile;

  @Mixin private MaxAgeOption maxAgeOption;

  private @Nullable Head auditedHead;

  Genesis readGenesis() throws IOException {
    checkArgument(
        nodeUrls.isEmpty() != (dataDirectory == null), "give either --node or --data-dir");
    checkArgument(timeout.isPositive(), "--timeout must be > 0");
    if (dataDirectory != null) {
      tierOption.checkSource(dataDirectory);
    }
    return genesisOption.readGenesis();
  }

  RemoteLedger connect(Genesis genesis) {
    return new RemoteLedger(createContext(genesis), nodeUrls, timeout);
  }

  private ClientContext createContext(Genesis genesis) {
    checkArgument(!nodeUrls.isEmpty(), "this option requires --node");
    Freshness freshness = maxAgeOption.getFreshness(false);
    ClientContext context =
        new ClientContext(
            new ReceiptVerifier(NativeSignatureScheme.INSTANCE, genesis), 1, 2, caFile);
    context.setFreshness(freshness);
    return context;
  }

  /** Returns the nodes' current head, once {@link #auditAll} has reached it. */
  Optional<Head> findAuditedHead() {
    return Optional.ofNullable(auditedHead);
  }

  Optional<SegmentSource> findDataDirectory() {
    return Optional.ofNullable(dataDirectory);
  }

  /** Visits the nodes' matches before {@code endIndex}, up to the head that it returns. */
  EntryPages.Result visitEntries(
      Genesis genesis, EntryQuery query, long endIndex, BiConsumer<ProvenEntry, Epoch> visitor) {
    try (ClientContext context = createContext(genesis);
        CirraneClient client = new CirraneClient(context, nodeUrls)) {
      FilterNames.checkNames(query, genesis, client, timeout);
      return EntryPages.visitEntries(client, query, endIndex, timeout, visitor);
    }
  }

  /**
   * Audits the chain up to its current head. {@code onExecuted} sees blocks before they are
   * confirmed.
   */
  Auditor.Report auditAll(
      Genesis genesis, Output output, BiConsumer<ExecutedBlock, ArchivedBlock> onExecuted)
      throws IOException {
    try (Auditor auditor =
        Auditor.create(
            genesis,
            NativeSignatureScheme.INSTANCE,
            onExecuted.andThen(new AuditProgress(output)))) {
      if (dataDirectory != null) {
        auditor.addSegments(dataDirectory);
        Optional<Path> segmentDirectory = dataDirectory.findNodeSegments();
        if (segmentDirectory.isPresent()) {
          PageCopyFiles.checkSyncedEnd(segmentDirectory.get());
        }
      } else {
        try (RemoteLedger remote = connect(genesis)) {
          auditedHead = remote.auditThroughCurrentHead(auditor);
        }
      }
      return auditor.awaitChecks();
    }
  }
}
