package coop.cirrane.cli.ceremony;

import coop.cirrane.cli.ExitCode;
import coop.cirrane.cli.Output;
import coop.cirrane.node.config.OfficerKey;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "officer",
    description = "Create the private key of an officer of a member's board.")
final class OfficerKeyCommand implements Callable<Integer> {
  @Mixin private Output output;

  @Option(
      names = "--officer-id",
      required = true,
      paramLabel = "ID",
      description = "The officer's ID in the member's policy.")
  private String officerId;

  @Option(
      names = "--output",
      required = true,
      paramLabel = "FILE",
      description = "The key file to create.")
  private Path keyFile;

  @Override
  public Integer call() throws IOException {
    OfficerKey key = OfficerKey.generate(officerId);
    key.write(keyFile);
    output.printResult(
        Output.createObject()
            .put("officer_id", officerId)
            .put("public_key", key.getPublicKey().toHex())
            .put("key_file", keyFile.toString()));
    return ExitCode.SUCCESS;
  }
}
