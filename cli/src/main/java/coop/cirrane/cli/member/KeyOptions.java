package coop.cirrane.cli.member;

import picocli.CommandLine.Option;

/** A mixin that names one key. */
final class KeyOptions {
  @Option(
      names = "--type",
      required = true,
      paramLabel = "TYPE",
      description = "The proposal type that the key belongs to.")
  String type;

  @Option(
      names = "--key",
      required = true,
      paramLabel = "KEY",
      description = "The name of the tariff, rule or node.")
  String key;
}
