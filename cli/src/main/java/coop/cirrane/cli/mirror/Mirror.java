package coop.cirrane.cli.mirror;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Throwables;
import coop.cirrane.consensus.host.ReplicaListener;
import coop.cirrane.core.epoch.Epoch;
import coop.cirrane.core.epoch.Genesis;
import coop.cirrane.crypto.KnownKeyScheme;
import coop.cirrane.ledger.LedgerState;
import coop.cirrane.node.api.MirrorServer;
import coop.cirrane.node.config.ApiConfig;
import coop.cirrane.node.config.ArchiveConfig;
import coop.cirrane.node.explorer.ExplorerRoutes;
import coop.cirrane.node.mirror.MirrorLedger;
import coop.cirrane.node.runtime.Resources;
import coop.cirrane.node.runtime.SignatureTables;
import coop.cirrane.node.storage.ArchiveTier;
import coop.cirrane.node.storage.QueryIndexes;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One running mirror: its ledger, its sources and its API. */
final class Mirror implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Mirror.class);

  private final CompletableFuture<Void> termination = new CompletableFuture<>();
  private final Resources resources = new Resources();
  private final KnownKeyScheme scheme = new KnownKeyScheme();
  private final InetSocketAddress address;

  /** {@code caFile} holds the certificates that HTTPS sources are checked against. */
  record Config(
      List<URI> sourceUrls,
      Genesis genesis,
      Path dataDirectory,
      ApiConfig api,
      @Nullable Path caFile,
      @Nullable ArchiveConfig archive) {
    Config {
      checkArgument(
          sourceUrls.size() <= Sources.MAX_COUNT,
          "--node takes at most %s URLs, got %s",
          Sources.MAX_COUNT,
          sourceUrls.size());
    }
  }

  Mirror(Config config) throws IOException {
    try {
      MirrorLedger ledger =
          resources.add(
              new MirrorLedger(config.dataDirectory(), config.genesis(), scheme, this::fail));
      ReplicaListener keyUpdater =
          new ReplicaListener() {
            @Override
            public void onEpochStarted(Epoch epoch) {
              SignatureTables.setKnownKeys(scheme, epoch.snapshot());
            }
          };
      keyUpdater.onEpochStarted(ledger.readState(LedgerState::epoch));
      ledger.addListener(keyUpdater);
      PrometheusMeterRegistry registry = new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
      resources.add(
          ArchiveTier.start(ledger.getStorage(), ledger.scheme(), config.archive(), registry));
      QueryIndexes indexes = resources.add(new QueryIndexes(ledger.getStorage()));
      indexes.start();
      Sources sources =
          resources.add(new Sources(config.sourceUrls(), config.genesis(), config.caFile()));

      MirrorReporter reporter = new MirrorReporter(ledger, sources, indexes);
      reporter.registerMetrics(registry);
      MirrorServer server =
          resources.add(
              new MirrorServer(
                  config.api(),
                  ledger,
                  new MirrorGateway(ledger, sources, termination),
                  indexes,
                  registry,
                  reporter::collectStatus));
      server.getListeners().forEach(ledger::addListener);
      ExplorerRoutes.register(server.getRouter());
      address = server.start();
      LOG.info(
          "the mirror of ledger {} starts at height {}, and listens on {}",
          config.genesis().ledgerId(),
          ledger.getHeadHeight(),
          address);
      resources.add(new Follower(ledger, sources, this::fail));
    } catch (IOException | RuntimeException e) {
      resources.close();
      throw e;
    }
  }

  /** Speeds up Ed25519 verification in the background. Call it only in a mirror's own process. */
  void startTableVerifier() {
    SignatureTables.startTrial(scheme, new CountDownLatch(0));
  }

  InetSocketAddress getAddress() {
    return address;
  }

  private void fail(Throwable failure) {
    if (!termination.isDone()) {
      LOG.error("the mirror stops: {}", Throwables.getRootCause(failure).toString(), failure);
      termination.completeExceptionally(failure);
    }
  }

  /**
   * Completes after {@link #close}, or exceptionally at a fork, an invalid block or a disk failure.
   */
  CompletableFuture<Void> getTermination() {
    return termination;
  }

  @Override
  public void close() {
    resources.close();
    termination.complete(null);
  }
}
