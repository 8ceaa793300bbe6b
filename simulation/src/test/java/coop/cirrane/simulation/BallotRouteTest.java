package coop.cirrane.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import coop.cirrane.consensus.protocol.Message;
import coop.cirrane.consensus.protocol.SubmittedRecord;
import coop.cirrane.core.entry.Outcome;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.core.range.RangeRecord;
import coop.cirrane.simulation.cluster.Messages;
import coop.cirrane.simulation.cluster.SimulatedNode;
import coop.cirrane.simulation.scenario.Configs;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * How the records of 60 light nodes reach the leader. Each zone's relays carry a third of the
 * weight.
 */
class BallotRouteTest extends ClusterTest {
  private final Set<SimulatedNode> relays = new HashSet<>();

  @BeforeEach
  void findRelays() {
    start(createOptions(1, 60).setConfig(Configs.create(true)));
    cluster
        .getNetwork()
        .setFilter(
            (_, receiver, message) -> {
              if (message instanceof Message.Records sent && sent.isForRelay()) {
                relays.add(receiver);
              }
              return true;
            });
    assertProposalPasses();
    advanceSeconds(1);
    assertEquals(6, relays.size());
  }

  /**
   * Returns whether a node that is no relay sent a record directly before the outcome, while {@code
   * silentRelays} dropped theirs.
   */
  private boolean passWithout(Set<SimulatedNode> silentRelays) {
    boolean[] wasResent = {false};
    cluster
        .getNetwork()
        .setFilter(
            (sender, receiver, message) -> {
              if (Messages.listRecords(message).isEmpty()) {
                return true;
              }
              // Without both relays, only the direct resend may deliver the record.
              if (message instanceof Message.InputEscalation && silentRelays.equals(relays)) {
                return false;
              }
              boolean isForRelay = message instanceof Message.Records sent && sent.isForRelay();
              wasResent[0] |=
                  !isForRelay
                      && client.findOutcome(client.getProposals().getLast()).isEmpty()
                      && !relays.contains(sender);
              return !isForRelay || !silentRelays.contains(receiver);
            });
    SignedProposal proposal = submitProposal();
    assertEquals(Outcome.PASSED, client.waitForOutcome(proposal, Duration.ofMillis(1_200)));
    advanceSeconds(3);
    return wasResent[0];
  }

  @Test
  void oneSilentRelayPerGroupCausesNoResend() {
    Set<Integer> regionIndexes = new HashSet<>();
    Set<SimulatedNode> silentRelays = new HashSet<>();
    cluster.getNodes().stream()
        .filter(node -> relays.contains(node) && regionIndexes.add(node.getIndex() % 3))
        .forEach(silentRelays::add);

    assertFalse(passWithout(silentRelays));
  }

  @Test
  void aNewLeaderRecordsTheBacklogOfAllNodesInFewRecords() {
    cluster
        .getNetwork()
        .setFilter(
            (_, _, message) ->
                !(message instanceof Message.Records
                    || message instanceof Message.InputEscalation));
    for (int count = 0; count < 10; count++) {
      submitProposal();
      cluster.advanceTime(Duration.ofMillis(60));
    }
    long height = getCommittedHeight();
    cluster.getLeader().crash();
    cluster.getNetwork().heal();
    client.waitUntilSettled(TIMEOUT);

    int recordCount = listInputs(RangeRecord.class, height).size();
    assertTrue(recordCount <= 60, "records: " + recordCount);
  }

  @Test
  void aLeaderGetsEachRecordOnce() {
    List<SubmittedRecord> receivedRecords = new ArrayList<>();
    cluster
        .getNetwork()
        .setFilter(
            (_, _, message) -> {
              if (message instanceof Message.Records sent && !sent.isForRelay()) {
                receivedRecords.addAll(sent.records());
              }
              return true;
            });
    assertProposalPasses();
    advanceSeconds(3);

    assertEquals(59, receivedRecords.size());
    assertEquals(59, Set.copyOf(receivedRecords).size());
  }

  @Test
  void aReportThatOvertakesItsRecordCausesNoSecondCopy() {
    Multiset<Message> copies = HashMultiset.create();
    List<Runnable> deliveries = new ArrayList<>();
    List<SubmittedRecord> receivedRecords = new ArrayList<>();
    cluster
        .getNetwork()
        .setFilter(
            (sender, receiver, message) -> {
              if (!(message instanceof Message.Records sent)
                  || (relays.contains(sender) && sent.isForRelay())) {
                return true;
              }
              if (!sent.isForRelay()) {
                receivedRecords.addAll(sent.records());
                return true;
              }
              // A node sends to its first relay, then to the backup, and here once more.
              int copyCount = copies.add(message, 1);
              if (copyCount == 1) {
                deliveries.add(
                    () -> sender.getProcess().transmit(List.of(receiver.getId()), message));
              }
              return copyCount != 1;
            });
    SignedProposal proposal = submitProposal();
    for (int step = 0; step < 20; step++) {
      List<Runnable> due = List.copyOf(deliveries);
      deliveries.clear();
      cluster.advanceTime(Duration.ofMillis(25));
      due.forEach(Runnable::run);
    }

    assertOutcome(Outcome.PASSED, proposal);
    assertEquals(59, receivedRecords.size());
  }

  @Test
  void recordsGoDirectlyIfBothRelaysAreSilent() {
    assertTrue(passWithout(relays));
  }
}
