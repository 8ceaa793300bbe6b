package coop.cirrane.node.api;

import static coop.cirrane.node.api.ApiCluster.TIMEOUT;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.sun.net.httpserver.HttpServer;
import coop.cirrane.client.CirraneClient;
import coop.cirrane.client.EntryQuery;
import coop.cirrane.client.MemberSigner;
import coop.cirrane.core.api.ApiError;
import coop.cirrane.core.api.ApiException;
import coop.cirrane.core.api.ErrorCode;
import coop.cirrane.core.api.TimeRange;
import coop.cirrane.core.block.Head;
import coop.cirrane.core.entry.Entry;
import coop.cirrane.core.entry.Outcome;
import coop.cirrane.core.epoch.Epoch;
import coop.cirrane.core.epoch.ProposalType;
import coop.cirrane.core.proposal.KeyChange;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.core.proposal.Withdrawal;
import coop.cirrane.core.receipt.VerifiedReceipt;
import coop.cirrane.node.TestSupport;
import coop.cirrane.node.config.MemberKey;
import coop.cirrane.node.runtime.Resources;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ClientTest {
  private static ApiCluster cluster;

  @BeforeAll
  static void startCluster(@TempDir Path directory) throws IOException {
    cluster = new ApiCluster(directory);
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  static ApiError getError(CompletableFuture<?> result) {
    return assertInstanceOf(
            ApiException.class, assertThrows(CompletionException.class, result::join).getCause())
        .getError();
  }

  @Test
  void anOpenProposalDelaysNoOtherReceipt() {
    CirraneClient client = cluster.createClient(cluster.getUrl(0));
    SignedProposal open = cluster.createProposal("open-first", "1");
    CompletableFuture<VerifiedReceipt> openResult = client.propose(open, TIMEOUT);
    List<SignedProposal> proposals =
        IntStream.range(0, 1_500)
            .mapToObj(
                index -> cluster.createProposal((index % 7 == 0 ? "no-" : "yes-") + index, "1"))
            .toList();
    List<CompletableFuture<VerifiedReceipt>> results =
        proposals.stream().map(proposal -> client.propose(proposal, TIMEOUT)).toList();
    for (int index = 0; index < proposals.size(); index++) {
      assertEquals(proposals.get(index).id(), results.get(index).join().proposalId());
      assertEquals(
          index % 7 == 0 ? Outcome.REJECTED : Outcome.PASSED, results.get(index).join().outcome());
    }
    assertFalse(openResult.isDone());
    client
        .submitWithdrawal(
            Withdrawal.sign(
                cluster.getGenesis().ledgerId(), open.id(), cluster.getMemberKey(0).toPrivateKey()),
            TIMEOUT)
        .join();
    assertEquals(Outcome.WITHDRAWN, openResult.join().outcome());
  }

  @Test
  void aRepeatAtAnotherNodeAfterTheDeadlineReturnsTheSameEntry() {
    VerifiedReceipt receipt = cluster.decideAndAwaitDeadline(1, "repeated");
    SignedProposal proposal = receipt.proposal();
    Entry entry = receipt.entry();
    assertEquals(
        entry, cluster.createClient(cluster.getUrl(1)).propose(proposal, TIMEOUT).join().entry());
    assertEquals(
        entry,
        cluster
            .createClient(cluster.getUrl(2))
            .awaitOutcome(proposal.id(), TIMEOUT)
            .join()
            .entry());
  }

  @Test
  void reportsARefusalThatTheReachableNodesConfirm() throws IOException {
    SignedProposal stranger =
        cluster.createProposal(
            MemberKey.generate("stranger"), ProposalType.DISPATCH_RULE, "key", "1", 60_000);
    assertEquals(
        ErrorCode.UNKNOWN_MEMBER,
        getError(
                cluster
                    .createClient(cluster.getUrl(0), cluster.getUrl(1))
                    .propose(stranger, TIMEOUT))
            .code());
    try (Resources resources = new Resources()) {
      URI stoppedNode = URI.create("http://" + TestSupport.reserveAddress(resources));
      assertEquals(
          ErrorCode.UNKNOWN_MEMBER,
          getError(cluster.createClient(stoppedNode, cluster.getUrl(1)).propose(stranger, TIMEOUT))
              .code());
      assertEquals(
          ErrorCode.UNAVAILABLE,
          getError(cluster.createClient(stoppedNode).propose(stranger, Duration.ofMillis(200)))
              .code());
    }
  }

  @Test
  void leavesASilentNodeAndSendsItNoFurtherProposal() throws IOException {
    try (TcpProxy proxy = new TcpProxy(cluster.getUrl(0))) {
      CirraneClient client = cluster.createClient(proxy.getUrl(), cluster.getUrl(1));
      assertTrue(client.connect().join());
      proxy.startSilence();
      assertEquals(
          Outcome.PASSED,
          client.propose(cluster.createProposal("first", "1"), TIMEOUT).join().outcome());
      assertTrue(client.getHead(TIMEOUT).join().ledgerSize() > 0);
      long byteCount = proxy.getRequestByteCount();
      assertEquals(
          Outcome.PASSED,
          client
              .propose(cluster.createProposal("second", '"' + "x".repeat(10_000) + '"'), TIMEOUT)
              .join()
              .outcome());
      assertTrue(proxy.getRequestByteCount() - byteCount < 10_000);
    }
  }

  @Test
  void replacesANodeThatSendsAnInvalidReceipt() throws IOException {
    try (TcpProxy proxy = new TcpProxy(cluster.getUrl(0))) {
      CirraneClient client = cluster.createClient(proxy.getUrl());
      proxy.startCorruption();
      SignedProposal proposal = cluster.createProposal("corrupted", "1");
      CompletableFuture<VerifiedReceipt> result = client.propose(proposal, TIMEOUT);
      TestSupport.waitUntil("a bundle is corrupted", () -> proxy.getCorruptedCount() > 0);
      assertEquals(
          Outcome.PASSED,
          cluster
              .createClient(proxy.getUrl(), cluster.getUrl(1))
              .propose(proposal, TIMEOUT)
              .join()
              .outcome());
      client.close();
      assertEquals(ErrorCode.UNAVAILABLE, getError(result).code());
    }
  }

  @Test
  void refusesAlteredAnswers() throws IOException {
    CirraneClient client = cluster.createClient(cluster.getUrl(0));
    String oldHead = cluster.get(0, "/v1/head").body();
    SignedProposal first = cluster.createProposal("altered", "1");
    SignedProposal other = cluster.createProposal("other", "2");
    SignedProposal open = cluster.createProposal("open-altered", "3");
    client.submit(open, TIMEOUT).join();
    long index = client.propose(first, TIMEOUT).join().entry().index();
    client.propose(other, TIMEOUT).join();
    client.propose(cluster.createProposal("last", "3"), TIMEOUT).join();
    EntryQuery range = EntryQuery.forRange(index, 3);

    assertRefused(
        (_, _) -> oldHead,
        each -> {
          each.getReceipt(other.id(), TIMEOUT).join();
          return each.getHead(TIMEOUT);
        },
        "/v1/head");
    assertRefused(
        (_, body) -> body.replaceAll("\"ledger_size\":", "\"ledger_size\":1"),
        each -> each.getHead(TIMEOUT),
        "/v1/head");
    assertRefused(
        (target, _) ->
            cluster.get(0, target.replace(first.id().toHex(), other.id().toHex())).body(),
        each -> each.getReceipt(first.id(), TIMEOUT),
        "/v1/proposals");
    assertRefused(
        (target, _) -> cluster.get(0, target.replace("altered", "other")).body(),
        each -> each.getValue(ProposalType.DISPATCH_RULE, "altered", TIMEOUT),
        "/v1/proofs/value");
    assertRefused(
        (_, body) -> body.replaceFirst("\"passed\"", "\"rejected\""),
        each -> each.listEntries(range, TIMEOUT),
        "/v1/entries");
    assertRefused(
        (_, body) -> body.replace("\"value\":\"2\"", "\"value\":\"9\""),
        each -> each.listEntries(range, TIMEOUT),
        "/v1/entries");
    assertRefused(
        (target, _) ->
            cluster.get(0, target.replace("from=" + index, "from=" + (index + 1))).body(),
        each -> each.listEntries(range, TIMEOUT),
        "/v1/entries");
    assertRefused(
        (_, body) -> body.replace("\"epoch\":", "\"epoch\":1"),
        each -> each.getCurrentEpoch(TIMEOUT),
        "/v1/head");
    TestSupport.waitUntil(
        "node-1 has voted",
        () ->
            cluster
                .get(0, "/v1/proposals/" + open.id() + "/tally")
                .body()
                .contains("\"yes_weight\":25"));
    assertRefused(
        (_, body) -> body.replaceFirst("\"choice\":\"blank\"", "\"choice\":\"yes\""),
        each -> each.getTally(open.id(), TIMEOUT),
        "/v1/proposals");
    assertRefused(
        (_, body) -> body.replaceFirst("\"choice\":\"yes\"", "\"choice\":\"no\""),
        each -> each.getTally(first.id(), TIMEOUT),
        "/v1/proposals");
  }

  @Test
  void refusesAValueOrAPageOfAnotherTimeAndAlteredBallots() throws IOException {
    CirraneClient client = cluster.createClient(cluster.getUrl(0));
    MemberSigner signer = MemberSigner.load(cluster.getGenesis(), cluster.getMemberKeyFile(0));
    String type = ProposalType.DISPATCH_RULE;
    Instant future = Instant.parse("2200-01-01T00:00:00Z");
    Entry first = client.propose(cluster.createProposal("dated", "1"), TIMEOUT).join().entry();
    Entry second =
        client
            .propose(
                signer.signProposal(
                    List.of(new KeyChange(type, "dated", "2")), "", future, TIMEOUT),
                TIMEOUT)
            .join()
            .entry();
    BiFunction<String, String, String> readScheduledValue =
        (_, _) ->
            cluster
                .get(
                    0,
                    "/v1/proofs/value?type=dispatch_rule&key=dated&time_ms="
                        + future.toEpochMilli())
                .body();
    EntryQuery query = EntryQuery.forRange(first.index(), 2);

    assertRefused(
        readScheduledValue, each -> each.getValue(type, "dated", TIMEOUT), "/v1/proofs/value");
    assertRefused(
        readScheduledValue,
        each -> each.getValueAt(type, "dated", future.minusMillis(1), TIMEOUT),
        "/v1/proofs/value");
    assertRefused(
        (_, _) -> cluster.get(0, "/v1/entries?from=" + first.index()).body(),
        each -> each.listEntries(query.withPeriod(new TimeRange(0, first.timestampMs())), TIMEOUT),
        "/v1/entries?from=" + first.index() + "&limit=2");
    assertRefused(
        (_, _) -> cluster.get(0, "/v1/entries?limit=1&before=" + (second.index() + 1)).body(),
        each ->
            each.getHead(TIMEOUT)
                .thenCompose(
                    _ -> each.listEntries(query.reverse().withRange(second.index(), 1), TIMEOUT)),
        "/v1/entries");
    for (String counted : List.of("nnnnn", "yyyy")) {
      assertRefused(
          (_, body) ->
              body.replaceFirst(
                  "\"counted\":.*?}",
                  "\"counted\":\"%s\",\"late\":\"%s\"}"
                      .formatted(counted, "-".repeat(counted.length()))),
          each -> each.listEntries(query.withBallots(), TIMEOUT),
          "/v1/entries");
    }
    assertRefused(
        (target, _) -> cluster.get(0, target.replace("ballots=true", "ballots=false")).body(),
        each -> each.listEntries(query.withBallots(), TIMEOUT),
        "/v1/entries");
  }

  /** Asserts that the client asks again after an altered answer, and accepts the unaltered one. */
  private static void assertRefused(
      BiFunction<String, String, String> alterBody,
      Function<CirraneClient, CompletableFuture<?>> call,
      String pathPrefix)
      throws IOException {
    AtomicInteger requestCount = new AtomicInteger();
    HttpServer server =
        HttpServer.create(
            new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
            0,
            "/",
            exchange -> {
              String target = exchange.getRequestURI().toString();
              String body = cluster.get(0, target).body();
              boolean isAltered =
                  target.startsWith(pathPrefix) && requestCount.getAndIncrement() == 0;
              byte[] bytes =
                  (isAltered ? alterBody.apply(target, body) : body)
                      .getBytes(StandardCharsets.UTF_8);
              exchange.sendResponseHeaders(200, bytes.length);
              exchange.getResponseBody().write(bytes);
              exchange.close();
            });
    server.start();
    try {
      call.apply(
              cluster.createClient(URI.create("http://127.0.0.1:" + server.getAddress().getPort())))
          .join();
      assertEquals(2, requestCount.get(), pathPrefix);
    } finally {
      server.stop(0);
    }
  }

  @Test
  void provesEntriesHeadsAndBlocks() {
    CirraneClient client = cluster.createClient(cluster.getUrl(2));
    VerifiedReceipt first = client.propose(cluster.createProposal("proved", "1"), TIMEOUT).join();
    VerifiedReceipt second = client.propose(cluster.createProposal("proved", "2"), TIMEOUT).join();
    Head head = client.getHead(TIMEOUT).join().head();
    assertFalse(client.getConsistencyProof(first.head(), head, TIMEOUT).join().isEmpty());
    assertEquals(head, client.proveAgainstHead(first.toReceipt(), head, TIMEOUT).join().head());
    assertEquals(
        second.entry(),
        client.getValue(ProposalType.DISPATCH_RULE, "proved", TIMEOUT).join().entry());
    Epoch epoch = client.getCurrentEpoch(TIMEOUT).join();
    assertEquals(
        1, client.getBlocks(1, epoch, TIMEOUT).join().blocks().getFirst().header().height());
    assertEquals(ErrorCode.NOT_FOUND, getError(client.getBlocks(1L << 40, epoch, TIMEOUT)).code());
  }
}
