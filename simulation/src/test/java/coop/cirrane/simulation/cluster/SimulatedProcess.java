package coop.cirrane.simulation.cluster;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.Lists;
import com.google.common.collect.SetMultimap;
import coop.cirrane.consensus.Replica;
import coop.cirrane.consensus.ballotsigning.BallotRequest;
import coop.cirrane.consensus.ballotsigning.BallotResult;
import coop.cirrane.consensus.ballotsigning.BallotSigner;
import coop.cirrane.consensus.host.Host;
import coop.cirrane.consensus.host.NodeIdentity;
import coop.cirrane.consensus.host.ReplicaListener;
import coop.cirrane.consensus.protocol.EpochCertificate;
import coop.cirrane.consensus.protocol.Message;
import coop.cirrane.consensus.signing.Signer;
import coop.cirrane.consensus.signing.SigningRequest;
import coop.cirrane.consensus.signing.SigningResult;
import coop.cirrane.core.ballot.Choice;
import coop.cirrane.core.block.Block;
import coop.cirrane.core.block.Head;
import coop.cirrane.core.block.SignedBlock;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.epoch.ProposalType;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.core.vote.EpochView;
import coop.cirrane.core.vote.VoteKind;
import coop.cirrane.crypto.SignatureScheme;
import coop.cirrane.ledger.ExecutedBlock;
import coop.cirrane.ledger.Ledger;
import coop.cirrane.ledger.Rejection;
import coop.cirrane.ledger.engine.EngineState;
import coop.cirrane.ledger.execution.StateMachine;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * One run of a node, from its start to its crash: the real replica and signer on a simulated host.
 */
public final class SimulatedProcess implements NodeProcess, Host, ReplicaListener {
  private record PendingSignature(SigningRequest request, Consumer<SigningResult> onResult) {}

  private record PendingBallot(BallotRequest request, Consumer<BallotResult> onResult) {}

  private final SimulatedCluster cluster;
  private final SimulatedNode node;
  private final SimulatedDisk disk;
  private final CostModel costs;
  private final Processor processor;
  private final List<Runnable> queuedSignatureWrites = new ArrayList<>();
  private final SplittableRandom random;
  private final long monotonicOffsetMs;
  private final Signer signer;
  private final Ledger ledger;
  private final Replica replica;
  private final SimulatedPolicy policy;
  private final List<PendingSignature> pendingSignatures = new ArrayList<>();
  private final Set<Digest> droppedProposalIds = new HashSet<>();
  private final SetMultimap<Digest, String> blockRecipients = HashMultimap.create();
  private final List<PendingBallot> pendingBallots = new ArrayList<>();
  private final SignatureScheme signerScheme;

  /** Created by its first request, like a signer that starts after the node. */
  private @Nullable BallotSigner ballotSigner;

  private int signedRecordCount;
  private int ballotRequestCount;
  private boolean isSignerBusy;
  private Predicate<BallotRequest.SignRecord> isRefused = _ -> false;

  /** The first copy of a block for each node is no peer's doing. */
  private long firstCopyByteCount;

  /** The faulty peer whose message the running task handles. */
  private @Nullable SimulatedNode chargedPeer;

  SimulatedProcess(SimulatedCluster cluster, SimulatedNode node, ClusterOptions options) {
    this.cluster = cluster;
    this.node = node;
    disk = node.getDisk();
    costs = options.costs;
    processor = new Processor(cluster.getEvents());
    random = cluster.getRandom().split();
    // The origin of a monotonic clock is arbitrary, and can be in the future.
    monotonicOffsetMs = random.nextLong(-1L << 40, 1L << 40);
    Keys keys = node.getKeys();
    SignatureScheme scheme = new MeteredScheme(options.scheme, costs, processor);
    signerScheme = options.scheme; // A node and its signer share a cache of verified heads.
    signer = new Signer(keys.ed25519(), keys.bls(), disk);
    ledger =
        new MeteredLedger(
            new StateMachine(cluster.getGenesis(), scheme, disk.getStore()),
            disk,
            costs,
            processor);
    policy = new SimulatedPolicy(cluster, node, options.votePattern);
    replica =
        new Replica(
            new NodeIdentity(
                node.getId(),
                keys.ed25519().getPublicKey(),
                keys.bls().getPublicKey(),
                keys.computeTlsKeyHash(),
                node.trustsOldKeys()),
            options.config,
            scheme,
            ledger,
            policy,
            this,
            this);
    processor.schedule(0, () -> node.getBehavior().onStart(this));
  }

