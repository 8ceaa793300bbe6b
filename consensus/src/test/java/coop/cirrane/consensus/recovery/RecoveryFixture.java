package coop.cirrane.consensus.recovery;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import coop.cirrane.consensus.ballotsigning.BallotRequest;
import coop.cirrane.consensus.ballotsigning.BallotResult;
import coop.cirrane.consensus.casting.OwnFence;
import coop.cirrane.consensus.host.EpochContext;
import coop.cirrane.consensus.host.Host;
import coop.cirrane.consensus.host.NodeIdentity;
import coop.cirrane.consensus.host.ReplicaConfig;
import coop.cirrane.consensus.host.ReplicaContext;
import coop.cirrane.consensus.host.ReplicaListener;
import coop.cirrane.consensus.host.StepDelays;
import coop.cirrane.consensus.host.Tuning;
import coop.cirrane.consensus.protocol.Message;
import coop.cirrane.consensus.safety.BlockTree;
import coop.cirrane.consensus.safety.Boundaries;
import coop.cirrane.consensus.safety.CertificateStore;
import coop.cirrane.consensus.signing.JournalRecord;
import coop.cirrane.consensus.signing.Signer;
import coop.cirrane.consensus.signing.SigningHistory;
import coop.cirrane.consensus.signing.SigningJournal;
import coop.cirrane.consensus.signing.SigningRequest;
import coop.cirrane.consensus.signing.SigningResult;
import coop.cirrane.core.ballot.ChoiceVector;
import coop.cirrane.core.block.BlockHeader;
import coop.cirrane.core.block.SignedBlock;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.epoch.Attestation;
import coop.cirrane.core.epoch.Epoch;
import coop.cirrane.core.epoch.RulesVersion;
import coop.cirrane.core.evidence.SignedClaim;
import coop.cirrane.core.range.Fence;
import coop.cirrane.core.vote.Certificate;
import coop.cirrane.core.vote.EpochView;
import coop.cirrane.core.vote.Statement;
import coop.cirrane.ledger.ExecutedBlock;
import coop.cirrane.ledger.TestChain;
import coop.cirrane.ledger.TestNetwork;
import coop.cirrane.ledger.engine.EngineBuilder;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.Random;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** Node 0 of seven, with a real ledger and signer. The tests play its peers and its clock. */
final class RecoveryFixture implements Host, ReplicaListener, SigningJournal {
  /** The total is 100, and the commit quorum 67. */
  private static final int[] WEIGHTS = {18, 18, 16, 16, 16, 15, 1};

  static final int[] ALL_NODES = {0, 1, 2, 3, 4, 5, 6};

  /** With node 0, these hold 68. */
  static final int[] SMALL_QUORUM = {0, 1, 2, 3};

  static final int STALL_ROUND_COUNT = Tuning.RECOVERY_STALL_ROUND_COUNT + 1;

  record Sent(List<Integer> nodeIndexes, Message message) {}

  record Submitted(Fence fence, boolean isRepeated) {}

  final TestNetwork network;
  final TestChain chain;

  final List<Sent> sentMessages = new ArrayList<>();
  final List<Submitted> submissions = new ArrayList<>();
  final List<String> events = new ArrayList<>();
  final List<String> delayReports = new ArrayList<>();
  final List<SigningRequest> signingRequests = new ArrayList<>();

  /** Each view from which the recovery has enabled voting. */
  final List<Long> firstViews = new ArrayList<>();

  int disableCount;
  Recovery recovery;
  EpochContext context;
  CertificateStore certificates;
  private final Random random = new Random(1);
  private final Queue<Runnable> callbacks = new ArrayDeque<>();
  private List<JournalRecord> journalRecords = new ArrayList<>();
  private ReplicaContext replica;
  private Signer signer;
  private OwnFence fence;
  private long nowMs;

  RecoveryFixture() {
    this(RulesVersion.LATEST);
  }

  RecoveryFixture(int rulesVersion) {
    this(TestNetwork.createModelled(WEIGHTS).withRulesVersion(rulesVersion));
  }

  RecoveryFixture(TestNetwork network) {
    this.network = network;
    chain = new TestChain(network);
  }

  RecoveryFixture start(List<JournalRecord> records) {
    return start(TestNetwork.getNodeId(0), records);
  }

  RecoveryFixture start(String nodeId, List<JournalRecord> records) {
    replace(records);
    signer = new Signer(network.getEd25519Signer(nodeId), network.getBlsSigner(nodeId), this);
    replica =
        new ReplicaContext(
            new NodeIdentity(
                nodeId,
                network.getEd25519Signer(nodeId).getPublicKey(),
                network.getBlsSigner(nodeId).getPublicKey(),
                network.getTlsKeyHash(nodeId)),
            ReplicaConfig.DEFAULT,
            network.scheme(),
            chain.ledger(),
            (page, _, _) -> ChoiceVector.createBlank(page.layout().size()),
            this,
            this);
    fence = new OwnFence(replica);
    recovery = new Recovery(replica, records, fence);
    startEpoch();
    return this;
  }

