package coop.cirrane.node.policy;

import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertNull;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.io.MoreFiles;
import com.google.common.reflect.Reflection;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import coop.cirrane.core.ballot.Choice;
import coop.cirrane.core.ballot.ChoiceVector;
import coop.cirrane.core.block.Block;
import coop.cirrane.core.block.ChainSegment;
import coop.cirrane.core.block.Head;
import coop.cirrane.core.codec.ByteReader;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.epoch.ProposalType;
import coop.cirrane.core.proposal.KeyChange;
import coop.cirrane.core.proposal.Proposal;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.core.range.RangeChoices;
import coop.cirrane.ledger.InvalidBlockException;
import coop.cirrane.ledger.Ledger;
import coop.cirrane.ledger.LedgerStore;
import coop.cirrane.ledger.TestNetwork;
import coop.cirrane.ledger.archive.HistoryUnavailableException;
import coop.cirrane.ledger.archive.LedgerArchive;
import coop.cirrane.ledger.engine.BlockExecutor;
import coop.cirrane.ledger.engine.BlockOutcome;
import coop.cirrane.ledger.engine.EngineChain;
import coop.cirrane.ledger.engine.EngineState;
import coop.cirrane.ledger.engine.LedgerEngine;
import coop.cirrane.ledger.page.PageLayout;
import coop.cirrane.ledger.page.PageView;
import coop.cirrane.node.api.PresentTime;
import coop.cirrane.node.policy.ManualVoting.Result;
import coop.cirrane.node.storage.LedgerStorage;
import io.netty.channel.EventLoop;
import java.io.IOException;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.SequencedSet;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * Plays the replica for one engine, on a real ledger and archive. The test's thread is the replica
 * thread and the policy thread, whose clock moves only on request. The replica answers as soon as a
 * task of the policy thread ends.
 */
final class PolicyFixture implements AutoCloseable {
  static final String TYPE = ProposalType.DISPATCH_RULE;
  static final String NODE_ID = TestNetwork.getNodeId(0);

  /** Defers every ballot and holds none, since it misspells a type. */
  static final String DEFERRING_POLICY =
      "version: 2\nrules: [{when: proposal_type == 'bylwa', vote: manual}]\ndefault: yes";

  final EngineChain chain;
  final TestNetwork network;
  final Path policyFile;

  /** The choices that the replica holds. No block records them, and a restart loses them. */
  final Map<Digest, Choice> ballots = new HashMap<>();

  /** The choices in the signer's journal. */
  final Map<Digest, Choice> journaledChoices = new HashMap<>();

  /** The causes with which the engine has stopped the node. A test removes those it expects. */
  final List<Throwable> failures = new ArrayList<>();

  /** The heights of the blocks that the store lacks. */
  final Set<Long> missingHeights = new HashSet<>();

  /** The heights whose proposals have been read from the store, in the order of the first reads. */
  final SequencedSet<Long> readHeights = new LinkedHashSet<>();

  PolicyEngine engine;
  int journalReadCount;
  int missingValueReadCount;
  long blockReadDurationMs;

  /** The change time of {@link #policyFile} that a start on a new disk finds. */
  long policyChangeTimeMs;

  boolean areOutcomesUnavailable;

  /** Whether no head covers the outcomes yet, so that a lookup finds none. */
  boolean isHeadBehind;

  /** Whether the earlier values of keys await the backfill. */
  boolean hasHistoryGap;

  /** Whether a started replica does not become ready, as without peers. */
  boolean isIsolated;

  boolean hasCurrentKeys = true;
  boolean isSignerReachable = true;

  /** The number of further pages on which the replica accepts choices. */
  int acceptedPageLimit = Integer.MAX_VALUE;

  /** How far the node's clock is ahead of the block time, as it is during a catch-up. */
  long clockOffsetMs;

  long defaultExpectedVersion = Proposal.ANY_VERSION;

  private record Timer(long dueMs, long sequence, Runnable task) {}

  private final BlockingQueue<Runnable> tasks = new LinkedBlockingQueue<>();

  /** The replica's tasks, and the tasks of the policy thread that hold their results. */
  private final Queue<Runnable> replicaTasks = new ArrayDeque<>();