  void reevaluateBallots() {
    processor.enqueue(
        () -> {
          if (ledger.getFinalizedState() instanceof EngineState finalized) {
            policy.deliverChoices(finalized, replica::castChoices);
          }
        });
  }

  /** Casts a choice on proposals that this node's final state holds, as a policy would. */
  void castChoices(List<SignedProposal> proposals, Choice choice) {
    processor.enqueue(
        () ->
            policy.castChoices(
                (EngineState) ledger.getFinalizedState(), proposals, choice, replica::castChoices));
  }

  void start() {
    processor.enqueue(
        () -> {
          replica.start(signer.getRecords(), disk.loadBlocks());
        });
  }

  public SimulatedCluster getCluster() {
    return cluster;
  }

  public SimulatedNode getNode() {
    return node;
  }

  @Override
  public String getNodeId() {
    return node.getId();
  }

  @Override
  public Keys getKeys() {
    return node.getKeys();
  }

  @Override
  public Map<String, Keys> getFaultyKeys() {
    return cluster.getFaultyKeys();
  }

  @Override
  public SignedProposal createProposal(String value, Duration lifetime) {
    return new SimulatedClient(cluster)
        .createProposal(ProposalType.DISPATCH_RULE, "key", value, lifetime);
  }

  @Override
  public SignatureScheme getScheme() {
    return cluster.getScheme();
  }

  @Override
  public Replica getReplica() {
    return replica;
  }

  @Override
  public Ledger getLedger() {
    return ledger;
  }

  public boolean hasDropped(Digest proposalId) {
    return droppedProposalIds.contains(proposalId);
  }

  Processor getProcessor() {
    return processor;
  }

  void receive(SimulatedNode sender, Message message, int byteCount) {
    processor.enqueue(
        () -> {
          cluster
              .getTrace()
              .log(node, () -> "receives " + Trace.describe(message) + " from " + sender);
          processor.charge(costs.receiveNs() + byteCount * costs.byteNs());
          cluster.getInvariants().onReceived(node, sender, message);
          if (node.isHonest() && !sender.isHonest()) {
            cluster.getInvariants().onFaultyMessage(node, sender, message, byteCount);
            runForPeer(sender, () -> node.getBehavior().receive(this, sender.getId(), message));
          } else {
            node.getBehavior().receive(this, sender.getId(), message);
          }
        });
  }

  /** Runs a task, and reports its work as caused by {@code peer}. */
  private void runForPeer(SimulatedNode peer, Runnable task) {
    long checkCount = processor.getSignatureCheckCount();
    long sentByteCount = node.getSentByteCount() - firstCopyByteCount;
    chargedPeer = peer;
    task.run();
    chargedPeer = null;
    cluster
        .getInvariants()
        .addWork(
            node,
            peer,
            processor.getSignatureCheckCount() - checkCount,
            node.getSentByteCount() - firstCopyByteCount - sentByteCount);
  }

  @Override
  public void transmit(List<String> peerIds, Message message) {
    cluster.getInvariants().onSent(node, message);
    if (chargedPeer != null && message instanceof Message.BlockProposal proposal) {
      Block block = proposal.block().block();
      for (String peerId : peerIds) {
        firstCopyByteCount +=
            blockRecipients.put(block.hash(), peerId) ? block.getBodyByteCount() : 0;
      }
    }
    cluster.getNetwork().send(node, peerIds, message, processor, costs);
  }

  @Override
  public long getMonotonicTimeMs() {
    return processor.getTimeUs() / 1_000 + monotonicOffsetMs;
  }

  @Override
  public long getStalledTimeMs() {
    return processor.getPausedUs() / 1_000;
  }

  @Override
  public long getWallTimeMs() {
    return SimulatedCluster.START_TIME_MS + processor.getTimeUs() / 1_000 + node.getClockOffsetMs();
  }

  @Override
  public RandomGenerator getRandom() {
    return random;
  }

  @Override
  public void schedule(long delayMs, Runnable task) {
    processor.schedule(Math.max(0, delayMs) * 1_000, task);
  }

  @Override
  public void send(List<String> peerIds, Message message) {
    node.getBehavior().send(this, peerIds, message);
  }

  @Override
  public boolean isConnected(String peerId) {
    return cluster.getNetwork().isConnected(peerId);
  }

  public long getSignatureCheckCount() {
    return processor.getSignatureCheckCount();
  }

  /** Returns the most signatures that one task has checked. */
  public long getMaxTaskCheckCount() {
    return processor.getMaxTaskCheckCount();
  }

