package coop.cirrane.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Lists;
import com.google.common.collect.Multiset;
import coop.cirrane.consensus.Replica;
import coop.cirrane.consensus.protocol.Message;
import coop.cirrane.consensus.protocol.Schedule;
import coop.cirrane.consensus.protocol.SharedSet;
import coop.cirrane.consensus.signing.DeferredChoice;
import coop.cirrane.core.Limits;
import coop.cirrane.core.ballot.BallotSet;
import coop.cirrane.core.ballot.Choice;
import coop.cirrane.core.ballot.ChoiceVector;
import coop.cirrane.core.ballot.Sheet;
import coop.cirrane.core.block.Block;
import coop.cirrane.core.block.BlockBody;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.entry.Outcome;
import coop.cirrane.core.epoch.ProposalType;
import coop.cirrane.core.epoch.RulesVersion;
import coop.cirrane.core.proposal.KeyChange;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.crypto.BlsSignature;
import coop.cirrane.ledger.OpenPosition;
import coop.cirrane.simulation.byzantine.Adversary;
import coop.cirrane.simulation.cluster.Behavior;
import coop.cirrane.simulation.cluster.ClusterOptions;
import coop.cirrane.simulation.cluster.NodeProcess;
import coop.cirrane.simulation.cluster.SimulatedCluster;
import coop.cirrane.simulation.cluster.SimulatedNode;
import coop.cirrane.simulation.invariant.RetainedMemory;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What ballots cost stays bounded, whatever nodes send and however many proposals are open. */
class BallotLoadTest extends ClusterTest {
  private List<BlockBody> listBodies(long fromHeight) {
    return cluster.getInvariants().getBlocks().stream()
        .skip(fromHeight)
        .map(Block::getBody)
        .toList();
  }

  private void submitProposals(int count, int intervalMs) {
    for (int index = 0; index < count; index++) {
      submitProposal();
      cluster.advanceTime(Duration.ofMillis(intervalMs));
    }
  }

  @Test
  void identicalSheetsStillFormAggregatesBesideAnInvalidShare() {
    Behavior forger =
        new Behavior() {
          @Override
          public void send(NodeProcess process, List<String> peerIds, Message message) {
            BlsSignature share = process.getKeys().bls().sign(new byte[1]);
            process.transmit(
                peerIds,
                message instanceof Message.Ballots ballots
                    ? Adversary.replaceSets(
                        ballots,
                        shared ->
                            new SharedSet(
                                shared.set(), Lists.transform(shared.shares(), _ -> share)))
                    : message);
          }
        };
    start(createOptions(1, 30).setBehavior(7, forger));
    submitProposals(20, 400);
    client.waitUntilSettled(TIMEOUT);

    // A block can catch one or two honest sheets alone, which is not worth an aggregate.
    long honestSetCount =
        listBodies(0).stream()
            .flatMap(body -> body.ballotSets().stream())
            .filter(set -> set.signerIndex() != 7)
            .count();
    assertTrue(honestSetCount < 2 * 20, "sets of honest nodes: " + honestSetCount);
  }

  @Test
  void nodesSendSharesOnlyWhileTheirSheetsMatch() {
    boolean[] isUnanimous = {false};
    start(
        createOptions(1, 20)
            .setVotePattern(
                (index, proposal) ->
                    isUnanimous[0] || Math.floorMod(proposal.id().word0(), 20) != index
                        ? Choice.YES
                        : Choice.NO));
    int[] shareCount = {0};
    cluster
        .getNetwork()
        .setFilter(
            (_, _, message) -> {
              if (message instanceof Message.Ballots ballots) {
                ballots.sets().forEach(shared -> shareCount[0] += shared.shares().size());
              }
              return true;
            });
    submitLargeBatches(8);
    shareCount[0] = 0;
    submitLargeBatches(4);
    assertTrue(shareCount[0] < 10, "shares: " + shareCount[0]);

    isUnanimous[0] = true;
    submitLargeBatches(6);
    shareCount[0] = 0;
    submitLargeBatches(4);
    assertTrue(shareCount[0] >= 4 * 19, "shares: " + shareCount[0]);
  }

