package coop.cirrane.cli.member;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.Lists;
import coop.cirrane.client.CirraneClient;
import coop.cirrane.client.MemberSigner;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.entry.Outcome;
import coop.cirrane.core.epoch.ProposalType;
import coop.cirrane.core.json.Json;
import coop.cirrane.core.proposal.KeyChange;
import coop.cirrane.core.receipt.VerifiedReceipt;
import coop.cirrane.node.TestSupport;
import coop.cirrane.node.api.ApiCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs examples/Dispatcher.java as a process beside a cluster, and kills it. */
class DispatcherExampleTest {
  @TempDir private Path directory;

  static Process startDispatcher(ApiCluster cluster, String urls, Path journal, String... options)
      throws IOException {
    List<String> command =
        Lists.newArrayList(
            Path.of(System.getProperty("java.home"), "bin", "java").toString(),
            "--enable-native-access=ALL-UNNAMED",
            "-XX:TieredStopAtLevel=1",
            "-cp",
            System.getProperty("java.class.path"),
            Path.of(System.getProperty("cirrane.root"), "examples", "Dispatcher.java").toString(),
            cluster.getGenesisFile().toString(),
            journal.toString(),
            urls);
    command.addAll(List.of(options));
    return new ProcessBuilder(command)
        .redirectErrorStream(true)
        .redirectOutput(journal.resolveSibling("log").toFile())
        .start();
  }

  @Test
  void appliesEachPassedChangeOnceAcrossCrashes() throws Exception {
    Path journal = Files.createFile(directory.resolve("journal.jsonl"));
    List<String> expectedKeys = new ArrayList<>();
    try (ApiCluster cluster = new ApiCluster(Files.createDirectory(directory.resolve("cluster")));
        CirraneClient client = cluster.createClient(cluster.getUrl(0))) {
      String urls = cluster.getUrl(0) + "," + cluster.getUrl(1);
      MemberSigner signer = MemberSigner.load(cluster.getGenesis(), cluster.getMemberKeyFile(0));
      for (int round = 0; round < 2; round++) {
        // The second round's earlier time cancels the changes of the first.
        Instant effectiveTime =
            Instant.parse(round == 0 ? "2130-07-01T00:00:00Z" : "2130-04-01T00:00:00Z");
        long oldLength = Files.size(journal);
        Process process = startDispatcher(cluster, urls, journal);
        try {
          for (List<String> keys : List.of(List.of("a"), List.of("no"), List.of("b", "c"))) {
            List<KeyChange> changes =
                Lists.transform(keys, key -> new KeyChange(ProposalType.DISPATCH_RULE, key, "1"));
            VerifiedReceipt receipt =
                client
                    .propose(
                        signer.signProposal(changes, "", effectiveTime, Duration.ofMinutes(5)),
                        ApiCluster.TIMEOUT)
                    .join();
            assertEquals(
                keys.contains("no") ? Outcome.REJECTED : Outcome.PASSED, receipt.outcome());
            keys.stream()
                .filter(key -> !key.equals("no"))
                .forEach(key -> expectedKeys.add(receipt.entry().index() + key));
          }
          TestSupport.waitUntil(
              "the journal has grown",
              () -> journal.toFile().length() > oldLength || !process.isAlive());
          assertTrue(process.isAlive(), Files.readString(directory.resolve("log")));
          assertEquals(
              1,
              new ProcessBuilder("flock", "--nonblock", journal.toString(), "true")
                  .start()
                  .waitFor(),
              "the lock of dispatcher.mjs is held");
        } finally {
          process.destroyForcibly().waitFor();
        }
        // What a crash during an append leaves.
        Files.writeString(journal, "{\"next_index\":9", StandardOpenOption.APPEND);
      }
      assertEquals(
          0,
          startDispatcher(cluster, urls, journal, "--once").waitFor(),
          Files.readString(directory.resolve("log")));

      String ledgerId = cluster.getGenesis().ledgerId().toHex();
      Path foreignJournal =
          Files.writeString(
              directory.resolve("foreign.jsonl"),
              Files.readString(journal).replace(ledgerId, Digest.ZERO.toHex()));
      assertEquals(2, startDispatcher(cluster, urls, foreignJournal, "--once").waitFor());
    }

    assertEquals(
        expectedKeys,
        Files.readAllLines(journal).stream()
            .flatMap(line -> Json.parse(line, JsonNode.class).get("changes").valueStream())
            .map(change -> change.get("ledger_index") + change.get("key").asText())
            .toList());
    assertEquals(
        List.of("[]", "[]", "[]", "[0]", "[2]", "[2]"),
        Files.readAllLines(journal).stream()
            .flatMap(line -> Json.parse(line, JsonNode.class).findValues("cancels").stream())
            .map(JsonNode::toString)
            .toList());
  }
}
