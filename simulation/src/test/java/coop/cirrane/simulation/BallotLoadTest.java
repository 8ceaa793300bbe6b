package coop.cirrane.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Maps;
import com.google.common.collect.Multiset;
import coop.cirrane.consensus.Replica;
import coop.cirrane.consensus.protocol.Message;
import coop.cirrane.consensus.protocol.SubmittedRecord;
import coop.cirrane.core.Limits;
import coop.cirrane.core.ballot.Choice;
import coop.cirrane.core.block.Block;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.entry.Outcome;
import coop.cirrane.core.epoch.ProposalType;
import coop.cirrane.core.proposal.KeyChange;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.core.range.Anchor;
import coop.cirrane.core.range.RangeChoices;
import coop.cirrane.core.range.RangeRecord;
import coop.cirrane.core.range.VoterAttestation;
import coop.cirrane.crypto.BlsSignature;
import coop.cirrane.simulation.byzantine.Adversary;
import coop.cirrane.simulation.byzantine.RecordForger;
import coop.cirrane.simulation.cluster.Behavior;
import coop.cirrane.simulation.cluster.ClusterOptions;
import coop.cirrane.simulation.cluster.NodeProcess;
import coop.cirrane.simulation.cluster.SimulatedCluster;
import coop.cirrane.simulation.cluster.SimulatedNode;
import coop.cirrane.simulation.invariant.RetainedMemory;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What ballots cost stays bounded, whatever nodes send and however many proposals are open. */
class BallotLoadTest extends ClusterTest {
  private List<RangeRecord> listSingleRecords(long fromHeight) {
    return listInputs(RangeRecord.class, fromHeight).stream()
        .filter(record -> record.attestation() instanceof VoterAttestation.Single)
        .toList();
  }

  private void submitProposals(int count, int intervalMs) {
    for (int index = 0; index < count; index++) {
      submitProposal();
      cluster.advanceTime(Duration.ofMillis(intervalMs));
    }
  }

  @Test
  void identicalRecordsStillFormAggregatesBesideAnInvalidBlsSignature() {
    Behavior forger =
        new Behavior() {
          @Override
          public void send(NodeProcess process, List<String> peerIds, Message message) {
            BlsSignature invalid = process.getKeys().bls().sign(new byte[1]);
            process.transmit(
                peerIds,
                message instanceof Message.Records sent
                    ? RecordForger.replaceRecords(
                        sent,
                        each ->
                            new SubmittedRecord(
                                each.record(), each.blsSignature().map(_ -> invalid)))
                    : message);
          }
        };
    start(createOptions(1, 30).setBehavior(7, forger));
    submitProposals(20, 400);
    client.waitUntilSettled(TIMEOUT);

    // A block can catch one or two honest records alone, which is not worth an aggregate.
    long honestCount =
        listSingleRecords(0).stream()
            .filter(record -> new SubmittedRecord(record).getVoterNumber() != 7)
            .count();
    assertTrue(honestCount < 2 * 20, "records of honest nodes: " + honestCount);
  }

