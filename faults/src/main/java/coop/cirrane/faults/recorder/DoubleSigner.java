package coop.cirrane.faults.recorder;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import coop.cirrane.client.CirraneClient;
import coop.cirrane.client.EntryQuery;
import coop.cirrane.consensus.protocol.Inputs;
import coop.cirrane.consensus.protocol.Message;
import coop.cirrane.consensus.protocol.SubmittedRecord;
import coop.cirrane.core.api.ApiLimits;
import coop.cirrane.core.api.EntryList;
import coop.cirrane.core.api.ProvenEntry;
import coop.cirrane.core.ballot.Choice;
import coop.cirrane.core.block.Block;
import coop.cirrane.core.codec.ByteReader;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.entry.Entry;
import coop.cirrane.core.epoch.Attestation;
import coop.cirrane.core.epoch.Epoch;
import coop.cirrane.core.epoch.NodeInfo;
import coop.cirrane.core.evidence.OffenseKind;
import coop.cirrane.core.evidence.SignedClaim;
import coop.cirrane.core.range.Anchor;
import coop.cirrane.core.range.Fence;
import coop.cirrane.core.range.RangeChoices;
import coop.cirrane.core.range.RangeRecord;
import coop.cirrane.core.vote.Statement;
import coop.cirrane.core.vote.VoteKind;
import coop.cirrane.faults.history.Answer;
import coop.cirrane.faults.history.Event;
import coop.cirrane.faults.history.HistoryWriter;
import coop.cirrane.node.NodeHost;
import coop.cirrane.node.config.NodeConfig;
import coop.cirrane.node.config.SigningKeys;
import coop.cirrane.node.config.TlsKey;
import coop.cirrane.node.health.PeerHealth;
import coop.cirrane.node.runtime.ReplicaThread;
import coop.cirrane.node.transport.PeerTransport;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Holds one node's keys, and sends conflicting votes and records over the real peer protocol. It
 * submits no evidence: the honest nodes must find each offense. It casts no other vote.
 */
public final class DoubleSigner implements AutoCloseable {
  private static final long REPEAT_INTERVAL_NS = TimeUnit.SECONDS.toNanos(5);
  private static final long PROBE_INTERVAL_MS = 1_000;
  private static final Duration PROOF_TIMEOUT = Duration.ofSeconds(40);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(200);

  /** The ledger records an offender once per epoch and kind. */
  private record Charge(long epoch, OffenseKind kind) {}

  private static final class Attempt {
    final OffenseKind kind;
    final boolean isSplit;
    final boolean isRepeated;
    final CompletableFuture<Duration> proofTime = new CompletableFuture<>();
    long firstSentNs;
    long lastSentNs;

    Attempt(OffenseKind kind, boolean isSplit, boolean isRepeated) {
      this.kind = kind;
      this.isSplit = isSplit;
      this.isRepeated = isRepeated;
    }
  }

  private final String nodeId;
  private final SigningKeys keys;
  private final Fence fence;
  private final Supplier<Epoch> getLatestEpoch;
  private final HistoryWriter history;
  private final RandomGenerator random;
  private final ReplicaThread thread = new ReplicaThread(Throwable::printStackTrace);
  private final PeerTransport transport;
  private final Thread proofWatcher;
  private final Map<Charge, Attempt> attempts = new ConcurrentHashMap<>();
  private final AtomicReference<@Nullable Attempt> nextAttempt = new AtomicReference<>();
  private Epoch epoch;

