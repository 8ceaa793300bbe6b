package coop.cirrane.faults.byzantine;

import static java.util.Objects.requireNonNull;

import coop.cirrane.consensus.Replica;
import coop.cirrane.consensus.ReplicaStatus;
import coop.cirrane.consensus.ballotsigning.BallotRequest;
import coop.cirrane.consensus.ballotsigning.BallotResult;
import coop.cirrane.consensus.host.Host;
import coop.cirrane.consensus.host.NodeIdentity;
import coop.cirrane.consensus.host.ReplicaListener;
import coop.cirrane.consensus.protocol.Message;
import coop.cirrane.consensus.signing.SigningRequest;
import coop.cirrane.consensus.signing.SigningResult;
import coop.cirrane.core.Limits;
import coop.cirrane.core.ballot.Choice;
import coop.cirrane.core.ballot.ChoiceVector;
import coop.cirrane.core.block.SignedBlock;
import coop.cirrane.core.codec.ByteReader;
import coop.cirrane.core.epoch.Epoch;
import coop.cirrane.core.epoch.Genesis;
import coop.cirrane.core.epoch.ProposalType;
import coop.cirrane.core.epoch.Snapshot;
import coop.cirrane.core.proposal.Proposal;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.core.vote.EpochView;
import coop.cirrane.crypto.NativeSignatureScheme;
import coop.cirrane.crypto.SignatureScheme;
import coop.cirrane.ledger.Ledger;
import coop.cirrane.node.NodeHost;
import coop.cirrane.node.config.Addresses;
import coop.cirrane.node.config.MemberKey;
import coop.cirrane.node.config.NodeConfig;
import coop.cirrane.node.config.SigningKeys;
import coop.cirrane.node.config.TlsKey;
import coop.cirrane.node.disk.BlockLog;
import coop.cirrane.node.disk.DataDirectory;
import coop.cirrane.node.disk.SignatureFiles;
import coop.cirrane.node.health.PeerHealth;
import coop.cirrane.node.runtime.ReplicaThread;
import coop.cirrane.node.signer.LocalSigner;
import coop.cirrane.node.storage.LedgerStorage;
import coop.cirrane.node.transport.PeerTransport;
import coop.cirrane.simulation.cluster.Behavior;
import coop.cirrane.simulation.cluster.Keys;
import coop.cirrane.simulation.cluster.NodeProcess;
import coop.cirrane.testbed.devnet.Devnet;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/**
 * A node process whose replica runs behind a {@link Behavior}, on the real transport and storage.
 * It approves every proposal and serves no API. The shipped node has no part in this.
 */
public final class ByzantineNode implements NodeProcess, Host, ReplicaListener {
  /** A line of the log. Until then, the other nodes skip this node's windows. */
  public static final String READY_TEXT = "the replica is ready";

  private static final long READY_POLL_MS = 100;

  private final NodeConfig config;
  private final Behavior behavior;
  private final Map<String, Keys> faultyKeys = new TreeMap<>();
  private final MemberKey memberKey;
  private final CompletableFuture<Throwable> failure = new CompletableFuture<>();
  private final ReplicaThread thread = new ReplicaThread(failure::complete);
  private final LedgerStorage storage;
  private final PeerTransport transport;
  private final Host host;
  private final Replica replica;

  /** {@code faultyIds} are the nodes whose keys this one may use. They include {@code nodeId}. */
  public ByzantineNode(Devnet devnet, String nodeId, List<String> faultyIds, Attack attack)
      throws IOException {
    Path nodesDirectory = devnet.getGenesisFile().resolveSibling("nodes");
    config = NodeConfig.read(nodesDirectory.resolve(nodeId).resolve(NodeConfig.FILE_NAME));
    behavior = attack.createBehavior();
    for (String faultyId : faultyIds) {
      SigningKeys keys =
          SigningKeys.read(
              nodesDirectory.resolve(faultyId).resolve(NodeConfig.SIGNING_KEY_FILE_NAME));
      faultyKeys.put(faultyId, new Keys(keys.toEd25519Key(), keys.toBlsKey()));
    }
    Genesis genesis = devnet.readGenesis();
    Snapshot snapshot = genesis.snapshot();
    memberKey =
        MemberKey.read(
            devnet.getMemberKeyFile(snapshot.getNode(snapshot.indexOf(nodeId)).memberId()));
    DataDirectory directory = DataDirectory.lock(config.dataDirectory());
    LocalSigner signer =
        new LocalSigner(genesis, getScheme(), SigningKeys.read(config.signingKeyFile()), directory);
    storage = LedgerStorage.open(directory.getRoot(), genesis, getScheme(), failure::complete);
    BlockLog blockLog = new BlockLog(directory.getBlockLogDirectory());
    List<SignedBlock> storedBlocks = blockLog.load();
    TlsKey tlsKey = TlsKey.read(config.tlsKeyFile());
    transport = new PeerTransport(thread, genesis.ledgerId(), nodeId, tlsKey, failure::complete);
    host =
        new NodeHost(
            InstantSource.system(),
            thread,
            transport,
            signer,
            blockLog,
            new SignatureFiles(directory.getClaimDirectory()),
            storage::sync,
            new SimpleMeterRegistry(),
            failure::complete);
    replica =
        new Replica(
            new NodeIdentity(
                nodeId, signer.getEd25519Key(), signer.getBlsKey(), tlsKey.computeKeyHash()),
            config.toReplicaConfig(),
            getScheme(),
            storage.getLedger(),
            (batch, _, _) -> ChoiceVector.create(batch.layout().size(), _ -> Choice.YES),
            this,
            this);
    thread.execute(
        () -> {
          replica.start(signer.getRecords(), storedBlocks);
          behavior.onStart(this);
          logWhenReady();
          transport.registerChannel(PeerHealth.CHANNEL, (_, _) -> {});
          transport.registerChannel(
              NodeHost.CONSENSUS_CHANNEL,
              (peerId, payload) ->
                  behavior.receive(this, peerId, ByteReader.decode(payload, Message::read)));
        });
    transport.listen(Addresses.resolve(config.peerListenAddress()));
  }

