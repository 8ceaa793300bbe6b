package coop.cirrane.node.policy;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import coop.cirrane.core.ballot.Choice;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.codec.Fuzzer;
import coop.cirrane.core.json.Json;
import coop.cirrane.node.policy.rules.Action;
import coop.cirrane.node.policy.rules.PolicyFile;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PolicyFuzzTest {
  private static final String POLICY =
      """
      version: 1
      rules:
        - name: price cap
          when: proposal_type == "tariff_parameter" && value.price > 500
          vote: no
        - {when: 'key in offenders', vote: webhook}
      default: manual
      webhook: {url: "https://member.invalid/ballots", timeout_ms: 500, token_file: webhook.token}
      """;

  @TempDir private Path directory;

  @Test
  void parsesOrRefusesAMutatedPolicy() {
    Fuzzer.fuzzDocument(
        POLICY.getBytes(StandardCharsets.UTF_8),
        new Random(1),
        500,
        input -> PolicyFile.load(Files.write(directory.resolve("policy.yaml"), input)));
  }

  @Test
  void refusesEveryChangeOfTheManualVotes() throws IOException {
    ManualVoteFile votes = new ManualVoteFile(directory);

    Path file = directory.resolve(ManualVoteFile.FILE_NAME);
    byte[] original = PolicyEngineTest.encodeVoteFile(Digest.ZERO, Choice.YES, 1);
    Fuzzer.fuzzBinary(
        original,
        new Random(1),
        500,
        input -> {
          if (!Arrays.equals(input, original)) {
            Files.write(file, input);
            assertThrows(IOException.class, votes::read);
          }
        });
  }

  @Test
  void refusesAWebhookResponseWithTwoVotesOnOneProposal() {
    String body =
        "{\"votes\": {\"ID\": \"no\", \"ID\": \"yes\"}}".replace("ID", Digest.ZERO.toHex());
    assertThrows(IOException.class, () -> WebhookClient.parseVotes(200, body.getBytes(UTF_8)));
  }

  @Test
  void acceptsAWebhookResponseThatRepeatsAVote() throws IOException {
    String body =
        "{\"votes\": {\"ID\": \"no\", \"ID\": \"no\"}}".replace("ID", Digest.ZERO.toHex());
    assertEquals(
        Map.of(Digest.ZERO, Action.NO),
        WebhookClient.parseVotes(200, body.getBytes(UTF_8)).answers());
  }

  @Test
  void parsesOrRefusesAMutatedWebhookResponse() {
    Fuzzer.fuzzDocument(
        Json.toBytes(Map.of("votes", Map.of(Digest.ZERO.toHex(), "no"))),
        new Random(1),
        1_000,
        input -> {
          try {
            assertTrue(
                WebhookClient.parseVotes(200, input).answers().values().stream()
                    .allMatch(Action.NO::equals));
          } catch (IOException expected) {
            // The dispatcher treats invalid JSON as a failed request.
          }
        });
  }

  @Test
  void parsesOrRefusesAMutatedCursor() {
    Fuzzer.fuzzBinary(
        "123456789012345678.123456789".getBytes(UTF_8),
        new Random(1),
        500,
        input -> {
          try {
            BallotCursor cursor = BallotCursor.parse(new String(input, UTF_8));
            assertEquals(cursor, BallotCursor.parse(cursor.toString()));
          } catch (IllegalArgumentException e) {
            assertTrue(String.valueOf(e.getMessage()).startsWith("after must be"), e.toString());
          }
        });
  }
}