  @Test
  void nodesSendBlsSignaturesOnlyWithRecordsThatOthersMayMatch() {
    boolean[] isUnanimous = {false};
    start(
        createOptions(1, 20)
            .setVotePattern(
                (index, proposal) ->
                    isUnanimous[0] || Math.floorMod(proposal.id().word0(), 20) != index
                        ? Choice.YES
                        : Choice.NO));
    int[] signatureCount = {0};
    cluster
        .getNetwork()
        .setFilter(
            (_, _, message) -> {
              if (message instanceof Message.Records sent) {
                for (SubmittedRecord each : sent.records()) {
                  boolean isAllYes =
                      Set.copyOf(each.record().choices().toMap().values())
                          .equals(Set.of(Choice.YES));
                  signatureCount[0] +=
                      each.blsSignature().isPresent() && isAllYes == isUnanimous[0] ? 1 : 0;
                }
              }
              return true;
            });
    submitLargeBatches(8);
    signatureCount[0] = 0;
    submitLargeBatches(4);
    assertEquals(0, signatureCount[0]);

    isUnanimous[0] = true;
    submitLargeBatches(6);
    signatureCount[0] = 0;
    submitLargeBatches(4);
    assertTrue(signatureCount[0] >= 4 * 19, "BLS signatures: " + signatureCount[0]);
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
  void aNewLeaderGetsAtOnceTheRecordsThatItsPredecessorLacked() {
    start(new ClusterOptions(1, List.of(25, 25, 25, 25)));
    rotateLeaderUntil(leader -> !isNextLeader(leader));
    SimulatedNode leader = cluster.getLeader();
    SimulatedNode signer =
        getFollowers().stream().filter(node -> !isNextLeader(node)).findFirst().orElseThrow();
    cluster
        .getNetwork()
        .setFilter(
            (sender, receiver, message) ->
                !(message instanceof Message.InputEscalation
                    || (sender.equals(signer)
                        && receiver.equals(leader)
                        && message instanceof Message.Records)));
    for (int count = 0; count < 20; count++) {
      SignedProposal proposal =
          client.createProposal(SimulatedCluster.SUPERMAJORITY_TYPE, "key", "1", LIFETIME);
      signer.execute(replica -> replica.submitProposal(proposal));
      cluster.advanceTime(Duration.ofMillis(30));
    }
    cluster.advanceTime(Duration.ofMillis(200));
    assertEquals(20, cluster.getInvariants().countOpenProposals());
    leader.execute(Replica::yieldLeadership);
    cluster.runUntil("the window ends", TIMEOUT, () -> !cluster.getLeader().equals(leader));
    cluster.runUntil(
        "all proposals are decided",
        Duration.ofMillis(350),
        () -> cluster.getInvariants().countOpenProposals() == 0);
  }

  @Test
  void oneSignatureCoversChoicesOnHundredsOfPages() {
    Choice[] choice = {Choice.BLANK};
    start(createOptions(1, 4).setVotePattern((_, _) -> choice[0]));
    submitProposals(300, 40);
    advanceSeconds(1);
    assertEquals(List.of(), listInputs(RangeRecord.class, 0));
    long height = getCommittedHeight();

    choice[0] = Choice.YES;
    cluster.getNodes().forEach(SimulatedNode::reevaluateBallots);
    client.waitUntilSettled(Duration.ofSeconds(1));
    advanceSeconds(1);
    int recordCount = listInputs(RangeRecord.class, height).size();
    assertTrue(recordCount <= 3 * 4, "records: " + recordCount);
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

  /**
   * The counts follow from the work that the rules allow the governance turns and the main queue.
   */
  @ParameterizedTest(name = "{0} with {1} changes")
  @CsvSource({"tariff_parameter, 2048, 3", "membership_change, 150, 4", "weight_change, 1, 380"})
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

    assertMaxEntriesPerBlock(maxDecisionCount);
  }

  private void assertMaxEntriesPerBlock(int maxCount) {
    long ledgerSize = 0;
    for (Block block : cluster.getInvariants().getBlocks()) {
      long entryCount = block.header().ledgerSize() - ledgerSize;
      assertTrue(entryCount <= maxCount, "entries in one block: " + entryCount);
      ledgerSize += entryCount;
    }
  }

  /** Each has 2,048 changes and 128 KiB. Together they exceed the 12 MiB of a frame. */
  @Test
  void aBacklogOfTheLargestProposalsIsDecidedAcrossABoundary() {
    start(new ClusterOptions(1, List.of(22, 22, 22, 31)));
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
    assertTrue(proposals.stream().filter(each -> getEntry(each).epoch() == 1).count() > 50);
  }

  @Test
  void theRecentPartOfABacklogIsSpreadOverBlocksToo() {
    start(new ClusterOptions(1, List.of(25, 25, 25, 25)));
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
    absent.start();
    cluster.runUntil(
        "the backlog is decided", TIMEOUT, () -> cluster.getInvariants().countOpenProposals() == 0);

    assertMaxEntriesPerBlock(16_384 / 3 + 1);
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
      cluster.getNodes().forEach(node -> node.castChoice(proposal, Choice.YES));
      assertOutcome(Outcome.PASSED, proposal);
    }
    assertEquals(100, askedIds.size());
  }

  @Test
  void aSignerThatFloodsTheLeaderDisplacesOnlyItsOwnRecords() {
    start(createOptions(1, 4).setBehavior(0, SCRIPTED));
    rotateLeaderUntil(SimulatedNode::isHonest);
    Adversary adversary = new Adversary(cluster.getNode(0).getProcess());
    RecordForger forger = getForger(0);
    RangeChoices choices =
        RangeChoices.of(
            Maps.toMap(
                LongStream.range(0, Limits.MAX_BATCH_SIZE).boxed().toList(),
                number -> number % 3 == 0 ? Choice.NO : Choice.YES));
    long initialByteCount =
        RetainedMemory.measure(cluster.getLeader().getProcess().getReplica()).byteCount();
    for (int count = 0; count < 5_000; count++) {
      adversary.sendToLeader(
          forger.createMessage(
              forger.signRecord(
                  new Anchor(getCommittedHeight() + 1, adversary.drawDigest()), choices)));
    }
    assertEquals(Outcome.PASSED, client.waitForOutcome(submitProposal(), Duration.ofSeconds(1)));

    // The flood has 6 MB.
    long byteCount =
        RetainedMemory.measure(cluster.getLeader().getProcess().getReplica()).byteCount()
            - initialByteCount;
    assertTrue(byteCount < 512 << 10, "retained bytes: " + byteCount);
  }
}
