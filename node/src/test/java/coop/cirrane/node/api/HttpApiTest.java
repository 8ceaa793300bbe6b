package coop.cirrane.node.api;

import static coop.cirrane.node.api.ApiCluster.TIMEOUT;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.base.Strings;
import com.google.common.collect.Lists;
import com.google.common.primitives.Ints;
import com.google.common.util.concurrent.Uninterruptibles;
import coop.cirrane.client.CirraneClient;
import coop.cirrane.client.ClientContext;
import coop.cirrane.core.Limits;
import coop.cirrane.core.api.ApiError;
import coop.cirrane.core.api.ApiLimits;
import coop.cirrane.core.api.ClusterStatus;
import coop.cirrane.core.api.EntryList;
import coop.cirrane.core.api.ErrorCode;
import coop.cirrane.core.api.HeadResponse;
import coop.cirrane.core.api.OpenProposalList;
import coop.cirrane.core.api.StreamFrame;
import coop.cirrane.core.codec.ByteReader;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.codec.Fuzzer;
import coop.cirrane.core.entry.Outcome;
import coop.cirrane.core.epoch.ProposalType;
import coop.cirrane.core.json.Json;
import coop.cirrane.core.proposal.MemberSignature;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.core.receipt.Receipt;
import coop.cirrane.core.receipt.ReceiptVerifier;
import coop.cirrane.crypto.NativeSignatureScheme;
import coop.cirrane.node.CirraneNode;
import coop.cirrane.node.TestSupport;
import coop.cirrane.node.config.ApiConfig;
import coop.cirrane.node.config.MemberKey;
import coop.cirrane.node.runtime.Resources;
import java.io.BufferedReader;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.InetAddress;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpResponse;
import java.net.http.WebSocket;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.KeyStore;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Collections;
import java.util.HexFormat;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class HttpApiTest {
  private static final String OPERATOR_PATH = "/v1/operator/ballots";
  private static ApiCluster cluster;

  @BeforeAll
  static void startCluster(@TempDir Path directory) throws IOException {
    cluster = new ApiCluster(directory);
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  private static ApiError assertError(ErrorCode expected, HttpResponse<String> response) {
    assertEquals(expected.getHttpStatus(), response.statusCode(), response.body());
    ApiError error = Json.parse(response.body(), ApiError.class);
    assertEquals(expected, error.code(), error.message());
    return error;
  }

  private static long decide(String key) {
    return Json.parse(
            cluster.post(0, "/v1/proposals?wait_ms=60000", cluster.createProposal(key, "1")).body(),
            Receipt.class)
        .entry()
        .index();
  }

  /** Sends bytes that an HTTP client library would refuse, and returns all that comes back. */
  private static String sendRaw(String request) throws IOException {
    try (Socket socket =
        new Socket(InetAddress.getLoopbackAddress(), cluster.getUrl(0).getPort())) {
      socket.getOutputStream().write(request.getBytes(StandardCharsets.ISO_8859_1));
      return new String(socket.getInputStream().readAllBytes(), StandardCharsets.ISO_8859_1);
    }
  }

  @Test
  void namesTheCauseOfEachRefusalAndChangesNothing() {
    String head =
        Json.parse(cluster.get(0, "/v1/head").body(), HeadResponse.class).ledgerRoot().toHex();
    MemberKey member = cluster.getMemberKey(0);
    String rule = ProposalType.DISPATCH_RULE;
    SignedProposal valid = cluster.createProposal("refused", "1");
    Map<ErrorCode, SignedProposal> proposalsByCode =
        Map.of(
            ErrorCode.INVALID_SIGNATURE,
                new SignedProposal(
                    valid.proposal(), cluster.createProposal("other", "1").signature()),
            ErrorCode.UNKNOWN_MEMBER,
                cluster.createProposal(
                    MemberKey.generate("member-0"), rule, "refused", "1", 60_000),
            ErrorCode.UNKNOWN_TYPE,
                cluster.createProposal(member, "unknown", "refused", "1", 60_000),
            ErrorCode.INVALID_VALUE, cluster.createProposal("refused", "{"),
            ErrorCode.DEADLINE_PASSED,
                cluster.createProposal(member, rule, "refused", "1", -60_000),
            ErrorCode.DEADLINE_TOO_FAR,
                cluster.createProposal(
                    member, rule, "refused", "1", Duration.ofDays(31).toMillis()));
    proposalsByCode.forEach(
        (code, proposal) -> assertError(code, cluster.post(0, "/v1/proposals", proposal)));
    ObjectNode oversized =
        Json.MAPPER
            .<ObjectNode>valueToTree(valid)
            .put("value", "1".repeat(Limits.MAX_VALUE_BYTES + 1));
    assertTrue(
        assertError(ErrorCode.BAD_REQUEST, cluster.post(0, "/v1/proposals", oversized))
            .message()
            .contains("value must have 1 to 16384 bytes"));
    assertError(
        ErrorCode.TOO_LARGE,
        cluster.post(0, "/v1/proposals", " ".repeat(ApiLimits.MAX_REQUEST_BYTES + 1)));
    for (String path :
        List.of(
            "/v1/proposals",
            "/v1/proposals/batch",
            "/v1/proposals/dry-run",
            "/v1/withdrawals",
            "/v1/evidence")) {
      for (String body : List.of("", "null", "[]", "{}", "7", "{\"a\":", "[".repeat(5_000))) {
        assertError(ErrorCode.BAD_REQUEST, cluster.post(0, path, body));
      }
    }
    for (String target :
        List.of(
            "/v1/entries?from=-1",
            "/v1/entries?limit=1001",
            "/v1/entries?outcome=won",
            "/v1/entries?from=1&from=2",
            "/v1/proposals/abc/receipt",
            "/v1/epochs/last",
            "/v1/values?type=dispatch_rule",
            "/v1/proofs/inclusion?index=5&size=5",
            "/v1/stream")) {
      assertError(ErrorCode.BAD_REQUEST, cluster.get(0, target));
    }
    assertError(ErrorCode.NOT_FOUND, cluster.get(0, "/v1/proposals/" + valid.id() + "/receipt"));
    assertError(ErrorCode.METHOD_NOT_ALLOWED, cluster.post(0, "/v1/head", ""));
    assertEquals(
        head,
        Json.parse(cluster.get(0, "/v1/head").body(), HeadResponse.class).ledgerRoot().toHex());
  }

  @Test
  void reportsEachProposalOfABatchSeparately() {
    SignedProposal valid = cluster.createProposal("batch", "1");
    SignedProposal forged =
        new SignedProposal(cluster.createProposal("forged", "1").proposal(), valid.signature());
    HttpResponse<String> response =
        cluster.post(0, "/v1/proposals/batch", List.of(valid, forged, Map.of(), valid));
    assertEquals(202, response.statusCode());
    assertEquals(
        List.of("received", "invalid_signature", "bad_request", "received"),
        Json.parse(response.body(), JsonNode.class)
            .valueStream()
            .map(result -> result.at(result.has("error") ? "/error/code" : "/status").asText())
            .toList());
    assertEquals(
        200, cluster.get(3, "/v1/proposals/" + valid.id() + "/receipt?wait_ms=60000").statusCode());
    assertEquals(
        1,
        Json.parse(cluster.get(0, "/v1/entries?key=batch").body(), EntryList.class)
            .entries()
            .size());
  }

  @Test
  void resumesAnEventStreamThatEndedBeforeItsFirstEvent() {
    String target = "/v1/events?key=first-event";
    String lastEventId;
    try (Stream<String> lines =
        cluster.send(cluster.startRequest(0, target), HttpResponse.BodyHandlers.ofLines()).body()) {
      lastEventId = lines.findFirst().orElseThrow();
    }
    assertTrue(lastEventId.startsWith("id: "), lastEventId);
    long missedIndex = decide("first-event");
    try (Stream<String> lines =
        cluster
            .send(
                cluster.startRequest(1, target).header("Last-Event-ID", lastEventId.substring(4)),
                HttpResponse.BodyHandlers.ofLines())
            .body()) {
      assertEquals("id: " + missedIndex, lines.findFirst().orElseThrow());
    }
  }

  @Test
  void sendsEventsWithoutChunksToAnHttp10Client() throws IOException {
    try (Socket socket =
        new Socket(InetAddress.getLoopbackAddress(), cluster.getUrl(0).getPort())) {
      socket.setSoTimeout((int) TIMEOUT.toMillis());
      socket
          .getOutputStream()
          .write(
              "GET /v1/events HTTP/1.0\r\nHost: localhost\r\n\r\n"
                  .getBytes(StandardCharsets.US_ASCII));
      BufferedReader reader =
          new BufferedReader(
              new InputStreamReader(socket.getInputStream(), StandardCharsets.UTF_8));
      List<String> headers = reader.lines().takeWhile(line -> !line.isEmpty()).toList();
      String firstLine = reader.readLine();
      assertTrue(firstLine.startsWith("id: "), firstLine);
      assertFalse(headers.contains("transfer-encoding: chunked"), headers.toString());
      assertTrue(headers.contains("connection: close"), headers.toString());
    }
  }

  @Test
  void filtersTheEventStreamByTime() {
    decide("timed-event");
    long ledgerIndex = decide("timed-event");
    long timeMs =
        Json.parse(cluster.get(0, "/v1/entries?key=timed-event").body(), EntryList.class)
            .entries()
            .getLast()
            .entry()
            .timestampMs();
    String target = "/v1/events?from=0&key=timed-event&since_ms=" + timeMs;
    try (Stream<String> lines =
        cluster.send(cluster.startRequest(0, target), HttpResponse.BodyHandlers.ofLines()).body()) {
      assertEquals("id: " + ledgerIndex, lines.findFirst().orElseThrow());
    }
  }

  @Test
  void resumesTheEventStreamAfterTheLastEventId() {
    long firstIndex = decide("event");
    long secondIndex = decide("event");
    try (Stream<String> lines =
        cluster
            .send(
                cluster
                    .startRequest(1, "/v1/events?key=event")
                    .header("Last-Event-ID", Long.toString(firstIndex)),
                HttpResponse.BodyHandlers.ofLines())
            .body()) {
      Iterator<String> ids = lines.filter(line -> line.startsWith("id: ")).iterator();
      assertEquals("id: " + secondIndex, ids.next());
      long thirdIndex = decide("event");
      assertEquals("id: " + thirdIndex, ids.next());
    }
  }

  @Test
  void guardsOperatorRoutesAndRefusesOtherOrigins() throws IOException {
    String authorization = "Bearer " + cluster.readOperatorToken(0);
    assertError(ErrorCode.UNAUTHORIZED, cluster.get(0, OPERATOR_PATH));
    assertError(
        ErrorCode.UNAUTHORIZED,
        cluster.send(
            cluster.startRequest(1, OPERATOR_PATH).header("Authorization", authorization)));
    assertEquals(
        200,
        cluster
            .send(cluster.startRequest(0, OPERATOR_PATH).header("Authorization", authorization))
            .statusCode());
    for (String path : List.of(OPERATOR_PATH, "/v1/head", "/v1/stream")) {
      assertError(
          ErrorCode.FORBIDDEN,
          cluster.send(
              cluster
                  .startRequest(0, path)
                  .header("Authorization", authorization)
                  .header("Origin", "http://page.invalid")));
      assertTrue(
          sendRaw(
                  "GET "
                      + path
                      + " HTTP/1.1\r\nHost: rebound.invalid\r\nConnection: close\r\nAuthorization: "
                      + authorization
                      + "\r\n\r\n")
              .startsWith("HTTP/1.1 403"));
    }
  }

  @Test
  void closesAConnectionAfterMalformedInput() throws IOException {
    assertTrue(sendRaw("not HTTP\r\n\r\n").startsWith("HTTP/1.1 400"));
    String handshake =
        """
        GET /v1/stream HTTP/1.1\r
        Host: localhost\r
        Upgrade: websocket\r
        Connection: Upgrade\r
        Sec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==\r
        Sec-WebSocket-Version: 13\r
        Sec-WebSocket-Protocol: cirrane.v3\r
        \r
        """;
    try (Socket socket =
        new Socket(InetAddress.getLoopbackAddress(), cluster.getUrl(0).getPort())) {
      socket.getOutputStream().write(handshake.getBytes(StandardCharsets.US_ASCII));
      assertEquals(
          "HTTP/1.1 101",
          new String(socket.getInputStream().readNBytes(12), StandardCharsets.US_ASCII));
      socket
          .getOutputStream()
          .write(
              HexFormat.of().parseHex("828100000000" + "63")); // A masked binary frame with tag 99.
      assertTrue(
          new String(socket.getInputStream().readAllBytes(), StandardCharsets.ISO_8859_1)
              .contains("tag must be < 11, got 99"));
    }
  }

  @Test
  void refusesAFloodBeforeItsSignaturesAndAdmitsAnotherMember() {
    assertAdmittedBesideFlood(1, "flood");
  }

  @Test
  void admitsAnotherConnectionOfAMemberThatFloods() {
    assertAdmittedBesideFlood(0, "other");
  }

  private void assertAdmittedBesideFlood(int memberIndex, String connectionKey) {
    NodeAccess node = cluster.getNode(4).createNodeAccess();
    ReplicaGateway gateway = new ReplicaGateway(node);
    MemberSignature otherSignature = cluster.createProposal("other", "1").signature();
    SignedProposal forged =
        new SignedProposal(cluster.createProposal("flood", "1").proposal(), otherSignature);
    SignedProposal honest =
        cluster.createProposal(
            cluster.getMemberKey(memberIndex), ProposalType.DISPATCH_RULE, "honest", "1", 600_000);
    List<Optional<ErrorCode>> results = Collections.synchronizedList(new ArrayList<>());
    ProposalIntake.ResultListener listener = (_, error) -> results.add(error.map(ApiError::code));
    try (ProposalIntake intake =
        new ProposalIntake(
            node,
            gateway,
            new NodeMonitor(node, gateway),
            new Subscriptions(node.archive(), Runnable::run),
            new ApiMetrics(node.meterRegistry()))) {
      while (results.isEmpty()) {
        intake.submit(InetAddress.getLoopbackAddress(), "flood", forged, listener);
      }
      intake.submit(InetAddress.getLoopbackAddress(), connectionKey, honest, listener);
      assertEquals(List.of(Optional.of(ErrorCode.OVERLOADED)), results);
      intake.start();
      TestSupport.waitUntil(
          "the other member's proposal is received", () -> results.contains(Optional.empty()));
    }
    assertTrue(results.indexOf(Optional.empty()) < 300);
    assertEquals(
        200,
        cluster.get(0, "/v1/proposals/" + honest.id() + "/receipt?wait_ms=60000").statusCode());
  }

  @Test
  void refusesRequestsPastTheLimitOfAnAddress() {
    CountDownLatch released = new CountDownLatch(1);
    cluster
        .getNode(4)
        .getApi()
        .getRouter()
        .addPublicRoute(
            "POST",
            "/blocked",
            _ -> {
              released.await();
              return ApiResponse.createJson(true);
            });
    BlockingQueue<HttpResponse<String>> responses = new LinkedBlockingQueue<>();
    try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
      IntStream.range(0, 20)
          .forEach(
              _ ->
                  threads.execute(
                      () ->
                          responses.add(
                              cluster.post(
                                  4, "/blocked", " ".repeat(ApiLimits.MAX_REQUEST_BYTES)))));
      HttpResponse<String> refusal = Uninterruptibles.takeUninterruptibly(responses);
      released.countDown();
      assertError(ErrorCode.OVERLOADED, refusal);
      assertEquals(Optional.of("1"), refusal.headers().firstValue("Retry-After"));
    }
    assertEquals(200, cluster.get(4, "/v1/head").statusCode());
  }

  @Test
  void answersNothingAboutTheCurrentStateWithoutAQuorum() throws IOException {
    long index = decide("before-stall");
    TestSupport.waitUntil(
        "node 2 holds the entry", () -> cluster.getNode(2).getArchive().getLedgerSize() > index);
    Digest decidedId =
        Json.parse(cluster.get(2, "/v1/entries?limit=1&from=" + index).body(), EntryList.class)
            .entries()
            .getFirst()
            .proposal()
            .id();
    decide("after");
    TestSupport.waitUntil(
        "node 2 holds the next entry",
        () -> cluster.getNode(2).getArchive().getLedgerSize() > index + 1);
    cluster.stopNode(0);
    try {
      ClusterStatus status = cluster.createClient(cluster.getUrl(2)).getStatus(TIMEOUT).join();
      assertTrue(status.explanation().contains("node-0"), status.explanation());
      assertEquals("node-0", status.missingNodes().getFirst().nodeId());
      cluster.stopNode(1);
      Stream.of(
              "/v1/head",
              "/v1/entries?from=" + index,
              "/v1/entries?key=absent",
              "/v1/evidence",
              "/v1/events",
              "/v1/epochs/current",
              "/v1/epochs/9",
              "/v1/values?type=dispatch_rule&key=before-stall",
              "/v1/proposals/open",
              "/v1/proposals/" + Digest.ZERO + "/receipt",
              "/v1/proposals/" + decidedId + "/tally",
              "/v1/proofs/inclusion?index=0&size=999999",
              "/v1/blocks?from_height=999999")
          .map(
              target ->
                  CompletableFuture.supplyAsync(
                      () -> cluster.get(2, target), Thread::startVirtualThread))
          .toList()
          .forEach(
              response -> {
                ApiError error = assertError(ErrorCode.UNAVAILABLE, response.join());
                assertTrue(error.reachableWeight() <= 45, error.message());
                assertEquals(67, error.requiredWeight());
              });
      assertEquals(200, cluster.get(2, "/v1/proposals/" + decidedId + "/receipt").statusCode());
      assertEquals(200, cluster.get(2, "/v1/entries?limit=1&from=" + index).statusCode());
    } finally {
      cluster.startNodes(0, 1);
    }
  }

  @Test
  void theJavaScriptExampleGetsAValidReceipt() throws Exception {
    assumeTrue(
        new ProcessBuilder("sh", "-c", "command -v node").start().waitFor() == 0,
        "Node.js is not installed");
    Process process =
        new ProcessBuilder(
                "node",
                Path.of(System.getProperty("cirrane.root"), "examples", "propose.mjs").toString(),
                cluster.getUrl(0).toString(),
                cluster.getMemberKeyFile(2).toString(),
                ProposalType.TARIFF_PARAMETER,
                "tarif été",
                '"' + "é".repeat(200) + '"')
            .redirectError(ProcessBuilder.Redirect.INHERIT)
            .start();
    String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    assertEquals(0, process.waitFor(), output);
    assertEquals(
        Outcome.PASSED,
        new ReceiptVerifier(NativeSignatureScheme.INSTANCE, cluster.getGenesis())
            .verify(Json.parse(output, Receipt.class))
            .outcome());
  }

  @Test
  void servesHttpsToAClientThatTrustsItsCertificate(@TempDir Path directory) throws Exception {
    Path keyStoreFile = directory.resolve("store.p12");
    assertEquals(
        0,
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "keytool").toString(),
                "-genkeypair",
                "-keyalg",
                "EC",
                "-alias",
                "api",
                "-dname",
                "CN=test",
                "-ext",
                "san=ip:127.0.0.1",
                "-storepass",
                "password",
                "-keystore",
                keyStoreFile.toString())
            .start()
            .waitFor());
    KeyStore store = KeyStore.getInstance(keyStoreFile.toFile(), "password".toCharArray());
    Path certificateFile =
        writePem(
            directory.resolve("certificate.pem"),
            "CERTIFICATE",
            store.getCertificate("api").getEncoded());
    Path keyFile =
        writePem(
            directory.resolve("key.pem"),
            "PRIVATE KEY",
            store.getKey("api", "password".toCharArray()).getEncoded());
    Files.setPosixFilePermissions(keyFile, PosixFilePermissions.fromString("rw-------"));
    CirraneNode node = cluster.getNode(3);
    ReceiptVerifier verifier =
        new ReceiptVerifier(NativeSignatureScheme.INSTANCE, cluster.getGenesis());
    try (Resources resources = new Resources()) {
      ApiServer server =
          resources.add(
              new ApiServer(
                  new ApiConfig(
                      TestSupport.reserveAddress(resources),
                      certificateFile,
                      keyFile,
                      List.of(),
                      node.getConfig().api().operatorTokenFile()),
                  node.createNodeAccess()));
      server.getListeners().forEach(node::addListener);
      List<URI> urls = List.of(URI.create("https://127.0.0.1:" + server.start().getPort()));
      CirraneClient client =
          resources.add(
              new CirraneClient(
                  resources.add(new ClientContext(verifier, 1, 1, certificateFile)), urls));
      assertEquals(
          Outcome.PASSED,
          client.propose(cluster.createProposal("tls", "1"), TIMEOUT).join().outcome());
      assertTrue(client.getHead(TIMEOUT).join().ledgerSize() > 0);
      assertFalse(
          resources
              .add(new CirraneClient(resources.add(new ClientContext(verifier, 1, 1)), urls))
              .connect()
              .join());
    }
  }

  private static Path writePem(Path file, String label, byte[] bytes) throws IOException {
    return Files.writeString(
        file,
        "-----BEGIN %s-----\n%s\n-----END %s-----\n"
            .formatted(label, Base64.getMimeEncoder().encodeToString(bytes), label));
  }

  @Test
  void acceptsARequestAtEachLimitAndRefusesOneAboveIt() {
    MemberKey member = cluster.getMemberKey(0);
    SignedProposal proposal =
        SignedProposal.signAll(
                cluster.getGenesis().ledgerId(),
                Collections.nCopies(64, cluster.createProposal("limits", "1").proposal()),
                member.toPrivateKey())
            .getFirst();
    String body =
        Strings.padEnd(
            new String(Json.toBytes(proposal), StandardCharsets.UTF_8),
            ApiLimits.MAX_REQUEST_BYTES,
            ' ');
    assertEquals(
        200, cluster.post(0, "/v1/proposals?wait_ms=" + ApiLimits.MAX_WAIT_MS, body).statusCode());
    HttpResponse<String> tooLarge = cluster.post(0, "/v1/proposals", body + " ");
    assertError(ErrorCode.TOO_LARGE, tooLarge);
    assertEquals(Optional.of("close"), tooLarge.headers().firstValue("connection"));
    assertError(
        ErrorCode.BAD_REQUEST,
        cluster.post(0, "/v1/proposals?wait_ms=" + (ApiLimits.MAX_WAIT_MS + 1), proposal));

    String batchPath = "/v1/proposals/batch";
    assertEquals(
        202,
        cluster
            .post(0, batchPath, Collections.nCopies(ApiLimits.MAX_ITEMS_PER_REQUEST, proposal))
            .statusCode());
    assertError(
        ErrorCode.BAD_REQUEST,
        cluster.post(
            0, batchPath, Collections.nCopies(ApiLimits.MAX_ITEMS_PER_REQUEST + 1, Map.of())));
    assertEquals(
        202,
        cluster
            .post(0, batchPath, List.of(new int[ApiLimits.MAX_REQUEST_TOKENS - 4]))
            .statusCode());
    assertError(
        ErrorCode.BAD_REQUEST,
        cluster.post(0, batchPath, List.of(new int[ApiLimits.MAX_REQUEST_TOKENS - 3])));
  }

  @Test
  void endsAPageAtItsByteLimit() {
    int pageSize = ApiLimits.MAX_PAGE_VALUE_BYTES / Limits.MAX_VALUE_BYTES;
    String value = '"' + "é".repeat(Limits.MAX_VALUE_BYTES / 2 - 1) + '"';
    CirraneClient client = cluster.createClient(cluster.getUrl(0));
    List<CompletableFuture<?>> results = new ArrayList<>();
    for (int count = 0; count <= pageSize; count++) {
      results.add(client.submit(cluster.createProposal("open-large", value), TIMEOUT));
      results.add(client.propose(cluster.createProposal("large", value), TIMEOUT));
    }
    results.forEach(CompletableFuture::join);

    String limit = "&limit=" + ApiLimits.MAX_PAGE_SIZE;
    assertEquals(
        pageSize,
        Json.parse(cluster.get(0, "/v1/entries?key=large" + limit).body(), EntryList.class)
            .entries()
            .size());
    int openCount =
        Json.parse(
                cluster.get(0, "/v1/proposals/open?key=open-large" + limit).body(),
                OpenProposalList.class)
            .proposals()
            .size();
    assertTrue(openCount <= pageSize, "open proposals: " + openCount);
  }

  @Test
  void neverFailsInternallyOnAMutatedRequest() {
    decide("mutated");
    Random random = new Random(1);
    for (String target :
        List.of(
            "/v1/entries?from=0&limit=2&kind=decision&member_id=member-0&type=dispatch_rule&key=mutated&outcome=passed&known_epoch=0",
            "/v1/proposals/open?from=0&limit=2&key=mutated",
            "/v1/proposals/" + Digest.ZERO + "/tally?known_epoch=0",
            "/v1/values?type=dispatch_rule&key=mutated&known_epoch=0",
            "/v1/proofs/consistency?old_size=1&new_size=1",
            "/v1/epochs/0?known_epoch=0")) {
      Fuzzer.fuzzDocument(
          target.getBytes(StandardCharsets.ISO_8859_1),
          random,
          150,
          input -> {
            String response =
                sendRaw(
                    "GET "
                        + new String(input, StandardCharsets.ISO_8859_1)
                        + " HTTP/1.1\r\nHost: localhost\r\nConnection: close\r\n\r\n");
            assertTrue(
                response.startsWith("HTTP/1.1 ") && !response.startsWith("HTTP/1.1 500"), response);
          });
    }
  }

  @Test
  void refusesALargeResponseWhileAnotherIsUnread() throws IOException {
    byte[] body = new byte[ConnectionGuard.MAX_UNSENT_BYTES / 4 + 1];
    cluster
        .getNode(3)
        .getApi()
        .getRouter()
        .addPublicRoute("GET", "/large", _ -> ApiResponse.createContent(200, "text/plain", body));
    try (Socket socket =
        new Socket(InetAddress.getLoopbackAddress(), cluster.getUrl(3).getPort())) {
      socket
          .getOutputStream()
          .write(
              "GET /large HTTP/1.1\r\nHost: localhost\r\n\r\n".getBytes(StandardCharsets.US_ASCII));
      assertEquals('H', socket.getInputStream().read());
      assertError(ErrorCode.OVERLOADED, cluster.get(3, "/large"));
      assertEquals(200, cluster.get(3, "/v1/head").statusCode());
    }
    TestSupport.waitUntil(
        "the bytes are released", () -> cluster.get(3, "/large").statusCode() == 200);
  }

  @Test
  void limitsOneAddressToHalfOfTheSubscriptions() throws Exception {
    int limit = 131_072 / 2;
    List<Digest> ids =
        IntStream.range(0, limit + 3)
            .mapToObj(index -> Digest.hash(Ints.toByteArray(index)))
            .toList();
    CirraneNode node = cluster.getNode(3);
    FrameListener listener = new FrameListener();
    try (Resources resources = new Resources();
        HttpClient client = HttpClient.newHttpClient()) {
      // A separate server, because clients of other tests can still hold subscriptions.
      ApiServer server =
          resources.add(
              new ApiServer(
                  new ApiConfig(
                      TestSupport.reserveAddress(resources),
                      null,
                      null,
                      List.of(),
                      node.getConfig().api().operatorTokenFile()),
                  node.createNodeAccess()));
      URI url = URI.create("ws://127.0.0.1:" + server.start().getPort() + ApiLimits.STREAM_PATH);
      WebSocket socket =
          client
              .newWebSocketBuilder()
              .subprotocols(ApiLimits.STREAM_SUBPROTOCOL)
              .buildAsync(url, listener)
              .join();
      try {
        Lists.partition(ids.subList(0, limit + 1), ApiLimits.MAX_ITEMS_PER_REQUEST)
            .forEach(chunk -> sendFrame(socket, new StreamFrame.Subscribe(0, chunk)));
        listener.assertNextRefusal(ids.get(limit));

        sendFrame(socket, new StreamFrame.Unsubscribe(List.of(ids.getFirst())));
        sendFrame(socket, new StreamFrame.Subscribe(0, ids.subList(limit + 1, limit + 3)));
        listener.assertNextRefusal(ids.getLast());
      } finally {
        socket.abort();
      }
    }
  }

  private static WebSocket openStream(
      HttpClient client, String subprotocol, FrameListener listener) {
    URI url = URI.create("ws://" + cluster.getUrl(0).getAuthority() + ApiLimits.STREAM_PATH);
    return client.newWebSocketBuilder().subprotocols(subprotocol).buildAsync(url, listener).join();
  }

  @Test
  void reportsAcceptancesAndWatchedDecisions() throws InterruptedException {
    SignedProposal watched = cluster.createProposal("watched", "1");
    SignedProposal unwatched = cluster.createProposal("unwatched", "1");
    SignedProposal submitted = cluster.createProposal("open-submitted", "1");
    FrameListener listener = new FrameListener();
    FrameListener otherListener = new FrameListener();
    try (HttpClient client = HttpClient.newHttpClient()) {
      WebSocket socket = openStream(client, ApiLimits.STREAM_SUBPROTOCOL, listener);
      WebSocket otherSocket = openStream(client, ApiLimits.STREAM_SUBPROTOCOL, otherListener);
      try {
        sendFrame(socket, new StreamFrame.Watch(List.of(unwatched.id(), watched.id())));
        sendFrame(socket, new StreamFrame.Unsubscribe(List.of(unwatched.id())));
        sendFrame(socket, new StreamFrame.Submit(0, List.of(submitted)));
        assertEquals(new StreamFrame.Accepted(List.of(submitted.id())), listener.takeFrame());

        sendFrame(otherSocket, new StreamFrame.Submit(0, List.of(unwatched, watched)));
        assertEquals(StreamFrame.Accepted.class, otherListener.takeFrame().getClass());
        assertEquals(new StreamFrame.Decided(List.of(watched.id())), listener.takeFrame());
      } finally {
        socket.abort();
        otherSocket.abort();
      }
    }
  }

  private static void sendFrame(WebSocket socket, StreamFrame frame) {
    socket.sendBinary(ByteBuffer.wrap(frame.encode()), true).join();
  }

  private static final class FrameListener implements WebSocket.Listener {
    private final BlockingQueue<StreamFrame> frames = new LinkedBlockingQueue<>();
    private final ByteArrayOutputStream message = new ByteArrayOutputStream();

    @Override
    public CompletionStage<?> onBinary(WebSocket socket, ByteBuffer data, boolean isLast) {
      while (data.hasRemaining()) {
        message.write(data.get());
      }
      if (isLast) {
        frames.add(ByteReader.decode(message.toByteArray(), StreamFrame::read));
        message.reset();
      }
      return WebSocket.Listener.super.onBinary(socket, data, isLast);
    }

    /** Returns the next frame that is not a pong. */
    StreamFrame takeFrame() throws InterruptedException {
      StreamFrame frame =
          Objects.requireNonNull(
              frames.poll(TIMEOUT.toSeconds(), TimeUnit.SECONDS), "no frame arrived");
      return frame instanceof StreamFrame.Pong ? takeFrame() : frame;
    }

    void assertNextRefusal(Digest expectedId) throws InterruptedException {
      StreamFrame.Refused refusal = (StreamFrame.Refused) takeFrame();
      assertEquals(List.of(expectedId), refusal.proposalIds());
      assertEquals(ErrorCode.OVERLOADED, refusal.error().code());
    }
  }
}
