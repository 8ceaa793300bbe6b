package coop.cirrane.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import coop.cirrane.consensus.protocol.Message;
import coop.cirrane.consensus.protocol.Message.BlockProposal;
import coop.cirrane.consensus.protocol.Schedule;
import coop.cirrane.core.Limits;
import coop.cirrane.core.ballot.Choice;
import coop.cirrane.core.block.Block;
import coop.cirrane.core.block.BlockHeader;
import coop.cirrane.core.codec.ByteReader;
import coop.cirrane.core.codec.ByteWriter;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.entry.Outcome;
import coop.cirrane.core.epoch.ProposalType;
import coop.cirrane.core.vote.Views;
import coop.cirrane.ledger.BlockBuilder;
import coop.cirrane.ledger.Ledger;
import coop.cirrane.simulation.byzantine.Adversary;
import coop.cirrane.simulation.cluster.Behavior;
import coop.cirrane.simulation.cluster.ClusterOptions;
import coop.cirrane.simulation.cluster.NodeProcess;
import java.time.Duration;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The memory that a faulty leader or a stall can fill with blocks. */
class BlockMemoryTest extends ClusterTest {
  private static final int BODY_BYTES = 1 << 20;
  private static final int ANCESTOR_COUNT = 120;

  /** The budget of a window, and one block at the current view. */
  private static final int MAX_HELD_COUNT = 4 * Limits.MAX_BODY_BYTES / BODY_BYTES + 1;

  private final Map<Digest, BlockProposal> offeredBlocks = new LinkedHashMap<>();
  private final Set<Digest> returnedHashes = new HashSet<>();

  @ParameterizedTest(name = "far windows: {0}")
  @ValueSource(booleans = {true, false})
  void anHonestNodeHoldsAtMostOneWindowBudgetOfThem(boolean usesFarWindows) {
    start(
        new ClusterOptions(1, List.of(4, 24, 24, 24, 24))
            .setBehavior(
                0,
                new Behavior() {
                  @Override
                  public void receive(NodeProcess process, String peerId, Message message) {
                    if (message instanceof Message.BlockRequest request
                        && offeredBlocks.containsKey(request.blockHash())) {
                      process.transmit(List.of(peerId), offeredBlocks.get(request.blockHash()));
                    } else if (message instanceof BlockProposal proposal) {
                      returnedHashes.add(proposal.block().block().hash());
                    } else {
                      Behavior.super.receive(process, peerId, message);
                    }
                  }
                }));
    rotateLeaderUntil(leader -> !leader.isHonest());
    // Without votes, the window stays open and no commit prunes the blocks.
    cluster.getNetwork().setFilter((_, _, message) -> !(message instanceof Message.Vote));
    NodeProcess faulty = cluster.getNode(0).getProcess();
    List<String> victimIds = List.of(cluster.getNode(1).getId());
    long firstView = cluster.getNode(1).getStatus().view();

    if (usesFarWindows) {
      faulty.transmit(victimIds, signBlock(firstView + 8, signFarChain()));
    } else {
      // Each block of the window gets its own chain of ancestors.
      for (long view = firstView + 11; view > firstView; view--) {
        Digest parentHash = new Digest(1, 2, 3, view);
        for (long ancestorView = firstView; ancestorView < view; ancestorView++) {
          parentHash = signBlock(ancestorView, parentHash).block().block().hash();
        }
        faulty.transmit(victimIds, signBlock(view, parentHash));
      }
    }
    advanceSeconds(20);

    returnedHashes.clear();
    for (Digest blockHash : offeredBlocks.keySet()) {
      faulty.transmit(victimIds, new Message.BlockRequest(0, blockHash));
      cluster.advanceTime(Duration.ofMillis(100));
    }
    assertTrue(
        !returnedHashes.isEmpty() && returnedHashes.size() <= MAX_HELD_COUNT,
        "the node holds " + returnedHashes.size() + " of " + offeredBlocks.size() + " blocks");
    cluster.getNetwork().setFilter((_, _, _) -> true);
    assertProposalPasses();
  }

  @Test
  void aStallWithoutFinalizationsAddsOneEmptyBlockPerWindow() {
    start(createOptions(1, 4));
    Predicate<Message> isDropped = matchNewFinalizations();
    long height = getCommittedHeight();
    long window = Views.getWindow(cluster.getNewestStatus().view());
    NavigableMap<Long, Block> blocksByView = new TreeMap<>();
    cluster
        .getNetwork()
        .setFilter(
            (_, _, message) -> {
              if (message instanceof BlockProposal proposal) {
                blocksByView.put(proposal.block().block().view(), proposal.block().block());
              }
              return !isDropped.test(message);
            });

    submitLargeProposals(40);

    assertEquals(height, getCommittedHeight());
    assertTrue(
        blocksByView.values().stream().mapToLong(Block::getBodyByteCount).sum()
            <= Limits.MAX_BODY_BYTES);
    Collection<Block> lateBlocks = blocksByView.tailMap(Views.getFirstView(window + 9)).values();
    assertFalse(lateBlocks.isEmpty());
    for (Block block : lateBlocks) {
      assertTrue(
          block.header().hasEmptyBody() && Views.isWindowStart(block.view()), block.toString());
    }
    cluster.getNetwork().heal();
    assertEquals(Outcome.PASSED, client.waitForOutcome(submitProposal(), Duration.ofMinutes(2)));
  }

