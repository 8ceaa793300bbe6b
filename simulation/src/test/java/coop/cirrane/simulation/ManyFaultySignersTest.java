package coop.cirrane.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.common.reflect.Reflection;
import coop.cirrane.consensus.evidence.ClaimExchange;
import coop.cirrane.consensus.evidence.ClaimLimits;
import coop.cirrane.consensus.evidence.ClaimLog;
import coop.cirrane.consensus.evidence.LateRecordClaims;
import coop.cirrane.consensus.evidence.RetentionClock;
import coop.cirrane.consensus.host.ClaimChunk;
import coop.cirrane.consensus.host.EpochContext;
import coop.cirrane.consensus.host.Host;
import coop.cirrane.consensus.host.NodeIdentity;
import coop.cirrane.consensus.host.ReplicaConfig;
import coop.cirrane.consensus.host.ReplicaContext;
import coop.cirrane.consensus.host.ReplicaListener;
import coop.cirrane.consensus.host.StepDelays;
import coop.cirrane.consensus.protocol.Message;
import coop.cirrane.consensus.protocol.SharedSet;
import coop.cirrane.consensus.safety.CertificateStore;
import coop.cirrane.core.ballot.BallotSet;
import coop.cirrane.core.ballot.Choice;
import coop.cirrane.core.ballot.LateBallots;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.epoch.Epoch;
import coop.cirrane.core.epoch.NodeInfo;
import coop.cirrane.core.epoch.ProposalType;
import coop.cirrane.core.vote.Statement;
import coop.cirrane.core.vote.Views;
import coop.cirrane.core.vote.VoteKind;
import coop.cirrane.ledger.TestChain;
import coop.cirrane.ledger.TestNetwork;
import coop.cirrane.simulation.invariant.RetainedMemory;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * 591 light nodes of 600 flood one holder. The last light node sends single claims, which they must
 * not displace.
 */
class ManyFaultySignersTest {
  private static final int NODE_COUNT = 600;
  private static final int HEAVY_NODE_COUNT = 8;
  private static final int VICTIM_INDEX = NODE_COUNT - 1;
  private static final int CURRENT_WINDOW = 1_000;

  private final TestNetwork network =
      TestNetwork.createModelled(
          IntStream.range(0, NODE_COUNT)
              .map(index -> index < HEAVY_NODE_COUNT ? 200 : 1)
              .toArray());
  private final TestChain chain = new TestChain(network);
  private final List<ClaimExchange> exchanges = new ArrayList<>();
  private long hashCount;
  private long loggedByteCount;
  private ClaimLog log;

  private void createExchanges(int closedEpochCount) {
    NodeInfo node = chain.getState().epoch().snapshot().getNode(0);
    ReplicaContext replica =
        new ReplicaContext(
            new NodeIdentity(node.nodeId(), node.ed25519Key(), node.blsKey(), node.tlsKeyHash()),
            ReplicaConfig.DEFAULT,
            network.scheme(),
            chain.ledger(),
            (_, choices, _) -> choices,
            Reflection.newProxy(
                Host.class,
                (_, method, arguments) -> {
                  if (method.getName().equals("appendClaims")
                      && arguments[0] instanceof ClaimChunk(ClaimChunk.Target target, byte[] bytes)
                      && target != ClaimChunk.Target.PENDING) {
                    loggedByteCount += bytes.length;
                  }
                  return method.getName().equals("takeStoredClaims") ? List.of() : 0L;
                }),
            new SilentListener());
    RetentionClock clock = new RetentionClock();
    log = new ClaimLog(replica, clock, Stream::empty);
    var services =
        new ClaimExchange.Services(
            clock,
            log,
            new ClaimLimits(),
            new LateRecordClaims(replica, log),
            _ -> {},
            _ -> {},
            List::of);
    for (int index = 0; index <= closedEpochCount; index++) {
      EpochContext context =
          new EpochContext(
              replica, chain.getState().epoch(), new StepDelays(replica.host(), 1_000), _ -> {});
      assertEquals(index, context.getEpochNumber());
      exchanges.add(
          new ClaimExchange(
              context,
              new CertificateStore(Views.getFirstView(CURRENT_WINDOW)),
              _ -> null,
              services));
      if (index < closedEpochCount) {
        context.close();
        chain.approveProposals(
            chain.createProposal(
                ProposalType.WEIGHT_CHANGE, node.nodeId(), Integer.toString(201 + index)));
        chain.commitEmptyBlock();
      }
    }
  }

  private static final class SilentListener implements ReplicaListener {}

  private Stream<Digest> createHashes(int count) {
    return Stream.generate(() -> new Digest(++hashCount, 0, 0, 0)).limit(count);
  }

  private BallotSet signSet(ClaimExchange exchange, int signerIndex, int leafCount) {
    return network.signSet(
        exchange.context.epoch,
        signerIndex,
        createHashes(leafCount).collect(Collectors.toMap(hash -> hash, _ -> "y")));
  }

  private void sendSet(ClaimExchange exchange, int signerIndex, int leafCount) {
    List<BallotSet> sets = List.of(signSet(exchange, signerIndex, leafCount));
    exchange.onClaims(
        signerIndex, new Message.Claims(exchange.context.getEpochNumber(), List.of(), sets));
  }

