package coop.cirrane.node.signer;

import coop.cirrane.core.codec.ByteReader;
import coop.cirrane.core.codec.ByteWriter;
import coop.cirrane.core.codec.DecodingException;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.codec.Encodable;
import coop.cirrane.node.config.TlsKey;
import coop.cirrane.node.transport.PinnedTrustManager;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.net.Socket;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.X509Certificate;
import java.util.function.Function;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLSocket;
import javax.net.ssl.TrustManager;

/** Length-prefixed messages between a node and its signer, over TLS 1.3 with both keys pinned. */
final class SignerChannel implements AutoCloseable {
  static final int MAX_MESSAGE_BYTES = 64 << 20;

  private final Socket transportSocket;
  private final DataInputStream input;
  private final OutputStream output;

  /** Performs the handshake on the connected {@code socket}. */
  SignerChannel(SSLContext context, Socket socket, boolean isClient) throws IOException {
    transportSocket = socket;
    socket.setTcpNoDelay(true);
    SSLSocket tlsSocket =
        (SSLSocket) context.getSocketFactory().createSocket(socket, null, socket.getPort(), true);
    tlsSocket.setUseClientMode(isClient);
    tlsSocket.setNeedClientAuth(true);
    tlsSocket.setEnabledProtocols(new String[] {"TLSv1.3"});
    tlsSocket.startHandshake();
    input = new DataInputStream(tlsSocket.getInputStream());
    output = tlsSocket.getOutputStream();
  }

  static SSLContext createContext(TlsKey key, Digest remoteKeyHash) throws IOException {
    try {
      char[] password = {};
      KeyStore store = KeyStore.getInstance("JKS");
      store.load(null, null);
      store.setKeyEntry(
          "key", key.privateKey(), password, new X509Certificate[] {key.certificate()});
      KeyManagerFactory keyManagers =
          KeyManagerFactory.getInstance(KeyManagerFactory.getDefaultAlgorithm());
      keyManagers.init(store, password);
      SSLContext context = SSLContext.getInstance("TLSv1.3");
      context.init(
          keyManagers.getKeyManagers(),
          new TrustManager[] {new PinnedTrustManager(remoteKeyHash::equals)},
          null);
      return context;
    } catch (GeneralSecurityException e) {
      throw new IOException("cannot set up TLS: " + e.getMessage(), e);
    }
  }

  void send(Encodable message) throws IOException {
    byte[] payload = message.encode();
    output.write(
        new ByteWriter(Integer.BYTES + payload.length)
            .writeInt(payload.length)
            .writeFixed(payload)
            .toBytes());
  }

  <T> T receive(Function<ByteReader, T> readMessage) throws IOException {
    int length = input.readInt();
    if (length < 0 || length > MAX_MESSAGE_BYTES) {
      throw new DecodingException(
          "message length must be in 0.." + MAX_MESSAGE_BYTES + ", got " + length);
    }
    byte[] payload = new byte[length];
    input.readFully(payload);
    return ByteReader.decode(payload, readMessage);
  }

  /** Closes the TCP socket, which also ends a blocked read or write. */
  @Override
  public void close() throws IOException {
    transportSocket.close();
  }
}
