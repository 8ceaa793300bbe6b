package coop.cirrane.node.api;

import static coop.cirrane.node.api.ApiCluster.TIMEOUT;
import static coop.cirrane.node.api.ClientTest.getError;
import static org.junit.jupiter.api.Assertions.assertAll;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.common.reflect.Reflection;
import coop.cirrane.client.CirraneClient;
import coop.cirrane.core.Limits;
import coop.cirrane.core.api.ApiError;
import coop.cirrane.core.api.ErrorCode;
import coop.cirrane.core.epoch.ProposalType;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.core.receipt.VerifiedReceipt;
import coop.cirrane.ledger.archive.HistoryUnavailableException;
import coop.cirrane.ledger.archive.LedgerArchive;
import coop.cirrane.node.CirraneNode;
import coop.cirrane.node.TestSupport;
import coop.cirrane.node.config.MemberKey;
import coop.cirrane.node.config.NodeConfig;
import java.io.IOException;
import java.net.InetAddress;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A refusal must not deny an outcome that a proposal has or can still get. */
class RefusalTest {
  private static ApiCluster cluster;

  @BeforeAll
  static void startCluster(@TempDir Path directory) throws IOException {
    cluster = new ApiCluster(directory);
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  private static SignedProposal createProposal(long deadlineIntervalMs) {
    return cluster.createProposal(
        cluster.getMemberKey(0), ProposalType.DISPATCH_RULE, "key", "1", deadlineIntervalMs);
  }

  /** {@code alterResult} gets the name and the result of each call of the archive. */
  private static Optional<ErrorCode> submitWithArchive(
      SignedProposal proposal, BiFunction<String, Object, Object> alterResult) {
    NodeAccess real = cluster.getNode(0).createNodeAccess();
    LedgerArchive archive = createArchive(alterResult);
    NodeAccess node =
        new NodeAccess(
            real.nodeId(),
            real.genesis(),
            real.scheme(),
            real.replica(),
            real.ledger(),
            archive,
            real.meterRegistry(),
            real.dataDirectory(),
            real.peerBytesSent(),
            real.peerReleases(),
            real.fetchReceiptFromPeers(),
            real.ballotHealth(),
            real.isSignerConnected(),
            () -> false,
            real.peerHealth(),
            real.peerKeyCount(),
            real.submissions());
    ReplicaGateway gateway = new ReplicaGateway(node);
    try (ProposalIntake intake =
        new ProposalIntake(
            node,
            gateway,
            new NodeMonitor(node, gateway),
            new Subscriptions(archive, Runnable::run),
            new ApiMetrics(node.meterRegistry()))) {
      CompletableFuture<Optional<ApiError>> result = new CompletableFuture<>();
      intake.start();
      intake.submit(
          InetAddress.getLoopbackAddress(),
          "connection",
          proposal,
          (_, error) -> result.complete(error));
      return result.join().map(ApiError::code);
    }
  }

  @Test
  void aClosedIntakeAnswersItsQueuedAndLaterSubmissions() {
    NodeAccess node = cluster.getNode(0).createNodeAccess();
    ReplicaGateway gateway = new ReplicaGateway(node);
    ProposalIntake intake =
        new ProposalIntake(
            node,
            gateway,
            new NodeMonitor(node, gateway),
            new Subscriptions(node.archive(), Runnable::run),
            new ApiMetrics(node.meterRegistry()));
    List<ErrorCode> codes = new ArrayList<>();
    for (int count = 0; count < 2; count++) {
      intake.submit(
          InetAddress.getLoopbackAddress(),
          "connection",
          createProposal(600_000),
          (_, error) -> codes.add(error.orElseThrow().code()));
      intake.close();
    }
    assertEquals(List.of(ErrorCode.UNAVAILABLE, ErrorCode.UNAVAILABLE), codes);
  }

  @Test
  void refusesAPastDeadlineOnlyAfterALaterFinalBlock() {
    SignedProposal proposal = createProposal(-1);
    CirraneClient client = cluster.createClient(cluster.getUrl(2));

    assertEquals(ErrorCode.DEADLINE_PASSED, getError(client.submit(proposal, TIMEOUT)).code());
    assertTrue(
        client.getHead(TIMEOUT).join().head().header().timestampMs()
            > proposal.proposal().deadlineMs());
    assertEquals(
        ErrorCode.DEADLINE_PASSED, getError(client.propose(createProposal(-1), TIMEOUT)).code());
  }

  @Test
  void neverRefusesADecidedProposalThatTheArchiveDoesNotShow() {
    VerifiedReceipt receipt = cluster.decideAndAwaitDeadline(0, "key");
    SignedProposal decided = receipt.proposal();
    long index = receipt.entry().index();
    CirraneClient client = cluster.createClient(cluster.getUrl(0));
    client.propose(createProposal(600_000), TIMEOUT).join();

    AtomicInteger lookupCount = new AtomicInteger();
    assertEquals(
        Optional.empty(),
        submitWithArchive(
            decided,
            (method, result) ->
                method.equals("findDecisionIndex") && lookupCount.getAndIncrement() == 0
                    ? OptionalLong.empty()
                    : result),
        "decided between the lookup and the replica's check");
    assertEquals(
        Optional.of(ErrorCode.UNAVAILABLE),
        submitWithArchive(
            decided,
            (method, result) ->
                switch (method) {
                  case "findDecisionIndex" -> OptionalLong.empty();
                  case "getFirstHeldIndex" -> index + 1;
                  default -> result;
                }),
        "the entry is pruned");
    assertEquals(
        Optional.of(ErrorCode.UNAVAILABLE),
        submitWithArchive(
            decided,
            (method, result) ->
                switch (method) {
                  case "findDecisionIndex" -> OptionalLong.empty();
                  case "getLedgerSize" -> index;
                  default -> result;
                }),
        "no head covers the entry");
  }

  @Test
  void reportsAnUnknownResultIfASilentNodeMayHaveAcceptedTheProposal() throws IOException {
    SignedProposal stranger =
        cluster.createProposal(
            MemberKey.generate("stranger"), ProposalType.DISPATCH_RULE, "key", "1", 600_000);
    for (SignedProposal proposal :
        List.of(
            stranger,
            cluster.createProposal(cluster.getMemberKey(0), "levy", "key", "1", 600_000),
            createProposal(Duration.ofDays(31).toMillis()))) {
      try (TcpProxy proxy = new TcpProxy(cluster.getUrl(0))) {
        CirraneClient client =
            cluster.createClient(proxy.getUrl(), cluster.getUrl(1), cluster.getUrl(2));
        assertTrue(client.connect().join());
        proxy.startSilence();

        Duration timeout = Duration.ofMillis(1_500);
        for (CompletableFuture<?> result :
            List.of(client.propose(proposal, timeout), client.submit(proposal, timeout))) {
          assertEquals(ErrorCode.UNAVAILABLE, getError(result).code());
        }
      }
    }
  }

  @Test
  void aQuotaRefusalDoesNotRefuseTheMembersGovernanceProposal(@TempDir Path directory)
      throws IOException {
    try (ApiCluster limited = new ApiCluster(directory)) {
      MemberKey member = limited.getMemberKey(0);
      CirraneClient client = limited.createClient(limited.getUrl(0));
      String quotas = "{\"budget_bytes\":1048576,\"refill_bytes_per_day\":1048576}";
      client
          .propose(
              limited.createProposal(
                  member, ProposalType.CHARTER_CHANGE, "quotas", quotas, 600_000),
              TIMEOUT)
          .join();
      String largeValue = "1".repeat(Limits.MAX_VALUE_BYTES);
      TestSupport.waitUntil(
          "the byte budget is spent",
          () ->
              limited
                  .post(0, "/v1/proposals", limited.createProposal("key", largeValue))
                  .body()
                  .contains("budget_bytes"));

      // The client gives up halfway, so only a stall of the whole other half changes the code.
      SignedProposal brief =
          limited.createProposal(member, ProposalType.DISPATCH_RULE, "key", largeValue, 40_000);
      assertEquals(
          ErrorCode.OVERLOADED,
          getError(client.propose(brief, TIMEOUT)).code(),
          "the client stops before the deadline");

      try (TcpProxy proxy = new TcpProxy(limited.getUrl(1))) {
        CirraneClient twoNodes = limited.createClient(proxy.getUrl(), limited.getUrl(0));
        assertTrue(twoNodes.connect().join());
        proxy.startSilence();
        SignedProposal held = limited.createProposal("key", largeValue);
        assertEquals(
            ErrorCode.UNAVAILABLE,
            getError(twoNodes.propose(held, Duration.ofMillis(1_500))).code(),
            "the silent node may have accepted it");
      }

      for (int count = 0; count < 3; count++) {
        SignedProposal governance =
            limited.createProposal(member, ProposalType.WEIGHT_CHANGE, "node-4", "10", 600_000);
        assertEquals(
            429,
            limited
                .post(0, "/v1/proposals", limited.createProposal("key", largeValue))
                .statusCode());
        HttpResponse<String> response = limited.post(0, "/v1/proposals", governance);
        assertEquals(2, response.statusCode() / 100, response.body());
      }
    }
  }

  @Test
  void aRecoveringNodeChecksNoSignatureAndGetsFewOfAClientsProposals(@TempDir Path directory)
      throws IOException {
    try (ApiCluster restarted = new ApiCluster(directory)) {
      restarted
          .createClient(restarted.getUrl(0))
          .propose(restarted.createProposal("key", "1"), TIMEOUT)
          .join();
      NodeConfig config = restarted.getNode(0).getConfig();
      IntStream.range(0, 5).forEach(restarted::stopNode);
      try (CirraneNode node = CirraneNode.start(config)) {
        SignedProposal forged =
            new SignedProposal(
                restarted.createProposal("key", "2").proposal(),
                restarted.createProposal("key", "3").signature());
        assertEquals(503, restarted.post(0, "/v1/proposals", forged).statusCode());

        CirraneClient client = restarted.createClient(restarted.getUrl(0));
        assertTrue(client.connect().join());
        // The client's retry budget grows with time, so the signing precedes the first submission.
        List<SignedProposal> proposals =
            IntStream.range(0, 1_000).mapToObj(_ -> restarted.createProposal("key", "4")).toList();
        proposals.stream()
            .map(proposal -> client.propose(proposal, Duration.ofMillis(300)))
            .toList()
            .forEach(result -> assertEquals(ErrorCode.UNAVAILABLE, getError(result).code()));
        double refusedCount =
            node.getMeterRegistry().get("cirrane.api.proposals.refused").counter().count();
        assertTrue(refusedCount < 500, "refused: " + refusedCount);
      }
    }
  }

  @Test
  void neverAcceptsADecidedProposalWhoseEntryIsPruned() {
    SignedProposal decided = createProposal(600_000);
    long index =
        cluster.createClient(cluster.getUrl(0)).propose(decided, TIMEOUT).join().entry().index();
    BiFunction<String, Object, Object> hideEntry =
        (method, result) ->
            switch (method) {
              case "findDecisionIndex" -> OptionalLong.empty();
              case "getFirstHeldIndex" -> index + 1;
              default -> result;
            };
    assertAll(
        () ->
            assertEquals(Optional.of(ErrorCode.UNAVAILABLE), submitWithArchive(decided, hideEntry)),
        () ->
            assertThrows(
                HistoryUnavailableException.class,
                () ->
                    OutcomeLookup.findUnexpiredDecisionIndex(
                        createArchive(hideEntry), decided.id())));
  }

  private static LedgerArchive createArchive(BiFunction<String, Object, Object> alterResult) {
    LedgerArchive archive = cluster.getNode(0).createNodeAccess().archive();
    return Reflection.newProxy(
        LedgerArchive.class,
        (_, method, arguments) ->
            alterResult.apply(method.getName(), method.invoke(archive, arguments)));
  }
}
