package coop.cirrane.cli.member;

import coop.cirrane.cli.CommandResult;
import coop.cirrane.cli.ExitCode;
import coop.cirrane.cli.weights.WeightTable;
import coop.cirrane.core.codec.Fuzzer;
import coop.cirrane.core.json.Json;
import coop.cirrane.ledger.TestNetwork;
import coop.cirrane.node.config.MemberKey;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class InputFileFuzzTest {
  @TempDir private Path directory;

  @Test
  void readsOrRefusesAMutatedWeightTable() {
    String table =
        "Title;;\r\nnode_id;member_id;weight;region\r\na;m;10;north\r\n\"b\";m;10;north\r\nc;n;10;south\r\nd;n;10;south\r\n";
    Fuzzer.fuzzDocument(
        table.getBytes(StandardCharsets.UTF_8),
        new Random(1),
        2_000,
        input -> WeightTable.read(Files.write(directory.resolve("weights.csv"), input)));
  }

  @Test
  void signsOrRefusesAMutatedProposalFile() throws IOException {
    Path genesisFile = directory.resolve("genesis.json");
    Path keyFile = directory.resolve("member.key");
    Path outputFile = directory.resolve("signed.jsonl");
    Json.writeFile(genesisFile, TestNetwork.createNative(1, 1, 1, 1).genesis());
    MemberKey.generate("member").write(keyFile);
    Map.of(
            "proposals.csv",
            """
        type;key;value;deadline;expected_version;effective;rationale;notes
        tariff_parameter;peak;0,15;14d;0;2027-04-01T00:00+02:00;why;1
        weight_change;a;1
        weight_change;b;2
        dispatch_rule;limits;"{""max"": 5}";;
        """,
            "proposals.jsonl",
            """
        {"type":"dispatch_rule","key":"a","value":[0.12],"deadline":"14d","expected_version":0}
        {"type":"weight_change","key":"node-0000","value":1}
        """)
        .forEach(
            (name, content) ->
                Fuzzer.fuzzDocument(
                    content.getBytes(StandardCharsets.UTF_8),
                    new Random(1),
                    100,
                    input -> {
                      Files.deleteIfExists(outputFile);
                      CommandResult result =
                          CommandResult.runCommand(
                              "sign",
                              "--genesis",
                              genesisFile,
                              "--member-key",
                              keyFile,
                              "--file",
                              Files.write(directory.resolve(name), input),
                              "--output",
                              outputFile);
                      result.assertExitCode(
                          Files.exists(outputFile) ? ExitCode.SUCCESS : ExitCode.BAD_INPUT);
                    }));
  }
}
