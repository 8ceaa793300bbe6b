package coop.cirrane.node.api;

import coop.cirrane.node.runtime.Resources;
import java.io.Closeable;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;

/** Forwards loopback connections to a node, and can fall silent or corrupt its large messages. */
public final class TcpProxy implements AutoCloseable {
  private static final int MIN_CORRUPTED_BYTE_COUNT = 600;

  private final ServerSocket listener = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
  private final Resources sockets = new Resources();
  private final AtomicLong requestByteCount = new AtomicLong();
  private final AtomicInteger corruptedCount = new AtomicInteger();
  private volatile boolean isSilent;
  private volatile boolean isHalfOpen;
  private volatile boolean isCorrupting;

  public TcpProxy(URI target) throws IOException {
    Thread.ofVirtual()
        .start(
            () -> {
              try {
                while (true) {
                  Socket client = sockets.add(listener.accept());
                  Socket server = sockets.add(new Socket(target.getHost(), target.getPort()));
                  Thread.ofVirtual().start(() -> forwardBytes(client, server, true));
                  Thread.ofVirtual().start(() -> forwardBytes(server, client, false));
                }
              } catch (IOException e) {
                sockets.close();
              }
            });
  }

  private void forwardBytes(Socket source, Socket destination, boolean isRequest) {
    byte[] buffer = new byte[65_536];
    try (source;
        Closeable _ = () -> forwardClose(destination)) {
      for (int count; (count = source.getInputStream().read(buffer)) > 0; ) {
        requestByteCount.addAndGet(isRequest ? count : 0);
        if (isCorrupting && !isRequest && count >= MIN_CORRUPTED_BYTE_COUNT) {
          buffer[100] ^= 1;
          corruptedCount.incrementAndGet();
        }
        if (!isSilent) {
          destination.getOutputStream().write(buffer, 0, count);
        }
      }
    } catch (IOException e) {
      // One side has closed, which ends the forwarding.
    }
  }

  private void forwardClose(Socket destination) throws IOException {
    if (!isHalfOpen) {
      destination.close();
    }
  }

  public URI getUrl() {
    return URI.create("http://127.0.0.1:" + listener.getLocalPort());
  }

  long getRequestByteCount() {
    return requestByteCount.get();
  }

  int getCorruptedCount() {
    return corruptedCount.get();
  }

  void startSilence() {
    isSilent = true;
  }

  /** Like {@link #startSilence}, but the close of one side is not forwarded either. */
  public void startHalfOpenSilence() {
    isHalfOpen = true;
    isSilent = true;
  }

  void startCorruption() {
    isCorrupting = true;
  }

  @Override
  public void close() throws IOException {
    listener.close();
  }
}
