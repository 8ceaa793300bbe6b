package coop.cirrane.node.transport;

import coop.cirrane.node.TestSupport;
import coop.cirrane.node.transport.TransportFixture.Endpoint;
import java.io.IOException;
import java.lang.ref.WeakReference;
import org.junit.jupiter.api.Test;

class PeerTlsTest {
  /**
   * The transport is closed while it has a connection. Only through a connection does the peer
   * table refer to the TLS contexts, which prevents their finalization.
   */
  private static WeakReference<PeerTransport> createClosedTransport() throws IOException {
    try (TransportFixture fixture = new TransportFixture(4)) {
      fixture.start(0);
      Endpoint endpoint = fixture.start(1);
      endpoint.waitForPeers(1);
      return new WeakReference<>(endpoint.transport);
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
