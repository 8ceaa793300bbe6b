package coop.cirrane.cli.member;

import static coop.cirrane.node.api.ApiCluster.TIMEOUT;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import coop.cirrane.cli.CommandResult;
import coop.cirrane.cli.member.FaultyNode.Fault;
import coop.cirrane.client.CirraneClient;
import coop.cirrane.client.ClientContext;
import coop.cirrane.client.EntryQuery;
import coop.cirrane.core.api.AwaitingList;
import coop.cirrane.core.api.DryRunResult;
import coop.cirrane.core.api.NotificationCursor;
import coop.cirrane.core.ballot.Choice;
import coop.cirrane.core.block.Head;
import coop.cirrane.core.entry.Outcome;
import coop.cirrane.core.json.Json;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.core.receipt.Receipt;
import coop.cirrane.core.receipt.VerifiedReceipt;
import coop.cirrane.node.TestSupport;
import coop.cirrane.node.api.ApiCluster;
import coop.cirrane.node.api.TcpProxy;
import coop.cirrane.node.config.SecretFiles;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs the commands and the Java dispatcher with a faulty node before two honest ones. */
class FaultyNodeTest {
  private static ApiCluster cluster;
  private static FaultyNode faultyNode;
  private static CirraneClient honestClient;
  private static Path evidenceFile;
  private static Path oldHeadFile;
  private static String oldPage;
  private static SignedProposal decided;

  @TempDir private Path directory;

  @BeforeAll
  static void startCluster(@TempDir Path clusterDirectory) throws IOException {
    cluster = new ApiCluster(clusterDirectory);
    faultyNode = new FaultyNode(cluster);
    honestClient = cluster.createClient(cluster.getUrl(1));
    evidenceFile = clusterDirectory.resolve("evidence.json");
    oldHeadFile = clusterDirectory.resolve("head.json");
    Json.writeFile(evidenceFile, cluster.createEvidence());
    passProposal(cluster.createProposal("price", "1"));
    runCommand(cluster.getUrl(1), "head", "--output", oldHeadFile).assertExitCode(0);
    oldPage = cluster.get(1, "/v1/entries").body();
    decided = cluster.createProposal("price", "2");
    listQueries(clusterDirectory).stream()
        .filter(query -> !query.startsWith("receipt") && !query.startsWith("watch"))
        .forEach(query -> runQuery(faultyNode.getUrl(), query));
    passProposal(decided);
    runCommand(cluster.getUrl(1), "evidence", "submit", evidenceFile).assertExitCode(0);
    TestSupport.waitUntil(
        "each node's ballot is recorded",
        () ->
            honestClient.getTally(decided.id(), TIMEOUT).join().votes().stream()
                .allMatch(vote -> vote.choice() == Choice.YES || vote.lateChoice() != null));
  }

  @AfterAll
  static void stopCluster() {
    faultyNode.close();
    cluster.close();
  }

  @BeforeEach
  void clearFault() {
    faultyNode.setFault(Fault.NONE);
  }

  private static void passProposal(SignedProposal proposal) {
    assertEquals(Outcome.PASSED, honestClient.propose(proposal, TIMEOUT).join().outcome());
  }

  private static SignedProposal openProposal(String key) {
    SignedProposal open = cluster.createProposal("open-" + key, "1");
    honestClient.submit(open, TIMEOUT).join();
    waitForBallot(open);
    return open;
  }

  /** Only node-1 votes on an open proposal. */
  private static void waitForBallot(SignedProposal open) {
    TestSupport.waitUntil(
        "node-1 has voted",
        () ->
            cluster
                .get(1, "/v1/proposals/" + open.id() + "/tally")
                .body()
                .contains("\"yes_weight\":25"));
  }

  private static String joinUrls() {
    return faultyNode.getUrl() + "," + cluster.getUrl(1) + "," + cluster.getUrl(2);
  }

  private static CommandResult runCommand(Object urls, Object... arguments) {
    return CommandResult.runCommand(
        List.of(arguments), "--node", urls, "--genesis", cluster.getGenesisFile(), "--timeout=90s");
  }