  private void submitLargeBatches(int batchCount) {
    for (int index = 0; index < batchCount; index++) {
      List<SignedProposal> proposals =
          Stream.generate(
                  () -> client.createProposal(ProposalType.DISPATCH_RULE, "key", "1", LIFETIME))
              .limit(40)
              .toList();
      cluster.getNode(1).execute(replica -> proposals.forEach(replica::submitProposal));
      cluster.advanceTime(Duration.ofMillis(400));
    }
  }

  @Test
  void aMergedSetWhosePartsAreRecordedIsReplacedAtOnce() {
    start(new ClusterOptions(1, List.of(25, 25, 25, 25)));
    Schedule schedule = new Schedule(getEpoch());
    SimulatedNode signer =
        getFollowers().stream()
            .filter(
                node ->
                    LongStream.range(0, 3)
                        .noneMatch(window -> schedule.getLeader(window) == node.getIndex()))
            .findFirst()
            .orElseThrow();
    Set<BallotSet> lostSets = new LinkedHashSet<>();
    cluster
        .getNetwork()
        .setFilter(
            (sender, _, message) -> {
              if (sender.equals(signer) && message instanceof Message.Ballots ballots) {
                ballots.sets().forEach(shared -> lostSets.add(shared.set()));
                return false;
              }
              return !(message instanceof Message.Escalation);
            });
    for (int count = 0; count < 20; count++) {
      SignedProposal proposal =
          client.createProposal(SimulatedCluster.SUPERMAJORITY_TYPE, "key", "1", LIFETIME);
      signer.execute(replica -> replica.submitProposal(proposal));
      cluster.advanceTime(Duration.ofMillis(30));
    }
    cluster.advanceTime(Duration.ofMillis(100));
    List<SharedSet> parts = lostSets.stream().skip(1).map(SharedSet::new).toList();
    cluster.getLeader().execute(Replica::yieldLeadership);
    cluster.runUntil(
        "the sets are merged",
        TIMEOUT,
        () -> lostSets.stream().anyMatch(set -> set.getLeafCount() > 12));
    assertEquals(20, cluster.getInvariants().countOpenProposals());

    cluster.getNetwork().heal();
    signer
        .getProcess()
        .transmit(List.of(cluster.getLeader().getId()), new Message.Ballots(0, false, parts));

    cluster.runUntil(
        "all proposals are decided",
        Duration.ofMillis(350),
        () -> cluster.getInvariants().countOpenProposals() == 0);
  }

  @Test
  void oneSignatureCoversChoicesOnHundredsOfBatches() {
    Choice[] choice = {Choice.BLANK};
    start(createOptions(1, 4).setVotePattern((_, _) -> choice[0]));
    submitProposals(300, 40);
    advanceSeconds(1);
    assertTrue(
        listBodies(0).stream()
            .allMatch(body -> body.ballots().isEmpty() && body.ballotSets().isEmpty()));
    long height = getCommittedHeight();

    choice[0] = Choice.YES;
    cluster.getNodes().forEach(SimulatedNode::reevaluateBallots);
    client.waitUntilSettled(Duration.ofSeconds(1));
    advanceSeconds(1);
    int setCount = listBodies(height).stream().mapToInt(body -> body.ballotSets().size()).sum();
    assertTrue(setCount <= 3 * 4, "sets: " + setCount);
  }

