package coop.cirrane.cli.ceremony;

import coop.cirrane.cli.ExitCode;
import coop.cirrane.cli.Output;
import coop.cirrane.node.config.MemberKey;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "member", description = "Step 1: create a member's private key.")
final class MemberKeyCommand implements Callable<Integer> {
  @Mixin private Output output;

  @Option(
      names = "--member-id",
      required = true,
      paramLabel = "ID",
      description = "The member's ID.")
  private String memberId;

  @Option(
      names = "--output",
      required = true,
      paramLabel = "FILE",
      description = "The key file to create.")
  private Path keyFile;

  @Override
  public Integer call() throws IOException {
    MemberKey key = MemberKey.generate(memberId);
    key.write(keyFile);
    output.printResult(
        Output.createObject()
            .put("member_id", memberId)
            .put("public_key", key.toMemberInfo().key().toHex())
            .put("key_file", keyFile.toString()));
    return ExitCode.SUCCESS;
  }
}