  private static CommandResult runAsMember(Object... arguments) {
    return runAsMemberAt(joinUrls(), arguments);
  }

  private static CommandResult runAsMemberAt(String urls, Object... arguments) {
    return runCommand(
        urls,
        Stream.concat(Stream.of(arguments), Stream.of("--member-key", cluster.getMemberKeyFile(0)))
            .toArray());
  }

  /** Returns the exit code and the output, without the fields that differ between two runs. */
  private static String runQuery(Object urls, String query) {
    CommandResult result = runCommand(urls, (Object[]) query.split(" ", -1));
    JsonNode output = Json.parse(result.stdout(), JsonNode.class);
    if (output instanceof ObjectNode object) {
      object.retain(
          object
              .propertyStream()
              .map(Map.Entry::getKey)
              .filter(
                  name ->
                      !name.matches(
                          ".*(height|head_time|head_age_ms|reported_by|block_count|elapsed_ms|per_second|error)"))
              .toList());
    }
    return result.exitCode() + " " + output;
  }

  private static List<String> listQueries(Path outputDirectory) {
    return List.of(
        "list",
        "list --newest-first",
        "list --since=2020-01-01",
        "list --key=price --newest-first",
        "list --open",
        "report --from=2020-01-01 --to=2200-01-01",
        "tally " + decided.id(),
        "tally " + "0".repeat(64),
        "receipt " + decided.id(),
        "watch --from=0 --count=3",
        "weights current",
        "evidence list",
        "evidence export 0 --output=" + outputDirectory.resolve("none.json"),
        "evidence export 2 --output=" + outputDirectory.resolve("offense.json"),
        "consistency " + oldHeadFile + " --output=" + outputDirectory.resolve("proof.json"),
        "propose --dry-run --type=dispatch_rule --key=price --value=3 --member-key="
            + cluster.getMemberKeyFile(0));
  }

  @ParameterizedTest
  @EnumSource(
      mode = EnumSource.Mode.EXCLUDE,
      names = {"NONE", "PRUNED"})
  void answersQueriesLikeAnHonestNode(Fault fault) {
    faultyNode.setFault(fault);
    assertHonestAnswers(joinUrls());
  }

  /** Each query can wait 5 s for a node that stalls or is unavailable, so they run together. */
  private void assertHonestAnswers(String urls) {
    // A late ballot of an earlier test would change the report between its two runs.
    ComparedReadsTest.waitForAllBallots(cluster);
    List<String> queries = listQueries(directory);
    List<String> expected =
        queries.stream().map(query -> runQuery(cluster.getUrl(1), query)).toList();
    try (var threads = Executors.newCachedThreadPool()) {
      List<CompletableFuture<String>> results =
          queries.stream()
              .map(query -> CompletableFuture.supplyAsync(() -> runQuery(urls, query), threads))
              .toList();
      for (int index = 0; index < queries.size(); index++) {
        assertEquals(expected.get(index), results.get(index).join(), queries.get(index));
      }
    }
  }

  static Stream<Arguments> listFaultsAndCounts() {
    return EnumSet.complementOf(EnumSet.of(Fault.NONE, Fault.PRUNED)).stream()
        .flatMap(fault -> Stream.of(Arguments.of(fault, 1), Arguments.of(fault, 2)));
  }

  private static String joinUrls(int faultyCount) {
    return faultyCount == 1 ? joinUrls() : joinUrlsWithTwoFaultyNodes();
  }

  @ParameterizedTest
  @MethodSource("listFaultsAndCounts")
  void readsTheWholeLedger(Fault fault, int faultyCount) throws IOException, InterruptedException {
    faultyNode.setFault(fault);
    String urls = joinUrls(faultyCount);
    long ledgerSize = honestClient.getHead(TIMEOUT).join().ledgerSize();
    Path journal = directory.resolve("journal.jsonl");
    Process dispatcher = DispatcherExampleTest.startDispatcher(cluster, urls, journal, "--once");
    try {
      assertEquals(ledgerSize, runCommand(urls, "audit").getJson().get("ledger_size").longValue());
      assertEquals(0, dispatcher.waitFor());
    } finally {
      dispatcher.destroyForcibly();
    }
    assertEquals(
        ledgerSize,
        Json.parse(Files.readAllLines(journal).getLast(), JsonNode.class)
            .get("next_index")
            .longValue());
  }

