package coop.cirrane.cli.ceremony;

import picocli.CommandLine.Command;

/** Groups the steps that create a genesis file without any private key leaving its owner. */
@Command(
    name = "ceremony",
    description = "Create keys, descriptors and the genesis file.",
    subcommands = {
      MemberKeyCommand.class,
      NodeKeysCommand.class,
      DescribeCommand.class,
      AssembleCommand.class,
      CheckCommand.class,
      OfficerKeyCommand.class
    })
public final class CeremonyCommand {}
