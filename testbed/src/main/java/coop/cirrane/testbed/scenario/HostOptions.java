package coop.cirrane.testbed.scenario;

import static com.google.common.base.Preconditions.checkArgument;

import coop.cirrane.testbed.devnet.Devnet;
import coop.cirrane.testbed.devnet.Host;
import coop.cirrane.testbed.devnet.HostNodes;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** A mixin with the options that differ between the hosts of a run. */
final class HostOptions {
  @Option(
      names = "--output-dir",
      required = true,
      paramLabel = "DIRECTORY",
      description = "Where this host writes its recordings and events.")
  Path outputDirectory;

  @Option(names = "--host", paramLabel = "NAME", description = "This machine's name in the layout.")
  private @Nullable String hostName;

  @Option(
      names = "--host-index",
      paramLabel = "I",
      description = "This machine's row in the layout's host table, from 0.")
  private @Nullable Integer hostIndex;

  @Option(
      names = "--state-dir",
      paramLabel = "DIRECTORY",
      description = "Where this host of a layout keeps its nodes' data and logs (default: --dir).")
  private @Nullable Path stateDirectory;

  @Option(
      names = "--initialize",
      description =
          "Create the signing journals of a layout's nodes. Safe only if their keys have never signed.")
  private boolean isFirstStart;

  @Option(names = "--keep-nodes", description = "Leave the nodes running after the run.")
  boolean keepsNodes;

  Host selectHost(Devnet devnet) throws IOException {
    Devnet.Manifest manifest = devnet.readManifest();
    if (manifest.isLoopback()) {
      checkArgument(
          hostName == null && hostIndex == null && stateDirectory == null && !isFirstStart,
          "--host, --host-index, --state-dir and --initialize apply only to a network from devnet layout");
      return new Host(Host.LOOPBACK, null, Host.Role.NODE);
    }
    checkArgument(
        (hostName == null) != (hostIndex == null),
        "a layout needs exactly one of --host and --host-index");
    List<Host> hosts = manifest.hosts();
    if (hostIndex != null) {
      checkArgument(
          hostIndex >= 0 && hostIndex < hosts.size(),
          "--host-index must be in 0..%s, got %s",
          hosts.size() - 1,
          hostIndex);
      return hosts.get(hostIndex);
    }
    return hosts.stream()
        .filter(host -> host.name().equals(hostName))
        .findFirst()
        .orElseThrow(() -> new IllegalArgumentException("the layout has no --host " + hostName));
  }

  HostNodes prepareNodes(Devnet devnet, Host host) throws IOException {
    var nodes =
        new HostNodes(
            devnet, host.name(), Objects.requireNonNullElse(stateDirectory, devnet.getDirectory()));
    if (isFirstStart) {
      nodes.createJournals();
    }
    return nodes;
  }
}
