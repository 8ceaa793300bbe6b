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
import coop.cirrane.core.codec.ByteWriter;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.epoch.NodeInfo;
import coop.cirrane.ledger.BallotChecks;
import coop.cirrane.ledger.TestChain;
import coop.cirrane.ledger.TestNetwork;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class OversizedClaimLogTest {
  private static final int CHUNK_COUNT = 2_000;
  private static final BallotChecks.Kind KIND = BallotChecks.Kind.values()[0];

  private static byte[] encodeChunk(int index) {
    List<ClaimRecord> records =
        index == 0
            ? List.of(new ClaimRecord.ChainCursor(0, KIND, 7))
            : Collections.nCopies(1_000, new ClaimRecord.Commit(0, index, Digest.ZERO, false));
    return new ByteWriter().writeByte(1).writeList(records).toBytes();
  }

  @Test
  void loadsTheNewestClaimsAndEveryCursor() {
    TestChain chain = new TestChain(TestNetwork.createModelled(1, 1, 1, 1));
    NodeInfo node = chain.getState().epoch().snapshot().getNode(0);
    List<byte[]> chunks =
        Lists.transform(
            IntStream.range(0, CHUNK_COUNT).boxed().toList(), OversizedClaimLogTest::encodeChunk);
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

    ClaimLog log = new ClaimLog(replica, new RetentionClock(), Stream::empty);

    List<ClaimRecord> records = log.takeStoredRecords(0);
    long byteCount = (long) records.size() * records.getFirst().encode().length;
    assertTrue(byteCount > 63 << 20 && byteCount <= 64 << 20, "byteCount=" + byteCount);
    assertEquals(new ClaimRecord.Commit(0, CHUNK_COUNT - 1, Digest.ZERO, false), records.getLast());
    assertEquals(7, log.getChainCursor(KIND));
  }
}
