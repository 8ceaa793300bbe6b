package coop.cirrane.node.config;

import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;

import coop.cirrane.core.codec.Fuzzer;
import coop.cirrane.core.epoch.NodeInfo;
import java.nio.charset.StandardCharsets;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class AddressesTest {
  /** The dialer runs on the replica thread, so an address that it cannot parse stops every node. */
  @ParameterizedTest
  @ValueSource(strings = {"[1:2.3]:7400", "host.invalid:65535"})
  void parsesEveryAddressThatASnapshotAccepts(String original) {
    Fuzzer.fuzzDocument(
        original.getBytes(StandardCharsets.UTF_8),
        new Random(1),
        5_000,
        input -> {
          String address = new String(input, StandardCharsets.UTF_8);
          NodeInfo.checkAddress("node", address);
          assertDoesNotThrow(() -> Addresses.check("address", address));
        });
  }
}
