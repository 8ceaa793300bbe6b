package coop.cirrane.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import coop.cirrane.consensus.Replica;
import coop.cirrane.consensus.ReplicaStatus;
import coop.cirrane.consensus.protocol.Message;
import coop.cirrane.consensus.protocol.Schedule;
import coop.cirrane.consensus.protocol.SubmittedRecord;
import coop.cirrane.consensus.read.BarrierResult;
import coop.cirrane.core.ballot.Choice;
import coop.cirrane.core.ballot.ChoiceVector;
import coop.cirrane.core.block.Block;
import coop.cirrane.core.entry.Entry;
import coop.cirrane.core.entry.Outcome;
import coop.cirrane.core.epoch.Epoch;
import coop.cirrane.core.epoch.EpochId;
import coop.cirrane.core.epoch.ProposalType;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.core.range.RangeChoices;
import coop.cirrane.core.vote.Statement;
import coop.cirrane.core.vote.Views;
import coop.cirrane.core.vote.VoteKind;
import coop.cirrane.crypto.BlsSignature;
import coop.cirrane.ledger.TestNetwork;
import coop.cirrane.ledger.engine.EngineState;
import coop.cirrane.ledger.page.PageView;
import coop.cirrane.simulation.byzantine.Adversary;
import coop.cirrane.simulation.byzantine.RecordForger;
import coop.cirrane.simulation.cluster.Behavior;
import coop.cirrane.simulation.cluster.ClusterOptions;
import coop.cirrane.simulation.cluster.Messages;
import coop.cirrane.simulation.cluster.SimulatedClient;
import coop.cirrane.simulation.cluster.SimulatedCluster;
import coop.cirrane.simulation.cluster.SimulatedNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/** The base of the scripted scenarios. The invariants are checked throughout each of them. */
abstract class ClusterTest {
  static final Duration TIMEOUT = Duration.ofSeconds(30);
  static final Duration LIFETIME = Duration.ofMinutes(10);

  /** A faulty node that follows the protocol, except for what its test sends in its name. */
  static final Behavior SCRIPTED = new Behavior() {};

  SimulatedCluster cluster;
  SimulatedClient client;
  private final Map<SimulatedNode, Long> initialNullifiedCounts = new HashMap<>();

  static ClusterOptions createOptions(long seed, int nodeCount) {
    return new ClusterOptions(seed, Collections.nCopies(nodeCount, 10));
  }

  /**
   * Starts the cluster and runs it until it is ready and idle. -Dcirrane.trace=true prints its
   * events.
   */
  void start(ClusterOptions options) {
    create(options);
    List.copyOf(cluster.getNodes()).forEach(SimulatedNode::start);
    cluster.runUntilReady(TIMEOUT);
    cluster.runUntilQuiescent(Duration.ofSeconds(1), TIMEOUT);
    cluster
        .getNodes()
        .forEach(node -> initialNullifiedCounts.put(node, node.getStatus().nullifiedWindowCount()));
  }

  /** Leaves out the windows that the first fences have ended. Requires the node's first process. */
  long countNullifiedWindows(SimulatedNode node) {
    return node.getStatus().nullifiedWindowCount() - initialNullifiedCounts.get(node);
  }

  /** Like {@link #start}, but leaves the nodes stopped. */
  void create(ClusterOptions options) {
    cluster =
        (Boolean.getBoolean("cirrane.trace") ? options.setTraceSink(System.out::println) : options)
            .create();
    client = new SimulatedClient(cluster);
  }

  void advanceSeconds(int seconds) {
    cluster.advanceTime(Duration.ofSeconds(seconds));
  }

  SignedProposal submitProposal() {
    return client.submit(ProposalType.DISPATCH_RULE, LIFETIME);
  }

  void assertOutcome(Outcome expected, SignedProposal proposal) {
    assertEquals(expected, client.waitForOutcome(proposal, TIMEOUT));
  }

  void assertProposalPasses() {
    assertOutcome(Outcome.PASSED, submitProposal());
  }

  Entry getEntry(SignedProposal proposal) {
    return cluster.getInvariants().findDecision(proposal.id()).orElseThrow();
  }

  Entry.Decision getDecision(SignedProposal proposal) {
    return (Entry.Decision) getEntry(proposal).content();
  }

  Epoch getEpoch() {
    return cluster.getInvariants().getEpoch();
  }

  long getCommittedHeight() {
    return cluster.getInvariants().getBlocks().size();
  }

