package coop.cirrane.node.runtime;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import org.junit.jupiter.api.Test;

class FileDescriptorsTest {
  @Test
  void bothListenersTogetherLeaveDescriptorsForStorageAndPeers() {
    assertEquals(180, FileDescriptors.computeListenerShare(1_024, 4));
    assertEquals(1_976, FileDescriptors.computeListenerShare(8_192, 600));
    assertThrows(
        IllegalArgumentException.class, () -> FileDescriptors.checkLimit(Integer.MAX_VALUE));
  }
}
