package coop.cirrane.faults.scenario;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import java.io.Closeable;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Forwards all peer connections, and can hold the bytes of any direction. Every node dials
 * "localhost", which its own hosts file maps to a loopback address of its own. The address that
 * accepts a connection therefore names the dialer, and the port names the target.
 */
final class LinkProxy implements AutoCloseable {
  private record Link(String senderId, String receiverId) {
    Link createReverse() {
      return new Link(/* senderId= */ receiverId, /* receiverId= */ senderId);
    }
  }

  private final Map<String, Integer> portsByNodeId = new LinkedHashMap<>();
  private final Map<String, InetAddress> addressesByNodeId = new HashMap<>();
  private final Set<Closeable> sockets = ConcurrentHashMap.newKeySet();
  private final Set<Link> blockedLinks = new HashSet<>();

  /** Returns the address to which the node must resolve "localhost". */
  InetAddress addNode(String nodeId, int peerPort) throws IOException {
    InetAddress address =
        InetAddress.getByAddress(new byte[] {127, 0, 1, (byte) (portsByNodeId.size() + 1)});
    addressesByNodeId.put(nodeId, address);
    List<String> otherIds = List.copyOf(portsByNodeId.keySet());
    portsByNodeId.put(nodeId, peerPort);
    for (String otherId : otherIds) {
      listen(new Link(nodeId, otherId));
      listen(new Link(otherId, nodeId));
    }
    return address;
  }

  private void listen(Link link) throws IOException {
    int port = requireNonNull(portsByNodeId.get(link.receiverId));
    ServerSocket listener = new ServerSocket(port, 50, addressesByNodeId.get(link.senderId));
    sockets.add(listener);
    Thread.startVirtualThread(
        () -> {
          try {
            while (true) {
              Socket dialer = listener.accept();
              Thread.startVirtualThread(() -> forwardConnection(link, dialer, port));
            }
          } catch (IOException e) {
            checkState(listener.isClosed(), "accepting on %s failed: %s", listener, e);
          }
        });
  }

  private void forwardConnection(Link link, Socket dialer, int port) {
    sockets.add(dialer);
    try (dialer;
        Socket target = new Socket(InetAddress.getLoopbackAddress(), port)) {
      Thread.startVirtualThread(() -> copyBytes(link.createReverse(), target, dialer));
      copyBytes(link, dialer, target);
    } catch (IOException e) {
      // The target is down, and the dialer sees its connection close.
    } finally {
      sockets.remove(dialer);
    }
  }

  /** Held bytes arrive when the link is restored, as TCP retransmissions would. */
  private void copyBytes(Link link, Socket source, Socket sink) {
    byte[] buffer = new byte[16 << 10];
    try (source;
        sink) {
      sink.setTcpNoDelay(true);
      while (true) {
        int byteCount = source.getInputStream().read(buffer);
        awaitLink(link);
        if (byteCount < 0) {
          return;
        }
        sink.getOutputStream().write(buffer, 0, byteCount);
      }
    } catch (IOException | InterruptedException e) {
      // Either end has closed the connection.
    }
  }

  private synchronized void awaitLink(Link link) throws InterruptedException {
    while (blockedLinks.contains(link)) {
      wait();
    }
  }

  /** Holds what any of {@code senderIds} sends to any of {@code receiverIds}. */
  synchronized void blockLinks(Collection<String> senderIds, Collection<String> receiverIds) {
    senderIds.forEach(
        senderId ->
            receiverIds.forEach(receiverId -> blockedLinks.add(new Link(senderId, receiverId))));
  }

  synchronized void restoreLinks() {
    blockedLinks.clear();
    notifyAll();
  }

  @Override
  public void close() throws IOException {
    restoreLinks();
    for (Closeable socket : sockets) {
      socket.close();
    }
  }
}
