package coop.cirrane.cli.policy;

import picocli.CommandLine.Command;

/** Groups the commands for policy files. */
@Command(
    name = "policy",
    description = "Work with ballot policy files.",
    subcommands = {PolicyTestCommand.class, PolicyDiffCommand.class})
public final class PolicyCommand {}
