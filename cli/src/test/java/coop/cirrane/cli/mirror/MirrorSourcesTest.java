package coop.cirrane.cli.mirror;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.base.Stopwatch;
import coop.cirrane.cli.CommandProcess;
import coop.cirrane.cli.CommandResult;
import coop.cirrane.cli.ExitCode;
import coop.cirrane.cli.mirror.StubSource.Behavior;
import coop.cirrane.core.epoch.Epoch;
import coop.cirrane.core.epoch.ProposalType;
import coop.cirrane.core.epoch.RulesVersion;
import coop.cirrane.core.json.Json;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.core.range.RangeRecord;
import coop.cirrane.ledger.InMemoryLedgerStore;
import coop.cirrane.ledger.TestChain;
import coop.cirrane.ledger.TestNetwork;
import coop.cirrane.ledger.engine.BlockExecutor;
import coop.cirrane.ledger.engine.BlockOutcome;
import coop.cirrane.ledger.engine.EngineChain;
import coop.cirrane.node.TestSupport;
import coop.cirrane.node.mirror.ForkException;
import coop.cirrane.node.runtime.ForkReport;
import coop.cirrane.node.runtime.Resources;
import coop.cirrane.node.storage.LedgerStorage;
import coop.cirrane.node.storage.RandomLedger;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** A mirror of stub sources that serve validly signed branches of one genesis. */
class MirrorSourcesTest {
  private final TestNetwork network =
      TestNetwork.createNative(100, 100, 100, 100).withRulesVersion(RulesVersion.FOURTH);
  private final Resources resources = new Resources();
  @TempDir private Path directory;

  @AfterEach
  void closeResources() {
    resources.close();
  }

  /** Branches differ from their second block on, because each proposal has a new nonce. */
  private EngineChain createBranch(int decisionCount, boolean changesEpoch) {
    EngineChain chain = new EngineChain(network, new InMemoryLedgerStore());
    chain.commitFences(chain.listNodeIndexes());
    if (changesEpoch) {
      chain.applyGovernance(
          chain.createProposal(
              ProposalType.WEIGHT_CHANGE,
              TestNetwork.getNodeId(0),
              String.valueOf(100 + decisionCount)));
    }
    for (int count = 0; count < decisionCount; count++) {
      chain.vote(
          chain.openProposals(chain.createPlainProposal(60_000)), "y", chain.listNodeIndexes());
    }
    return chain;
  }

  private StubSource startSource(EngineChain chain, Behavior behavior) throws IOException {
    return resources.add(new StubSource(chain.store(), behavior));
  }

  private TestMirror startMirror(StubSource... sources) throws IOException {
    return resources.add(
        new TestMirror(
            network.genesis(),
            directory.resolve("mirror"),
            Arrays.stream(sources).map(StubSource::getUrl).toArray(URI[]::new)));
  }

  @ParameterizedTest
  @EnumSource(
      mode = EnumSource.Mode.EXCLUDE,
      names = {"HONEST", "LACKS_QUORUM", "SENDS_ONE_BLOCK"})
  void replacesASourceThatLiesOrStalls(Behavior behavior) throws IOException {
    EngineChain chain = createBranch(5, true);
    TestMirror mirror =
        startMirror(startSource(chain, behavior), startSource(chain, Behavior.HONEST));

    mirror.awaitHeight(chain.getState().height());

    assertEquals(
        chain.store().findLatestHead().orElseThrow().header().ledgerRoot().toHex(),
        mirror.getJson("/v1/head").get("ledger_root").asText());
    JsonNode sources = mirror.getJson("/v1/status").at("/mirror/sources");
    assertTrue(
        sources.at("/0/fault").isTextual() && sources.at("/1/is_active").asBoolean(),
        sources.toString());
  }

