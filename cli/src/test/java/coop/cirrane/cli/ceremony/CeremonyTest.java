package coop.cirrane.cli.ceremony;

import static coop.cirrane.cli.ceremony.CeremonyFixture.runCommand;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.fasterxml.jackson.databind.JsonNode;
import coop.cirrane.core.json.Json;
import coop.cirrane.crypto.Ed25519PublicKey;
import coop.cirrane.node.config.NodeConfig;
import coop.cirrane.node.config.SigningKeys;
import coop.cirrane.node.config.TlsKey;
import coop.cirrane.node.runtime.Resources;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CeremonyTest {
  @TempDir Path directory;
  private final List<Path> descriptors = new ArrayList<>();
  private CeremonyFixture fixture;

  @BeforeEach
  void createMembers() throws IOException {
    try (Resources resources = new Resources()) {
      fixture = new CeremonyFixture(directory, resources);
      for (int index = 0; index < 4; index++) {
        descriptors.add(fixture.createMember(index, 20 + index));
      }
    }
  }

  private static void replaceText(Path file, String original, String replacement)
      throws IOException {
    String text = Files.readString(file);
    assertTrue(text.contains(original));
    Files.writeString(file, text.replace(original, replacement));
  }

  private static void assertError(String expectedMessage, JsonNode result) {
    assertTrue(result.toString().contains(expectedMessage), result.toString());
  }

  @Test
  void outputFileNeverReplacesAKey() throws IOException {
    runCommand(0, "ceremony", "assemble", "--output", fixture.genesisFile, descriptors);
    Path nodeDirectory = fixture.getNodeDirectory(0);
    for (Path keyFile :
        List.of(
            fixture.getMemberKeyFile(0),
            nodeDirectory.resolve("signing.key"),
            nodeDirectory.resolve("tls.key"))) {
      String expectedText = Files.readString(keyFile);
      assertError(
          "holds a private key",
          runCommand(2, "ceremony", "assemble", "--output", keyFile, descriptors));
      assertEquals(expectedText, Files.readString(keyFile));
    }
  }

  @Test
  void everyoneComputesTheSameLedgerIdAndNoSecretIsPublished() throws IOException {
    JsonNode assembled =
        runCommand(
            0,
            "ceremony",
            "assemble",
            "--output",
            fixture.genesisFile,
            "--type",
            "audit=90",
            descriptors);
    JsonNode reordered =
        runCommand(
            0,
            "ceremony",
            "assemble",
            "--output",
            directory.resolve("other.json"),
            "--type",
            "audit=90",
            descriptors.reversed());
    assertEquals(assembled, reordered);
    assertEquals(86, assembled.get("total_weight").asInt());
    String ledgerId = assembled.get("ledger_id").asText();
    JsonNode checked =
        runCommand(
            0, "ceremony", "check", "--ledger-id", ledgerId, fixture.genesisFile, descriptors);
    assertEquals(4, checked.get("checked_member_count").asInt());
    runCommand(1, "ceremony", "check", "--ledger-id", "00", fixture.genesisFile);

    String published =
        Files.readString(descriptors.getFirst()) + Files.readString(fixture.genesisFile);
    for (Path keyFile :
        List.of(fixture.getMemberKeyFile(0), fixture.getNodeDirectory(0).resolve("signing.key"))) {
      assertFalse(
          published.contains(Json.readFile(keyFile, JsonNode.class).get("ed25519_seed").asText()));
    }
  }

  @Test
  void assembleRefusesAThresholdThatTheGenesisWouldRaise() {
    assertError(
        "charter_change must be at least 80",
        runCommand(
            2,
            "ceremony",
            "assemble",
            "--output",
            fixture.genesisFile,
            "--type",
            "charter_change=70",
            descriptors));
    assertFalse(Files.exists(fixture.genesisFile));
  }

  @Test
  void checkFindsChangeByTheAssembler() throws IOException {
    runCommand(0, "ceremony", "assemble", "--output", fixture.genesisFile, descriptors);
    replaceText(fixture.genesisFile, "\"weight\" : 21", "\"weight\" : 19");
    assertError(
        "node n1 differs",
        runCommand(1, "ceremony", "check", fixture.genesisFile, descriptors.get(1)));
  }

  @Test
  void checkShowsTheRulesVersionAndTheQuotas() throws IOException {
    runCommand(0, "ceremony", "assemble", "--output", fixture.genesisFile, descriptors);
    replaceText(fixture.genesisFile, "\"rules_version\" : 5", "\"rules_version\" : 2");
    replaceText(fixture.genesisFile, "4294967296", "1048576");
    JsonNode checked = runCommand(0, "ceremony", "check", fixture.genesisFile);
    assertEquals(2, checked.path("rules_version").asInt());
    assertEquals(1_048_576, checked.path("budget_bytes").asInt());

    replaceText(fixture.genesisFile, "\"rules_version\" : 2", "\"rules_version\" : 6");
    assertError(
        "rules_version must be at most 5", runCommand(1, "ceremony", "check", fixture.genesisFile));
  }

  @Test
  void assembleRefusesAlteredRepeatedOrTooFewDescriptors() throws IOException {
    assertError(
        "duplicate member_id m0",
        runCommand(
            2,
            "ceremony",
            "assemble",
            "--output",
            fixture.genesisFile,
            descriptors,
            descriptors.getFirst()));
    assertError(
        "node count must be",
        runCommand(
            2, "ceremony", "assemble", "--output", fixture.genesisFile, descriptors.subList(0, 3)));
    assertError(
        "two-thirds",
        runCommand(
            2,
            "ceremony",
            "assemble",
            "--output",
            fixture.genesisFile,
            "--type",
            "audit=66",
            descriptors));
    replaceText(descriptors.get(1), "\"weight\" : 21", "\"weight\" : 25");
    assertError(
        "signature of member m1 is invalid",
        runCommand(2, "ceremony", "assemble", "--output", fixture.genesisFile, descriptors));
    assertFalse(Files.exists(fixture.genesisFile));
  }

  @Test
  void refusesAMemberWithAThirdOfTheWeightUnlessItIsAccepted() throws IOException {
    Path secondNode = directory.resolve("n0-b");
    runCommand(
        0,
        "ceremony",
        "node",
        "--dir",
        secondNode,
        "--node-id",
        "n0-b",
        "--member-id",
        "m0",
        "--weight",
        13,
        "--address",
        "127.0.0.1:1");
    descriptors.set(0, directory.resolve("m0-both.json"));
    runCommand(
        0,
        "ceremony",
        "describe",
        "--name",
        "grid",
        "--member-key",
        fixture.getMemberKeyFile(0),
        "--output",
        descriptors.getFirst(),
        fixture.getNodeDirectory(0),
        secondNode);
    String expectedMessage = "member m0 holds 33 of the total weight 99";

    assertError(
        expectedMessage,
        runCommand(2, "ceremony", "assemble", "--output", fixture.genesisFile, descriptors));
    runCommand(
        2,
        "ceremony",
        "assemble",
        "--output",
        fixture.genesisFile,
        "--accept-dominant-member",
        "m1",
        descriptors);
    assertFalse(Files.exists(fixture.genesisFile));

    runCommand(
        0,
        "ceremony",
        "assemble",
        "--output",
        fixture.genesisFile,
        "--accept-dominant-member",
        "m0",
        descriptors);
    assertError(expectedMessage, runCommand(1, "ceremony", "check", fixture.genesisFile));
    runCommand(0, "ceremony", "check", fixture.genesisFile, "--accept-dominant-member", "m0");
  }

  @Test
  void noCommandReplacesKeyFile() throws IOException {
    Path keyFile = fixture.getMemberKeyFile(0);
    String key = Files.readString(keyFile);
    runCommand(2, "ceremony", "member", "--member-id", "m0", "--output", keyFile);
    runCommand(
        2, "ceremony", "describe", "--name", "grid", "--member-key", keyFile, "--output", keyFile);
    runCommand(2, "ceremony", "assemble", "--output", keyFile, descriptors);
    assertError(
        "file exists",
        runCommand(
            2,
            "membership",
            "rotate-keys",
            "n0",
            "--old-keys",
            "stolen",
            "--output-dir",
            fixture.getNodeDirectory(0)));
    assertEquals(key, Files.readString(keyFile));
  }

  @Test
  void aRotationNeedsAStatementOnTheOldKeysAndBindsItToTheNewOne() throws IOException {
    Path root = fixture.getNodeDirectory(0);
    assertError(
        "--old-keys is required",
        runCommand(2, "membership", "rotate-keys", "n0", "--output-dir", root.resolve("trusted")));
    Ed25519PublicKey oldKey = readSigningKey(root);
    for (String statement : List.of("trusted", "stolen")) {
      Path next = root.resolve(statement);
      runCommand(
          0, "membership", "rotate-keys", "n0", "--old-keys", statement, "--output-dir", next);
      TlsKey tlsKey = TlsKey.read(next.resolve(NodeConfig.TLS_KEY_FILE_NAME));
      assertEquals(statement.equals("trusted"), tlsKey.trustsKeysBefore(readSigningKey(next)));
      assertFalse(tlsKey.trustsKeysBefore(oldKey));
    }
  }

  private static Ed25519PublicKey readSigningKey(Path keyDirectory) throws IOException {
    return SigningKeys.read(keyDirectory.resolve(NodeConfig.SIGNING_KEY_FILE_NAME))
        .toEd25519Key()
        .getPublicKey();
  }
}