  private final PriorityQueue<Timer> timers =
      new PriorityQueue<>(
          Comparator.comparingLong(Timer::dueMs).thenComparingLong(Timer::sequence));
  private final Thread testThread = Thread.currentThread();
  private final Path directory;
  private final LedgerStorage storage;
  private LedgerEngine follower;
  private boolean isInReplicaTask;
  private int reportedBlockCount;
  private long elapsedMs;
  private long sequence;

  PolicyFixture(Path directory, String policy) throws IOException {
    this(directory, policy, EngineChain.createFenced(10, 30, 30, 30));
  }

  PolicyFixture(Path directory, String policy, EngineChain chain) throws IOException {
    this.chain = chain;
    network = chain.network();
    this.directory = directory;
    policyFile = Files.writeString(directory.resolve("policy.yaml"), policy);
    storage =
        LedgerStorage.open(
            Files.createDirectories(directory.resolve("ledger")),
            network.genesis(),
            network.scheme(),
            failures::add);
    startEngine();
  }

  /** Replaces the engine and forgets the ballots, as a restart before they were signed does. */
  void restart() throws IOException {
    restartEngine();
    askAgain();
  }

  /** Like {@link #restart}, with a replica whose scan has not begun. */
  void restartEngine() throws IOException {
    restartWithout();
  }

  /** Like {@link #restartEngine}, without the holds and the earlier policies. */
  void restartWithNewDisk() throws IOException {
    restartWithout(HeldBallots.DIRECTORY_NAME, "policies");
  }

  private void restartWithout(String... directoryNames) throws IOException {
    engine.close();
    for (String name : directoryNames) {
      if (Files.exists(directory.resolve(name))) {
        MoreFiles.deleteRecursively(directory.resolve(name));
      }
    }
    tasks.clear();
    replicaTasks.clear();
    timers.clear();
    ballots.clear();
    startEngine();
  }

  /** Asks about all blank positions, as the replica's scan does, but in the order of the chain. */
  void askAgain() {
    EngineState state = getState();
    for (long number = 0; state.findPage(number).isPresent(); ) {
      PageView page = state.findPage(number).orElseThrow();
      number = page.layout().lastNumber() + 1;
      BitSet positions = listBlankPositions(page);
      if (!positions.isEmpty()) {
        assertEquals(0, engine.decidePage(page, positions, state).countBallots());
      }
    }
  }

  /** Asks about a part of the page of {@code number}, as a lagging replica does. */
  void askAboutOpenPositions(long number) {
    EngineState state = getState();
    PageView page = state.findPage(number).orElseThrow();
    assertEquals(0, engine.decidePage(page, page.listOpenPositions(), state).countBallots());
    runTasks();
  }

  /** Asks about the page of {@code number}, which a lagging replica has committed. */
  void askAboutPage(long number) {
    EngineState state = getState();
    PageView page = state.findPage(number).orElseThrow();
    assertEquals(0, engine.decidePage(page, listBlankPositions(page), state).countBallots());
    runTasks();
  }

  /** The other nodes pass the proposals, without a call of the policy. Returns the first number. */
  @CanIgnoreReturnValue
  long passUnasked(SignedProposal... proposals) {
    chain.advanceTime(20); // Earns the record's token.
    long firstNumber = chain.openProposals(proposals);
    chain.vote(firstNumber, "y".repeat(proposals.length), 1, 2, 3);
    reportBlocks();
    return firstNumber;
  }

  private Digest getId(long number) {
    PageView page = chain.getState().findPage(number).orElseThrow();
    return page.batch().getId((int) (number - page.layout().firstNumber()));
  }

  private BitSet listBlankPositions(PageView page) {
    int nodeIndex = chain.getSnapshot().indexOf(NODE_ID);
    BitSet positions = new BitSet();
    for (int position = 0; position < page.layout().size(); position++) {
      Digest id = getId(page.layout().firstNumber() + position);
      positions.set(
          position,
          !ballots.containsKey(id)
              && !journaledChoices.containsKey(id)
              && page.getRecordedChoice(nodeIndex, position) == Choice.BLANK
              && page.layout().getDeadlineMs(position) >= chain.getState().timestampMs());
    }
    return positions;
  }

  private boolean castChoices(RangeChoices choices) {
    if (acceptedPageLimit == 0) {
      return false;
    }
    acceptedPageLimit--;
    choices
        .toMap()
        .forEach(
            (number, choice) -> {
              Digest id = getId(number);
              assertFalse(journaledChoices.containsKey(id), "the journal binds number " + number);
              assertNull(ballots.put(id, choice), "a second choice on number " + number);
            });
    return true;
  }

