package coop.cirrane.node;

import com.google.common.base.Throwables;
import com.google.common.util.concurrent.Uninterruptibles;
import coop.cirrane.consensus.Replica;
import coop.cirrane.consensus.ReplicaStatus;
import coop.cirrane.consensus.ReplicaStatus.Phase;
import coop.cirrane.consensus.host.NodeIdentity;
import coop.cirrane.consensus.host.ReplicaListener;
import coop.cirrane.consensus.protocol.Message;
import coop.cirrane.consensus.signing.JournalRecord;
import coop.cirrane.consensus.signing.SigningHistory;
import coop.cirrane.core.block.SignedBlock;
import coop.cirrane.core.codec.DecodingException;
import coop.cirrane.core.epoch.Genesis;
import coop.cirrane.core.epoch.Release;
import coop.cirrane.core.json.Json;
import coop.cirrane.core.range.RangeChoices;
import coop.cirrane.crypto.KnownKeyScheme;
import coop.cirrane.crypto.SignatureScheme;
import coop.cirrane.ledger.Ledger;
import coop.cirrane.ledger.archive.LedgerArchive;
import coop.cirrane.node.api.ApiServer;
import coop.cirrane.node.api.NodeAccess;
import coop.cirrane.node.api.SubmissionStore;
import coop.cirrane.node.board.BoardRoutes;
import coop.cirrane.node.board.BoardService;
import coop.cirrane.node.config.NodeConfig;
import coop.cirrane.node.config.SigningKeys;
import coop.cirrane.node.config.TlsKey;
import coop.cirrane.node.disk.BlockLog;
import coop.cirrane.node.disk.DataDirectory;
import coop.cirrane.node.disk.SignatureFiles;
import coop.cirrane.node.explorer.ExplorerRoutes;
import coop.cirrane.node.health.PeerHealth;
import coop.cirrane.node.health.VoterFault;
import coop.cirrane.node.policy.BallotRoutes;
import coop.cirrane.node.policy.NotificationPoster;
import coop.cirrane.node.policy.PolicyDiffRoute;
import coop.cirrane.node.policy.PolicyEngine;
import coop.cirrane.node.policy.ReplicaAccess;
import coop.cirrane.node.policy.VoteGateway;
import coop.cirrane.node.runtime.BackgroundBudget;
import coop.cirrane.node.runtime.BlockTimeline;
import coop.cirrane.node.runtime.LatencyHistograms;
import coop.cirrane.node.runtime.ListenerList;
import coop.cirrane.node.runtime.NodeMetrics;
import coop.cirrane.node.runtime.QuotaMetrics;
import coop.cirrane.node.runtime.ReplicaThread;
import coop.cirrane.node.runtime.Resources;
import coop.cirrane.node.runtime.SignatureTables;
import coop.cirrane.node.runtime.StageMetrics;
import coop.cirrane.node.runtime.StartupChecks;
import coop.cirrane.node.signer.CachingSignatureScheme;
import coop.cirrane.node.signer.LocalSigner;
import coop.cirrane.node.signer.RemoteSigner;
import coop.cirrane.node.signer.SigningService;
import coop.cirrane.node.storage.ArchiveTier;
import coop.cirrane.node.storage.LedgerStorage;
import coop.cirrane.node.storage.StorageMaintenance;
import coop.cirrane.node.transport.PeerTransport;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.io.IOException;
import java.time.Duration;
import java.time.InstantSource;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One running node: its storage, signer, replica, peer connections, policy and API. */
public final class CirraneNode implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(CirraneNode.class);

  /** Enough to sign the nullify vote that ends a leader's window, and to send it. */
  private static final Duration YIELD_TIME = Duration.ofMillis(100);

  private final KnownKeyScheme knownKeyScheme = new KnownKeyScheme();
  private final SignatureScheme scheme = new CachingSignatureScheme(knownKeyScheme);
  private final CompletableFuture<Void> termination = new CompletableFuture<>();
  private final BackgroundBudget backgroundBudget = new BackgroundBudget();
  private final CountDownLatch catchUpEnd = new CountDownLatch(1);
  private final SigningService signer;
  private final PrometheusMeterRegistry meterRegistry =
      new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
  private final ListenerList listeners = new ListenerList();

  /** Closed after the replica thread has ended. */
  private final Resources resources;

  /** Closed before the replica thread ends. */
  private final Resources services = new Resources();

  private final NodeConfig config;
  private final Genesis genesis;
  private final DataDirectory directory;
  private final ReplicaThread replicaThread;
  private final LedgerStorage storage;
  private final StorageMaintenance maintenance;
  private final PeerTransport transport;
  private final PeerHealth peerHealth;
  private final PolicyEngine policy;
  private final SubmissionStore submissions;

  private final NodeIdentity identity;
  private final NodeMetrics metrics;
  private final Replica replica;
  private final ApiServer api;
  private boolean isClosed;

  /** Used on the replica thread only. */
  private boolean isReplicaStarted;

  /** Opens the node's files and starts it. It is ready once it has rejoined its peers. */
  public static CirraneNode start(NodeConfig config) throws IOException {
    return start(config, InstantSource.system());
  }

  /** {@code clock} gives the wall time by which the node makes blocks and ballots. */
  public static CirraneNode start(NodeConfig config, InstantSource clock) throws IOException {
    Resources resources = new Resources();
    try {
      return new CirraneNode(config, clock, resources);
    } catch (IOException | RuntimeException e) {
      resources.close();
      throw e;
    }
  }

  private CirraneNode(NodeConfig config, InstantSource clock, Resources resources)
      throws IOException {
    this.config = config;
    this.resources = resources;
    meterRegistry.config().meterFilter(new LatencyHistograms());
    genesis = Json.readFile(config.genesisFile(), Genesis.class);
    TlsKey tlsKey = TlsKey.read(config.tlsKeyFile());
    directory = resources.add(DataDirectory.lock(config.dataDirectory()));
    StartupChecks.checkNoFork(directory);
    StartupChecks.checkGenesis(directory, genesis, scheme);
    replicaThread = resources.add(new ReplicaThread(this::fail));
    signer =
        resources.add(
            config.signer() == null
                ? new LocalSigner(
                    genesis, scheme, SigningKeys.read(config.signingKeyFile()), directory)
                : RemoteSigner.connect(config.signer(), tlsKey, genesis, this::fail));
    identity =
        new NodeIdentity(
            config.nodeId(),
            signer.getEd25519Key(),
            signer.getBlsKey(),
            tlsKey.computeKeyHash(),
            tlsKey.trustsKeysBefore(signer.getEd25519Key()));
    storage = resources.add(LedgerStorage.open(directory.getRoot(), genesis, scheme, this::fail));
    resources.add(ArchiveTier.start(storage, scheme, config.archive(), meterRegistry));
    BlockLog blockLog = resources.add(new BlockLog(directory.getBlockLogDirectory()));
    List<SignedBlock> storedBlocks = blockLog.load();
    List<JournalRecord> journalRecords = signer.getRecords();
    transport =
        resources.add(
            new PeerTransport(
                replicaThread, genesis.ledgerId(), config.nodeId(), tlsKey, this::fail));
    transport.registerMetrics(meterRegistry);
    NodeHost host =
        resources.add(
            new NodeHost(
                clock,
                replicaThread,
                transport,
                signer,
                blockLog,
                resources.add(new SignatureFiles(directory.getClaimDirectory())),
                storage::sync,
                meterRegistry,
                this::fail));
    // The host waits for its signer thread, which may be waiting for an unreachable signer.
    resources.add(
        () -> {
          if (!signer.isConnected()) {
            signer.close();
          }
        });
    policy = resources.add(openPolicy(clock));
    submissions =
        resources.add(
            new SubmissionStore(directory.getRoot().resolve("submissions.log"), this::fail));
    // Added again, because the thread must end before the files that it uses are closed.
    resources.add(replicaThread);
    resources.add(services);
    Gauge.builder("cirrane.signer.connected", () -> signer.isConnected() ? 1 : 0)
        .description("0 while the separate signer is unreachable, else 1")
        .register(meterRegistry);
    transport.registerChannel(
        NodeHost.CONSENSUS_CHANNEL,
        new PeerTransport.DecodingHandler<>(Message::read, this::onConsensusMessage));
    peerHealth =
        new PeerHealth(
            config.nodeId(),
            getLedger().getFinalizedState().epoch(),
            (peerIds, report) -> transport.send(peerIds, PeerHealth.CHANNEL, report));
    peerHealth.registerMetrics(meterRegistry);
    listeners.add(peerHealth);
    transport.registerChannel(PeerHealth.CHANNEL, peerHealth::onFrame);
    transport.setDisconnectListener(this::onPeerDisconnected);
    transport.setLossListener(this::onMessagesLost);
    transport.registerResponseChannel(
        NodeHost.CONSENSUS_CHANNEL,
        new PeerTransport.DecodingHandler<>(Message::read, this::onUnverifiedFrame));
    transport.setKeyChangeListener(this::onPeerKeyChanged);
    SigningHistory history = new SigningHistory(journalRecords);
    new PeerBootstrap(config, scheme, storage, transport, replicaThread)
        .start(history.isUsable(), services, backgroundBudget, meterRegistry, this::fail);
    metrics = resources.add(new NodeMetrics(meterRegistry, identity, directory.getRoot()));
    listeners.add(
        new ReplicaEventHandler(
            identity,
            knownKeyScheme,
            transport,
            directory,
            storage.getLedger().getVoteArchive(),
            this::fail));
    listeners.add(metrics);
    listeners.add(new StageMetrics(meterRegistry, identity));
    if (LOG.isDebugEnabled()) {
      listeners.add(new BlockTimeline(clock, LOG::debug));
    }
    listeners.add(policy);
    listeners.add(submissions);

    policy.registerMetrics(meterRegistry);
    submissions.registerMetrics(meterRegistry);
    replica =
        new Replica(
            identity,
            config.toReplicaConfig(),
            scheme,
            storage.getLedger(),
            policy,
            host,
            listeners);
    maintenance =
        services.add(
            new StorageMaintenance(
                storage,
                scheme,
                config.nodeId(),
                Optional.ofNullable(config.retentionDays()).map(Duration::ofDays),
                (peerId, message) ->
                    transport.send(List.of(peerId), StorageMaintenance.CHANNEL, message)));
    transport.registerChannel(StorageMaintenance.CHANNEL, maintenance::onMessage);
    maintenance.start(meterRegistry);

    api = services.add(new ApiServer(config.api(), createNodeAccess()));
    api.getListeners().forEach(listeners::add);
    ExplorerRoutes.register(api.getRouter());
    new BallotRoutes(config.nodeId(), policy, api.getGateway(), storage.getArchive())
        .register(api.getRouter());
    new PolicyDiffRoute(config.nodeId(), policy, api.getGateway()).register(api.getRouter());
    startBoard();
    transport.finishRegistration();

    replicaThread.execute(() -> startReplica(journalRecords, storedBlocks));
    policy.start();
    services
        .add(new NotificationPoster(createNodeAccess(), policy, api.getGateway(), clock))
        .start(meterRegistry);
    LOG.info("the API listens on {}", api.start());
  }

  private void startBoard() throws IOException {
    BoardService board =
        services.add(
            new BoardService(
                createNodeAccess(),
                new VoteGateway(policy, api.getGateway()),
                (peerIds, message) -> transport.send(peerIds, BoardService.CHANNEL, message),
                this::fail));
    transport.registerChannel(BoardService.CHANNEL, board::onFrame);
    new BoardRoutes(board, api.getGateway()).register(api.getRouter());
    replicaThread.execute(board::start);
  }

  /**
   * Speeds up Ed25519 verification in the background. Call it only in a node's own process. A
   * restarted node first catches up, for which it verifies no such signature.
   */
  public void startTableVerifier() {
    SignatureTables.startTrial(
        knownKeyScheme,
        getLedger().getFinalizedState().height() > 0 ? catchUpEnd : new CountDownLatch(0));
  }

  public ApiServer getApi() {
    return api;
  }

  public NodeAccess createNodeAccess() {
    return new NodeAccess(
        config.nodeId(),
        genesis,
        scheme,
        this::runOnReplica,
        getLedger(),
        getArchive(),
        meterRegistry,
        directory.getRoot(),
        transport::getSentByteCount,
        transport::getPeerReleases,
        maintenance::fetchReceipt,
        () -> policy.getStatus().toHealth(),
        signer::isConnected,
        maintenance::isBackfillUrgent,
        peerHealth,
        transport::getKnownKeyCount,
        submissions);
  }

  private PolicyEngine openPolicy(InstantSource clock) throws IOException {
    var access =
        new ReplicaAccess(
            getLedger()::getFinalizedState,
            getArchive(),
            replicaThread,
            this::castChoices,
            this::findBlankPositions,
            () -> identity.findIndex(getLedger().getFinalizedState().epoch().snapshot()) >= 0,
            storage::hasHistoryGap,
            this::fail);
    return PolicyEngine.open(genesis.ledgerId(), config, clock, backgroundBudget, access);
  }

  private boolean castChoices(RangeChoices choices) {
    return replica.castChoices(choices);
  }

  private void findBlankPositions(long number, Consumer<Optional<BitSet>> onResult) {
    replica.findBlankPositions(number, onResult);
  }

  private void startReplica(List<JournalRecord> journalRecords, List<SignedBlock> storedBlocks) {
    isReplicaStarted = true;
    LOG.info(
        "node {} of ledger {} starts at height {} with software version {}",
        config.nodeId(),
        genesis.ledgerId(),
        getLedger().getFinalizedState().height(),
        Release.CURRENT.softwareVersion());
    replica.start(journalRecords, storedBlocks);
    reportHealth();
    metrics.startSampling(replicaThread, replica, getLedger());
    submissions.startResubmitting(replicaThread, replica, getLedger());
    new QuotaMetrics(meterRegistry, config.nodeId()).startSampling(replicaThread, getLedger());
  }

  private void reportHealth() {
    ReplicaStatus status = replica.getStatus();
    if (status.phase() != Phase.RECOVERING && status.phase() != Phase.CATCHING_UP) {
      catchUpEnd.countDown();
    }
    if (status.phase() == Phase.READY) {
      policy.onReplicaReady();
    }
    peerHealth.sendReports(
        VoterFault.detect(status, signer.isConnected(), policy.getStatus().toHealth()));
    replicaThread.schedule(PeerHealth.ROUND_INTERVAL_MS, this::reportHealth);
  }

  private void onPeerDisconnected(String peerId) {
    peerHealth.onPeerDisconnected(peerId);
    if (isReplicaStarted) {
      replica.onPeerDisconnected(peerId);
    }
  }

  private void onMessagesLost(String peerId) {
    if (isReplicaStarted) {
      replica.onMessagesLost(peerId);
    }
  }

  private void onPeerKeyChanged(String peerId) {
    if (isReplicaStarted) {
      replica.onPeerKeyChanged(peerId);
    }
  }

  private void onUnverifiedFrame(String peerId, Message message) {
    if (message instanceof Message.ChainResponse response) {
      onConsensusMessage(peerId, response);
    }
  }

  private void onConsensusMessage(String peerId, Message message) {
    if (!isReplicaStarted) {
      return;
    }
    try {
      replica.onMessage(peerId, message);
    } catch (DecodingException e) {
      // The transport would ignore this exception, but the replica's state may be half updated.
      throw new IllegalStateException("the replica failed on a message from " + peerId, e);
    }
  }

  /**
   * Stops all work of the replica at once. The owner of the node must then close it. Thread-safe.
   */
  public void fail(Throwable failure) {
    replicaThread.stop();
    if (!termination.isDone()) {
      LOG.error("the node stops: {}", Throwables.getRootCause(failure).toString(), failure);
      termination.completeExceptionally(failure);
    }
  }

  /** Completes after {@link #close}, or exceptionally after {@link #fail}. */
  public CompletableFuture<Void> getTermination() {
    return termination;
  }

  /** Runs {@code task} later on the replica thread, unless the node has stopped. Thread-safe. */
  public void runOnReplica(Consumer<Replica> task) {
    replicaThread.execute(() -> task.accept(replica));
  }

  public ReplicaThread getReplicaThread() {
    return replicaThread;
  }

  public void addListener(ReplicaListener listener) {
    listeners.add(listener);
  }

  public NodeConfig getConfig() {
    return config;
  }

  public Genesis getGenesis() {
    return genesis;
  }

  public Ledger getLedger() {
    return storage.getLedger();
  }

  public LedgerArchive getArchive() {
    return storage.getArchive();
  }

  public PeerTransport getTransport() {
    return transport;
  }

  public PrometheusMeterRegistry getMeterRegistry() {
    return meterRegistry;
  }

  /** Hands over leadership, stops the node and syncs its files. Not for the replica thread. */
  @Override
  public synchronized void close() {
    if (isClosed) {
      return;
    }
    isClosed = true;
    if (!termination.isDone()) {
      runOnReplica(Replica::yieldLeadership);
      Uninterruptibles.sleepUninterruptibly(YIELD_TIME);
    }
    resources.close();
    LOG.info("node {} has stopped", config.nodeId());
    termination.complete(null);
  }
}
