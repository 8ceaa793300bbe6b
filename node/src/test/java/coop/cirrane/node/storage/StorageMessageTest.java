package coop.cirrane.node.storage;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;

import coop.cirrane.core.codec.ByteReader;
import java.util.HexFormat;
import org.junit.jupiter.api.Test;

class StorageMessageTest {
  @Test
  void keepsTheEncodingOfARepairRequestWithinOnePeerProtocol() {
    byte[] releasedBytes =
        HexFormat.of().parseHex("01" + "0000000000000007" + "00" + "0000000000000009" + "03");
    var message = new StorageMessage(7, new StorageMessage.BlocksRequest(9, 3));
    assertArrayEquals(releasedBytes, message.encode());
    assertEquals(message, ByteReader.decode(releasedBytes, StorageMessage::read));
  }
}
