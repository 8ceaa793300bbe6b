package coop.cirrane.node.transport;

import coop.cirrane.core.codec.Digest;
import coop.cirrane.node.TestSupport;
import coop.cirrane.node.config.TlsKey;
import coop.cirrane.node.runtime.ReplicaThread;
import java.io.IOException;
import java.lang.ref.WeakReference;
import org.junit.jupiter.api.Test;

class PeerTlsTest {
  private static WeakReference<PeerTransport> createClosedTransport() throws IOException {
    try (var thread = new ReplicaThread(_ -> {});
        var transport = new PeerTransport(thread, Digest.ZERO, "a", TlsKey.generate(), _ -> {})) {
      return new WeakReference<>(transport);
    }
  }

  @Test
  void theNativeContextDoesNotRetainAClosedTransport() throws Exception {
    WeakReference<PeerTransport> transport = createClosedTransport();
    TestSupport.waitUntil(
        "the collection of the transport",
        () -> {
          System.gc();
          return transport.refersTo(null);
        });
  }
}
