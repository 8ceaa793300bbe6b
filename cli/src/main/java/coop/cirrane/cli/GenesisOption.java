package coop.cirrane.cli;

import coop.cirrane.core.epoch.Genesis;
import coop.cirrane.core.json.Json;
import java.io.IOException;
import java.nio.file.Path;
import picocli.CommandLine.Option;

/** A mixin with the required {@code --genesis} option. */
public final class GenesisOption {
  @Option(
      names = "--genesis",
      required = true,
      paramLabel = "FILE",
      description = "The genesis file of the ledger, which every proof is verified against.")
  private Path file;

  public Genesis readGenesis() throws IOException {
    return Json.readFile(file, Genesis.class);
  }
}