  @ParameterizedTest
  @EnumSource(names = {"WITHHOLDS_BLOCKS", "FORGES_HEAD", "CORRUPTS_BYTES"})
  void replacesTwoSourcesThatLieAlike(Behavior behavior) throws IOException {
    EngineChain chain = createBranch(5, true);
    TestMirror mirror =
        startMirror(
            startSource(chain, behavior),
            startSource(chain, behavior),
            startSource(chain, Behavior.HONEST));

    mirror.awaitHeight(chain.getState().height());

    assertEquals(
        chain.store().findLatestHead().orElseThrow().header().ledgerRoot().toHex(),
        mirror.getJson("/v1/head").get("ledger_root").asText());
  }

  /** Appends a block of 320 KB. */
  private static void addLargeBlock(EngineChain chain) {
    chain.openProposals(
        IntStream.range(0, 20)
            .mapToObj(
                index ->
                    chain.createProposal(
                        ProposalType.DISPATCH_RULE, "key-" + index, '"' + "x".repeat(16_000) + '"'))
            .toArray(SignedProposal[]::new));
  }

  @Test
  void spacesItsRequestsForTheBlocksOfABusyLedger() throws Exception {
    EngineChain chain = createBranch(0, false);
    addLargeBlock(chain);
    Epoch epoch = chain.getState().epoch();
    Sources sources =
        resources.add(
            new Sources(
                List.of(startSource(chain, Behavior.HONEST).getUrl()), network.genesis(), null));
    assertTrue(sources.fetchBlocks(1, epoch).isPresent());

    Stopwatch stopwatch = Stopwatch.createStarted();
    for (int count = 0; count < 3; count++) {
      assertTrue(sources.fetchBlocks(chain.getState().height(), epoch).isPresent());
    }

    assertTrue(stopwatch.elapsed().toMillis() >= 2 * RequestPacer.MAX_INTERVAL_MS);
  }

  @Test
  void requestsABlockAtOnceIfAReaderWaitsForIt() throws Exception {
    EngineChain chain = createBranch(0, false);
    addLargeBlock(chain);
    long height = chain.getState().height();
    RequestPacer pacer = new RequestPacer();
    pacer.recordAnswer(
        System.nanoTime() + Duration.ofDays(1).toNanos(),
        chain.store().readChain(height, 0).orElseThrow());
    pacer.requestHeight(height);
    FutureTask<Boolean> request =
        new FutureTask<>(
            () -> {
              pacer.awaitRequest(height + 1);
              return true;
            });
    Thread thread = Thread.ofPlatform().daemon().start(request);
    TestSupport.waitUntil(
        "the request waits", () -> thread.getState() == Thread.State.TIMED_WAITING);

    pacer.requestHeight(height + 1);

    assertTrue(request.get(90, TimeUnit.SECONDS));
  }

  @Test
  void replacesASourceThatSendsOneBlockAtATime() throws IOException {
    EngineChain chain = createBranch(20, false);
    StubSource first = startSource(chain, Behavior.WITHHOLDS_BLOCKS);
    StubSource second = startSource(chain, Behavior.WITHHOLDS_BLOCKS);
    TestMirror mirror = startMirror(first, second);
    TestSupport.waitUntil("the mirror has tried both", () -> second.blockRequestCount.get() > 0);
    int earlierCount = first.blockRequestCount.get();

    second.behavior = Behavior.HONEST;
    first.behavior = Behavior.SENDS_ONE_BLOCK;
    mirror.awaitHeight(chain.getState().height());

    assertTrue(first.blockRequestCount.get() <= earlierCount + 2);
  }