  private void sendVote(ClaimExchange exchange, int signerIndex, VoteKind kind, long view) {
    Epoch epoch = exchange.context.epoch;
    Statement statement = new Statement(kind, view, createHashes(1).findFirst().orElseThrow());
    var signer = network.getBlsSigner(exchange.context.getNodeId(signerIndex));
    var _ =
        exchange.holdVote(
            signerIndex,
            new Message.Vote(
                epoch.number(), statement, signer.sign(statement.toSignedBytes(epoch.id()))));
  }

  private static IntStream streamFloodingSigners() {
    return IntStream.range(HEAVY_NODE_COUNT, VICTIM_INDEX);
  }

  /** Runs no maintenance, since the limits must also hold between its runs. */
  private void assertHeldAtMost(long maxMebibytes) {
    log.writeCheckpoint(List.of(), false);
    long mebibytes = RetainedMemory.measure(exchanges).byteCount() >> 20;
    assertTrue(mebibytes <= maxMebibytes, mebibytes + " MiB are held");
  }

  private void floodWithBallots() {
    for (ClaimExchange exchange : exchanges) {
      streamFloodingSigners()
          .forEach(
              signerIndex -> {
                sendSet(exchange, signerIndex, 200);
                sendSet(exchange, signerIndex, BallotSet.MAX_LEAF_COUNT);
              });
    }
  }

  @Test
  void ballotsHaveATotalLimit() {
    createExchanges(3);
    for (ClaimExchange exchange : exchanges) {
      sendSet(exchange, VICTIM_INDEX, exchange.context.isOpen() ? 1 : 200);
      // The sets of heavy node 1 exceed an equal share, and those of each flooding signer.
      sendSet(exchange, 1, 240);
      sendSet(exchange, 1, BallotSet.MAX_LEAF_COUNT);
    }
    // With this forgery, the sets in the victim's name exceed its share.
    BallotSet set = signSet(exchanges.getLast(), HEAVY_NODE_COUNT, 240);
    SharedSet forged = new SharedSet(new BallotSet(VICTIM_INDEX, set.leaves(), set.signature()));
    exchanges.getLast().onSets(HEAVY_NODE_COUNT, List.of(forged));
    exchanges.getLast().onSets(HEAVY_NODE_COUNT + 1, List.of(forged));
    floodWithBallots();

    // A leaf on a batch of its own takes 2.4 times its charge.
    assertHeldAtMost(240);
    for (ClaimExchange exchange : exchanges) {
      assertEquals(1, exchange.findSets(VICTIM_INDEX).size());
      assertEquals(2, exchange.findSets(1).size());
    }
  }

  @ParameterizedTest(name = "areWindowsEnded={0}")
  @ValueSource(booleans = {false, true})
  void votesHaveATotalLimit(boolean areWindowsEnded) {
    createExchanges(areWindowsEnded ? 2 : 4);
    for (ClaimExchange exchange : exchanges) {
      sendVote(exchange, VICTIM_INDEX, VoteKind.NOTARIZE, 0);
      for (int index = 0; index < 192; index++) {
        VoteKind kind = index % 2 == 0 ? VoteKind.NOTARIZE : VoteKind.FINALIZE;
        long view =
            areWindowsEnded
                ? Views.getFirstView(index)
                : Views.getFirstView(CURRENT_WINDOW - 1) + index / 2;
        streamFloodingSigners().forEach(signerIndex -> sendVote(exchange, signerIndex, kind, view));
        // Each maintenance run admits 8 more votes for ended windows.
        if (areWindowsEnded && index % 8 == 7) {
          exchange.runMaintenance(false);
        }
        log.flush();
      }
    }

    assertHeldAtMost(80);
    exchanges.forEach(exchange -> assertEquals(1, exchange.findVotes(VICTIM_INDEX).size()));
  }

  /** Each run logs the set that has displaced that of the last run. The budget is 48 KiB. */
  @Test
  void knownIssueTheLogGrowsBeyondTheBudgetOfASigner() {
    createExchanges(0);
    ClaimExchange exchange = exchanges.getFirst();
    for (int runIndex = 0; runIndex < 60; runIndex++) {
      sendSet(exchange, HEAVY_NODE_COUNT, BallotSet.MAX_LEAF_COUNT);
      exchange.runMaintenance(false);
      log.flush();
    }
    assertTrue(
        loggedByteCount > 8 * (48 << 10),
        "once this bug is fixed, expect a limit; loggedByteCount=" + loggedByteCount);
  }

  @Test
  void lateRecordsHaveATotalLimit() {
    createExchanges(8);
    List<LateBallots.Item> items =
        createHashes(LateBallots.MAX_ITEM_COUNT)
            .map(hash -> new LateBallots.Item(hash, Choice.NO))
            .toList();
    for (ClaimExchange exchange : exchanges) {
      // A record from its signer is not verified on arrival.
      var signature = signSet(exchange, 0, 1).signature();
      streamFloodingSigners()
          .forEach(
              index -> {
                exchange.onLateRecord(index, new LateBallots(index, 0, items, signature));
                exchange.onLateRecord(index, new LateBallots(index, 1, items, signature));
              });
    }
    assertHeldAtMost(40);
  }
}
