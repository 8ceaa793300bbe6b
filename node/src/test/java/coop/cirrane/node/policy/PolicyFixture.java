package coop.cirrane.node.policy;

import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.collect.Lists;
import com.google.common.reflect.Reflection;
import coop.cirrane.consensus.pacing.ClockProbe;
import coop.cirrane.core.ballot.Choice;
import coop.cirrane.core.ballot.ChoiceVector;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.epoch.ProposalType;
import coop.cirrane.core.proposal.KeyChange;
import coop.cirrane.core.proposal.Proposal;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.ledger.Batch;
import coop.cirrane.ledger.BlockBuilder;
import coop.cirrane.ledger.ExecutedBlock;
import coop.cirrane.ledger.LedgerState;
import coop.cirrane.ledger.OpenPosition;
import coop.cirrane.ledger.PackedBatch;
import coop.cirrane.ledger.TestChain;
import coop.cirrane.ledger.TestNetwork;
import coop.cirrane.ledger.archive.HistoryUnavailableException;
import coop.cirrane.ledger.table.KeyValue;
import coop.cirrane.node.api.PresentTime;
import coop.cirrane.node.policy.ManualVoting.Result;
import coop.cirrane.node.policy.rules.RuleSet;
import io.netty.channel.EventLoop;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Assertions;

/**
 * Plays the replica for one engine on a real ledger. The test's thread is the replica thread and
 * the policy thread, whose clock moves only on request.
 */
final class PolicyFixture implements AutoCloseable {
  static final String TYPE = ProposalType.DISPATCH_RULE;

  final TestNetwork network = TestNetwork.createModelled(10, 30, 30, 30);
  final TestChain chain = new TestChain(network);
  final Path policyFile;

  /** The first choice on each proposal. */
  final Map<Digest, Choice> ballots = new HashMap<>();

  /** The choices that bind the replica, and that it does not send. */
  final Map<Digest, Choice> signedChoices = new HashMap<>();

  final Map<Digest, DecidedProposals.Decision> decisions = new HashMap<>();

  /** By proposal, its first key before the outcome. */
  final Map<Digest, Optional<KeyValue>> earlierValues = new HashMap<>();

  /** The causes with which the engine has stopped the node. A test removes those it expects. */
  final List<Throwable> failures = new ArrayList<>();

  PolicyEngine engine;
  Runnable beforeEngineStart = () -> {};
  int blockReadCount;
  int proposalReadCount;
  int decisionReadCount;
  long decisionReadDurationMs;
  boolean isHistoryMissing;
  boolean areDecisionsUnavailable;
  boolean hasCurrentKeys = true;
  boolean areBallotsRecorded = true;

  /** How far the node's clock is ahead of the block time, as it is during a catch-up. */
  long clockOffsetMs;

  private record Timer(long dueMs, long sequence, Runnable task) {}

  private final BlockingQueue<Runnable> tasks = new LinkedBlockingQueue<>();
  private final PriorityQueue<Timer> timers =
      new PriorityQueue<>(
          Comparator.comparingLong(Timer::dueMs).thenComparingLong(Timer::sequence));
  private final Path directory;
  long defaultExpectedVersion = Proposal.ANY_VERSION;
  private long elapsedMs;
  private long sequence;

  PolicyFixture(Path directory, String policy) throws IOException {
    this.directory = directory;
    policyFile = Files.writeString(directory.resolve("policy.yaml"), policy);
    startEngine();
  }

  /** Replaces the engine and forgets the ballots, as a restart before they were signed does. */
  void restart() throws IOException {
    restartEngine();
    askAgain();
  }

  /** Like {@link #restart}, with a replica that is still recovering. */
  void restartEngine() throws IOException {
    engine.close();
    tasks.clear();
    timers.clear();
    ballots.clear();
    startEngine();
  }

  /** Asks about all batches as if the replica had no choice on them. */
  void askAgain() {
    chain.getState().getBatches().forEach(batch -> decide(batch, chain.getState()));
  }

