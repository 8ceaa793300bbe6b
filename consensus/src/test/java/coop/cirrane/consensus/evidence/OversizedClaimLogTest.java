package coop.cirrane.consensus.evidence;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.common.collect.Lists;
import com.google.common.reflect.Reflection;
import coop.cirrane.consensus.host.Host;
import coop.cirrane.consensus.host.NodeIdentity;
import coop.cirrane.consensus.host.ReplicaConfig;
import coop.cirrane.consensus.host.ReplicaContext;
import coop.cirrane.consensus.host.ReplicaListener;
import coop.cirrane.consensus.protocol.Message;
import coop.cirrane.core.ballot.BallotSet;
import coop.cirrane.core.ballot.Choice;
import coop.cirrane.core.codec.ByteWriter;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.epoch.Epoch;
import coop.cirrane.core.epoch.NodeInfo;
import coop.cirrane.ledger.BallotChecks;
import coop.cirrane.ledger.TestChain;
import coop.cirrane.ledger.TestNetwork;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class OversizedClaimLogTest {
  private static final int CHUNK_COUNT = 2_000;
  private static final BallotChecks.Kind KIND = BallotChecks.Kind.values()[0];

  private final TestChain chain = new TestChain(TestNetwork.createModelled(1, 1, 1, 1));

  private static byte[] encodeChunk(int index) {
    List<ClaimRecord> records =
        index == 0
            ? List.of(new ClaimRecord.ChainCursor(0, KIND, 7))
            : Collections.nCopies(1_000, new ClaimRecord.Commit(0, index, Digest.ZERO, false));
    return encodeRecords(records);
  }

  private static byte[] encodeRecords(List<ClaimRecord> records) {
    return new ByteWriter().writeByte(1).writeList(records).toBytes();
  }

  private ClaimLog loadLog(List<byte[]> chunks) {
    NodeInfo node = chain.getState().epoch().snapshot().getNode(0);
    ReplicaContext replica =
        new ReplicaContext(
            new NodeIdentity(node.nodeId(), node.ed25519Key(), node.blsKey(), node.tlsKeyHash()),
            ReplicaConfig.DEFAULT,
            chain.network().scheme(),
            chain.ledger(),
            (_, choices, _) -> choices,
            Reflection.newProxy(
                Host.class,
                (_, method, _) -> method.getName().equals("takeStoredClaims") ? chunks : 0L),
            new ReplicaListener() {});

    return new ClaimLog(replica, new RetentionClock(), Stream::empty);
  }

  @Test
  void loadsTheNewestClaimsAndEveryCursor() {
    List<byte[]> chunks =
        Lists.transform(
            IntStream.range(0, CHUNK_COUNT).boxed().toList(), OversizedClaimLogTest::encodeChunk);
    ClaimLog log = loadLog(chunks);

    List<ClaimRecord> records = log.takeStoredRecords(0);
    long byteCount = (long) records.size() * records.getFirst().encode().length;
    assertTrue(byteCount > 63 << 20 && byteCount <= 64 << 20, "byteCount=" + byteCount);
    assertEquals(new ClaimRecord.Commit(0, CHUNK_COUNT - 1, Digest.ZERO, false), records.getLast());
    assertEquals(7, log.getChainCursor(KIND));
  }

  enum Flood {
    OWN_SETS,
    FORGED_SETS,
    LATE_RECORDS
  }

  @ParameterizedTest
  @EnumSource
  void aFloodDisplacesNoClaimOfAnotherSigner(Flood flood) {
    Epoch epoch = chain.getState().epoch();
    BallotSet ownSet = chain.signSet(2, Map.of(Digest.ZERO, "yn".repeat(2_000)));
    ClaimRecord padding =
        switch (flood) {
          case OWN_SETS -> new ClaimRecord.Ballots(0, ownSet);
          case FORGED_SETS ->
              new ClaimRecord.Ballots(0, new BallotSet(1, ownSet.leaves(), ownSet.signature()));
          case LATE_RECORDS ->
              new ClaimRecord.Arrival(
                  TestNetwork.getNodeId(2),
                  new Message.LateVote(
                      0, chain.network().signLateBallots(epoch, 2, 0, Digest.ZERO, Choice.NO)));
        };
    List<ClaimRecord> expected =
        List.of(
            new ClaimRecord.Commit(0, 1, Digest.ZERO, false),
            new ClaimRecord.Ballots(0, chain.signSet(1, Map.of(Digest.ZERO, "y"))));
    List<byte[]> chunks = new ArrayList<>(List.of(encodeRecords(expected)));
    byte[] chunk = encodeRecords(Collections.nCopies(1_000, padding));
    chunks.addAll(Collections.nCopies((80 << 20) / chunk.length, chunk));

    ClaimLog log = loadLog(chunks);
    List<ClaimRecord> records = new ArrayList<>(log.takeStoredRecords(0));
    log.drainStoredArrivals((_, _) -> records.add(padding));
    long byteCount = (records.size() - 2L) * padding.encode().length;
    assertTrue(byteCount <= 64 << 20, "byteCount=" + byteCount);
    assertEquals(expected, records.subList(0, 2));
  }
}