  /** Returns a node that has resumed after the stall timeout, without nodes 4 to 6. */
  RecoveryFixture resume(JournalRecord... records) {
    start(Stream.concat(JournalRecord.NEW_JOURNAL.stream(), Stream.of(records)).toList());
    stall(SMALL_QUORUM);
    assertTrue(recovery.isComplete());
    return this;
  }

  void startEpoch(Certificate... stored) {
    context =
        new EpochContext(replica, chain.getState().epoch(), new StepDelays(this, 500), _ -> {});
    certificates = new CertificateStore(chain.getState().view());
    Stream.of(stored).forEach(certificates::add);
    recovery.onEpochStarted(
        context,
        certificates,
        new BlockTree(chain.ledger(), certificates, (_, _) -> {}),
        (submitted, isRepeated) -> submissions.add(new Submitted(submitted, isRepeated)),
        () -> disableCount++);
  }

  void advanceTime(long intervalMs) {
    nowMs += intervalMs;
    chain.advanceTime(intervalMs);
  }

  /** The first fence takes two calls, since it needs the signer's status. */
  void tick() {
    for (int count = 0; count < 2; count++) {
      recovery.tick().ifPresent(firstViews::add);
      runCallbacks();
    }
  }

  void runCallbacks() {
    while (!callbacks.isEmpty()) {
      callbacks.remove().run();
    }
  }

  void runRounds(int roundCount) {
    for (int count = 0; count < roundCount; count++) {
      advanceTime(Tuning.RECOVERY_ROUND_MS);
      tick();
    }
  }

  /** Starts a round, which these nodes answer as voting nodes with journals. */
  void answer(int... nodeIndexes) {
    runRounds(1);
    for (int nodeIndex : nodeIndexes) {
      // This node does not vote, and node 0 is this node.
      answer(nodeIndex, nodeIndex != 0, nodeIndex == 0 ? getOwnHighestWindow() : 0);
    }
  }

  private long getOwnHighestWindow() {
    return recovery.getHighestWindow(context.getEpochNumber(), 0);
  }

  void stall(int... nodeIndexes) {
    answer(nodeIndexes);
    runRounds(STALL_ROUND_COUNT);
  }

  @CanIgnoreReturnValue
  boolean answer(int nodeIndex, boolean isReady, long highestWindow) {
    return recovery.onReply(
        nodeIndex,
        new Message.RecoveryReply(0, getNonce(), isReady, highestWindow, List.of(), List.of()));
  }

  @CanIgnoreReturnValue
  boolean expose(int nodeIndex, List<Certificate> held, List<SignedClaim> claims) {
    return recovery.onReply(
        nodeIndex, new Message.RecoveryReply(0, getNonce(), true, 0, held, claims));
  }

  @CanIgnoreReturnValue
  boolean expose(int nodeIndex, SignedClaim claim) {
    return expose(nodeIndex, List.of(), List.of(claim));
  }

  long getNonce() {
    return ((Message.RecoveryQuery) listSent(Message.RecoveryQuery.class).getLast().message())
        .nonce();
  }

  List<Sent> listSent(Class<? extends Message> type) {
    return sentMessages.stream().filter(sent -> type.isInstance(sent.message())).toList();
  }

  SignedClaim.OfVote signVote(Statement statement, int... nodeIndexes) {
    Epoch epoch = chain.getState().epoch();
    return new SignedClaim.OfVote(
        statement,
        network.attestAggregate(epoch, statement.toSignedBytes(epoch.id()), nodeIndexes));
  }

  Certificate createCertificate(Statement statement, int... nodeIndexes) {
    Attestation.Aggregate aggregate =
        (Attestation.Aggregate) signVote(statement, nodeIndexes).attestation();
    return new Certificate(statement, aggregate.signers(), aggregate.signature());
  }

  /** Ends the current window with a certificate of the other nodes. */
  void nullifyWindow() {
    certificates.add(
        createCertificate(Statement.createNullify(certificates.getCurrentView()), 1, 2, 3, 4, 5));
    recovery.onWindowChanged().ifPresent(firstViews::add);
  }

  ExecutedBlock buildBlock(int leaderIndex, Consumer<EngineBuilder> addInputs) {
    EngineBuilder builder =
        (EngineBuilder)
            chain
                .ledger()
                .startBlock(
                    chain.getState(),
                    certificates.getCurrentView(),
                    leaderIndex,
                    chain.getTimeMs());
    addInputs.accept(builder);
    return builder.build();
  }

