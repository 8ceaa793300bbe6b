package coop.cirrane.testbed.devnet;

import java.nio.file.Path;

/**
 * What the nodes of one host write. On a loopback devnet, {@code root} is the network's directory.
 */
record StateDirectory(Path root) {
  StateDirectory {
    root = root.toAbsolutePath().normalize();
  }

  Path getDataDirectory(String nodeId) {
    return root.resolve("data").resolve(nodeId);
  }

  Path getLogFile(String nodeId) {
    return root.resolve("logs").resolve(nodeId + ".log");
  }

  Path getProcessFile(String nodeId) {
    return root.resolve("run").resolve(nodeId + ".pid");
  }

  /** Returns the configuration of the node's latest start, with the overrides applied. */
  Path getEffectiveConfigFile(String nodeId) {
    return root.resolve("run").resolve(nodeId + ".json");
  }
}