  private void startEngine() throws IOException {
    ReplicaAccess real =
        ReplicaAccess.create(
            chain.ledger(),
            chain.store(),
            (proposalId, _, _) ->
                Optional.ofNullable(earlierValues.get(proposalId))
                    .orElseThrow(() -> new HistoryUnavailableException("no outcome")),
            choices ->
                choices.forEach(
                    choice -> ballots.putIfAbsent(choice.proposalId(), choice.choice())),
            choice ->
                ballots.containsKey(choice.proposalId())
                    || signedChoices.containsKey(choice.proposalId()),
            choice -> signedChoices.getOrDefault(choice.proposalId(), Choice.BLANK),
            (hashes, onResult) -> onResult.accept(areBallotsRecorded ? hashes : Set.of()),
            () -> hasCurrentKeys,
            failures::add);
    engine =
        new PolicyEngine(
            new TestThread(),
            new WebhookRequest.Origin(network.genesis().ledgerId(), TestNetwork.getNodeId(0)),
            Optional.of(policyFile),
            directory,
            new ReplicaAccess(
                real.finalizedState(),
                real.findEpoch(),
                real.findValue(),
                real.earlierValues(),
                height -> {
                  blockReadCount++;
                  if (isHistoryMissing) {
                    throw new HistoryUnavailableException("no block at height " + height);
                  }
                  return real.readProposals().apply(height);
                },
                openingHash ->
                    isHistoryMissing
                        ? Optional.empty()
                        : real.findOpeningHeader().apply(openingHash),
                real.isBatchClosed(),
                real.readBallots(),
                real.hasLateRecord(),
                () -> isHistoryMissing,
                real.castBallots(),
                real.hasChoice(),
                real.getKnownChoice(),
                real.selectRecordedBatches(),
                real.hasCurrentKeys(),
                real.onFailure()),
            id -> {
              decisionReadCount++;
              elapsedMs += decisionReadDurationMs;
              if (areDecisionsUnavailable) {
                throw new HistoryUnavailableException("no outcome of proposal " + id);
              }
              return Optional.ofNullable(decisions.get(id));
            });
    beforeEngineStart.run();
    engine.onEpochStarted(chain.getState().epoch());
    engine.start();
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
  ExecutedBlock receiveBlock(List<SignedProposal> proposals) {
    BlockBuilder builder = chain.startBlock(chain.getState());
    proposals.forEach(proposal -> assertTrue(builder.addProposal(proposal)));
    ExecutedBlock block = builder.build();
    decide(block.openedBatch().orElseThrow(), block.state());
    return block;
  }

  private void decide(Batch batch, LedgerState state) {
    ChoiceVector choices =
        engine.decide(countReads(batch), ChoiceVector.createBlank(batch.size()), state);
    for (int position = 0; position < batch.size(); position++) {
      if (choices.get(position) != Choice.BLANK) {
        ballots.put(batch.proposals().get(position).id(), choices.get(position));
      }
    }
  }

  private Batch countReads(Batch batch) {
    List<SignedProposal> counted =
        Lists.transform(
            batch.proposals(),
            proposal -> {
              proposalReadCount++;
              return proposal;
            });
    PackedBatch packed =
        Reflection.newProxy(
            PackedBatch.class,
            (_, method, arguments) ->
                method.getName().equals("proposals")
                    ? counted
                    : method.invoke(batch.packed(), arguments));
    return Reflection.newProxy(
        Batch.class,
        (_, method, arguments) ->
            switch (method.getName()) {
              case "proposals" -> counted;
              case "packed" -> packed;
              default -> method.invoke(batch, arguments);
            });
  }

  Digest commitBatch(List<SignedProposal> proposals) {
    ExecutedBlock block = chain.commit(receiveBlock(proposals));
    engine.onCommitted(block, Optional.empty());
    runTasks();
    return block.state().blockHash();
  }

  SignedProposal commitProposal(KeyChange... changes) {
    SignedProposal proposal =
        changes.length == 0 ? createProposals(1).getFirst() : createProposal(changes);
    commitBatch(List.of(proposal));
    return proposal;
  }

  /** The other nodes pass the proposal's whole batch. */
  void passWithoutThisNode(SignedProposal proposal) {
    OpenPosition open = chain.getState().findOpenPosition(proposal.id()).orElseThrow();
    int size = chain.getState().findBatch(open.openingHash()).orElseThrow().size();
    KeyChange change = proposal.proposal().changes().getFirst();
    earlierValues.put(proposal.id(), chain.getState().findValue(change.type(), change.key()));
    engine.onCommitted(chain.vote(open.openingHash(), "y".repeat(size), 1, 2, 3), Optional.empty());
    decisions.put(
        proposal.id(),
        new DecidedProposals.Decision(
            open.openingHash(),
            open.position(),
            proposal.proposal().deadlineMs(),
            true,
            Choice.BLANK,
            RuleSet.isImplemented(proposal.proposal())));
    runTasks();
  }

  Choice getBallot(SignedProposal proposal) {
    return ballots.getOrDefault(proposal.id(), Choice.BLANK);
  }

  Result castVote(SignedProposal proposal, Choice choice) {
    ManualVoting voting = engine.getManualVoting();
    List<ManualVoting.Target> targets =
        voting.createOpenTargets(
            chain.getState().findOpenPosition(proposal.id()).stream().toList(), choice);
    Optional.ofNullable(decisions.get(proposal.id()))
        .ifPresent(
            decision ->
                targets.add(ManualVoting.createLateTarget(proposal.id(), decision, choice)));
    var present =
        new PresentTime(
            chain.getTimeMs() + clockOffsetMs,
            chain.getState().timestampMs(),
            ClockProbe.describeFault(clockOffsetMs));
    return await(voting.castVotes(targets, present))
        .getOrDefault(proposal.id(), Result.NOT_AWAITING);
  }

  ManualVoting.Listing listAwaiting(BallotCursor after, int offset, int limit) {
    ManualVoting voting = engine.getManualVoting();
    return voting.describePage(await(voting.selectPage(after, offset, limit)), _ -> {});
  }

  List<ObjectNode> listAwaiting() {
    return listAwaiting(BallotCursor.START, 0, 1_000).ballots();
  }

  void reload(String policy) throws IOException {
    Files.writeString(policyFile, policy);
    advanceTime(1_000);
  }

  void advanceTime(long intervalMs) {
    long endMs = elapsedMs + intervalMs;
    runTasks();
    while (!timers.isEmpty() && timers.element().dueMs() <= endMs) {
      Timer timer = timers.remove();
      advanceClocks(timer.dueMs());
      timer.task().run();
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
      task.run();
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
  public void close() {
    engine.close();
    Assertions.assertEquals(List.of(), failures);
  }

  private final class TestThread implements PolicyThread {
    private final EventLoop loop = PolicyThread.createEventLoop();
    private volatile boolean isClosed;

    @Override
    public EventLoop getEventLoop() {
      return loop;
    }

    @Override
    public void execute(Runnable task) {
      if (!isClosed) {
        tasks.add(task);
      }
    }

    @Override
    public void schedule(Runnable task, long delayMs) {
      timers.add(new Timer(elapsedMs + delayMs, sequence++, task));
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
