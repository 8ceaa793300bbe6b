package coop.cirrane.cli.policy;

import picocli.CommandLine.Command;

/** Groups the commands for manual voting. */
@Command(
    name = "ballots",
    description = "List and cast the manual ballots of a member's nodes.",
    subcommands = {BallotsListCommand.class, BallotsVoteCommand.class})
public final class BallotsCommand {}
