package coop.cirrane.node.signer;

import coop.cirrane.node.runtime.Resources;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.function.BooleanSupplier;

/** Forwards loopback connections, and can drop the open ones without a reset, as a NAT does. */
final class DroppingProxy implements AutoCloseable {
  private final ServerSocket listener = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
  private final Resources sockets = new Resources();
  private volatile boolean areOpenFlowsDropped;
  private volatile boolean areRequestsDelivered = true;

  DroppingProxy(int targetPort) throws IOException {
    Thread.ofVirtual().start(() -> acceptConnections(targetPort));
  }

  private void acceptConnections(int targetPort) {
    try {
      while (true) {
        Socket client = sockets.add(listener.accept());
        Socket server = sockets.add(new Socket(InetAddress.getLoopbackAddress(), targetPort));
        boolean isLaterFlow = areOpenFlowsDropped;
        Thread.ofVirtual()
            .start(() -> forwardBytes(client, server, () -> isLaterFlow || areRequestsDelivered));
        Thread.ofVirtual()
            .start(() -> forwardBytes(server, client, () -> isLaterFlow || !areOpenFlowsDropped));
      }
    } catch (IOException e) {
      sockets.close();
    }
  }

  private static void forwardBytes(Socket source, Socket destination, BooleanSupplier isOpen) {
    byte[] buffer = new byte[65_536];
    try {
      for (int count; (count = source.getInputStream().read(buffer)) > 0; ) {
        if (isOpen.getAsBoolean()) {
          destination.getOutputStream().write(buffer, 0, count);
        }
      }
    } catch (IOException e) {
      // One side has closed, which ends the forwarding.
    }
  }

  String getAddress() {
    return "127.0.0.1:" + listener.getLocalPort();
  }

  /** Drops the replies of the open flows, and their requests unless {@code deliversRequests}. */
  void dropOpenFlows(boolean deliversRequests) {
    areRequestsDelivered = deliversRequests;
    areOpenFlowsDropped = true;
  }

  @Override
  public void close() throws IOException {
    listener.close();
  }
}