  DoubleSigner(
      Path configDirectory,
      String nodeId,
      Supplier<Epoch> getLatestEpoch,
      CirraneClient client,
      HistoryWriter history,
      RandomGenerator random)
      throws IOException {
    this.nodeId = nodeId;
    this.getLatestEpoch = getLatestEpoch;
    this.history = history;
    this.random = random;
    epoch = getLatestEpoch.get();
    keys = SigningKeys.read(configDirectory.resolve(NodeConfig.SIGNING_KEY_FILE_NAME));
    fence =
        Fence.sign(
            epoch.genesis().ledgerId(),
            epoch.snapshot().getVoterNumber(epoch.snapshot().indexOf(nodeId)),
            Digest.ZERO,
            new Digest(random.nextLong(), 0, 0, 1),
            keys.toEd25519Key());
    transport =
        new PeerTransport(
            thread,
            epoch.genesis().ledgerId(),
            nodeId,
            TlsKey.read(configDirectory.resolve(NodeConfig.TLS_KEY_FILE_NAME)),
            Throwable::printStackTrace);
    // Nodes also use the ledger and storage channels, which this peer ignores.
    transport.registerChannel(PeerHealth.CHANNEL, (_, _) -> {});
    transport.registerChannel(
        NodeHost.CONSENSUS_CHANNEL,
        (_, payload) -> onMessage(ByteReader.decode(payload, Message::read)));
    thread.execute(() -> transport.setSnapshot(epoch.snapshot()));
    thread.execute(this::probeConnections);
    proofWatcher = Thread.ofVirtual().start(() -> watchProofs(client));
  }

  /**
   * Commits an offense on the next block that opens a batch, unless it has one of that kind in the
   * block's epoch. It replaces an offense that still waits for a block.
   *
   * @param isSplit whether the claims go to disjoint sets of nodes, or both to one node
   * @param isRepeated whether to offend again every 5 s of the epoch until there is proof. Injected
   *     faults can drop the messages or erase the memory of their receivers.
   * @return the time from the first sending until a client has read the entry
   */
  @CanIgnoreReturnValue
  public CompletableFuture<Duration> startOffense(
      OffenseKind kind, boolean isSplit, boolean isRepeated) {
    Attempt attempt = new Attempt(kind, isSplit, isRepeated);
    nextAttempt.set(attempt);
    return attempt.proofTime;
  }

  /**
   * A power loss closes no connection, and no node can dial this peer. Without traffic it would
   * send its next offense into dead connections. The traffic is the fence that its records need.
   */
  private void probeConnections() {
    transport.send(
        listPeerIds(),
        NodeHost.CONSENSUS_CHANNEL,
        new Message.InputSubmission(epoch.number(), Inputs.ofFence(fence)));
    thread.schedule(PROBE_INTERVAL_MS, this::probeConnections);
  }

  private List<String> listPeerIds() {
    return epoch.snapshot().nodes().stream()
        .map(NodeInfo::nodeId)
        .filter(peerId -> !peerId.equals(nodeId))
        .toList();
  }

  private void onMessage(Message message) {
    Epoch latest = getLatestEpoch.get();
    if (latest.number() != epoch.number()) {
      epoch = latest;
      thread.defer(() -> transport.setSnapshot(latest.snapshot()));
    }
    if (!(message instanceof Message.BlockProposal proposal)
        || message.epoch() != epoch.number()
        || epoch.snapshot().indexOf(nodeId) < 0
        || proposal.block().block().header().batchSize() == 0) {
      return;
    }
    Block block = proposal.block().block();
    long nowNs = history.getTimeNs();
    Attempt next = nextAttempt.getAndSet(null);
    if (next != null && !attempts.containsKey(new Charge(epoch.number(), next.kind))) {
      next.firstSentNs = nowNs;
      attempts.put(new Charge(epoch.number(), next.kind), next);
      sendClaims(next, block, nowNs);
    }
    attempts.forEach(
        (charge, attempt) -> {
          if (attempt.isRepeated
              && charge.epoch == epoch.number()
              && !attempt.proofTime.isDone()
              && nowNs - attempt.lastSentNs > REPEAT_INTERVAL_NS) {
            sendClaims(attempt, block, nowNs);
          }
        });
  }

  private void sendClaims(Attempt attempt, Block block, long nowNs) {
    List<String> peerIds = new ArrayList<>(listPeerIds());
    Collections.shuffle(peerIds, random);
    // A repeated offense goes to many nodes, because some of them may be down.
    int count = attempt.isRepeated ? peerIds.size() / 2 : 1;
    List<Message> claims = signClaims(attempt.kind, block);
    attempt.lastSentNs = nowNs;
    history.append(new Event.DoubleSign(nowNs, nodeId, epoch.number(), attempt.kind));
    transport.send(peerIds.subList(0, count), NodeHost.CONSENSUS_CHANNEL, claims.getFirst());
    transport.send(
        attempt.isSplit ? peerIds.subList(count, 2 * count) : peerIds.subList(0, count),
        NodeHost.CONSENSUS_CHANNEL,
        claims.getLast());
  }