  @Test
  void aBlockWithWithdrawalsAfterTheirDeadlineIsInvalidAndEndsItsWindowAtOnce() {
    start(
        createOptions(1, 4)
            .setBehavior(0, SCRIPTED)
            .setRegionIndexes(_ -> 0)
            .setVotePattern((_, _) -> Choice.BLANK));
    long deadlineMs = cluster.getWallTimeMs() + 120_000;
    for (int count = 0; count < 200; count++) {
      client.submit(
          ProposalType.DISPATCH_RULE, Duration.ofMillis(deadlineMs - cluster.getWallTimeMs()));
      cluster.advanceTime(Duration.ofMillis(200));
    }
    rotateLeaderUntil(leader -> !leader.isHonest());
    cluster.advanceTime(Duration.ofMillis(deadlineMs - 200 - cluster.getWallTimeMs()));
    assertFalse(cluster.getLeader().isHonest());
    Adversary adversary = new Adversary(cluster.getNode(0).getProcess());
    Ledger ledger = adversary.process().getLedger();
    long view = adversary.getStatus().view();
    BlockBuilder builder = ledger.startBlock(ledger.getFinalizedState(), view, 0, deadlineMs);
    client.getProposals().stream()
        .map(client::signWithdrawal)
        .forEach(withdrawal -> assertTrue(builder.addWithdrawal(withdrawal)));
    Block timely = builder.build().block();
    Block block =
        Block.create(timely.getParts(), _ -> replaceTime(timely.header(), deadlineMs + 1));

    adversary.process().transmit(adversary.getPeerIds(), adversary.signBlock(block, List.of()));
    cluster.advanceTime(Duration.ofMillis(100));

    assertEquals(200, cluster.getInvariants().countOpenProposals());
    assertTrue(Views.getWindow(cluster.getNode(1).getStatus().view()) > Views.getWindow(view));
    client.getProposals().forEach(proposal -> assertOutcome(Outcome.EXPIRED, proposal));
  }

  private static BlockHeader replaceTime(BlockHeader header, long timestampMs) {
    return new BlockHeader(
        header.epoch(),
        header.snapshotHash(),
        header.view(),
        header.height(),
        header.parentView(),
        header.parentHash(),
        header.leaderIndex(),
        timestampMs,
        header.bodyHash(),
        header.batchSize(),
        header.batchRoot(),
        header.ledgerSize(),
        header.ledgerRoot(),
        header.stateHash(),
        header.nextSnapshotHash(),
        header.boundaryHash(),
        header.extension());
  }

  private void submitLargeProposals(int seconds) {
    for (int count = 0; count < 10 * seconds; count++) {
      client.submit(ProposalType.DISPATCH_RULE, "key", "7".repeat(15_000), Duration.ofHours(1));
      cluster.advanceTime(Duration.ofMillis(100));
    }
  }

  private Digest signFarChain() {
    Schedule schedule = cluster.getSchedule();
    Digest parentHash = new Digest(1, 2, 3, 4);
    for (long view = 32_000_000; offeredBlocks.size() < ANCESTOR_COUNT; view++) {
      if (schedule.getLeader(Views.getWindow(view)) == 0) {
        parentHash = signBlock(view, parentHash).block().block().hash();
      }
    }
    return parentHash;
  }

  private BlockProposal signBlock(long view, Digest parentHash) {
    Digest zero = Digest.ZERO;
    Block block =
        Block.readBody(
            new ByteReader(new ByteWriter().writeBytes(new byte[BODY_BYTES]).toBytes()),
            bodyHash ->
                new BlockHeader(
                    0,
                    getEpoch().snapshot().hash(),
                    view,
                    1,
                    view - 1,
                    parentHash,
                    0,
                    0,
                    bodyHash,
                    0,
                    zero,
                    0,
                    zero,
                    zero,
                    zero,
                    zero));
    BlockProposal proposal =
        new Adversary(cluster.getNode(0).getProcess()).signBlock(block, List.of());
    offeredBlocks.put(block.hash(), proposal);
    return proposal;
  }
}
