package coop.cirrane.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Lists;
import com.google.common.collect.Multiset;
import coop.cirrane.consensus.Replica;
import coop.cirrane.consensus.host.Tuning;
import coop.cirrane.consensus.protocol.Message;
import coop.cirrane.consensus.protocol.SubmittedRecord;
import coop.cirrane.core.ballot.Choice;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.entry.Entry;
import coop.cirrane.core.epoch.ProposalType;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.core.range.RangeChoices;
import coop.cirrane.core.range.RangeRecord;
import coop.cirrane.core.vote.Statement;
import coop.cirrane.core.vote.Views;
import coop.cirrane.core.vote.VoteKind;
import coop.cirrane.simulation.byzantine.Adversary;
import coop.cirrane.simulation.byzantine.Flood;
import coop.cirrane.simulation.byzantine.RecordForger;
import coop.cirrane.simulation.cluster.ClusterOptions;
import coop.cirrane.simulation.cluster.NodeProcess;
import coop.cirrane.simulation.cluster.SimulatedNode;
import coop.cirrane.simulation.invariant.MemoryInvariant;
import coop.cirrane.simulation.scenario.Configs;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Bounds the work, the writes and the memory with which nodes look for offenses. */
class EvidenceCostTest extends OffenseTest {
  private void submitProposals(int seconds) {
    for (int count = 0; count < 25 * seconds; count++) {
      client.submit(ProposalType.DISPATCH_RULE, Duration.ofSeconds(8));
      cluster.advanceTime(Duration.ofMillis(40));
    }
  }

  @ParameterizedTest(name = "seed={0}")
  @ValueSource(longs = {1, 2})
  void withoutAnOffenderNoNodeReadsAStoredBlockAndWritesAreBatched(long seed) {
    start(createOptions(seed, 10).setConfig(Configs.create(true)));
    long startMs = cluster.getEvents().getTimeMs();
    submitProposals(10);
    client.submitWeightChange(cluster.getNode(1), 11, LIFETIME);
    submitProposals(5);
    SimulatedNode crashed = cluster.getLeader();
    crashed.losePower();
    submitProposals(25);
    crashed.start();
    submitProposals(5);
    SimulatedNode paused = cluster.getLeader();
    paused.pause();
    submitProposals(5);
    paused.start();
    submitProposals(25);

    assertEquals(1, getEpoch().number());
    long elapsedSeconds = (cluster.getEvents().getTimeMs() - startMs) / 1_000;
    for (SimulatedNode node : cluster.getNodes()) {
      assertEquals(0, node.getDisk().getBlockReadCount(), node.getId());
      long writeCount = node.getDisk().getSignatureWriteCount();
      assertTrue(
          writeCount <= 64 + 8 * elapsedSeconds,
          node + " wrote " + writeCount + " times in " + elapsedSeconds + " s");
    }
  }

  /** Records of many senders show that the ledger is late, and that their signers resend them. */
  @ParameterizedTest(name = "signerCount={0}")
  @CsvSource({"12, 16", "20, 1"})
  void aBacklogOfRecordsIsForwardedAtAFixedRate(int signerCount, int expectedCount) {
    ClusterOptions options = createOptions(1, 64).setVotePattern((_, _) -> Choice.BLANK);
    IntStream.range(0, signerCount).forEach(index -> options.setBehavior(index, SCRIPTED));
    start(options);
    rotateLeaderUntil(SimulatedNode::isHonest);
    List<SignedProposal> proposals = new ArrayList<>();
    for (int count = 0; count < 50; count++) {
      proposals.add(submitProposal());
      cluster.advanceTime(Duration.ofMillis(100));
    }
    advanceSeconds(1);
    SimulatedNode holder =
        getFollowers().stream().filter(node -> !isNextLeader(node)).findFirst().orElseThrow();
    Multiset<Long> countsByRun = HashMultiset.create();
    cluster
        .getNetwork()
        .setFilter(
            (sender, receiver, message) -> {
              if (sender.equals(holder)
                  && receiver.equals(cluster.getLeader())
                  && message instanceof Message.Records sent) {
                countsByRun.add(
                    cluster.getEvents().getTimeMs() / Tuning.MAINTENANCE_INTERVAL_MS,
                    sent.records().size());
              }
              return true;
            });
    for (int index = 0; index < signerCount; index++) {
      for (SignedProposal proposal : proposals) {
        SubmittedRecord signed =
            getForger(index)
                .signRecord(
                    getForger(index).findAnchor(getPage(holder, proposal)),
                    RangeChoices.of(
                        Map.of(getPage(holder, proposal).layout().lastNumber(), Choice.YES)));
        cluster
            .getNode(index)
            .getProcess()
            .transmit(List.of(holder.getId()), createMessage(signed));
      }
    }
    advanceSeconds(10);

    assertEquals(
        expectedCount,
        countsByRun.entrySet().stream().mapToInt(Multiset.Entry::getCount).max().orElseThrow());
  }

  @Test
  void readsForRemovedPagesEndWithTheRetentionPeriod() {
    start(
        createOptions(1, 4)
            .setBehavior(0, SCRIPTED)
            .setVotePattern((index, _) -> index == 0 ? Choice.BLANK : Choice.YES));
    submitProposals(10);
    advanceSeconds(20);
    Digest lastHash = passProposal();
    advanceSeconds(1);
    RangeRecord last = signRecord(0, lastHash, "y").record();
    SimulatedNode holder = getFollowers().getFirst();
    for (int count = 1; count <= 100; count++) {
      SubmittedRecord signed = signRecord(0, last.anchor(), 0, "n".repeat(100 + count));
      cluster
          .getNode(0)
          .getProcess()
          .transmit(List.of(holder.getId()), new Message.Records(0, true, List.of(signed)));
    }
    advanceSeconds(35);
    long readCount = holder.getDisk().getBlockReadCount();
    advanceSeconds(30);

    assertTrue(readCount > 0);
    assertEquals(readCount, holder.getDisk().getBlockReadCount());
  }

