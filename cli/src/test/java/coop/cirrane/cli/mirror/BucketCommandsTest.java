package coop.cirrane.cli.mirror;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import coop.cirrane.cli.CommandResult;
import coop.cirrane.cli.ExitCode;
import coop.cirrane.core.epoch.Genesis;
import coop.cirrane.core.epoch.RulesVersion;
import coop.cirrane.core.json.Json;
import coop.cirrane.ledger.InMemoryLedgerStore;
import coop.cirrane.ledger.TestNetwork;
import coop.cirrane.ledger.engine.EngineChain;
import coop.cirrane.node.TestSupport;
import coop.cirrane.node.config.ArchiveConfig;
import coop.cirrane.node.objectstore.S3Server;
import coop.cirrane.node.runtime.Resources;
import coop.cirrane.node.storage.LedgerStorage;
import coop.cirrane.node.storage.RandomLedger;
import coop.cirrane.node.storage.segment.SegmentFile;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A mirror and the storage commands with a real S3 server. */
class BucketCommandsTest {
  private final Resources resources = new Resources();
  private final EngineChain chain =
      new EngineChain(
          TestNetwork.createNative(100, 100, 100, 100).withRulesVersion(RulesVersion.FOURTH),
          new InMemoryLedgerStore());
  private final Genesis genesis = chain.network().genesis();
  @TempDir private Path directory;
  private S3Server server;
  private Path data;
  private String oldProposalId;

  @BeforeEach
  void createLedger() throws Exception {
    server = resources.add(new S3Server(directory));
    Json.writeFile(directory.resolve("genesis.json"), genesis);
    // A segment moves only if the wall clock has passed its time too.
    chain.advanceTime(-chain.getTimeMs() + 1_000_000_000_000L);
    chain.commitFences(chain.listNodeIndexes());
    addDecisions(20);
    oldProposalId =
        chain.listOutcomes().get(2).decisions().getFirst().decision().proposalId().toHex();
    data = directory.resolve("data");
    RandomLedger.wrapChain(chain).openFilledStorage(data).close();
  }

  private void addDecisions(int count) {
    for (int index = 0; index < count; index++) {
      chain.advanceTime(600_000);
      chain.vote(
          chain.openProposals(chain.createPlainProposal(60_000)), "y", chain.listNodeIndexes());
    }
  }

  @AfterEach
  void closeResources() {
    resources.close();
  }

  private CommandResult runCommand(Object... arguments) {
    CommandResult result =
        CommandResult.runCommand(
            List.of(arguments), "--genesis", directory.resolve("genesis.json"));
    assertFalse(
        result.toString().contains(S3Server.ACCESS_KEY_ID)
            || result.toString().contains(S3Server.SECRET_ACCESS_KEY));
    return result;
  }

  private TestMirror startMirror(Path dataDirectory) throws IOException {
    return startMirror(dataDirectory, true);
  }

  private TestMirror startMirror(Path dataDirectory, boolean hasArchive) throws IOException {
    URI source = resources.add(new StubSource(chain.store(), StubSource.Behavior.HONEST)).getUrl();
    return resources.add(
        new TestMirror(
            genesis,
            dataDirectory,
            hasArchive ? new ArchiveConfig(server.getUrl("tier"), 0, null) : null,
            List.of(source)));
  }

  @Test
  void backsUpToABucketAndRestoresFromIt() throws IOException {
    String url = server.getUrl("backup");
    assertEquals(
        41,
        runCommand("backup", "--data-dir", data, "--output", url)
            .getJson()
            .get("copied_block_count")
            .asInt());
    addDecisions(2);
    RandomLedger.wrapChain(chain).openFilledStorage(data).close();
    assertEquals(
        4,
        runCommand("backup", "--data-dir", data, "--output", url)
            .getJson()
            .get("copied_block_count")
            .asInt());

    assertEquals(45, runCommand("audit", "--data-dir", url).getJson().get("block_count").asInt());
    assertEquals(
        45,
        runCommand("restore", "--from", url, "--data-dir", directory.resolve("restored"))
            .getJson()
            .get("block_count")
            .asInt());
    runCommand(
            "extract",
            "receipt",
            oldProposalId,
            "--data-dir",
            url,
            "--output",
            directory.resolve("receipt.json"))
        .assertExitCode(ExitCode.SUCCESS);

    Path object =
        server.getObjectDirectory("backup").resolve("0000000000000001-0000000000000045.seg");
    byte[] bytes = Files.readAllBytes(object);
    bytes[bytes.length / 2] ^= 1;
    Files.write(object, bytes);
    assertTrue(
        runCommand("audit", "--data-dir", url)
            .assertExitCode(ExitCode.NEGATIVE_RESULT)
            .get("error")
            .asText()
            .contains("s3://ledger/backup/"));
    Files.writeString(
        server.getCredentialsFile(),
        "AWS_ACCESS_KEY_ID=" + S3Server.ACCESS_KEY_ID + "\nAWS_SECRET_ACCESS_KEY=other\n");
    assertTrue(
        runCommand("audit", "--data-dir", url)
            .assertExitCode(ExitCode.UNAVAILABLE)
            .get("error")
            .asText()
            .contains("HTTP status 403"));
  }

