package coop.cirrane.node.sync;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.common.base.Strings;
import com.google.common.collect.Lists;
import coop.cirrane.core.codec.ByteReader;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.ledger.checkpoint.CheckpointException;
import coop.cirrane.ledger.checkpoint.RowRequest;
import coop.cirrane.node.rpc.PendingRequests;
import coop.cirrane.node.transport.PeerTransport;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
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

    new PeerCheckpointSource(client, "a", 1, new HashSet<>(Set.of("a", "b")))
        .fetchRows(rows, isOrdered, (row, _) -> acceptedRows.add(row));

    assertEquals(rows, acceptedRows);
  }
}
