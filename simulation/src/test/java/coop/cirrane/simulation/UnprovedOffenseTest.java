package coop.cirrane.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;

import coop.cirrane.consensus.Replica;
import coop.cirrane.consensus.protocol.Message;
import coop.cirrane.core.block.Block;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.epoch.ProposalType;
import coop.cirrane.core.range.Anchor;
import coop.cirrane.core.vote.Statement;
import coop.cirrane.core.vote.VoteKind;
import coop.cirrane.simulation.byzantine.Adversary;
import coop.cirrane.simulation.cluster.Behavior;
import coop.cirrane.simulation.cluster.ClusterOptions;
import coop.cirrane.simulation.cluster.NodeProcess;
import coop.cirrane.simulation.cluster.SimulatedNode;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Offenses of node 0 that still get no entry. Each test passes while its bug exists. */
@Tag("known-issue")
class UnprovedOffenseTest extends OffenseTest {
  private static final String FIXED_MESSAGE = "once this is fixed, expect the offense";

  private boolean isMuted;

  private void startCluster(ClusterOptions options) {
    start(
        options.setBehavior(
            0,
            new Behavior() {
              @Override
              public void send(NodeProcess process, List<String> peerIds, Message message) {
                if (!isMuted) {
                  process.transmit(peerIds, message);
                }
              }
            }));
    rotateLeaderUntil(SimulatedNode::isHonest);
  }

  private void sendVote(int signerIndex, SimulatedNode receiver, Statement statement) {
    Adversary adversary = new Adversary(cluster.getNode(signerIndex).getProcess());
    adversary.process().transmit(List.of(receiver.getId()), adversary.signVote(statement));
  }

  private Block commitWithoutOffender() {
    isMuted = true;
    assertProposalPasses();
    advanceSeconds(1);
    return cluster.getInvariants().getBlocks().getLast();
  }

  @ParameterizedTest(name = "delayMs={0}")
  @CsvSource({"50, false", "300, true"})
  void knownIssueABusyHolderThatDiesLosesItsLastVotes(int delayMs, boolean isProved) {
    startCluster(createOptions(1, 7));
    Block block = commitWithoutOffender();
    SimulatedNode holder = getFollowers().getFirst();
    long writeCount = holder.getDisk().getSignatureWriteCount();
    sendVote(0, holder, new Statement(VoteKind.NOTARIZE, block.view(), block.hash()));
    cluster.runUntil(
        "the holder writes", TIMEOUT, () -> holder.getDisk().getSignatureWriteCount() > writeCount);
    sendVote(0, holder, new Statement(VoteKind.FINALIZE, block.view(), block.hash()));
    cluster.advanceTime(Duration.ofMillis(delayMs));
    holder.crash();
    holder.start();
    cluster.runUntilReady(TIMEOUT);
    sendVote(0, holder, new Statement(VoteKind.FINALIZE, block.view(), new Digest(1, 2, 3, 4)));
    advanceSeconds(10);

    assertEquals(isProved, !listOffenseKinds().isEmpty(), FIXED_MESSAGE);
  }

  @ParameterizedTest(name = "recordCount={0}")
  @CsvSource({"1, true", "140, false"})
  void knownIssueAnOffendersRecordsOnRemovedPagesDelayItsEntry(int recordCount, boolean isProved) {
    startCluster(createOptions(1, 4));
    for (int count = 0; count < 100; count++) {
      client.submit(ProposalType.DISPATCH_RULE, Duration.ofSeconds(8));
      cluster.advanceTime(Duration.ofMillis(40));
    }
    advanceSeconds(20);
    Anchor anchor = signRecord(0, passProposal(), "y").record().anchor();
    advanceSeconds(1);
    List<String> holderIds = List.of(getFollowers().getFirst().getId());
    for (int count = 0; count < recordCount; count++) {
      String choices = "y".repeat(99) + (count == 0 ? "n" : "y") + "-".repeat(count + 1) + "y";
      cluster
          .getNode(0)
          .getProcess()
          .transmit(holderIds, createMessage(signRecord(0, anchor, 0, choices)));
    }
    advanceSeconds(10);

    assertEquals(isProved, !listOffenseKinds().isEmpty(), FIXED_MESSAGE);
  }

  @ParameterizedTest(name = "lightCount={0}")
  @CsvSource({"20, true", "130, false"})
  void knownIssueANullifyVoteExpiresBehindThoseOfOtherSigners(int lightCount, boolean isProved) {
    ClusterOptions options =
        new ClusterOptions(
            1,
            IntStream.range(0, lightCount + 4)
                .mapToObj(index -> index < lightCount ? 1 : 10_000)
                .toList());
    IntStream.range(1, lightCount - 2).forEach(index -> options.setBehavior(index, SCRIPTED));
    startCluster(options);
    IntStream.range(1, lightCount - 2).forEach(index -> cluster.getNode(index).pause());
    Block block = commitWithoutOffender();
    for (int count = 0; count < 2; count++) {
      cluster.getLeader().execute(Replica::yieldLeadership);
      advanceSeconds(1);
    }
    SimulatedNode holder = cluster.getNode(lightCount - 1);
    for (int index = lightCount - 3; index >= 0; index--) {
      Message vote =
          new Adversary(cluster.getNode(index).getProcess())
              .signVote(Statement.createNullify(block.view()));
      String senderId = cluster.getNode(index).getId();
      holder.execute(replica -> replica.onMessage(senderId, vote));
    }
    sendVote(
        0,
        cluster.getNode(lightCount - 2),
        new Statement(VoteKind.FINALIZE, block.view(), block.hash()));
    advanceSeconds(60);

    assertEquals(isProved, !listOffenseKinds().isEmpty(), FIXED_MESSAGE);
  }
}
