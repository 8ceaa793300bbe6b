package coop.cirrane.cli.proof;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.fasterxml.jackson.databind.JsonNode;
import coop.cirrane.cli.CommandResult;
import coop.cirrane.consensus.protocol.EpochCertificate;
import coop.cirrane.core.block.BlockHeader;
import coop.cirrane.core.block.Head;
import coop.cirrane.core.epoch.Attestation;
import coop.cirrane.core.epoch.Epoch;
import coop.cirrane.core.epoch.ProposalType;
import coop.cirrane.core.json.Json;
import coop.cirrane.core.vote.Certificate;
import coop.cirrane.core.vote.Statement;
import coop.cirrane.core.vote.Views;
import coop.cirrane.core.vote.VoteKind;
import coop.cirrane.ledger.BlockBuilder;
import coop.cirrane.ledger.InMemoryLedgerStore;
import coop.cirrane.ledger.TestChain;
import coop.cirrane.ledger.TestNetwork;
import coop.cirrane.ledger.VoteArchive;
import coop.cirrane.node.runtime.ForkReport;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BlameCommandTest {
  private final TestNetwork network = TestNetwork.createNative(10, 10, 10, 10, 10, 10);
  private final Epoch epoch = Epoch.createFirst(network.genesis());

  private final VoteArchive archive = new VoteArchive(new InMemoryLedgerStore());

  @TempDir private Path directory;

  /** Finalizes a different block at height 1 for each {@code key}. */
  private Head createHead(String key, long view, int... signerIndexes) {
    TestChain chain = new TestChain(network);
    BlockBuilder builder = chain.ledger().startBlock(chain.getState(), view, 0, chain.getTimeMs());
    assertTrue(builder.addProposal(chain.createProposal(ProposalType.DISPATCH_RULE, key, "1")));
    BlockHeader header = builder.build().block().header();
    Attestation.Aggregate signature =
        network.attestAggregate(
            epoch,
            new Statement(VoteKind.FINALIZE, view, header.computeHash()).toSignedBytes(epoch.id()),
            signerIndexes);
    return new Head(header, signature.signers(), signature.signature());
  }

  private Path writeFile(String name, Object value) throws IOException {
    Json.writeFile(directory.resolve(name), value);
    return directory.resolve(name);
  }

  private CommandResult blame(Head first, Head second, Object... options) throws IOException {
    return CommandResult.runCommand(
        Stream.concat(
                Stream.of(
                    "evidence",
                    "blame",
                    writeFile("first.json", first),
                    writeFile("second.json", second),
                    "--genesis",
                    writeFile("genesis.json", network.genesis()),
                    "--output",
                    directory.resolve("evidence.json")),
                Stream.of(options))
            .toArray());
  }

  @Test
  void namesExactlyTheNodesThatSignedBoth() throws IOException {
    Head first = createHead("a", 0, 0, 1, 2, 3, 4);
    Head second = createHead("b", 0, 1, 2, 3, 4, 5);
    List<String> expected = IntStream.rangeClosed(1, 4).mapToObj(TestNetwork::getNodeId).toList();
    assertEquals(expected, blame(first, second).assertExitCode(0).findValuesAsText("node_id"));
    Path genesisFile = directory.resolve("genesis.json");
    CommandResult.runCommand(
            "evidence", "verify", directory.resolve("evidence.json"), "--genesis", genesisFile)
        .assertExitCode(0);
    Path forkFile =
        writeFile(
            "fork.json",
            ForkReport.create(
                new EpochCertificate(epoch, first.toCertificate()),
                new EpochCertificate(epoch, second.toCertificate()),
                archive));
    assertEquals(
        expected,
        CommandResult.runCommand("evidence", "blame", forkFile, "--genesis", genesisFile)
            .assertExitCode(0)
            .findValuesAsText("node_id"));
  }

  @Test
  void namesNobodyWithoutProof() throws IOException {
    Head first = createHead("a", 0, 0, 1, 2, 3, 4);
    JsonNode otherView =
        blame(first, createHead("b", Views.WINDOW_LENGTH, 1, 2, 3, 4, 5)).assertExitCode(1);
    assertTrue(otherView.get("explanation").asText().startsWith("The finalizations conflict"));
    assertTrue(otherView.get("offenders").isEmpty());
    assertTrue(blame(first, first).assertExitCode(1).get("offenders").isEmpty());
    assertTrue(
        blame(first, createHead("b", 0, 1, 2, 3, 4))
            .assertExitCode(1)
            .get("error")
            .asText()
            .contains("not authentic"));
    assertFalse(Files.exists(directory.resolve("evidence.json")));
  }

  private Certificate createNullification(long view, int... signerIndexes) {
    Statement statement = Statement.createNullify(view);
    Attestation.Aggregate signature =
        network.attestAggregate(epoch, statement.toSignedBytes(epoch.id()), signerIndexes);
    return new Certificate(statement, signature.signers(), signature.signature());
  }

  private CommandResult blame(Head first, Head second, Certificate nullification)
      throws IOException {
    return blame(
        first,
        second,
        "--nullification",
        writeFile(
            "nullification.json",
            ForkReport.Nullification.create(new EpochCertificate(epoch, nullification))));
  }

  @Test
  void aNullificationNamesTheSignersOfAForkOfDifferentViews() throws IOException {
    Head first = createHead("a", 32, 0, 1, 2, 3, 4);
    Head second = createHead("b", 64, 1, 2, 3, 4, 5);
    Certificate nullification = createNullification(32, 0, 2, 3, 4, 5);
    List<String> expected = IntStream.of(0, 2, 3, 4).mapToObj(TestNetwork::getNodeId).toList();
    assertTrue(
        blame(first, second)
            .assertExitCode(1)
            .get("explanation")
            .asText()
            .contains("/v1/epochs/0/nullifications/32"));
    assertTrue(
        blame(first, second, createNullification(33, 0, 2, 3, 4, 5))
            .assertExitCode(1)
            .get("offenders")
            .isEmpty());
    assertTrue(
        blame(first, second, createNullification(32, 2, 3))
            .assertExitCode(1)
            .get("error")
            .asText()
            .contains("not authentic"));
    assertEquals(
        expected,
        blame(first, second, nullification).assertExitCode(0).findValuesAsText("node_id"));

    archive.addNullification(0, nullification);
    Path forkFile =
        writeFile(
            "fork.json",
            ForkReport.create(
                new EpochCertificate(epoch, second.toCertificate()),
                new EpochCertificate(epoch, first.toCertificate()),
                archive));
    assertEquals(
        expected,
        CommandResult.runCommand(
                "evidence", "blame", forkFile, "--genesis", directory.resolve("genesis.json"))
            .assertExitCode(0)
            .findValuesAsText("node_id"));
  }
}
