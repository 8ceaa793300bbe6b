package coop.cirrane.node.runtime;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import org.junit.jupiter.api.Test;

class FileDescriptorsTest {
  @Test
  void bothListenersTogetherLeaveDescriptorsForStorageAndPeers() {
    assertEquals(188, FileDescriptors.computeListenerShare(1_024, 4));
    assertEquals(1_128, FileDescriptors.computeListenerShare(4_096, 600));
    assertThrows(
        IllegalArgumentException.class, () -> FileDescriptors.checkLimit(Integer.MAX_VALUE));
  }
}