  /** Returns the inputs of one type in the committed blocks above {@code fromHeight}. */
  <T> List<T> listInputs(Class<T> type, long fromHeight) {
    return cluster.getInvariants().getBlocks().stream()
        .skip(fromHeight)
        .filter(Block::hasParts)
        .flatMap(block -> block.getParts().stream())
        .flatMap(part -> part.inputs().stream())
        .filter(type::isInstance)
        .map(type::cast)
        .toList();
  }

  /** Returns the page of an opened proposal, in the final state of {@code node}. */
  PageView getPage(SimulatedNode node, SignedProposal proposal) {
    EngineState state = (EngineState) node.getProcess().getLedger().getFinalizedState();
    return state.findPage(cluster.getInvariants().getProposalNumber(proposal.id())).orElseThrow();
  }

  /** Returns what a faulty node can sign on its final state. */
  RecordForger getForger(int nodeIndex) {
    return RecordForger.find(new Adversary(cluster.getNode(nodeIndex).getProcess())).orElseThrow();
  }

  /** Signs one of y, n, a, or - for blank per position of the proposal's page, past the signer. */
  SubmittedRecord forgeRecord(int nodeIndex, SignedProposal proposal, String choices) {
    PageView page = getPage(cluster.getNode(nodeIndex), proposal);
    Map<Long, Choice> choicesByNumber = new HashMap<>();
    ChoiceVector parsed = TestNetwork.parseChoices(choices);
    for (int position = 0; position < parsed.size(); position++) {
      choicesByNumber.put(page.layout().firstNumber() + position, parsed.get(position));
    }
    RecordForger forger = getForger(nodeIndex);
    return forger.signRecord(forger.findAnchor(page), RangeChoices.of(choicesByNumber));
  }

  void runUntilEpoch(long epochNumber) {
    cluster.runUntil("epoch " + epochNumber, TIMEOUT, () -> getEpoch().number() >= epochNumber);
  }

  /** Returns the honest nodes other than the current leader. */
  List<SimulatedNode> getFollowers() {
    SimulatedNode leader = cluster.getLeader();
    return cluster.getHonestNodes().stream().filter(node -> !node.equals(leader)).toList();
  }

  /** Returns whether {@code node} leads the window after its current one. */
  boolean isNextLeader(SimulatedNode node) {
    long window = Views.getWindow(node.getStatus().view());
    Schedule schedule = cluster.getSchedule();
    return schedule.getLeader(window + (schedule.getTerms().isContinued(window + 1) ? 2 : 1))
        == node.getIndex();
  }

  /** Makes the last active node object to the current term. */
  void objectToTerm() {
    ReplicaStatus status = cluster.getNewestStatus();
    Message objection = new Message.Objection(status.epoch(), Views.getWindow(status.view()));
    String senderId = cluster.getActiveNodes().getLast().getId();
    for (SimulatedNode node : cluster.getActiveNodes()) {
      node.execute(replica -> replica.onMessage(senderId, objection));
    }
  }

  /** Ends windows until {@code condition} holds for the leader. */
  void rotateLeaderUntil(Predicate<SimulatedNode> condition) {
    for (int windowCount = 0; !condition.test(cluster.getLeader()); windowCount++) {
      assertTrue(windowCount < 500, "no such leader in 500 windows");
      cluster.getLeader().execute(Replica::yieldLeadership);
      advanceSeconds(1);
    }
  }

  /** Matches the votes and certificates that finalize a further block of this epoch. */
  Predicate<Message> matchNewFinalizations() {
    long finalizedView = cluster.getInvariants().getBlocks().getLast().view();
    return message ->
        Messages.listStatements(message).stream()
            .anyMatch(
                statement ->
                    statement.kind() == VoteKind.FINALIZE && statement.view() > finalizedView);
  }

  /** Signs with the keys of the first {@code signerCount} nodes. */
  BlsSignature aggregateVotes(Statement statement, EpochId epochId, int signerCount) {
    return cluster
        .getScheme()
        .aggregate(
            cluster.getNodes().stream()
                .limit(signerCount)
                .map(node -> node.getKeys().bls().sign(statement.toSignedBytes(epochId)))
                .toList())
        .orElseThrow();
  }

  BarrierResult runBarrier(SimulatedNode node) {
    List<BarrierResult> results = new ArrayList<>();
    node.startBarrier(results::add);
    cluster.runUntil("the barrier calls back", Duration.ofMillis(3_100), () -> !results.isEmpty());
    return results.getFirst();
  }

  /**
   * Returns whether {@code message} is a vote of {@code kind}, or holds a certificate of that kind.
   */
  static boolean carries(Message message, VoteKind kind) {
    return Messages.listStatements(message).stream()
        .anyMatch(statement -> statement.kind() == kind);
  }
}
