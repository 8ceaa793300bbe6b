package coop.cirrane.testbed.votes;

import static coop.cirrane.cli.CommandResult.runCommand;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.fasterxml.jackson.databind.JsonNode;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.codec.Fuzzer;
import coop.cirrane.core.json.Json;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DevnetPolicyTest {
  @TempDir Path directory;

  @Test
  void rulesCastTheBallotsThatThePatternsPredict() throws IOException {
    var voter = VotePattern.Voter.create("node", "member");
    DevnetPolicy.write(directory, voter, URI.create("http://127.0.0.2:7000/"), directory);
    var random = new SplittableRandom(1);
    StringBuilder samples = new StringBuilder();
    for (int index = 0; index < 2_000; index++) {
      VotePattern pattern = VotePattern.values()[index % VotePattern.values().length];
      Digest id = new Digest(random.nextLong(), 0, 0, 0);
      String ruleVote = pattern.isYes(id.word0(), voter) ? "yes" : "no";
      samples.append(
          "{\"type\": \"bylaw\", \"key\": \"%s1\", \"value\": 1, \"proposal_id\": \"%s\", \"expected\": \"%s\"}\n"
              .formatted(
                  pattern.getKeyPrefix(),
                  id.toHex(),
                  pattern == VotePattern.DELAYED ? "webhook" : ruleVote));
    }
    Path sampleFile = Files.writeString(directory.resolve("samples.jsonl"), samples);
    JsonNode result =
        runCommand(
                "policy",
                "test",
                directory.resolve(DevnetPolicy.FILE_NAME),
                "--proposals",
                sampleFile)
            .getJson();
    assertEquals(2_000, result.path("samples").size());
    assertEquals(0, result.path("failed_count").asInt(-1));
  }

  @Test
  void parsesOrRefusesAMutatedWebhookRequest() {
    Map<String, Object> item =
        Map.of("proposal_id", Digest.ZERO.toHex(), "type", "bylaw", "value", "[1]");
    Fuzzer.fuzzDocument(
        Json.toBytes(Map.of("node_id", "a", "wait_ms", 5, "proposals", List.of(item))),
        new Random(1),
        1_000,
        input -> {
          try {
            assertTrue(
                WebhookRequest.parse(new ByteArrayInputStream(input)).items().size()
                    <= input.length);
          } catch (IOException expected) {
            // The server answers invalid JSON with status 400.
          }
        });
  }
}
