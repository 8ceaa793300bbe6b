package coop.cirrane.node.sync;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.common.base.Strings;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Lists;
import com.google.common.collect.Multiset;
import com.google.common.primitives.Ints;
import coop.cirrane.core.codec.ByteReader;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.ledger.checkpoint.CheckpointException;
import coop.cirrane.ledger.checkpoint.RowRequest;
import coop.cirrane.node.rpc.PendingRequests;
import coop.cirrane.node.transport.PeerTransport;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class PeerCheckpointSourceTest {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void fetchesEveryRowWithRequestsThatAGuestMaySend(boolean isOrdered) throws CheckpointException {
    List<RowRequest> rows =
        IntStream.range(0, 5_000)
            .mapToObj(index -> Strings.padStart(Integer.toString(index), index % 256, '0'))
            .map(key -> new RowRequest(key.getBytes(StandardCharsets.UTF_8), Digest.ZERO))
            .toList();
    var pending = new PendingRequests<SyncMessage.Response>(Duration.ofSeconds(90));
    SyncClient client =
        new SyncClient(
            (peerId, frame) -> {
              byte[] bytes = frame.encode();
              assertTrue(
                  bytes.length <= PeerTransport.MAX_GUEST_PAYLOAD_BYTES, bytes.length + " bytes");
              SyncMessage message = ByteReader.decode(bytes, SyncMessage::read);
              var request = (SyncMessage.RowsRequest) message.body();
              pending.completeRequest(
                  peerId,
                  message.requestId(),
                  new SyncMessage.Rows(Lists.transform(request.rows(), RowRequest::key)));
            },
            pending);
    List<RowRequest> acceptedRows = new ArrayList<>();

    new PeerCheckpointSource(
            client, new RowPeers("a", new HashSet<>(Set.of("a", "b")), List.of()), 1)
        .fetchRows(rows, isOrdered, (row, _) -> acceptedRows.add(row));

    assertEquals(rows, acceptedRows);
  }

  @Test
  void aRequestIsNotOverdueWhileItsResponseCrossesASlowLink() {
    var peers = new RowPeers("a", new HashSet<>(Set.of("a", "b")), List.of());
    Duration transferTime = Duration.ofMillis(700);
    peers.onResponse(transferTime, SyncMessage.RESPONSE_BYTES);
    peers.onResponse(Duration.ofMillis(5), 100);
    assertTrue(peers.getOverdueDelay().compareTo(transferTime.multipliedBy(2)) > 0);

    for (int count = 0; count < 20; count++) {
      peers.onResponse(Duration.ofMillis(50), SyncMessage.RESPONSE_BYTES);
    }
    assertEquals(Duration.ofMillis(500), peers.getOverdueDelay());
  }

  private enum PeerKind {
    HONEST,
    SILENT,
    EMPTY,
    LYING
  }

  /** A request outlasts the test, so the transfer ends only if no row waits for a silent peer. */
  @ParameterizedTest
  @CsvSource({"false, 1", "false, 2", "true, 1", "true, 2"})
  @Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void spreadsLargeRowsOverManyPeersAndWaitsForNone(boolean isOrdered, long seed)
      throws CheckpointException {
    List<RowRequest> rows =
        IntStream.range(0, 300)
            .mapToObj(index -> new RowRequest(Ints.toByteArray(index), Digest.ZERO))
            .toList();
    Random random = new Random(seed);
    Map<String, PeerKind> kindsByPeer = new LinkedHashMap<>(Map.of("offering", PeerKind.HONEST));
    kindsByPeer.put("silent", PeerKind.SILENT);
    for (int index = 0; index < 40; index++) {
      kindsByPeer.put("peer" + index, PeerKind.values()[Math.max(0, random.nextInt(8) - 4)]);
    }
    Multiset<String> servedCounts = HashMultiset.create();
    var pending = new PendingRequests<SyncMessage.Response>(Duration.ofHours(1));
    SyncClient client =
        new SyncClient(
            (peerId, frame) -> {
              SyncMessage message = (SyncMessage) frame;
              List<RowRequest> requested = ((SyncMessage.RowsRequest) message.body()).rows();
              PeerKind kind = kindsByPeer.get(peerId);
              List<byte[]> values =
                  kind == PeerKind.EMPTY
                      ? Collections.nCopies(requested.size(), new byte[0])
                      : requested.stream()
                          .limit(2)
                          .map(row -> createValue(row, kind == PeerKind.LYING))
                          .toList();
              servedCounts.add(peerId, kind == PeerKind.HONEST ? values.size() : 0);
              if (kind != PeerKind.SILENT) {
                pending.completeRequest(peerId, message.requestId(), new SyncMessage.Rows(values));
              }
            },
            pending);
    var peers =
        new RowPeers(
            "offering",
            new LinkedHashSet<>(List.of("offering", "silent")),
            List.copyOf(kindsByPeer.keySet()));
    List<RowRequest> acceptedRows = new ArrayList<>();

    new PeerCheckpointSource(client, peers, 1)
        .fetchRows(
            rows,
            isOrdered,
            (row, value) -> Arrays.equals(value, createValue(row, false)) && acceptedRows.add(row));

    assertEquals(rows.size(), acceptedRows.size());
    assertEquals(Set.copyOf(rows), Set.copyOf(acceptedRows));
    assertTrue(!isOrdered || rows.equals(acceptedRows), "the rows must be offered in order");
    assertTrue(servedCounts.elementSet().size() >= 8, servedCounts.toString());
    assertTrue(servedCounts.count("offering") < rows.size() / 3, servedCounts.toString());
    assertTrue(servedCounts.size() < rows.size() * 3 / 2, "rows were fetched repeatedly");
  }

  private static byte[] createValue(RowRequest row, boolean isFalse) {
    return Arrays.copyOf(row.key(), SyncMessage.RESPONSE_BYTES / 2 + (isFalse ? 1 : 0));
  }
}