  @ParameterizedTest(name = "isArchived={0}")
  @ValueSource(booleans = {false, true})
  void fetchesADamagedSegmentAgainAfterItsIndexIsDeleted(boolean isArchived) throws IOException {
    String name = SegmentFile.formatName(1);
    Path file =
        (isArchived ? server.getObjectDirectory("tier") : data.resolve("segments")).resolve(name);
    if (isArchived) {
      try (var _ = startMirror(data)) {
        TestSupport.waitUntil(
            "the segment has moved", () -> !Files.exists(data.resolve("segments").resolve(name)));
      }
    }
    byte[] bytes = Files.readAllBytes(file);
    Arrays.fill(bytes, 0, bytes.length / 2, (byte) 0);
    Files.write(file, bytes);
    String target = "/v1/proposals/" + oldProposalId + "/receipt";
    try (TestMirror mirror = startMirror(data, isArchived)) {
      assertEquals(503, mirror.get(target).statusCode());
      assertTrue(
          mirror.getJson("/v1/status").get("explanation").asText().contains("blocks are damaged"));
    }

    LedgerStorage.deleteDirectory(data.resolve("index"));
    TestMirror mirror = startMirror(data, isArchived);

    mirror.awaitHeight(41);
    assertEquals(200, mirror.get(target).statusCode());
    assertEquals(
        41,
        runCommand("audit", "--node", mirror.getUrl(), "--max-age=36500d")
            .getJson()
            .get("block_count")
            .asInt());
  }

  @Test
  void servesOldReceiptsFromTheBucketAndRestoresWithoutCopyingThem() throws Exception {
    TestMirror mirror = startMirror(data);
    TestSupport.waitUntil(
        "segments have moved",
        () -> mirror.getJson("/v1/status").at("/archive/segment_count").asInt() >= 2);
    assertFalse(Files.exists(data.resolve("segments").resolve(SegmentFile.formatName(1))));
    mirror.close();

    server.sendSignal("STOP");
    TestMirror restarted = startMirror(data);
    HttpResponse<String> response = restarted.get("/v1/proposals/" + oldProposalId + "/receipt");
    assertTrue(
        response.statusCode() == 503 && response.body().contains("archive tier"), response.body());
    assertTrue(
        runCommand("status", "--node", restarted.getUrl())
            .assertExitCode(ExitCode.NEGATIVE_RESULT)
            .get("explanation")
            .asText()
            .contains("archive tier fails"));
    addDecisions(1);
    restarted.awaitHeight(43);
    server.sendSignal("CONT");
    assertEquals(
        "passed",
        runCommand("receipt", oldProposalId, "--node", restarted.getUrl())
            .getJson()
            .get("outcome")
            .asText());
    restarted.close();

    assertEquals(
        43,
        runCommand("backup", "--data-dir", data, "--output", directory.resolve("backup"))
            .getJson()
            .get("block_count")
            .asInt());
    runCommand("backup", "--data-dir", data, "--output", server.getUrl("tier"))
        .assertBadInput("archive tier");
    for (List<?> command :
        List.of(
            List.of("audit", "--data-dir", data),
            List.of(
                "export", "--data-dir", data, "--format=csv", "--output", directory.resolve("csv")),
            List.of("extract", "head", "--data-dir", data, "--output", directory.resolve("head")),
            List.of("restore", "--from", data, "--data-dir", directory.resolve("copy")))) {
      runCommand(command.toArray()).assertBadInput("--trust-archive-url");
      runCommand(Stream.concat(command.stream(), Stream.of("--trust-archive-url")).toArray())
          .assertExitCode(ExitCode.SUCCESS);
    }
    Path restored = directory.resolve("restored");
    runCommand(
            "restore", "--from", server.getUrl("tier"), "--data-dir", restored, "--keep-archived")
        .assertExitCode(ExitCode.SUCCESS);
    TestMirror second = startMirror(restored);
    second.awaitHeight(43);
    assertEquals(200, second.get("/v1/proposals/" + oldProposalId + "/receipt").statusCode());
  }
}