  @Test
  void reportsNoAbsenceWhileItLacksBlocksThatASourceHasShown() throws IOException {
    EngineChain chain = createBranch(1, false);
    StubSource source = startSource(chain, Behavior.WITHHOLDS_BLOCKS);
    TestMirror mirror = startMirror(source);
    String target =
        "/v1/proposals/"
            + chain.listOutcomes().getLast().decisions().getFirst().decision().proposalId().toHex()
            + "/receipt";

    HttpResponse<String> response = mirror.get(target);
    assertEquals(503, response.statusCode());
    assertTrue(response.body().contains("verified 0 of 3 blocks"), response.body());
    assertEquals(503, mirror.get("/v1/ready").statusCode());

    source.behavior = Behavior.HONEST;
    TestSupport.waitUntil("the mirror is ready", () -> mirror.get("/v1/ready").statusCode() == 200);
    assertEquals(200, mirror.get(target).statusCode());

    source.close();
    TestSupport.waitUntil(
        "the mirror is not ready", () -> mirror.get("/v1/ready").statusCode() == 503);
    assertEquals(200, mirror.get(target).statusCode());
    assertEquals(503, mirror.get("/v1/entries").statusCode());
  }

  @Test
  void replacesASourceWhoseBlocksPassTheShownHeadsWithoutOne() throws Exception {
    EngineChain chain = createBranch(0, false);
    Epoch epoch = chain.getState().epoch();
    StubSource faulty = startSource(chain, Behavior.WITHHOLDS_LAST_BLOCK);
    StubSource honest = startSource(chain, Behavior.HONEST);
    faulty.isDown = true;
    honest.isDown = true;
    Sources sources =
        resources.add(
            new Sources(List.of(faulty.getUrl(), honest.getUrl()), network.genesis(), null));
    chain.vote(
        chain.openProposals(chain.createPlainProposal(60_000)), "y", chain.listNodeIndexes());

    assertTrue(sources.fetchBlocks(1, epoch).isPresent());

    assertTrue(sources.getAll().getFirst().hasBlockFault());
    assertTrue(sources.describe().getLast().isActive());
  }

  @Test
  void isNotReadyWhileItsClockDiffersFromThoseOfItsSources() throws IOException {
    StubSource source = startSource(createBranch(1, false), Behavior.HONEST);
    source.health = Map.of("phase", "ready", "time_ms", System.currentTimeMillis() - 7_200_000);
    TestMirror mirror = startMirror(source);

    TestSupport.waitUntil(
        "the mirror reports its clock", () -> mirror.get("/v1/ready").body().contains("ms ahead"));
    assertTrue(
        mirror.getJson("/v1/health").get("time_ms").asLong()
            < System.currentTimeMillis() - 3_600_000);
  }

  @Test
  void oneSourceSetsNoClockOffsetBesideOneThatReportsNoTime() throws IOException {
    EngineChain chain = createBranch(1, false);
    StubSource liar = startSource(chain, Behavior.HONEST);
    liar.health = Map.of("phase", "ready", "time_ms", System.currentTimeMillis() - 86_400_000);
    Sources sources =
        resources.add(
            new Sources(
                List.of(liar.getUrl(), startSource(chain, Behavior.HONEST).getUrl()),
                network.genesis(),
                null));
    TestSupport.waitUntil(
        "both have reported",
        () -> sources.getAll().stream().allMatch(each -> each.findConfirmationAge().isPresent()));

    assertEquals(0, sources.computeClockOffsetMs(System.currentTimeMillis()));
  }

  @Test
  void isCurrentOnlyByARecentConfirmationOfANode() throws IOException {
    StubSource upstreamMirror = startSource(createBranch(1, false), Behavior.HONEST);
    upstreamMirror.health = Map.of("phase", "mirroring", "confirmation_age_ms", 3_000);
    TestMirror mirror = startMirror(upstreamMirror);
    TestSupport.waitUntil(
        "the mirror passes the age on",
        () -> mirror.getJson("/v1/health").path("confirmation_age_ms").asLong() >= 3_000);

    upstreamMirror.health = Map.of("phase", "mirroring", "confirmation_age_ms", 20_001);
    TestSupport.waitUntil(
        "the mirror is not ready", () -> mirror.get("/v1/ready").statusCode() == 503);
    assertEquals("catching_up", mirror.getJson("/v1/health").get("phase").asText());
  }