  private void findBlankPositions(long number, Consumer<Optional<BitSet>> onResult) {
    journalReadCount++;
    onResult.accept(
        getState().findPage(number).filter(_ -> isSignerReachable).map(this::listBlankPositions));
  }

  /** Returns the engine's own finalized state, after copying the chain's new blocks. */
  private EngineState getState() {
    copyBlocks(
        follower.getFinalizedState().height(),
        (block, head) ->
            follower.commit(follower.execute(follower.getFinalizedState(), block), head));
    return follower.getFinalizedState();
  }

  private interface BlockSink {
    void commitBlock(Block block, Optional<Head> head) throws InvalidBlockException;
  }

  private void copyBlocks(long copiedHeight, BlockSink sink) {
    for (long height = copiedHeight + 1; height <= chain.getState().height(); height++) {
      ChainSegment segment = chain.store().readChain(height, 0, 1).orElseThrow();
      Block block = ByteReader.decode(segment.blocks().getFirst().encode(), Block::read);
      try {
        sink.commitBlock(block, segment.findHead(block));
      } catch (InvalidBlockException e) {
        throw new AssertionError(e);
      }
    }
  }

  private LedgerArchive createArchive() {
    Ledger ledger = storage.getLedger();
    return Reflection.newProxy(
        LedgerArchive.class,
        (_, method, arguments) -> {
          copyBlocks(
              ledger.getFinalizedState().height(),
              (block, head) ->
                  ledger.commit(ledger.execute(ledger.getFinalizedState(), block), head));
          if (areOutcomesUnavailable && method.getName().equals("findDecisionIndex")) {
            throw new HistoryUnavailableException("this node lacks the outcomes");
          }
          if (hasHistoryGap && method.getName().equals("findValueAtSize")) {
            missingValueReadCount++;
            throw new HistoryUnavailableException("this node lacks the earlier values");
          }
          if (isHeadBehind && method.getName().equals("findDecisionIndex")) {
            return OptionalLong.empty();
          }
          return invokeMethod(storage.getArchive(), method, arguments);
        });
  }

  private static Object invokeMethod(Object target, Method method, Object[] arguments)
      throws Throwable {
    try {
      return method.invoke(target, arguments);
    } catch (InvocationTargetException e) {
      throw e.getCause();
    }
  }

  private LedgerStore createStore() {
    LedgerStore store = chain.store().copy();
    return Reflection.newProxy(
        LedgerStore.class,
        (_, method, arguments) -> {
          if (Set.of("findBlock", "findProposalBytes").contains(method.getName())) {
            Long height = (Long) arguments[0];
            if (missingHeights.contains(height)) {
              return Optional.empty();
            }
            elapsedMs += readHeights.add(height) ? blockReadDurationMs : 0;
          }
          return invokeMethod(store, method, arguments);
        });
  }

  private void startEngine() throws IOException {
    follower = new LedgerEngine(network.genesis(), network.scheme(), createStore());
    readHeights.clear();
    reportedBlockCount = chain.listOutcomes().size();
    engine =
        new PolicyEngine(
            new TestThread(),
            new WebhookRequest.Origin(network.genesis().ledgerId(), NODE_ID),
            Optional.of(policyFile),
            _ -> policyChangeTimeMs,
            directory,
            new ReplicaAccess(
                this::getState,
                createArchive(),
                task -> replicaTasks.add(() -> runReplicaTask(task)),
                this::castChoices,
                this::findBlankPositions,
                () -> hasCurrentKeys,
                () -> hasHistoryGap,
                failures::add));
    engine.onEpochStarted(chain.getState().epoch());
    engine.start();
    if (!isIsolated) {
      engine.onReplicaReady();
    }
  }

  private void runReplicaTask(Runnable task) {
    isInReplicaTask = true;
    task.run();
    isInReplicaTask = false;
  }

  private void runPolicyTask(Runnable task) {
    task.run();
    while (!replicaTasks.isEmpty()) {
      replicaTasks.remove().run();
    }
  }

  SignedProposal createProposal(KeyChange... changes) {
    return network.createProposal(
        List.of(changes), "", OptionalLong.empty(), chain.getTimeMs() + 3_600_000 + sequence++);
  }