  @Override
  public <T> void offload(Supplier<T> work, Consumer<T> onResult) {
    SimulatedNode peer = chargedPeer;
    if (peer == null) {
      processor.schedule(drawWorkerDelayUs(), () -> processor.runPreemptibly(work, onResult));
      return;
    }
    List<T> results = new ArrayList<>();
    processor.schedule(
        drawWorkerDelayUs(),
        () ->
            processor.runPreemptibly(
                () -> {
                  runForPeer(peer, () -> results.add(work.get()));
                  return results.getFirst();
                },
                result -> runForPeer(peer, () -> onResult.accept(result))));
  }

  /** Without a cost model, random delays stand in for the cost, and reorder the results. */
  private long drawWorkerDelayUs() {
    return costs.equals(CostModel.FREE) ? random.nextInt(3_000) + node.drawStallUs(random) : 0;
  }

  /** Makes the signer refuse the records that satisfy {@code isRefused}. */
  public void setSignerRefusals(Predicate<BallotRequest.SignRecord> isRefused) {
    this.isRefused = isRefused;
  }

  @Override
  public void sign(SigningRequest request, Consumer<SigningResult> onResult) {
    if (!node.getBehavior().allowsSigning(this, request)) {
      schedule(Behavior.REFUSAL_DELAY_MS, () -> onResult.accept(Behavior.REFUSAL));
      return;
    }
    if (request instanceof SigningRequest.SignVote vote
        && vote.statement().kind() == VoteKind.PROPOSE) {
      cluster.notifyBlockBuilt(vote.statement().blockHash());
    }
    pendingSignatures.add(new PendingSignature(request, onResult));
    startSigner();
  }

  @Override
  public void signBallot(BallotRequest request, Consumer<BallotResult> onResult) {
    if (request instanceof BallotRequest.SignRecord signRecord
        && (isRefused.test(signRecord) || !node.getBehavior().allowsRecords(this))) {
      schedule(
          Behavior.REFUSAL_DELAY_MS,
          () ->
              onResult.accept(
                  new BallotResult.Refusal(
                      BallotResult.Refusal.Reason.CAPACITY, "the test withholds it")));
      return;
    }
    ballotRequestCount++;
    pendingBallots.add(new PendingBallot(request, onResult));
    startSigner();
  }

  /** Restarts the ballot signer alone, as a separate one can. It forgets its fence and chain. */
  public void restartBallotSigner() {
    ballotSigner = null;
  }

  public int getBallotRequestCount() {
    return ballotRequestCount;
  }

  public int getSignedRecordCount() {
    return signedRecordCount;
  }

  private void processBallots(List<PendingBallot> group, long delayUs) {
    if (ballotSigner == null) {
      ballotSigner =
          new BallotSigner(
              cluster.getGenesis(),
              signerScheme,
              getKeys().ed25519(),
              getKeys().bls(),
              () ->
                  new Digest(
                      random.nextLong(), random.nextLong(), random.nextLong(), random.nextLong()),
              disk.getBallotJournal(),
              disk.getBallotJournal());
    }
    List<BallotResult> results =
        ballotSigner.process(Lists.transform(group, PendingBallot::request));
    for (int index = 0; index < group.size(); index++) {
      PendingBallot pending = group.get(index);
      BallotResult result = results.get(index);
      cluster.getInvariants().onBallotResult(node, result);
      if (result instanceof BallotResult.SignedRecord signed) {
        signedRecordCount++;
        processor.charge(
            costs.ed25519SignNs() + (signed.blsSignature().isPresent() ? costs.blsSignNs() : 0));
      }
      processor.schedule(
          delayUs,
          () -> {
            if (!(result instanceof BallotResult.Done)) {
              cluster.getTrace().log(node, () -> "gets " + result);
            }

            pending.onResult().accept(result);
          });
    }
  }

  /** Returns the requests that the signer has not begun. */
  public int countQueuedSigningRequests() {
    return pendingSignatures.size() + pendingBallots.size();
  }

  private void startSigner() {
    if (!isSignerBusy) {
      isSignerBusy = true;
      processor.schedule(0, this::runSigner);
    }
  }

