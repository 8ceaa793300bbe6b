package coop.cirrane.cli.member;

import static org.junit.jupiter.api.Assertions.assertEquals;

import com.fasterxml.jackson.databind.JsonNode;
import coop.cirrane.cli.Main;
import coop.cirrane.core.json.Json;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.Arrays;
import java.util.stream.Stream;

/** The result of a command that ran with --json. */
record CommandResult(int exitCode, JsonNode json, String stderr) {
  static CommandResult runCommand(Object... arguments) {
    StringWriter stdout = new StringWriter();
    StringWriter stderr = new StringWriter();
    int exitCode =
        Main.execute(
            new PrintWriter(stdout),
            new PrintWriter(stderr),
            Stream.concat(Arrays.stream(arguments).map(Object::toString), Stream.of("--json"))
                .toArray(String[]::new));
    return new CommandResult(
        exitCode, Json.parse(stdout.toString(), JsonNode.class), stderr.toString());
  }

  JsonNode assertExitCode(int expected) {
    assertEquals(expected, exitCode, json + stderr);
    return json;
  }
}
