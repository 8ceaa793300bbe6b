package coop.cirrane.node.config;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import coop.cirrane.consensus.host.ReplicaConfig;
import java.io.IOException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class NodeConfigTest {
  private static final String REQUIRED_FIELDS =
      "\"version\": 1, \"node_id\": \"a\", \"genesis_file\": \"../genesis.json\", \"data_directory\": \"data\", \"peer_listen_address\": \"127.0.0.1:7400\"";

  @TempDir Path directory;

  private NodeConfig parse(String fields) throws IOException {
    return NodeConfig.read(Files.writeString(directory.resolve("node.json"), "{" + fields + "}"));
  }

  @Test
  void acceptsTheRemovedVoteRoutingSetting() throws IOException {
    NodeConfig config = parse(REQUIRED_FIELDS + ", \"replica\": {\"vote_routing\": \"LEADER\"}");
    assertEquals(ReplicaConfig.DEFAULT, config.replica());
  }

  @Test
  void appliesSafeDefaultsAndResolvesPaths() throws IOException {
    NodeConfig config =
        parse(
            REQUIRED_FIELDS
                + ", \"replica\": {\"view_timeout_ms\": 987}, \"bootstrap_peers\": [\"127.0.0.1:9\"]");
    assertEquals(directory.resolveSibling("genesis.json"), config.genesisFile());
    assertEquals(directory.resolve("operator.token"), config.api().operatorTokenFile());
    assertTrue(config.api().listenAddress().startsWith("127.0.0.1:"));
    assertEquals(PolicyConfig.NONE, config.policy());
    assertEquals(987, config.toReplicaConfig().viewTimeoutMs());
    assertEquals(ReplicaConfig.DEFAULT.pipelineDepth(), config.replica().pipelineDepth());
    assertEquals(List.of("bootstrap:127.0.0.1:9"), config.toReplicaConfig().bootstrapPeerIds());

    Path copy = directory.resolve("copy.json");
    config.write(copy);
    assertEquals(config, NodeConfig.read(copy));
    assertFalse(Files.readString(copy).contains(directory.toString()));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          "nodeid": "b"                          | unknown field nodeid
          "api": {"port": 1}                     | unknown field api.port
          "api": {"listen_address": "localhost"} | api: listen_address must be host:port
          "replica": {"view_timeout_ms": 1}      | replica: view_timeout_ms must be
          "replica": {"view_timeout_ms": "x"}    | replica.view_timeout_ms
          "policy": {"devnet": true} | policy: devnet is refused
          "signer": {"address": "localhost:1"}   | signer: tls_key_hash is missing
          """)
  void errorNamesTheField(String field, String expectedMessage) {
    String message =
        assertThrows(IllegalArgumentException.class, () -> parse(REQUIRED_FIELDS + ", " + field))
            .getMessage();
    assertTrue(message.contains(expectedMessage) && message.contains("node.json"), message);
  }

  @Test
  void keyFilesAreOwnerOnlyAndNeverOverwritten() throws IOException {
    Path file = directory.resolve("member.key");
    MemberKey key = MemberKey.generate("member");
    key.write(file);
    assertEquals("rw-------", PosixFilePermissions.toString(Files.getPosixFilePermissions(file)));
    assertThrows(FileAlreadyExistsException.class, () -> MemberKey.generate("other").write(file));
    assertEquals(key.toMemberInfo(), MemberKey.read(file).toMemberInfo());
    assertTrue(
        assertThrows(IllegalArgumentException.class, () -> SigningKeys.read(file))
            .getMessage()
            .contains("signing_keys"));
    Files.setPosixFilePermissions(file, PosixFilePermissions.fromString("r--r-----"));
    assertEquals(key.toMemberInfo(), MemberKey.read(file).toMemberInfo());
    Files.setPosixFilePermissions(file, PosixFilePermissions.fromString("rw-r-----"));
    assertTrue(
        assertThrows(IllegalArgumentException.class, () -> MemberKey.read(file))
            .getMessage()
            .contains("chmod 600"));
  }
}
