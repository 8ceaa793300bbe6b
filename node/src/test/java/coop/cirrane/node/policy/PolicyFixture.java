package coop.cirrane.node.policy;

import static org.junit.jupiter.api.Assertions.assertNotNull;

import com.google.common.reflect.Reflection;
import coop.cirrane.core.ballot.Choice;
import coop.cirrane.core.ballot.ChoiceVector;
import coop.cirrane.core.codec.RandomValues;
import coop.cirrane.core.epoch.Epoch;
import coop.cirrane.core.epoch.Genesis;
import coop.cirrane.core.epoch.ProposalType;
import coop.cirrane.core.epoch.Snapshot;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.ledger.Batch;
import coop.cirrane.ledger.LedgerState;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;

/** Plays the replica for one engine, with the test's thread as the replica thread. */
final class PolicyFixture implements AutoCloseable {
  final Path policyFile;
  final List<SignedProposal> finalProposals = new ArrayList<>();
  final Map<SignedProposal, Choice> ballots = new LinkedHashMap<>();
  PolicyEngine engine;
  boolean isChangingEpoch;

  private final RandomValues values = new RandomValues(new Random(1));
  private final BlockingQueue<Runnable> tasks = new LinkedBlockingQueue<>();
  private final Path directory;
  private final Epoch epoch;
  private final LedgerState state = createState();

  PolicyFixture(Path directory, String policy) throws IOException {
    this.directory = directory;
    Snapshot snapshot = values.nextSnapshot();
    epoch =
        Epoch.createFirst(
            new Genesis(
                "test",
                0,
                ProposalType.DEFAULTS,
                new Snapshot(0, snapshot.members(), snapshot.nodes())));
    policyFile = Files.writeString(directory.resolve("policy.yaml"), policy);
    engine = createEngine();
  }

  /** Replaces the engine and forgets the ballots, as a restart before they were signed does. */
  void restart() throws IOException {
    engine.close();
    tasks.clear();
    engine = createEngine();
    ballots.replaceAll((proposal, _) -> engine.decide(proposal, state));
  }

  SignedProposal receiveProposal() {
    SignedProposal proposal = values.nextProposal();
    ballots.put(proposal, engine.decide(proposal, state));
    return proposal;
  }

  SignedProposal commitProposal() {
    SignedProposal proposal = receiveProposal();
    finalProposals.add(proposal);
    return proposal;
  }

  void poll() {
    engine.poll();
    runUntil(tasks::isEmpty);
  }

  void reload(String policy) throws IOException {
    Files.writeString(policyFile, policy);
    poll();
    poll();
  }

  <T> T await(CompletableFuture<T> future) {
    future.whenComplete((_, _) -> tasks.add(() -> {}));
    runUntil(future::isDone);
    return future.join();
  }

  void runUntil(BooleanSupplier condition) {
    while (!condition.getAsBoolean()) {
      try {
        Runnable task = tasks.poll(60, TimeUnit.SECONDS);
        assertNotNull(task, "the condition is false and no task arrived");
        task.run();
      } catch (InterruptedException e) {
        throw new AssertionError(e);
      }
    }
  }

  @Override
  public void close() {
    engine.close();
  }

  private PolicyEngine createEngine() throws IOException {
    return new PolicyEngine(
        epoch.snapshot().getNode(0).nodeId(),
        Optional.of(policyFile),
        directory,
        new ReplicaAccess(tasks::add, () -> state, this::reevaluateBallots));
  }

  private void reevaluateBallots() {
    ballots.replaceAll(
        (proposal, choice) -> choice == Choice.BLANK ? engine.decide(proposal, state) : choice);
  }

  private LedgerState createState() {
    Batch batch =
        Reflection.newProxy(
            Batch.class,
            (_, method, _) ->
                switch (method.getName()) {
                  case "proposals" -> finalProposals;
                  case "getRecordedChoices" -> ChoiceVector.createBlank(finalProposals.size());
                  case "isDecided" -> false;
                  default -> throw new UnsupportedOperationException(method.getName());
                });
    return Reflection.newProxy(
        LedgerState.class,
        (_, method, arguments) ->
            switch (method.getName()) {
              case "epoch" -> epoch;
              case "timestampMs" -> 0L;
              case "getBatches" -> isChangingEpoch ? List.of() : List.of(batch);
              case "hasQueuedWork" -> isChangingEpoch;
              case "containsProposal" -> finalProposals.contains((SignedProposal) arguments[0]);
              case "findValue" -> Optional.empty();
              case "hasOffense" -> false;
              default -> throw new UnsupportedOperationException(method.getName());
            });
  }
}