  private void logWhenReady() {
    if (replica.getStatus().phase() == ReplicaStatus.Phase.READY) {
      onEvent(READY_TEXT);
    } else {
      schedule(READY_POLL_MS, this::logWhenReady);
    }
  }

  /** Blocks until the node fails. A node that does not fail runs until its process is killed. */
  public Throwable awaitFailure() {
    return failure.join();
  }

  @Override
  public void onEpochStarted(Epoch epoch) {
    transport.setSnapshot(epoch.snapshot());
  }

  @Override
  public void onEvent(String description) {
    System.err.println(Instant.now() + " " + description);
  }

  @Override
  public String getNodeId() {
    return config.nodeId();
  }

  @Override
  public Keys getKeys() {
    return requireNonNull(faultyKeys.get(getNodeId()), "faultyIds must include nodeId");
  }

  @Override
  public Map<String, Keys> getFaultyKeys() {
    return faultyKeys;
  }

  @Override
  public SignedProposal createProposal(String value, Duration lifetime) {
    return SignedProposal.sign(
        getLedger().getFinalizedState().epoch().genesis().ledgerId(),
        new Proposal(
            memberKey.memberId(),
            memberKey.toMemberInfo().key(),
            ProposalType.DISPATCH_RULE,
            "byzantine",
            value,
            getWallTimeMs() + lifetime.toMillis(),
            Proposal.ANY_VERSION,
            getRandom().nextLong(Limits.MAX_JSON_INTEGER)),
        memberKey.toPrivateKey());
  }

  @Override
  public SignatureScheme getScheme() {
    return NativeSignatureScheme.INSTANCE;
  }

  @Override
  public Replica getReplica() {
    return replica;
  }

  @Override
  public Ledger getLedger() {
    return storage.getLedger();
  }

  @Override
  public void transmit(List<String> peerIds, Message message) {
    host.send(peerIds, message);
  }

  @Override
  public void send(List<String> peerIds, Message message) {
    behavior.send(this, peerIds, message);
  }

  @Override
  public void sign(SigningRequest request, Consumer<SigningResult> onResult) {
    if (behavior.allowsSigning(this, request)) {
      host.sign(request, onResult);
    } else {
      schedule(Behavior.REFUSAL_DELAY_MS, () -> onResult.accept(Behavior.REFUSAL));
    }
  }

  @Override
  public long getMonotonicTimeMs() {
    return host.getMonotonicTimeMs();
  }

  @Override
  public long getWallTimeMs() {
    return host.getWallTimeMs();
  }

  @Override
  public RandomGenerator getRandom() {
    return host.getRandom();
  }

  @Override
  public void schedule(long delayMs, Runnable task) {
    host.schedule(delayMs, task);
  }

  @Override
  public <T> void offload(Supplier<T> work, Consumer<T> onResult) {
    host.offload(work, onResult);
  }

  @Override
  public void signBallot(BallotRequest request, Consumer<BallotResult> onResult) {
    host.signBallot(request, onResult);
  }

  @Override
  public void storeBlock(SignedBlock block, Runnable onDurable) {
    host.storeBlock(block, onDurable);
  }

  @Override
  public void pruneBlocks(EpochView floor) {
    host.pruneBlocks(floor);
  }

  @Override
  public Iterable<byte[]> takeStoredSignatures() {
    return host.takeStoredSignatures();
  }

  @Override
  public void appendSignatures(byte[] chunk, boolean startsGeneration) {
    host.appendSignatures(chunk, startsGeneration);
  }

  @Override
  public void syncLedger(Runnable onDurable) {
    host.syncLedger(onDurable);
  }
}