  @Test
  void aSourceThatReturnsFromAnOutageLosesItsBlockFaultOnce() throws IOException {
    StubSource stub = startSource(createBranch(1, false), Behavior.HONEST);
    Source source = resources.add(new Source(stub.getUrl(), network.genesis(), null));
    for (boolean keepsFault : List.of(false, true)) {
      source.setBlockFault("connection refused");
      for (boolean isDown : List.of(true, false)) {
        stub.isDown = isDown;
        TestSupport.waitUntil(
            "a probe has shown the source's state",
            () -> {
              boolean hasChanged = source.isAnswering() != isDown;
              if (!hasChanged) {
                source.startProbe();
              }
              return hasChanged;
            });
      }
      assertEquals(keepsFault, source.hasBlockFault());
    }
  }

  @ParameterizedTest(name = "decisionCount={0}, changesEpoch={1}, isSameSource={2}")
  @CsvSource({
    "1,false,false",
    "2,false,false",
    "3,false,false",
    "3,true,false",
    "3,false,true",
    "1,true,true"
  })
  void stopsAtAForkAndKeepsBothFinalizations(
      int decisionCount, boolean changesEpoch, boolean isSameSource) throws IOException {
    EngineChain chain = createBranch(2, changesEpoch);
    StubSource first = startSource(chain, Behavior.HONEST);
    StubSource second = startSource(chain, Behavior.HONEST);
    TestMirror mirror = startMirror(first, second);
    mirror.awaitHeight(chain.getState().height());

    (isSameSource ? first : second).store = createBranch(decisionCount, changesEpoch).store();

    assertInstanceOf(ForkException.class, mirror.awaitFailure());
    mirror.close();
    Path forkFile = directory.resolve("mirror/fork.json");
    ForkReport report = Json.readFile(forkFile, ForkReport.class);
    assertNotEquals(report.first().blockHash(), report.second().blockHash());
    if (report.first().view() == report.second().view()) {
      Path genesisFile = directory.resolve("genesis.json");
      Json.writeFile(genesisFile, network.genesis());
      assertEquals(
          400,
          CommandResult.runCommand("evidence", "blame", forkFile, "--genesis", genesisFile)
              .getJson()
              .get("offender_weight")
              .asInt());
    }
    String message =
        assertThrows(IllegalArgumentException.class, () -> startMirror(first)).getMessage();
    assertTrue(message.contains("conflicting finalizations"), message);
  }

  @Test
  void storesNoFinalBlockWithAFalseBallotAndExitsWithOne() throws Exception {
    EngineChain chain = createBranch(1, false);
    long number = chain.openProposals(chain.createPlainProposal(60_000));
    RangeRecord signed = chain.signRecord(number, "n", 0, 1, 2);
    BlockExecutor executor = chain.startBlock();
    assertEquals(
        Optional.empty(),
        executor.addRecord(
            new RangeRecord(
                signed.anchor(), EngineChain.parseChoices(number, "y"), signed.attestation())));
    BlockOutcome outcome = executor.build(chain.getState().view() + 1, 0);
    chain
        .engine()
        .commit(outcome, Optional.of(chain.signHead(outcome.epoch(), outcome.block().header())));
    Path genesisFile = directory.resolve("genesis.json");
    Json.writeFile(genesisFile, network.genesis());
    Path data = directory.resolve("mirror");

    try (CommandProcess process =
        new CommandProcess(
            directory,
            List.of(
                "mirror",
                "--node",
                startSource(chain, Behavior.HONEST).getUrl().toString(),
                "--genesis",
                genesisFile.toString(),
                "--data-dir",
                data.toString(),
                "--listen",
                TestSupport.reserveAddress(resources)))) {
      process.assertExitCode(ExitCode.NEGATIVE_RESULT);
      assertTrue(
          process.readOutput().contains("block 5 holds an invalid signature"),
          process.readOutput());
    }
    try (LedgerStorage storage =
        LedgerStorage.open(data, network.genesis(), network.scheme(), _ -> {})) {
      assertEquals(4, storage.getLedger().getFinalizedState().height());
    }
  }