  private static String createEmptyPage(Map<String, String> parameters, long indexCount) {
    return "{\"entries\":[],\"next_index\":%d,\"proof\":null}"
        .formatted(
            parameters.containsKey("before")
                ? Math.max(0, Long.parseLong(parameters.get("before")) - indexCount)
                : Long.parseLong(parameters.get("from")) + indexCount);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 1_000})
  void listsAllEntriesDespiteEmptyPagesOfTheSecondNode(long indexCount) {
    faultyNode.replacePages(parameters -> createEmptyPage(parameters, indexCount));
    for (String query :
        List.of(
            "list --newest-first",
            "list --key=price --newest-first",
            "list --key=unset --newest-first",
            "list --key=price",
            "list --since=2020-01-01",
            "list")) {
      assertEquals(
          runQuery(cluster.getUrl(1), query),
          runQuery(cluster.getUrl(1) + "," + faultyNode.getUrl(), query),
          query);
    }
  }

  @Test
  void listsBackwardFromAnIndexWithoutAQuorum() {
    faultyNode.refuseHeads();
    String query = "list --newest-first --from=1";
    assertEquals(runQuery(cluster.getUrl(1), query), runQuery(faultyNode.getUrl(), query));
  }

  @ParameterizedTest
  @EnumSource(names = {"REFUSE", "UNAVAILABLE", "STALL", "DROP"})
  void reportsTheOutcomeThatPrecededTheSecondCopyOfAWithdrawal(Fault fault) {
    faultyNode.setFault(fault);
    assertEquals(
        "passed", runAsMember("withdraw", decided.id()).assertExitCode(1).path("outcome").asText());
  }

  @Test
  void aReceiptRefutesTwoFalseRefusalsOfAWithdrawal() throws IOException {
    faultyNode.setFault(Fault.REFUSE);
    try (FaultyNode honestProxy = new FaultyNode(cluster)) {
      // The wait for the outcome must not end before the refusals.
      honestProxy.limitRate(target -> target.contains("wait_ms"));
      String urls =
          "%s,%s/,%s".formatted(faultyNode.getUrl(), faultyNode.getUrl(), honestProxy.getUrl());
      JsonNode result = runAsMemberAt(urls, "withdraw", decided.id()).assertExitCode(1);
      assertEquals("passed", result.path("outcome").asText());
    }
  }

  @Test
  void withdrawReportsAnOutcomeWhileTheOnlyOtherNodeIsSilent() {
    faultyNode.setFault(Fault.STALL);
    JsonNode result =
        runCommand(
                cluster.getUrl(1) + "," + faultyNode.getUrl(),
                "withdraw",
                decided.id(),
                "--member-key",
                cluster.getMemberKeyFile(0))
            .assertExitCode(1);
    assertEquals("passed", result.path("outcome").asText());
  }

  private static String joinUrlsWithTwoFaultyNodes() {
    return "%s,%s/,%s".formatted(faultyNode.getUrl(), faultyNode.getUrl(), cluster.getUrl(1));
  }

  @ParameterizedTest
  @EnumSource(
      mode = EnumSource.Mode.EXCLUDE,
      names = {"NONE", "PRUNED"})
  void answersQueriesLikeAnHonestNodeDespiteTwoFaultyOnes(Fault fault) {
    faultyNode.setFault(fault);
    assertHonestAnswers(joinUrlsWithTwoFaultyNodes());
  }

  @Test
  void submitsDespiteTheRefusalsOfTwoFaultyNodes() {
    faultyNode.setFault(Fault.REFUSE);
    SignedProposal signed = cluster.createProposal("open-refused-twice", "1");
    CirraneClient client =
        cluster.createClient(
            faultyNode.getUrl(), faultyNode.getUrl().resolve("/"), cluster.getUrl(1));
    assertEquals(signed.id(), client.submit(signed, TIMEOUT).join().proposalId());
    waitForBallot(signed);
    runAsMember("withdraw", signed.id()).assertExitCode(0);
  }

  @Test
  void acceptsNoStaleHeadWhileAnotherAnswerIsArriving() throws IOException {
    faultyNode.setFault(Fault.REPLAY);
    try (FaultyNode slowProxy = new FaultyNode(cluster)) {
      slowProxy.setSlowByteCount(7);
      assertEquals(
          honestClient.getHead(TIMEOUT).join().ledgerSize(),
          cluster
              .createClient(faultyNode.getUrl(), slowProxy.getUrl())
              .createReader()
              .getHead(TIMEOUT)
              .join()
              .ledgerSize());
    }
  }

  @Test
  void theDispatcherEndsAtTheLedgerSizeOfItsStart() throws IOException, InterruptedException {
    long ledgerSize = honestClient.getHead(TIMEOUT).join().ledgerSize();
    AtomicInteger requestCount = new AtomicInteger();
    faultyNode.replacePages(
        parameters -> {
          if (requestCount.getAndIncrement() == 0) {
            passProposal(cluster.createProposal("growth", "1"));
          }
          return cluster
              .get(1, "/v1/entries?limit=" + ledgerSize + "&from=" + parameters.get("from"))
              .body();
        });
    Path journal = directory.resolve("journal.jsonl");
    assertEquals(
        0,
        DispatcherExampleTest.startDispatcher(
                cluster, faultyNode.getUrl().toString(), journal, "--once")
            .waitFor());
    assertEquals(1, Files.readAllLines(journal).size());
  }

  @Test
  void replacesAPageThatEndsBeforeItIsFull() {
    faultyNode.replacePages(_ -> cluster.get(1, "/v1/entries?limit=1").body());
    CirraneClient client = cluster.createClient(faultyNode.getUrl(), cluster.getUrl(1));
    assertEquals(3, client.listEntries(EntryQuery.forRange(0, 3), TIMEOUT).join().entries().size());
  }

  @Test
  void aFollowerDetectsAStaleEndOfTheLedger() {
    faultyNode.replacePages(_ -> oldPage);
    try (ClientContext context = new ClientContext(cluster.getGenesis());
        CirraneClient client =
            new CirraneClient(context, List.of(faultyNode.getUrl(), cluster.getUrl(1)))) {
      TestSupport.waitUntil(
          "a page has the entries after the old head",
          () ->
              client
                      .listEntries(EntryQuery.forRange(0, 3), Duration.ofSeconds(30), TIMEOUT)
                      .join()
                      .entries()
                      .size()
                  == 3);
    }
  }

  @Test
  void previewsAProposalOnAKeyThatChangesBeforeEachAnswer() throws IOException {
    try (FaultyNode secondProxy = new FaultyNode(cluster)) {
      for (FaultyNode proxy : List.of(faultyNode, secondProxy)) {
        proxy.runBeforeEachRequest(() -> passProposal(cluster.createProposal("changing", "1")));
      }
      DryRunResult result =
          cluster
              .createClient(faultyNode.getUrl(), secondProxy.getUrl())
              .previewProposal(cluster.createProposal("changing", "2").proposal(), TIMEOUT)
              .join();
      assertTrue(result.currentVersion() > 0);
    }
  }

  /** Entry 0 is a decision, and the faulty node's page goes on to an offense. */
  @Test
  void exportsNoEvidenceOfAnotherEntry() {
    TestSupport.waitUntil(
        "the ledger holds an offense",
        () -> cluster.get(1, "/v1/entries?limit=1000").body().contains("\"evidence\":{"));
    faultyNode.replacePages(_ -> cluster.get(1, "/v1/entries?limit=1000").body());
    Path file = directory.resolve("evidence.json");

    runCommand(joinUrls(), "evidence", "export", 0, "--output", file).assertExitCode(1);

    assertFalse(Files.exists(file));
  }

  @Test
  void submitsEvidenceThatWasExportedWithItsEntry() throws IOException {
    Path file =
        Files.writeString(
            directory.resolve("page.json"), cluster.get(1, "/v1/evidence?limit=1").body());
    runCommand(cluster.getUrl(1), "evidence", "submit", file).assertExitCode(0);
  }

  @ParameterizedTest
  @EnumSource(names = {"OMIT", "REFUSE", "UNAVAILABLE", "STALL", "DROP"})
  void getsTheStatusFromAnotherNode(Fault fault) {
    faultyNode.setFault(fault);

    assertTrue(runQuery(joinUrls(), "status").contains("node-1"));
  }

  @ParameterizedTest
  @MethodSource("listFaultsAndCounts")
  void submitsThroughTheHonestNodes(Fault fault, int faultyCount) throws IOException {
    SignedProposal open = openProposal(fault.name() + faultyCount);
    String urls = joinUrls(faultyCount);
    faultyNode.setFault(fault);
    assertEquals(
        "withdrawn", runAsMemberAt(urls, "withdraw", open.id()).getJson().get("outcome").asText());
    Path table =
        Files.writeString(
            directory.resolve("rows.csv"),
            "type,key,value,expected_version\ndispatch_rule,%s,1,current\ndispatch_rule,%s,2,current\n"
                .formatted(fault, fault));
    assertEquals(
        List.of("passed", "passed"),
        runAsMemberAt(urls, "propose", "--file", table, "--receipt-dir", directory)
            .getJson()
            .findValuesAsText("status"));
    SignedProposal signed = cluster.createProposal("signed", "1");
    Path signedFile = Files.write(directory.resolve("signed.jsonl"), Json.toBytes(signed));
    assertEquals(
        signed.id().toHex(),
        runCommand(urls, "submit", signedFile, "--no-wait").getJson().get("proposal_id").asText());
    assertEquals(
        "passed", runCommand(urls, "submit", signedFile).getJson().get("outcome").asText());
    runCommand(urls, "evidence", "submit", evidenceFile).assertExitCode(0);
  }

  /** Returns the answers of the client calls that the tested commands do not make. */
  private static List<Object> runProofCalls(String urls, Head head) {
    CirraneClient client =
        cluster.createClient(Stream.of(urls.split(",", -1)).map(URI::create).toArray(URI[]::new));
    Receipt receipt = honestClient.getReceipt(decided.id(), TIMEOUT).join().toReceipt();
    return Stream.<CompletableFuture<?>>of(
            client.getInclusionProof(receipt.entry(), head, TIMEOUT),
            client.proveAgainstHead(receipt, head, TIMEOUT).thenApply(VerifiedReceipt::head),
            client
                .getReceiptWithLateBallots(decided.id(), TIMEOUT)
                .thenApply(VerifiedReceipt::entry),
            client.getLateBallots(decided.id(), TIMEOUT),
            client.awaitOutcome(decided.id(), TIMEOUT).thenApply(VerifiedReceipt::entry))
        .<Object>map(CompletableFuture::join)
        .toList();
  }

  @ParameterizedTest
  @MethodSource("listFaultsAndCounts")
  void provesAnEntryLikeAnHonestNode(Fault fault, int faultyCount) {
    Head head = honestClient.getHead(TIMEOUT).join().head();
    faultyNode.setFault(fault);
    assertEquals(
        runProofCalls(cluster.getUrl(1).toString(), head),
        runProofCalls(joinUrls(faultyCount), head));
  }

  @ParameterizedTest
  @EnumSource(
      mode = EnumSource.Mode.EXCLUDE,
      names = {"NONE", "PRUNED"})
  void decidesAProposalOverPlainHttp(Fault fault) throws IOException {
    faultyNode.setFault(fault);
    try (FaultyNode honestProxy = new FaultyNode(cluster)) {
      assertEquals(
          Outcome.PASSED,
          cluster
              .createClient(faultyNode.getUrl(), honestProxy.getUrl())
              .propose(cluster.createProposal("plain", "1"), TIMEOUT)
              .join()
              .outcome());
    }
  }

  @Test
  void submitsAgainIfTheOnlyNodeCannotRuleOutAnOutcome() {
    faultyNode.setFault(Fault.UNAVAILABLE);
    int requestCount = faultyNode.countReceiptRequests();
    var result =
        cluster
            .createClient(faultyNode.getUrl())
            .propose(cluster.createProposal("lost", "1"), TIMEOUT);
    TestSupport.waitUntil(
        "the client asks for the receipt", () -> faultyNode.countReceiptRequests() > requestCount);
    faultyNode.setFault(Fault.PRUNED);
    assertEquals(Outcome.PASSED, result.join().outcome());
  }

  @Test
  void movesAProposalFromASilentStreamToPlainHttp() throws IOException {
    try (TcpProxy proxy = new TcpProxy(cluster.getUrl(1))) {
      CirraneClient client = cluster.createClient(proxy.getUrl(), faultyNode.getUrl());
      assertTrue(client.connect().join());
      proxy.startHalfOpenSilence();
      assertEquals(
          Outcome.PASSED,
          client.propose(cluster.createProposal("moved", "1"), TIMEOUT).join().outcome());
    }
  }

  @Test
  void listsNoBallotWithForgedContent() throws IOException {
    SignedProposal open = openProposal("ballot");
    Path firstToken = directory.resolve("first.token");
    Path secondToken = directory.resolve("second.token");
    SecretFiles.write(firstToken, cluster.readOperatorToken(0));
    SecretFiles.write(secondToken, cluster.readOperatorToken(2));
    Supplier<CommandResult> listBallots =
        () ->
            runCommand(
                faultyNode.getUrl() + "," + cluster.getUrl(2),
                "ballots",
                "list",
                "--token-file",
                firstToken + "," + secondToken);
    TestSupport.waitUntil(
        "both nodes await a ballot",
        () -> listBallots.get().getJson().at("/ballots/0/node_ids").size() == 2);
    faultyNode.setFault(Fault.FORGE);
    JsonNode result = listBallots.get().assertExitCode(3);
    assertEquals(List.of("1"), result.get("ballots").findValuesAsText("value"));
    runAsMember("withdraw", open.id()).assertExitCode(0);
  }

  private static JsonNode listAwaiting(Object urls, String keyPrefix) {
    return runCommand(urls, "list", "--open", "--awaiting=member-2", "--key-prefix=" + keyPrefix)
        .assertExitCode(0);
  }

  @ParameterizedTest
  @EnumSource(
      mode = EnumSource.Mode.EXCLUDE,
      names = {"NONE", "PRUNED"})
  void listsWhatAwaitsAMemberDespiteOneOrTwoFaultyNodes(Fault fault) {
    String key = "awaiting-" + fault;
    assertEquals(0, listAwaiting(faultyNode.getUrl(), "open-" + key).get("proposals").size());
    SignedProposal open = openProposal(key);
    faultyNode.setFault(fault);
    for (String urls : List.of(joinUrls(), joinUrlsWithTwoFaultyNodes())) {
      JsonNode rows = listAwaiting(urls, "open-" + key).get("proposals");
      assertEquals(List.of(open.id().toHex()), rows.findValuesAsText("proposal_id"));
      assertEquals(List.of("1"), rows.findValuesAsText("value"));
    }
    withdrawAtHonestNode(open);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void noClaimedHeightHidesAnAwaitingProposal(boolean claimsGreaterHeight) {
    String key = "hidden-" + claimsGreaterHeight;
    SignedProposal open = openProposal(key);
    faultyNode.editAnswers(
        "/v1/members/member-2/awaiting",
        list ->
            list.put(
                    "height", claimsGreaterHeight ? Long.MAX_VALUE : list.get("height").longValue())
                .putArray("proposals"));
    for (String urls : List.of(joinUrls(), joinUrlsWithTwoFaultyNodes())) {
      JsonNode result = listAwaiting(urls, "open-" + key);
      assertEquals(List.of(open.id().toHex()), result.findValuesAsText("proposal_id"));
      assertEquals(cluster.getUrl(1).toString(), result.at("/reported_by/0").asText());
      assertTrue(result.get("height").longValue() < Long.MAX_VALUE);
    }
    withdrawAtHonestNode(open);
  }

  @Test
  void aFalseAwaitingProposalNamesNoHonestNodeAndDisplacesNoOther() {
    List<SignedProposal> open = List.of(openProposal("paged/1"), openProposal("paged/2"));
    faultyNode.editAnswers(
        "/v1/members/member-2/awaiting",
        list ->
            list.putNull("next_from")
                .putArray("proposals")
                .addPOJO(new AwaitingList.Item(decided.id(), decided, 0, 1)));
    List<String> listedIds = new ArrayList<>();
    for (String from = "0"; !from.equals("null"); ) {
      JsonNode page =
          runCommand(
                  joinUrls(),
                  "list",
                  "--open",
                  "--awaiting=member-2",
                  "--limit=1",
                  "--key-prefix=open-paged/",
                  "--from=" + from)
              .assertExitCode(0);
      assertFalse(page.get("proved").booleanValue());
      if (from.equals("0")) {
        assertEquals(0, page.get("reported_by").size());
        assertTrue(page.findValuesAsText("proposal_id").contains(open.getFirst().id().toHex()));
      }
      listedIds.addAll(page.findValuesAsText("proposal_id"));
      from = page.get("next_from").asText();
    }
    listedIds.remove(decided.id().toHex());
    assertEquals(open.stream().map(proposal -> proposal.id().toHex()).toList(), listedIds);
    open.forEach(FaultyNodeTest::withdrawAtHonestNode);
  }

  private static void withdrawAtHonestNode(SignedProposal open) {
    runCommand(
            cluster.getUrl(1), "withdraw", open.id(), "--member-key", cluster.getMemberKeyFile(0))
        .assertExitCode(0);
  }

  @Test
  void watchSkipsNoOutcomeAfterACursorBeyondTheEndOfTheLedger() {
    AtomicInteger answerCount = new AtomicInteger();
    faultyNode.editAnswers(
        "/v1/notifications",
        page -> {
          int answerIndex = answerCount.getAndIncrement();
          if (answerIndex == 0) {
            NotificationCursor cursor = NotificationCursor.parse(page.get("next_cursor").asText());
            page.put("next_cursor", cursor.withEntryIndex(cursor.entryIndex() + 1).toString());
          } else if (answerIndex == 1) {
            passProposal(cluster.createProposal("watched/1", "1"));
            passProposal(cluster.createProposal("watched/2", "1"));
          }
        });
    JsonNode rows =
        runCommand(faultyNode.getUrl(), "watch", "--open", "--key-prefix=watched/", "--count=3")
            .assertExitCode(0);
    assertEquals(List.of("opened", "opened", "outcome"), rows.findValuesAsText("event"));
    assertEquals(List.of("watched/1", "watched/2", "watched/1"), rows.findValuesAsText("key"));
  }

  @ParameterizedTest
  @EnumSource(
      mode = EnumSource.Mode.EXCLUDE,
      names = {"NONE", "PRUNED"})
  void watchesAnOpeningAndItsOutcomeDespiteOneOrTwoFaultyNodes(Fault fault) {
    String start =
        Json.parse(cluster.get(1, "/v1/notifications").body(), JsonNode.class)
            .get("next_cursor")
            .asText();
    String key = "event-" + fault;
    passProposal(cluster.createProposal(key, "1"));
    faultyNode.setFault(fault);
    for (String urls : List.of(joinUrls(), joinUrlsWithTwoFaultyNodes())) {
      JsonNode rows =
          runCommand(
                  urls, "watch", "--open", "--key-prefix=" + key, "--after=" + start, "--count=2")
              .assertExitCode(0);
      assertEquals(List.of("opened", "outcome"), rows.findValuesAsText("event"));
      assertEquals(List.of("1", "1"), rows.findValuesAsText("value"));
    }
  }

  @Test
  void refusesTheNodesOfAnotherLedger() throws IOException {
    Path otherGenesis = Path.of(System.getProperty("cirrane.root"), "test-vectors", "genesis.json");
    for (String query : List.of("keys", "status", "list --open", "tally " + "0".repeat(64))) {
      CommandResult.runCommand(
              List.of(query.split(" ", -1)), "--node", cluster.getUrl(1), "--genesis", otherGenesis)
          .assertBadInput("ledger ID");
    }
  }
}
