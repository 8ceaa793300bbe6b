package coop.cirrane.cli.mirror;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Throwables;
import coop.cirrane.cli.CommandException;
import coop.cirrane.cli.ExitCode;
import coop.cirrane.cli.GenesisOption;
import coop.cirrane.cli.node.ServiceProcess;
import coop.cirrane.core.receipt.VerificationException;
import coop.cirrane.node.audit.SegmentSource;
import coop.cirrane.node.config.Addresses;
import coop.cirrane.node.config.ApiConfig;
import coop.cirrane.node.config.ArchiveConfig;
import coop.cirrane.node.mirror.ForkException;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Runs one mirror until a signal or a failure stops it. */
@Command(
    name = "mirror",
    description =
        "Follow and verify the ledger without keys, and serve the read API and the explorer. Exits with 1 at a fork or an invalid block.")
public final class MirrorCommand implements Callable<Integer> {
  @Option(
      names = "--node",
      required = true,
      split = ",",
      paramLabel = "URL",
      description =
          "The API URLs of nodes or mirrors. It follows one, and compares the heads of all.")
  private List<URI> sourceUrls;

  @Mixin private GenesisOption genesisOption;

  @Option(
      names = "--data-dir",
      required = true,
      paramLabel = "DIR",
      description = "The mirror's own directory, which it creates.")
  private Path dataDirectory;

  @Option(
      names = "--listen",
      required = true,
      paramLabel = "HOST:PORT",
      description = "The address of the mirror's API.")
  private String listenAddress;

  @Option(
      names = "--allowed-host",
      split = ",",
      paramLabel = "NAME",
      description = "A name that the Host header may hold on a loopback address.")
  private List<String> allowedHosts = List.of();

  @Option(
      names = "--tls-certificate-file",
      paramLabel = "FILE",
      description = "A PEM certificate chain, to serve HTTPS.")
  private @Nullable Path tlsCertificateFile;

  @Option(names = "--tls-key-file", paramLabel = "FILE", description = "Its PEM PKCS#8 key.")
  private @Nullable Path tlsKeyFile;

  @Option(
      names = "--ca-file",
      paramLabel = "FILE",
      description = "PEM certificates that https sources are checked against (default: the JDK's).")
  private @Nullable Path caFile;

  @Option(
      names = "--archive",
      paramLabel = "URL",
      description = "Move old segments to this directory or s3:// URL.")
  private @Nullable SegmentSource archive;

  @Option(
      names = "--archive-keep-days",
      paramLabel = "N",
      description =
          "How long a segment stays on the local disk (default: "
              + ArchiveConfig.DEFAULT_KEEP_DAYS
              + ").")
  private @Nullable Integer keepDays;

  @Override
  public Integer call() throws IOException {
    checkArgument(!dataDirectory.toString().isBlank(), "--data-dir must not be empty");
    Addresses.check("--listen", listenAddress);
    checkArgument(
        (tlsCertificateFile == null) == (tlsKeyFile == null),
        "--tls-certificate-file and --tls-key-file require each other");
    checkArgument(caFile == null || Files.isReadable(caFile), "cannot read --ca-file %s", caFile);
    checkArgument(keepDays == null || archive != null, "--archive-keep-days requires --archive");
    checkArgument(
        keepDays == null || keepDays >= 0, "--archive-keep-days must be >= 0, got %s", keepDays);
    Mirror.Config config =
        new Mirror.Config(
            sourceUrls,
            genesisOption.readGenesis(),
            dataDirectory,
            new ApiConfig(listenAddress, tlsCertificateFile, tlsKeyFile, allowedHosts, Path.of("")),
            caFile,
            // No vote shares the link of a mirror, whose disk must keep up with a copy of the
            // history.
            archive == null
                ? null
                : new ArchiveConfig(archive.url().toString(), keepDays, Long.MAX_VALUE));
    ServiceProcess process = new ServiceProcess();
    Mirror mirror = new Mirror(config);
    mirror.startTableVerifier();
    try {
      return process.runUntilStopped(mirror.getTermination(), mirror::close);
    } catch (CommandException e) {
      Throwable cause = Throwables.getRootCause(e);
      throw cause instanceof ForkException || cause instanceof VerificationException
          ? new CommandException(ExitCode.NEGATIVE_RESULT, "stopped: " + cause.getMessage(), e)
          : e;
    }
  }
}