  @Test
  void isNotCurrentBehindAMirrorWhoseNodeIsCutOff() throws IOException {
    StubSource source = startSource(createBranch(1, false), Behavior.HONEST);
    TestMirror first = startMirror(source);
    TestMirror second =
        resources.add(
            new TestMirror(network.genesis(), directory.resolve("second"), first.getUrl()));
    TestSupport.waitUntil(
        "the second mirror is ready", () -> second.get("/v1/ready").statusCode() == 200);

    source.behavior = Behavior.LACKS_QUORUM;

    TestSupport.waitUntil(
        "the second mirror is not ready", () -> second.get("/v1/ready").statusCode() == 503);
    assertTrue(
        second
            .getJson("/v1/status")
            .at("/mirror/sources/0/fault")
            .asText()
            .contains("not current"));
  }

  @Test
  void reportsFromStoredCountsAsARecountDoes() throws IOException {
    EngineChain chain = createBranch(0, false);
    for (int day = 0; day < 3; day++) {
      long number =
          chain.openProposals(
              Stream.generate(() -> chain.createPlainProposal(60_000))
                  .limit(450)
                  .toArray(SignedProposal[]::new));
      chain.vote(number, "yyn".repeat(150), 0, 1, 2);
      chain.vote(number, "yn-".repeat(150), 3);
      chain.advanceTime(Duration.ofDays(1).toMillis());
    }
    chain.commitEmptyBlock();
    TestMirror mirror = startMirror(startSource(chain, Behavior.HONEST));
    TestSupport.waitUntil(
        "the mirror has counted all",
        () -> mirror.get("/metrics").body().contains("cirrane_mirror_indexed_entries 1350.0"));
    Path genesisFile = directory.resolve("genesis.json");
    Json.writeFile(genesisFile, network.genesis());
    List<Object> arguments =
        List.of(
            "report",
            "--from",
            "2020-01-01",
            "--to",
            "2100-01-01",
            "--max-age=36500d",
            "--limit",
            5,
            "--node",
            mirror.getUrl(),
            "--genesis",
            genesisFile);

    ObjectNode stored = (ObjectNode) CommandResult.runCommand(arguments).getJson();
    ObjectNode recounted = (ObjectNode) CommandResult.runCommand(arguments, "--recount").getJson();

    assertEquals(
        "the counts from ledger index 1000 on, and the late ballots",
        stored.remove("unproved").asText());
    assertEquals("the late ballots", recounted.remove("unproved").asText());
    assertEquals(recounted.without("head_age_ms"), stored.<ObjectNode>without("head_age_ms"));
    assertEquals(1_350, stored.get("decision_count").asInt());
  }

  @Test
  void followsALedgerThroughItsUpgrade() throws IOException {
    TestNetwork legacyNetwork = TestNetwork.createNative(100, 100, 100, 100);
    TestChain legacy = new TestChain(legacyNetwork);
    legacy.approveProposals(legacy.createProposal(ProposalType.DISPATCH_RULE, "old", "1"));
    EngineChain chain = RandomLedger.upgradeChain(legacy);
    chain.commitFences(chain.listNodeIndexes());
    chain.vote(
        chain.openProposals(chain.createPlainProposal(60_000)), "y", chain.listNodeIndexes());

    TestMirror mirror =
        resources.add(
            new TestMirror(
                legacyNetwork.genesis(), directory, startSource(chain, Behavior.HONEST).getUrl()));
    mirror.awaitHeight(chain.getState().height());

    assertEquals(
        chain.getState().ledgerSize(),
        mirror.getJson("/v1/entries?ballots=true").get("entries").size());
  }
}