  SignedProposal createProposal(int memberIndex, String value) {
    return network.createProposal(
        TestNetwork.getMemberId(memberIndex),
        TYPE,
        "key",
        value,
        chain.getTimeMs() + 3_600_000 + sequence++,
        defaultExpectedVersion);
  }

  List<SignedProposal> createProposals(int count) {
    return Stream.generate(
            () -> createProposal(new KeyChange(TYPE, "key", "1", defaultExpectedVersion)))
        .limit(count)
        .toList();
  }

  /** Asks the engine about a block that is not final. */
  BlockOutcome receiveBlock(List<SignedProposal> proposals) {
    BlockExecutor executor = chain.startBlock();
    proposals.forEach(proposal -> assertEquals(Optional.empty(), executor.addProposal(proposal)));
    BlockOutcome block = executor.build(chain.getState().view() + 1, 0);
    PageView page = block.state().findPage(chain.getState().nextNumber()).orElseThrow();
    ChoiceVector choices = engine.decidePage(page, page.listOpenPositions(), block.state());
    for (int position = 0; position < proposals.size(); position++) {
      if (choices.get(position) != Choice.BLANK) {
        ballots.put(proposals.get(position).id(), choices.get(position));
      }
    }
    return block;
  }

  /** Tells the engine of the blocks that the chain has committed since the last call. */
  void reportBlocks() {
    for (; reportedBlockCount < chain.listOutcomes().size(); reportedBlockCount++) {
      engine.onCommitted(chain.listOutcomes().get(reportedBlockCount), Optional.empty());
    }
    runTasks();
  }

  void commitEmptyBlock() {
    chain.commitEmptyBlock();
    reportBlocks();
  }

  /** Ages the pages until none is hot, so that a start reads none of their blocks. */
  void commitUntilPagesAreCold() {
    chain.advanceTime(10_000);
    while (chain.getState().findPage(chain.getState().nextNumber() - 1).orElseThrow().isHot()) {
      chain.commitEmptyBlock();
    }
    reportBlocks();
  }

  /** Returns the number of the first proposal. */
  @CanIgnoreReturnValue
  long commitPage(List<SignedProposal> proposals) {
    long firstNumber = chain.getState().nextNumber();
    chain.commit(receiveBlock(proposals));
    reportBlocks();
    return firstNumber;
  }

  /** All nodes pass {@code proposals}, without a call of the policy. */
  void approveProposals(SignedProposal... proposals) {
    chain.advanceTime(20); // Earns the record's token.
    chain.vote(
        chain.openProposals(proposals), "y".repeat(proposals.length), chain.listNodeIndexes());
    reportBlocks();
  }

  SignedProposal commitProposal(KeyChange... changes) {
    SignedProposal proposal =
        changes.length == 0 ? createProposals(1).getFirst() : createProposal(changes);
    commitPage(List.of(proposal));
    return proposal;
  }

  /** The other nodes pass the proposal's whole page. */
  void passWithoutThisNode(SignedProposal proposal) {
    PageLayout layout = chain.getState().findPage(getNumber(proposal)).orElseThrow().layout();
    chain.advanceTime(20); // Earns the record's token.
    chain.vote(layout.firstNumber(), "y".repeat(layout.size()), 1, 2, 3);
    while (chain.getState().findOpenNumber(getId(layout.lastNumber())).isPresent()) {
      chain.commitEmptyBlock();
    }
    reportBlocks();
  }

  /** Requires an open proposal. */
  long getNumber(SignedProposal proposal) {
    return chain.getState().findOpenNumber(proposal.id()).orElseThrow();
  }

  Choice getBallot(SignedProposal proposal) {
    return ballots.getOrDefault(proposal.id(), Choice.BLANK);
  }

  VoteTargets.Target findTarget(SignedProposal proposal, Choice choice) {
    VoteTargets lookup =
        engine.getManualVoting().startLookup(List.of(proposal.id()), Runnable::run);
    if (!lookup.locateOpenProposals() && lookup.readOutcomes()) {
      lookup.locateDecidedProposals();
    }
    return lookup.createTargets(choice).getFirst();
  }

