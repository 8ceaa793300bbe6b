package coop.cirrane.testbed.devnet;

import static com.google.common.base.Preconditions.checkArgument;

import coop.cirrane.core.epoch.Genesis;
import coop.cirrane.core.json.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** The directory of a network: its genesis, node list, keys and configuration files. */
public final class Devnet {
  static final int FORMAT_VERSION = 1;

  private final Path directory;

  /** The contents of {@code devnet.json}, which is written last when a network is created. */
  record Manifest(int formatVersion, boolean isLoopback, List<String> javaOptions) {
    Manifest {
      checkArgument(
          formatVersion == FORMAT_VERSION,
          "format_version must be %s, got %s",
          FORMAT_VERSION,
          formatVersion);
    }
  }

  Devnet(Path directory) {
    this.directory = directory.toAbsolutePath().normalize();
  }

  public static Devnet open(Path directory) {
    Devnet devnet = new Devnet(directory);
    checkArgument(
        devnet.exists(),
        "%s holds no network; create one with devnet up --nodes N or --weights CSV",
        directory);
    return devnet;
  }

  boolean exists() {
    return Files.exists(getManifestFile());
  }

  Path getDirectory() {
    return directory;
  }

  Path getManifestFile() {
    return directory.resolve("devnet.json");
  }

  public Path getGenesisFile() {
    return directory.resolve("genesis.json");
  }

  Path getNodeListFile() {
    return directory.resolve("nodes.json");
  }

  public Path getMemberKeyFile(String memberId) {
    return directory.resolve("members").resolve(memberId + ".key");
  }

  Path getConfigDirectory(String nodeId) {
    return directory.resolve("nodes").resolve(nodeId);
  }

  Path getConfigFile(String nodeId) {
    return getConfigDirectory(nodeId).resolve("node.json");
  }

  Manifest readManifest() throws IOException {
    return Json.readFile(getManifestFile(), Manifest.class);
  }

  public Genesis readGenesis() throws IOException {
    return Json.readFile(getGenesisFile(), Genesis.class);
  }

  public List<DevnetNode> readNodes() throws IOException {
    return List.of(Json.readFile(getNodeListFile(), DevnetNode[].class));
  }
}