  @Test
  void aReturningNodeDecidesItsBacklogAtTheRateOfBlocks() {
    start(new ClusterOptions(1, List.of(25, 25, 25, 25)));
    SimulatedNode absent = getFollowers().getFirst();
    SimulatedNode entry = getFollowers().getLast();
    absent.pause();
    for (int batchIndex = 0; batchIndex < 100; batchIndex++) {
      List<SignedProposal> proposals =
          Stream.generate(
                  () ->
                      client.createProposal(
                          SimulatedCluster.SUPERMAJORITY_TYPE, "key", "1", LIFETIME))
              .limit(100)
              .toList();
      entry.execute(replica -> proposals.forEach(replica::submitProposal));
      cluster.advanceTime(Duration.ofMillis(100));
    }
    advanceSeconds(7);
    assertEquals(10_000, cluster.getInvariants().countOpenProposals());

    absent.start();
    cluster.runUntil(
        "the backlog is decided",
        Duration.ofMillis(500),
        () -> cluster.getInvariants().countOpenProposals() == 0);
  }

  @ParameterizedTest(name = "{0} with {1} changes")
  @CsvSource({"tariff_parameter, 2048, 3", "membership_change, 150, 2", "weight_change, 1, 256"})
  void aBacklogIsSpreadOverBlocksByTheWorkOfItsDecisions(
      String type, int changeCount, int maxDecisionCount) {
    start(new ClusterOptions(1, List.of(22, 22, 22, 31)));
    SimulatedNode absent = cluster.getNode(3);
    absent.pause();
    String value =
        type.equals(ProposalType.MEMBERSHIP_CHANGE) ? "{\"action\":\"remove_node\"}" : "1";
    List<KeyChange> changes =
        IntStream.range(0, changeCount)
            .mapToObj(index -> new KeyChange(type, "k" + index, value))
            .toList();
    int proposalCount = changeCount == 1 ? 600 : 12;
    for (int index = 0; index < proposalCount; index++) {
      SignedProposal proposal = client.createProposal(0, changes, "r" + index, LIFETIME);
      cluster.getNode(0).execute(replica -> replica.submitProposal(proposal));
    }
    advanceSeconds(10);
    assertEquals(proposalCount, cluster.getInvariants().countOpenProposals());

    absent.start();
    cluster.runUntil(
        "the backlog is decided", TIMEOUT, () -> cluster.getInvariants().countOpenProposals() == 0);

    long ledgerSize = 0;
    for (Block block : cluster.getInvariants().getBlocks()) {
      long decisionCount = block.header().ledgerSize() - ledgerSize;
      assertTrue(decisionCount <= maxDecisionCount, "decisions in one block: " + decisionCount);
      ledgerSize += decisionCount;
    }
  }

  /** Each has 2,048 changes and 128 KiB. Together they exceed the 12 MiB of a frame. */
  @Test
  void aBacklogOfTheLargestProposalsIsDecidedAcrossABoundary() {
    start(new ClusterOptions(1, List.of(22, 22, 22, 31)).setRulesVersion(RulesVersion.THIRD));
    SimulatedNode absent = cluster.getNode(3);
    absent.crash();
    List<KeyChange> changes =
        IntStream.range(0, Limits.MAX_CHANGES_PER_PROPOSAL)
            .mapToObj(
                index -> new KeyChange(ProposalType.TARIFF_PARAMETER, "k" + index, "1".repeat(31)))
            .toList();
    int baseByteCount =
        client.createProposal(0, changes, "r".repeat(128), LIFETIME).proposal().encode().length;
    String rationale = "r".repeat(128 + Limits.MAX_PROPOSAL_BYTES - baseByteCount);
    List<SignedProposal> proposals = new ArrayList<>();
    for (int index = 0; index < 100; index++) {
      SignedProposal proposal = client.createProposal(0, changes, rationale, LIFETIME);
      proposals.add(proposal);
      cluster.getNode(0).execute(replica -> replica.submitProposal(proposal));
      cluster.advanceTime(Duration.ofMillis(100));
    }
    advanceSeconds(2);
    assertEquals(Limits.MAX_PROPOSAL_BYTES, proposals.getFirst().proposal().encode().length);
    assertEquals(proposals.size(), cluster.getInvariants().countOpenProposals());

    client.submitWeightChange(cluster.getNode(0), 23, LIFETIME);
    absent.start();

    proposals.forEach(proposal -> assertOutcome(Outcome.PASSED, proposal));
    assertEquals(1, getEntry(proposals.getFirst()).epoch());
  }

