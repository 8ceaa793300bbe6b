package coop.cirrane.node.api;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import coop.cirrane.client.CirraneClient;
import coop.cirrane.core.api.ApiLimits;
import coop.cirrane.core.api.HeadResponse;
import coop.cirrane.core.api.StreamFrame;
import coop.cirrane.core.api.TransitionPages;
import coop.cirrane.core.codec.ByteReader;
import coop.cirrane.core.codec.ByteWriter;
import coop.cirrane.core.entry.Outcome;
import coop.cirrane.core.epoch.ProposalType;
import coop.cirrane.core.json.Json;
import coop.cirrane.core.proposal.KeyChange;
import coop.cirrane.core.proposal.Proposal;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.core.receipt.Bundle;
import coop.cirrane.core.receipt.BundleReader;
import coop.cirrane.core.receipt.Receipt;
import coop.cirrane.core.receipt.ReceiptVerifier;
import coop.cirrane.core.values.ValueProof;
import coop.cirrane.crypto.NativeSignatureScheme;
import coop.cirrane.ledger.TestNetwork;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.WebSocket;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A chain of epochs whose transitions exceed two pages. */
class LongEpochChainTest {
  private static final int MEMBER_COUNT = 900;
  private static final int EPOCH_COUNT =
      2 * TransitionPages.MAX_CHANGES_PER_PAGE / MEMBER_COUNT + 3;
  private static final Duration TIMEOUT = ApiCluster.TIMEOUT;

  private final TestNetwork keys = TestNetwork.createNative(1, 1, 1, 1);

  /** Adds the members in even epochs, and removes them in odd ones. */
  private SignedProposal createChanges(ApiCluster cluster, int epoch) {
    List<KeyChange> changes =
        IntStream.range(0, MEMBER_COUNT)
            .mapToObj(index -> "x" + index)
            .map(
                id ->
                    new KeyChange(
                        ProposalType.MEMBERSHIP_CHANGE,
                        id,
                        epoch % 2 == 0
                            ? "{\"action\":\"add_member\",\"key\":\"%s\"}"
                                .formatted(keys.getEd25519Signer(id).getPublicKey())
                            : "{\"action\":\"remove_member\"}"))
            .toList();
    var member = cluster.getMemberKey(0);
    return SignedProposal.sign(
        cluster.getGenesis().ledgerId(),
        new Proposal(
            member.memberId(),
            member.toPrivateKey().getPublicKey(),
            changes,
            "",
            OptionalLong.empty(),
            System.currentTimeMillis() + 600_000,
            epoch),
        member.toPrivateKey());
  }

  @Test
  void aNewClientReadsItInBoundedResponses(@TempDir Path directory) throws IOException {
    try (ApiCluster cluster = new ApiCluster(directory)) {
      CirraneClient proposer = cluster.createClient(cluster.getUrl(0));
      SignedProposal first = cluster.createProposal("key", "1");
      assertEquals(Outcome.PASSED, proposer.propose(first, TIMEOUT).join().outcome());
      for (int epoch = 0; epoch < EPOCH_COUNT; epoch++) {
        SignedProposal changes = createChanges(cluster, epoch);
        assertEquals(Outcome.PASSED, proposer.propose(changes, TIMEOUT).join().outcome());
      }
      var _ = proposer.propose(cluster.createProposal("last", "1"), TIMEOUT).join();

      String abridged =
          cluster
              .send(cluster.startRequest(0, "/v1/head").header(TransitionPages.REQUEST_HEADER, "1"))
              .body();
      assertTrue(
          Json.parse(abridged, HeadResponse.class).transitions().size() < EPOCH_COUNT / 2 + 2);
      HeadResponse complete = Json.parse(cluster.get(0, "/v1/head").body(), HeadResponse.class);
      assertEquals(EPOCH_COUNT, complete.transitions().size());

      assertEquals(
          Optional.of("chunked"),
          cluster.get(0, "/v1/head").headers().firstValue("transfer-encoding"));
      assertEquals(
          complete.transitions(),
          Json.parse(
                  cluster.get(0, "/v1/proofs/value?type=dispatch_rule&key=key").body(),
                  ValueProof.class)
              .transitions());

      CirraneClient client = cluster.createClient(cluster.getUrl(0));
      assertEquals(complete.transitions(), client.getHead(TIMEOUT).join().transitions());
      assertEquals(Outcome.PASSED, client.getTally(first.id(), TIMEOUT).join().outcome());
      Receipt receipt =
          client.getValue(ProposalType.DISPATCH_RULE, "key", TIMEOUT).join().toReceipt();
      new ReceiptVerifier(NativeSignatureScheme.INSTANCE, cluster.getGenesis()).verify(receipt);

      HttpClient httpClient = HttpClient.newHttpClient();
      try {
        WebSocket.Builder builder = httpClient.newWebSocketBuilder();
        assertEquals(complete.transitions(), receiveBundle(builder, cluster, first).transitions());
        builder.header(TransitionPages.REQUEST_HEADER, "1");
        assertTrue(
            receiveBundle(builder, cluster, first).transitions().size() < EPOCH_COUNT / 2 + 2);
      } finally {
        httpClient.shutdownNow();
      }
      CirraneClient streamClient = cluster.createClient(cluster.getUrl(0));
      for (var outcome :
          List.of(
              streamClient.propose(cluster.createProposal("new", "1"), TIMEOUT),
              streamClient.awaitOutcome(first.id(), TIMEOUT),
              proposer.awaitOutcome(first.id(), TIMEOUT))) {
        assertEquals(Outcome.PASSED, outcome.join().outcome());
      }
    }
  }

  private static Bundle receiveBundle(
      WebSocket.Builder builder, ApiCluster cluster, SignedProposal proposal) {
    CompletableFuture<byte[]> bundleBytes = new CompletableFuture<>();
    ByteWriter[] message = {new ByteWriter()};
    WebSocket.Listener listener =
        new WebSocket.Listener() {
          @Override
          public CompletionStage<?> onBinary(WebSocket socket, ByteBuffer data, boolean isLast) {
            message[0].writeFixed(data);
            if (isLast) {
              if (ByteReader.decode(message[0].toBytes(), StreamFrame::read)
                  instanceof StreamFrame.Receipts receipts) {
                bundleBytes.complete(receipts.bundleBytes());
              }
              message[0] = new ByteWriter();
            }
            return WebSocket.Listener.super.onBinary(socket, data, isLast);
          }
        };
    builder
        .subprotocols(ApiLimits.STREAM_SUBPROTOCOL)
        .buildAsync(
            URI.create("ws://" + cluster.getUrl(0).getAuthority() + ApiLimits.STREAM_PATH),
            listener)
        .join()
        .sendBinary(
            ByteBuffer.wrap(new StreamFrame.Subscribe(0, List.of(proposal.id())).encode()), true)
        .join();
    return new BundleReader()
        .readBundle(bundleBytes.orTimeout(TIMEOUT.toSeconds(), TimeUnit.SECONDS).join());
  }
}
