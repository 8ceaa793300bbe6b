package coop.cirrane.cli.ceremony;

import static org.junit.jupiter.api.Assertions.assertEquals;

import com.fasterxml.jackson.databind.JsonNode;
import coop.cirrane.cli.Main;
import coop.cirrane.core.json.Json;
import coop.cirrane.node.TestSupport;
import coop.cirrane.node.runtime.Resources;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;

/**
 * Runs the ceremony's commands for members m0, m1 and so on, each with one node n0, n1 and so on.
 */
final class CeremonyFixture {
  final Path directory;
  final Path genesisFile;
  private final Resources resources;

  CeremonyFixture(Path directory, Resources resources) {
    this.directory = directory;
    this.resources = resources;
    genesisFile = directory.resolve("genesis.json");
  }

  /** Runs a command with --json. An argument that is a list stands for its elements. */
  static JsonNode runCommand(int expectedExitCode, Object... arguments) {
    StringWriter stdout = new StringWriter();
    StringWriter stderr = new StringWriter();
    String[] words =
        Stream.concat(Arrays.stream(arguments), Stream.of("--json"))
            .flatMap(
                argument -> argument instanceof List<?> list ? list.stream() : Stream.of(argument))
            .map(Object::toString)
            .toArray(String[]::new);
    int exitCode = Main.execute(new PrintWriter(stdout), new PrintWriter(stderr), words);
    assertEquals(expectedExitCode, exitCode, stderr + " " + stdout);
    return Json.parse(stdout.toString(), JsonNode.class);
  }

  Path getMemberKeyFile(int index) {
    return directory.resolve("m" + index + ".key");
  }

  Path getNodeDirectory(int index) {
    return directory.resolve("n" + index);
  }

  /** Creates a member with its node, and returns the member's descriptor. */
  Path createMember(int index, int weight, Object... nodeOptions) throws IOException {
    runCommand(
        0, "ceremony", "member", "--member-id", "m" + index, "--output", getMemberKeyFile(index));
    runCommand(
        0,
        "ceremony",
        "node",
        "--dir",
        getNodeDirectory(index),
        "--node-id",
        "n" + index,
        "--member-id",
        "m" + index,
        "--weight",
        weight,
        "--address",
        TestSupport.reserveAddress(resources),
        "--api",
        TestSupport.reserveAddress(resources),
        "--genesis",
        genesisFile,
        List.of(nodeOptions));
    Path descriptor = directory.resolve("m" + index + ".json");
    runCommand(
        0,
        "ceremony",
        "describe",
        "--name",
        "grid",
        "--member-key",
        getMemberKeyFile(index),
        "--output",
        descriptor,
        getNodeDirectory(index));
    return descriptor;
  }
}
