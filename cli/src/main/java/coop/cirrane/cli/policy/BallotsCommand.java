package coop.cirrane.cli.policy;

import picocli.CommandLine.Command;

/** Groups the commands for manual voting. */
@Command(
    name = "ballots",
    description = "List and cast the ballots that await a member's operator or board.",
    subcommands = {
      BallotsListCommand.class,
      BallotsVoteCommand.class,
      BallotsReleaseCommand.class,
      BallotsSignCommand.class,
      BallotsSubmitCommand.class,
      BallotsExportCommand.class,
      BallotsVerifyCommand.class
    })
public final class BallotsCommand {}
