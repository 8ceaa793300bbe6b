package coop.cirrane.cli;

import static coop.cirrane.cli.CommandResult.runCommand;
import static org.junit.jupiter.api.Assertions.assertFalse;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Every command here fails before it contacts a node or writes a file. */
class ArgumentsTest {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "gs://archive/cirrane",
        "user@nas:/srv",
        "nas:backups",
        "user@nas:2027/backup",
        "10.0.0.5:2027",
        "nas:01",
        "nas1:20/backup",
        "nas12:01-backups",
        "10.0.0.15:22/backups",
        "C:\\backup",
        "~/backup",
        "-"
      })
  void refusesALocationThatIsNoLocalPath(String location) {
    for (String command :
        List.of(
            "backup --data-dir=data --genesis=missing.json --output=",
            "restore --from=backup --genesis=missing.json --data-dir=",
            "head --node=http://127.0.0.1:7401 --genesis=missing.json --output=",
            "submit rows --node=http://127.0.0.1:7401 --genesis=missing.json --receipt-dir=",
            "ballots list --node=http://127.0.0.1:7401 --genesis=missing.json --token-file=",
            "extract head --data-dir=data --genesis=missing.json --output=head --cache-dir=")) {
      runCommand(List.of((command + location).split(" ", -1)))
          .assertBadInput("expected a local path");
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "./s3:/weights",
        "weights-2027-04-01T12:30:00",
        "weights-12:30",
        "12:30",
        "a/b:c",
        "~weights"
      })
  void acceptsALocalPathWithAColonOrATilde(String path) {
    runCommand("weights", "analyze", path).assertBadInput("no such file");
  }

  @ParameterizedTest
  @ValueSource(strings = {"secret", "a secret", "secret,more", "1/secret", "1#secret", "secret_%"})
  void refusesAPasswordInAUrlWithoutRepeatingIt(String password) {
    for (String command : List.of("head", "audit")) {
      CommandResult result =
          runCommand(
              command,
              "--genesis=missing.json",
              "--node=http://localhost:" + password + "@127.0.0.1:7401");
      result.assertBadInput("--node");
      assertFalse(result.toString().contains("secret"), result.toString());
    }
  }
}