  private List<Message> signClaims(OffenseKind kind, Block block) {
    long view = block.view();
    List<Digest> hashes = List.of(block.hash(), Digest.hash(block.hash().toBytes()));
    return switch (kind) {
      case DOUBLE_PROPOSE ->
          hashes.stream()
              .map(hash -> signProposeClaim(new Statement(VoteKind.PROPOSE, view, hash)))
              .toList();
      case DOUBLE_NOTARIZE ->
          hashes.stream()
              .map(hash -> signVote(new Statement(VoteKind.NOTARIZE, view, hash)))
              .toList();
      case DOUBLE_FINALIZE ->
          hashes.stream()
              .map(hash -> signVote(new Statement(VoteKind.FINALIZE, view, hash)))
              .toList();
      case FINALIZE_AND_NULLIFY ->
          List.of(
              signVote(new Statement(VoteKind.FINALIZE, view, block.hash())),
              signVote(Statement.createNullify(view)));
      case CONFLICTING_BALLOTS ->
          List.of(signRecord(block, Choice.YES), signRecord(block, Choice.NO));
    };
  }

  private Message signVote(Statement statement) {
    return new Message.Vote(
        epoch.number(), statement, keys.toBlsKey().sign(statement.toSignedBytes(epoch.id())));
  }

  private Message signProposeClaim(Statement statement) {
    var attestation =
        new Attestation.Single(
            epoch.snapshot().indexOf(nodeId),
            keys.toEd25519Key().sign(statement.toSignedBytes(epoch.id())));
    return new Message.ForwardedVotes(
        epoch.number(), List.of(new SignedClaim.OfVote(statement, attestation)));
  }

  private Message signRecord(Block block, Choice choice) {
    long firstNumber = block.header().extension().orElseThrow().firstProposalNumber();
    Anchor anchor = new Anchor(block.header().height(), block.hash());
    RangeChoices choices = RangeChoices.of(Map.of(firstNumber, choice));
    Digest ledgerId = epoch.genesis().ledgerId();
    return new Message.Records(
        epoch.number(),
        false,
        List.of(
            new SubmittedRecord(
                RangeRecord.sign(
                    ledgerId, anchor, choices, fence.voterNumber(), keys.toEd25519Key()),
                Optional.of(
                    keys.toBlsKey().sign(RangeRecord.toSignedBytes(ledgerId, anchor, choices))))));
  }

  private void watchProofs(CirraneClient client) {
    long fromIndex = 0;
    try {
      while (true) {
        Thread.sleep(POLL_INTERVAL);
        long startNs = history.getTimeNs();
        List<ProvenEntry> items =
            client
                .listEntries(
                    new EntryQuery(
                        fromIndex, ApiLimits.MAX_PAGE_SIZE, true, null, null, null, null),
                    PROOF_TIMEOUT)
                .thenApply(EntryList::entries)
                .exceptionally(_ -> List.of())
                .get();
        long endNs = history.getTimeNs();
        for (ProvenEntry item : items) {
          fromIndex = item.entry().index() + 1;
          history.append(new Event.Reply(startNs, endNs, "", new Answer.Accusation(item.entry())));
          if (item.entry().content() instanceof Entry.Offense offense
              && offense.nodeId().equals(nodeId)) {
            attempts.forEach(
                (charge, attempt) -> {
                  if (Event.DoubleSign.isProvenBy(charge.epoch, charge.kind, offense)) {
                    attempt.proofTime.complete(Duration.ofNanos(endNs - attempt.firstSentNs));
                  }
                });
          }
        }
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    } catch (ExecutionException e) {
      throw new AssertionError(e);
    }
  }

  /** Starts no further offense, waits for the outstanding proofs, and disconnects. */
  void finish() throws InterruptedException {
    nextAttempt.set(null);
    Polling.pollUntil(
        PROOF_TIMEOUT,
        () -> attempts.values().stream().allMatch(attempt -> attempt.proofTime.isDone()));
    close();
  }

  @Override
  public void close() {
    proofWatcher.interrupt();
    thread.close();
    transport.close();
  }
}