  @CanIgnoreReturnValue
  ExecutedBlock commitBlock(Consumer<EngineBuilder> addInputs) {
    return commitBlock(buildBlock(1, addInputs), true);
  }

  @CanIgnoreReturnValue
  ExecutedBlock commitBlock(ExecutedBlock executed, boolean hasHead) {
    chain.commit(executed);
    BlockHeader header = executed.block().header();
    fence.onCommitted(executed, hasHead);
    recovery.onCommitted(
        executed.block(),
        hasHead ? Optional.of(network.signHead(executed.epoch(), header)) : Optional.empty());
    if (header.closesEpoch()) {
      startEpoch();
    } else {
      certificates.onCommitted(header.view());
    }
    runCallbacks();
    return executed;
  }

  @CanIgnoreReturnValue
  ExecutedBlock commitFence(Fence committed, boolean hasHead) {
    return commitBlock(
        buildBlock(1, builder -> assertTrue(builder.executor().addFence(committed))), hasHead);
  }

  void commitLastFence() {
    commitFence(submissions.getLast().fence(), true);
  }

  /** Commits a weight change of node 6, from 1 to 2 or back, and the boundary. */
  void closeEpoch() {
    long epochNumber = chain.getState().epoch().number();
    Boundaries.passWeightChange(chain, 3 - context.getWeight(6), 1, this::commitBlock);
    commitBlock(_ -> {});
    assertEquals(epochNumber + 1, context.getEpochNumber());
  }

  /** Commits a block before the node starts. */
  void storeBlock() {
    chain.setLeader(1);
    chain.commitEmptyBlock();
  }

  /** Signs as this process does. */
  void signStatement(Statement statement) {
    sign(new SigningRequest.SignVote(context.epoch.id(), statement, Optional.empty()), _ -> {});
  }

  RecoveryStatus getStatus() {
    return recovery.findStatus().orElseThrow();
  }

  /** Returns the journal as a later process would load it. */
  SigningHistory loadHistory() {
    return new SigningHistory(journalRecords);
  }

  @Override
  public List<JournalRecord> load() {
    return List.copyOf(journalRecords);
  }

  @Override
  public void append(List<JournalRecord> records) {
    journalRecords.addAll(records);
  }

  @Override
  public void replace(List<JournalRecord> records) {
    journalRecords = new ArrayList<>(records);
  }

  @Override
  public void onEvent(String description) {
    events.add(description);
  }

  @Override
  public void onRecoveryDelayed(String description) {
    delayReports.add(description);
  }

  @Override
  public long getMonotonicTimeMs() {
    return nowMs;
  }

  @Override
  public long getWallTimeMs() {
    return chain.getTimeMs();
  }

  @Override
  public RandomGenerator getRandom() {
    return random;
  }

  @Override
  public void schedule(long delayMs, Runnable task) {
    callbacks.add(task);
  }

  @Override
  public void send(List<String> peerIds, Message message) {
    sentMessages.add(
        new Sent(
            peerIds.stream().map(context.epoch.snapshot()::indexOf).sorted().toList(), message));
  }

  @Override
  public void sign(SigningRequest request, Consumer<SigningResult> onResult) {
    recovery.onSigningRequest(request);
    signingRequests.add(request);
    SigningResult result = signer.process(List.of(request)).getFirst();
    callbacks.add(() -> onResult.accept(result));
  }

  @Override
  public <T> void offload(Supplier<T> work, Consumer<T> onResult) {
    throw new UnsupportedOperationException();
  }

  @Override
  public void storeBlock(SignedBlock block, Runnable onDurable) {
    throw new UnsupportedOperationException();
  }

  @Override
  public void pruneBlocks(EpochView floor) {
    throw new UnsupportedOperationException();
  }

  @Override
  public List<byte[]> takeStoredSignatures() {
    throw new UnsupportedOperationException();
  }

  @Override
  public void appendSignatures(byte[] chunk, boolean startsGeneration) {
    throw new UnsupportedOperationException();
  }

  @Override
  public void syncLedger(Runnable onDurable) {
    throw new UnsupportedOperationException();
  }

  @Override
  public void signBallot(BallotRequest request, Consumer<BallotResult> onResult) {
    BallotResult result =
        switch (request) {
          case BallotRequest.GetStatus _ ->
              new BallotResult.Status(0, 0, Optional.empty(), List.of());
          case BallotRequest.SignFence(Digest previousNonce) ->
              new BallotResult.SignedFence(signFence(previousNonce));
          default -> new BallotResult.Done();
        };
    callbacks.add(() -> onResult.accept(result));
  }

  Fence signFence(Digest previousNonce) {
    return Fence.sign(
        network.genesis().ledgerId(),
        0,
        previousNonce,
        new Digest(random.nextLong(), 1, 0, 0),
        network.getEd25519Signer(TestNetwork.getNodeId(0)));
  }
}
