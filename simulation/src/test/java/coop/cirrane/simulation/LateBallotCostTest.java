package coop.cirrane.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import coop.cirrane.core.ballot.Choice;
import coop.cirrane.core.epoch.ProposalType;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.core.range.RangeRecord;
import coop.cirrane.simulation.cluster.SimulatedNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Counts the work of all nodes for the same ballots, cast at once or late on chains of equal
 * length.
 */
class LateBallotCostTest extends CastingClusterTest {
  private static final int PAGE_COUNT = 20;
  private static final int PAGE_SIZE = 10;
  private static final int LOAD_SECONDS = 600;

  private enum Counter {
    SIGNED_RECORDS(node -> node.getProcess().getSignedRecordCount()),
    SIGNER_REQUESTS(node -> node.getProcess().getBallotRequestCount()),
    SIGNATURE_CHECKS(node -> node.getProcess().getSignatureCheckCount()),
    SENT_BYTES(SimulatedNode::getSentByteCount),
    DISK_WRITES(node -> node.getDisk().getWriteCount()),
    READ_ROW_BYTES(node -> node.getDisk().getStore().getReadRowByteCount()),
    READ_BLOCK_BYTES(node -> node.getDisk().getStore().getReadBlockByteCount());

    @SuppressWarnings("ImmutableEnumChecker") // The functions have no state.
    final ToLongFunction<SimulatedNode> read;

    Counter(ToLongFunction<SimulatedNode> read) {
      this.read = read;
    }
  }

  @ParameterizedTest(name = "isDecided={0}")
  @ValueSource(booleans = {false, true})
  void aBallotCostsNoMoreBecauseItIsLate(boolean isDecided) {
    Map<Counter, Long> promptWork = countWork(0, false);
    for (int delaySeconds : List.of(20, LOAD_SECONDS)) {
      Map<Counter, Long> lateWork = countWork(delaySeconds, isDecided);

      lateWork.forEach(
          (counter, count) ->
              assertTrue(
                  count <= computeLimit(counter, promptWork.get(counter)),
                  "%s after %d s: %s, but prompt: %s"
                      .formatted(counter, delaySeconds, lateWork, promptWork)));
    }
  }

  /** A block pays for a page once. The first node's records make the pages hot for the second. */
  @Test
  void lateRecordsOnManyOldPagesEndAtTheSameNumbers() {
    startCluster(7);
    setChoice(Choice.BLANK, 5, 6);
    List<SignedProposal> proposals = openPages(150, 40, Duration.ofHours(1));
    runLoad(20);
    long height = getCommittedHeight();
    List<SignedProposal> laterProposals = proposals.subList(100, proposals.size());

    cluster.getNode(5).castChoices(proposals, Choice.YES);
    assertRecorded(Choice.YES, cluster.getNode(5), proposals);
    cluster.getNode(6).castChoices(laterProposals, Choice.YES);

    assertRecorded(Choice.YES, cluster.getNode(6), laterProposals);
    Multiset<Long> lastNumbers = HashMultiset.create();
    listInputs(RangeRecord.class, height)
        .forEach(record -> lastNumbers.add(record.choices().lastNumber()));
    assertTrue(lastNumbers.size() > 2, lastNumbers.toString());
    lastNumbers.forEachEntry((_, count) -> assertEquals(2, count, lastNumbers.toString()));
  }

  /**
   * Each node reads the rows of a cold page once, whatever its age. The other counts vary with the
   * leaders and the timing of their blocks.
   */
  private static long computeLimit(Counter counter, long promptCount) {
    return counter == Counter.READ_ROW_BYTES
        ? promptCount + 4 * PAGE_COUNT * 512
        : promptCount * 9 / 8;
  }

  /** Node 3 votes on one page every 500 ms. */
  private Map<Counter, Long> countWork(int delaySeconds, boolean isDecided) {
    startCluster(4);
    SimulatedNode node = cluster.getNode(3);
    setChoice(Choice.BLANK, 3);
    setChoice(isDecided ? Choice.YES : Choice.BLANK, 1, 2);
    runLoad(LOAD_SECONDS - delaySeconds);
    List<List<SignedProposal>> pages = new ArrayList<>();
    for (int count = 0; count < PAGE_COUNT; count++) {
      List<SignedProposal> page =
          Stream.generate(
                  () ->
                      client.createProposal(
                          ProposalType.DISPATCH_RULE, "key", "1", Duration.ofHours(1)))
              .limit(PAGE_SIZE)
              .toList();
      cluster.getLeader().execute(replica -> page.forEach(replica::submitProposal));
      cluster.advanceTime(Duration.ofMillis(200));
      pages.add(page);
    }
    runLoad(delaySeconds);
    advanceSeconds(1);

    Map<Counter, Long> initialCounts = readCounters();
    for (List<SignedProposal> page : pages) {
      node.castChoices(page, Choice.YES);
      cluster.advanceTime(Duration.ofMillis(500));
    }
    advanceSeconds(1);
    Map<Counter, Long> work = readCounters();
    work.replaceAll((counter, count) -> count - initialCounts.get(counter));
    pages.forEach(page -> assertRecorded(Choice.YES, node, page));
    return work;
  }

  private Map<Counter, Long> readCounters() {
    Map<Counter, Long> counts = new EnumMap<>(Counter.class);
    for (Counter counter : Counter.values()) {
      counts.put(counter, cluster.getNodes().stream().mapToLong(counter.read).sum());
    }
    return counts;
  }

  private void runLoad(int seconds) {
    for (int second = 0; second < seconds; second++) {
      client.submit(ProposalType.TARIFF_PARAMETER, Duration.ofHours(1));
      advanceSeconds(1);
    }
  }
}
