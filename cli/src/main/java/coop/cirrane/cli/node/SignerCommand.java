package coop.cirrane.cli.node;

import coop.cirrane.node.config.SignerConfig;
import coop.cirrane.node.signer.SignerServer;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Runs a signer until a signal or a failure stops it. */
@Command(
    name = "signer",
    description = "Hold a node's signing keys and journal in a separate process.")
public final class SignerCommand implements Callable<Integer> {
  @Option(
      names = "--config",
      required = true,
      paramLabel = "FILE",
      description = "The signer.json file.")
  private Path configFile;

  @Override
  public Integer call() throws IOException {
    SignerConfig config = SignerConfig.read(configFile);
    ServiceProcess process = new ServiceProcess();
    SignerServer server = new SignerServer(config);
    return process.runUntilStopped(server.getTermination(), server::close);
  }
}