  /**
   * A crash in the first half of the sync loses the records; one in the second half only the
   * results.
   */
  private void runSigner() {
    List<PendingSignature> group = List.copyOf(pendingSignatures);
    pendingSignatures.clear();
    List<PendingBallot> ballots = List.copyOf(pendingBallots);
    pendingBallots.clear();
    isSignerBusy = !group.isEmpty() || !ballots.isEmpty();
    if (isSignerBusy) {
      processor.schedule(
          drawSyncLatencyUs() / 2,
          () -> {
            List<SigningResult> results =
                signer.process(Lists.transform(group, PendingSignature::request));
            for (SigningResult result : results) {
              processor.charge(result.bls().isPresent() ? costs.blsSignNs() : 0);
              processor.charge(result.ed25519().isPresent() ? costs.ed25519SignNs() : 0);
            }
            long delayUs = drawSyncLatencyUs() / 2 + node.getSignerDelayMs() * 1_000L;
            if (!ballots.isEmpty()) {
              processBallots(ballots, delayUs);
            }
            for (int index = 0; index < group.size(); index++) {
              PendingSignature pending = group.get(index);
              SigningResult result = results.get(index);
              processor.schedule(delayUs, () -> deliverSignature(pending, result));
            }
            processor.schedule(delayUs, this::runSigner);
          });
    }
  }

  private void deliverSignature(PendingSignature pending, SigningResult result) {
    cluster
        .getTrace()
        .log(
            node,
            () ->
                "signs "
                    + Trace.describe(pending.request())
                    + result.refusal().map(" REFUSED: "::concat).orElse(""));
    if (result.refusal().isEmpty()) {
      cluster.getInvariants().onSigned(node, pending.request());
    }
    pending.onResult().accept(result);
  }

  @Override
  public void storeBlock(SignedBlock block, Runnable onDurable) {
    cluster.getInvariants().addHeader(block.block());
    processor.charge(block.block().getBodyByteCount() * costs.byteNs());
    writeDurably(() -> disk.storeBlock(block), onDurable);
  }

  @Override
  public void pruneBlocks(EpochView floor) {
    disk.pruneBlocks(floor);
  }

  @Override
  public List<byte[]> takeStoredSignatures() {
    return disk.loadSignatures();
  }

  @Override
  public void appendSignatures(byte[] chunk, boolean startsGeneration) {
    writeSignatures(() -> disk.appendSignatures(chunk, startsGeneration));
  }

  /** Returns {@link Long#MAX_VALUE} while this process runs. */
  public long getStopTimeMs() {
    return processor.getStopTimeMs();
  }

  /** The writes that queue during one sync latency share it. A crash before its end loses them. */
  private void writeSignatures(Runnable write) {
    if (queuedSignatureWrites.isEmpty()) {
      cluster
          .getEvents()
          .schedule(Math.ceilDiv(costs.syncLatencyUs(), 1_000), this::syncSignatures);
    }
    queuedSignatureWrites.add(write);
  }

  private void syncSignatures() {
    if (getStopTimeMs() == Long.MAX_VALUE) {
      List<Runnable> writes = List.copyOf(queuedSignatureWrites);
      queuedSignatureWrites.clear();
      writes.forEach(Runnable::run);
    }
  }

  @Override
  public void syncLedger(Runnable onDurable) {
    writeDurably(disk::syncLedger, onDurable);
  }

  private void writeDurably(Runnable write, Runnable onDurable) {
    processor.schedule(
        drawSyncLatencyUs() / 2,
        () -> {
          write.run();
          processor.schedule(drawSyncLatencyUs() / 2, onDurable);
        });
  }

  private long drawSyncLatencyUs() {
    return costs.syncLatencyUs() / 2
        + random.nextLong(costs.syncLatencyUs() + 1)
        + node.drawStallUs(random);
  }

  @Override
  public void onCommitted(ExecutedBlock block, Optional<Head> head) {
    cluster
        .getTrace()
        .log(
            node,
            () ->
                "commits "
                    + Trace.describe(block.block())
                    + (block.block().hasParts() ? " " + block.block().getParts() : ""));
    cluster.notifyCommit(node, block, head);
  }

  @Override
  public void onProposalDropped(Digest proposalId, Rejection rejection) {
    cluster.getTrace().log(node, () -> "drops proposal " + proposalId + ": " + rejection);
    droppedProposalIds.add(proposalId);
  }

  @Override
  public void onEvent(String description) {
    cluster.getTrace().log(node, () -> "reports: " + description);
    cluster.getInvariants().onEvent(node, description);
  }

  @Override
  public void onFork(EpochCertificate first, EpochCertificate second) {
    cluster.getTrace().log(node, () -> "halts on a fork");
    cluster.getInvariants().onFork(node, first, second);
  }

  @Override
  public void onRetiredFork(EpochCertificate own, EpochCertificate other) {
    cluster.getInvariants().onFork(node, own, other);
  }
}
