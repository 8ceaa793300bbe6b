package coop.cirrane.node.signer;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.io.Closeables;
import com.google.common.util.concurrent.Uninterruptibles;
import coop.cirrane.consensus.signing.JournalRecord;
import coop.cirrane.consensus.signing.SigningRequest;
import coop.cirrane.consensus.signing.SigningResult;
import coop.cirrane.core.codec.DecodingException;
import coop.cirrane.crypto.BlsPublicKey;
import coop.cirrane.crypto.Ed25519PublicKey;
import coop.cirrane.node.config.RemoteSignerConfig;
import coop.cirrane.node.config.TlsKey;
import coop.cirrane.node.transport.Addresses;
import java.io.IOException;
import java.net.ConnectException;
import java.net.Socket;
import java.time.Duration;
import java.util.List;

/**
 * The node's end of the channel to a signer process. It never reconnects: a restarted signer may
 * have an older journal, which only the recovery at a node's start detects.
 */
public final class RemoteSigner implements SigningService {
  private static final int CONNECT_TIMEOUT_MS = 5_000;
  private static final int REPLY_TIMEOUT_MS = 60_000;
  private static final Duration STARTUP_TIMEOUT = Duration.ofSeconds(15);
  private static final Duration RETRY_INTERVAL = Duration.ofMillis(200);

  private final String address;
  private final SignerChannel channel;
  private final SignerChannel.Greeting greeting;

  private RemoteSigner(String address, SignerChannel channel) throws IOException {
    this.address = address;
    this.channel = channel;
    greeting = channel.receive(SignerChannel.Greeting::read);
  }

  public static RemoteSigner connect(RemoteSignerConfig config, TlsKey nodeKey) throws IOException {
    Socket socket = null;
    try {
      socket = openSocket(config.address());
      socket.setSoTimeout(REPLY_TIMEOUT_MS);
      return new RemoteSigner(
          config.address(),
          new SignerChannel(
              SignerChannel.createContext(nodeKey, config.tlsKeyHash()), socket, true));
    } catch (IOException | DecodingException e) {
      Closeables.close(socket, /* swallowIOException= */ true);
      throw new IOException(
          "cannot connect to the signer at " + config.address() + ": " + e.getMessage(), e);
    }
  }

  /** Retries a refused connection, because a signer that starts with its node may listen later. */
  private static Socket openSocket(String address) throws IOException {
    long startNs = System.nanoTime();
    while (true) {
      Socket socket = new Socket();
      try {
        socket.connect(Addresses.resolve(address), CONNECT_TIMEOUT_MS);
        return socket;
      } catch (IOException e) {
        socket.close();
        if (!(e instanceof ConnectException)
            || System.nanoTime() - startNs > STARTUP_TIMEOUT.toNanos()) {
          throw e;
        }
      }
      Uninterruptibles.sleepUninterruptibly(RETRY_INTERVAL);
    }
  }

  @Override
  public Ed25519PublicKey getEd25519Key() {
    return greeting.ed25519Key();
  }

  @Override
  public BlsPublicKey getBlsKey() {
    return greeting.blsKey();
  }

  @Override
  public List<JournalRecord> getRecords() {
    return greeting.records();
  }

  @Override
  public List<SigningResult> process(List<SigningRequest> requests) throws IOException {
    try {
      channel.send(writer -> writer.writeList(requests));
      List<SigningResult> results =
          channel.receive(reader -> reader.readList(requests.size(), SigningResult::read));
      checkState(
          results.size() == requests.size(),
          "the signer returned %s results for %s requests",
          results.size(),
          requests.size());
      return results;
    } catch (IOException e) {
      throw new IOException("lost the connection to the signer at " + address + ": " + e, e);
    }
  }

  @Override
  public void close() throws IOException {
    channel.close();
  }
}