  /** With the leaders of version 3, no block follows the last batch until the node returns. */
  @ParameterizedTest(name = "rulesVersion={0}")
  @ValueSource(ints = {2, 3})
  void theRecentPartOfABacklogIsSpreadOverBlocksToo(int rulesVersion) {
    start(new ClusterOptions(1, List.of(25, 25, 25, 25)).setRulesVersion(rulesVersion));
    SimulatedNode absent = getFollowers().getFirst();
    SimulatedNode entry = getFollowers().getLast();
    absent.pause();
    for (int batchIndex = 0; batchIndex < 30; batchIndex++) {
      List<SignedProposal> proposals =
          Stream.generate(
                  () ->
                      client.createProposal(
                          SimulatedCluster.SUPERMAJORITY_TYPE, "key", "1", LIFETIME))
              .limit(200)
              .toList();
      entry.execute(replica -> proposals.forEach(replica::submitProposal));
      cluster.advanceTime(Duration.ofMillis(80));
    }
    advanceSeconds(2);
    assertEquals(6_000, cluster.getInvariants().countOpenProposals());
    long height = getCommittedHeight();

    absent.start();
    cluster.runUntil(
        "the backlog is decided", TIMEOUT, () -> cluster.getInvariants().countOpenProposals() == 0);

    for (BlockBody body : listBodies(height)) {
      int ballotCount = body.ballotSets().stream().mapToInt(BallotSet::countBallots).sum();
      assertTrue(ballotCount < 2_500, "ballots in one block: " + ballotCount);
    }
  }

  @Test
  void thePolicyIsAskedOncePerBallotWhileOtherChoicesArrive() {
    Multiset<Digest> askedIds = HashMultiset.create();
    start(
        createOptions(1, 4)
            .setVotePattern(
                (index, proposal) -> {
                  askedIds.add(proposal.id(), index == 0 ? 1 : 0);
                  return Choice.BLANK;
                }));
    submitProposals(100, 40);
    advanceSeconds(1);
    for (SignedProposal proposal : client.getProposals().subList(0, 20)) {
      OpenPosition open =
          cluster
              .getNode(0)
              .getProcess()
              .getLedger()
              .getFinalizedState()
              .findOpenPosition(proposal.id())
              .orElseThrow();
      DeferredChoice choice =
          new DeferredChoice(
              proposal.id(),
              open.openingHash(),
              open.position(),
              proposal.proposal().deadlineMs(),
              Choice.YES);
      for (SimulatedNode node : cluster.getNodes()) {
        cluster.getInvariants().onPolicyChoice(node, proposal, Choice.YES);
        node.execute(replica -> replica.castBallots(List.of(choice)));
      }
      assertOutcome(Outcome.PASSED, proposal);
    }
    assertEquals(100, askedIds.size());
  }

  @Test
  void aSignerThatFloodsTheLeaderDisplacesOnlyItsOwnSets() {
    start(createOptions(1, 4).setBehavior(0, SCRIPTED));
    rotateLeaderUntil(SimulatedNode::isHonest);
    Adversary adversary = new Adversary(cluster.getNode(0).getProcess());
    ChoiceVector choices = ChoiceVector.create(Limits.MAX_BATCH_SIZE, _ -> Choice.YES);
    long initialByteCount =
        RetainedMemory.measure(cluster.getLeader().getProcess().getReplica()).byteCount();
    for (int count = 0; count < 5_000; count++) {
      adversary.sendToLeader(
          adversary.signSheet(getEpoch().id(), new Sheet(adversary.drawDigest(), choices)));
    }
    assertEquals(Outcome.PASSED, client.waitForOutcome(submitProposal(), Duration.ofSeconds(1)));

    // The flood has 6 MB.
    long byteCount =
        RetainedMemory.measure(cluster.getLeader().getProcess().getReplica()).byteCount()
            - initialByteCount;
    assertTrue(byteCount < 512 << 10, "retained bytes: " + byteCount);
  }
}