  @CanIgnoreReturnValue
  Result castVote(SignedProposal proposal, Choice choice) {
    List<VoteTargets.Target> targets = List.of(findTarget(proposal, choice));
    var present =
        new PresentTime(
            chain.getTimeMs() + clockOffsetMs, chain.getState().timestampMs(), clockOffsetMs);
    return requireNonNull(
        await(
                engine
                    .getManualVoting()
                    .castVotes(targets, choice, ManualVoting.Authority.OPERATOR, present))
            .get(proposal.id()));
  }

  /** Returns whether the proposal was held. */
  @CanIgnoreReturnValue
  boolean releaseHold(SignedProposal proposal) {
    List<Digest> releasedIds =
        await(engine.getManualVoting().releaseHolds(List.of(findTarget(proposal, Choice.NO))));
    runTasks();
    return !releasedIds.isEmpty();
  }

  ManualVoting.Listing listAwaiting(BallotCursor after, int offset, int limit) {
    ManualVoting voting = engine.getManualVoting();
    return voting.describePage(
        await(voting.selectPage(after, offset, limit, Optional.empty())), _ -> {});
  }

  List<ObjectNode> listAwaiting() {
    return listAwaiting(BallotCursor.START, 0, 1_000).ballots();
  }

  void reload(String policy) throws IOException {
    Files.writeString(policyFile, policy);
    advanceTime(1_000);
  }

  /** Loads {@code policy}, and leaves the tasks that this causes in the queue. */
  void startReload(String policy) throws IOException {
    Files.writeString(policyFile, policy);
    long endMs = elapsedMs + 1_000;
    while (!timers.isEmpty() && timers.element().dueMs() <= endMs) {
      Timer timer = timers.remove();
      advanceClocks(timer.dueMs());
      runPolicyTask(timer.task());
    }
  }

  void advanceTime(long intervalMs) {
    long endMs = elapsedMs + intervalMs;
    runTasks();
    while (!timers.isEmpty() && timers.element().dueMs() <= endMs) {
      Timer timer = timers.remove();
      advanceClocks(timer.dueMs());
      runPolicyTask(timer.task());
      runTasks();
    }
    advanceClocks(endMs);
  }

  private void advanceClocks(long timeMs) {
    if (timeMs > elapsedMs) {
      chain.advanceTime(timeMs - elapsedMs);
      elapsedMs = timeMs;
    }
  }

  void runTasks() {
    runUntil(tasks::isEmpty);
  }

  <T> T await(CompletableFuture<T> future) {
    runUntil(future::isDone);
    return future.join();
  }

  /** Runs the next task, which can be a response that is still on its way. */
  void runNextTask() {
    try {
      Runnable task = tasks.poll(60, TimeUnit.SECONDS);
      assertNotNull(task, "no task arrived");
      runPolicyTask(task);
    } catch (InterruptedException e) {
      throw new AssertionError(e);
    }
  }

  boolean hasTask() {
    return !tasks.isEmpty();
  }

  void runUntil(BooleanSupplier condition) {
    while (!condition.getAsBoolean()) {
      runNextTask();
    }
  }

  @Override
  public void close() throws IOException {
    engine.close();
    storage.close();
    assertEquals(List.of(), failures);
  }

  /** The background budget grants a quarter of the time, less this pause after each step. */
  long backgroundPauseMs;

  private final class TestThread implements PolicyThread {
    private final EventLoop loop = PolicyThread.createEventLoop();
    private volatile boolean isClosed;

    @Override
    public EventLoop getEventLoop() {
      return loop;
    }

    @Override
    public void execute(Runnable task) {
      if (Thread.currentThread().equals(testThread) && isInReplicaTask) {
        replicaTasks.add(task);
      } else if (!isClosed) {
        tasks.add(task);
      }
    }

    @Override
    public void schedule(Runnable task, long delayMs) {
      timers.add(new Timer(elapsedMs + delayMs, sequence++, task));
    }

    @Override
    public long runBackgroundStep(Runnable step) {
      long startMs = elapsedMs;
      step.run();
      return 3 * (elapsedMs - startMs) + backgroundPauseMs;
    }

    @Override
    public long getElapsedMs() {
      return elapsedMs;
    }

    @Override
    public long getWallTimeMs() {
      return chain.getTimeMs() + clockOffsetMs;
    }

    @Override
    public void close() {
      isClosed = true;
      loop.parent().shutdownGracefully(0, 1, TimeUnit.SECONDS);
    }
  }
}