  @ParameterizedTest(name = "{0}")
  @EnumSource(names = {"VOTES", "RECORDS"})
  void aFloodDoesNotGrowTheLogOrDisplaceAnEarlierSignature(Flood flood) {
    start(createOptions(1, 7).setBehavior(0, SCRIPTED).setBehavior(1, SCRIPTED));
    rotateLeaderUntil(SimulatedNode::isHonest);
    SimulatedNode holder = getFollowers().getFirst();
    Adversary flooder = new Adversary(cluster.getNode(1).getProcess());
    Digest openingHash = flooder.drawDigest();
    cluster
        .getNode(0)
        .getProcess()
        .transmit(List.of(holder.getId()), signBallot(openingHash, Choice.YES));
    cluster
        .getNetwork()
        .setFilter(
            (sender, _, message) -> !(sender.equals(holder) && message instanceof Message.Records));
    // Each of these votes is new, and displaces an earlier one.
    for (int count = 0; count < 150_000; count++) {
      Message message =
          flood == Flood.VOTES
              ? flooder.signVote(
                  new Statement(VoteKind.NOTARIZE, 1_000_000 + count, flooder.drawDigest()))
              : flood.createMessage(flooder);
      flooder.process().transmit(List.of(holder.getId()), message);
      if (count % 1_000 == 0) {
        cluster.advanceTime(Duration.ofMillis(150));
        long byteCount = holder.getDisk().countSignatureBytes();
        assertTrue(
            byteCount < (flood == Flood.VOTES ? 10 << 20 : 1 << 20),
            "the log has " + byteCount + " bytes");
      }
    }
    holder.losePower();
    holder.start();
    cluster.runUntilReady(TIMEOUT);
    cluster
        .getNode(0)
        .getProcess()
        .transmit(List.of(holder.getId()), signBallot(openingHash, Choice.NO));
    advanceSeconds(10);

    assertEquals(
        List.of(cluster.getNode(0).getId()),
        Lists.transform(cluster.getInvariants().getOffenses(), Entry.Offense::nodeId));
  }

  @Test
  void theVotesAndRecordsOfManySignersHaveATotalLimit() {
    int signerCount = 60;
    ClusterOptions options =
        new ClusterOptions(
            1,
            IntStream.range(0, signerCount + 4)
                .mapToObj(index -> index < signerCount ? 1 : 1_000)
                .toList());
    IntStream.range(0, signerCount).forEach(index -> options.setBehavior(index, SCRIPTED));
    start(options);
    SimulatedNode holder = getFollowers().getFirst();
    for (int index = 0; index < signerCount; index++) {
      NodeProcess process = cluster.getNode(index).getProcess();
      RecordForger forger = getForger(index);
      for (int count = 0; count < 1_200; count++) {
        process.transmit(
            List.of(holder.getId()),
            new Message.Records(0, true, List.of(forger.signUnknownRecord(count % signerCount))));
        process.transmit(
            List.of(holder.getId()),
            forger.adversary().signVote(forger.adversary().drawStatement()));
      }
      cluster.advanceTime(Duration.ofMillis(20));
    }

    long byteCount = MemoryInvariant.measure(holder).byteCount();
    assertTrue(byteCount < 32 << 20, "the node holds " + byteCount + " bytes");
  }

  /** Each of these votes awaits forwarding, so only the total limit moves its window to a row. */
  @Test
  void theVotesOfPastWindowsHaveATotalLimit() {
    int signerCount = 40;
    int windowCount = 240;
    ClusterOptions options =
        new ClusterOptions(
            1,
            IntStream.range(0, signerCount + 4)
                .mapToObj(index -> index < signerCount ? 1 : 1_000)
                .toList());
    IntStream.range(0, signerCount).forEach(index -> options.setBehavior(index, SCRIPTED));
    start(options);
    while (Views.getWindow(cluster.getLeader().getStatus().view()) <= windowCount) {
      cluster.getLeader().execute(Replica::yieldLeadership);
      cluster.advanceTime(Duration.ofMillis(200));
    }
    SimulatedNode holder = getFollowers().getFirst();
    for (long window = 0; window < windowCount; window++) {
      for (int index = 0; index < signerCount; index++) {
        Adversary adversary = new Adversary(cluster.getNode(index).getProcess());
        for (long view = Views.getFirstView(window); view <= Views.getLastView(window); view++) {
          for (VoteKind kind : List.of(VoteKind.NOTARIZE, VoteKind.NULLIFY)) {
            adversary
                .process()
                .transmit(
                    List.of(holder.getId()),
                    adversary.signVote(
                        kind == VoteKind.NULLIFY
                            ? Statement.createNullify(view)
                            : new Statement(kind, view, adversary.drawDigest())));
          }
        }
      }
      cluster.advanceTime(Duration.ofMillis(50));
    }

    long byteCount = MemoryInvariant.measure(holder).byteCount();
    assertTrue(
        byteCount > 32 << 20 && byteCount < 80 << 20, "the node holds " + byteCount + " bytes");
    assertProposalPasses();
  }
}
