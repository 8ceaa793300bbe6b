package coop.cirrane.node.signer;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;

import com.google.common.io.Closeables;
import com.google.common.util.concurrent.Uninterruptibles;
import coop.cirrane.consensus.signing.JournalRecord;
import coop.cirrane.consensus.signing.SigningRequest;
import coop.cirrane.consensus.signing.SigningResult;
import coop.cirrane.core.codec.DecodingException;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.crypto.BlsPublicKey;
import coop.cirrane.crypto.Ed25519PublicKey;
import coop.cirrane.node.config.Addresses;
import coop.cirrane.node.config.RemoteSignerConfig;
import coop.cirrane.node.config.TlsKey;
import java.io.IOException;
import java.net.ConnectException;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CountDownLatch;
import java.util.function.Consumer;
import java.util.stream.Stream;
import javax.net.ssl.SSLContext;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The node's end of the channel to a signer process. After a lost connection it reconnects and
 * repeats the unanswered requests, but only if the signer's journal is the expected one. Any other
 * journal needs the recovery at a node's start.
 */
public final class RemoteSigner implements SigningService {
  private static final Logger LOG = LoggerFactory.getLogger(RemoteSigner.class);
  private static final Duration RETRY_INTERVAL = Duration.ofMillis(200);

  /**
   * The time limits of the channel.
   *
   * @param probeInterval the time between empty requests, which find a lost connection while idle
   * @param reply for one connection attempt or reply
   * @param startup for the signer to listen, when the node starts
   * @param outage for the signer to return, while the node runs
   */
  record Timeouts(Duration probeInterval, Duration reply, Duration startup, Duration outage) {
    static final Timeouts DEFAULT =
        new Timeouts(
            Duration.ofSeconds(1),
            Duration.ofSeconds(5),
            Duration.ofSeconds(15),
            Duration.ofMinutes(10));
  }

  private record Session(SignerChannel channel, SignerChannel.Greeting greeting) {}

  private final String address;
  private final SSLContext tlsContext;
  private final Digest ledgerId;
  private final Timeouts timeouts;
  private final SignerChannel.Greeting firstGreeting;
  private final JournalMirror mirror;
  private final CountDownLatch closeSignal = new CountDownLatch(1);
  private volatile SignerChannel channel;
  private volatile boolean isConnected = true;

  private RemoteSigner(String address, SSLContext tlsContext, Digest ledgerId, Timeouts timeouts)
      throws IOException {
    this.address = address;
    this.tlsContext = tlsContext;
    this.ledgerId = ledgerId;
    this.timeouts = timeouts;
    Session session = openFirstSession();
    channel = session.channel();
    firstGreeting = session.greeting();
    mirror = new JournalMirror(firstGreeting);
  }

  /** {@code onFailure} gets the error of an idle probe, after which the signer is unusable. */
  public static RemoteSigner connect(
      RemoteSignerConfig config, TlsKey nodeKey, Digest ledgerId, Consumer<Throwable> onFailure)
      throws IOException {
    return connect(config, nodeKey, ledgerId, Timeouts.DEFAULT, onFailure);
  }

  static RemoteSigner connect(
      RemoteSignerConfig config,
      TlsKey nodeKey,
      Digest ledgerId,
      Timeouts timeouts,
      Consumer<Throwable> onFailure)
      throws IOException {
    RemoteSigner signer =
        new RemoteSigner(
            config.address(),
            SignerChannel.createContext(nodeKey, config.tlsKeyHash()),
            ledgerId,
            timeouts);
    Thread.ofPlatform().name("signer-probe").daemon().start(() -> signer.runProbes(onFailure));
    return signer;
  }

  /** Retries a refused connection, because a signer that starts with its node may listen later. */
  private Session openFirstSession() throws IOException {
    long startNs = System.nanoTime();
    while (true) {
      try {
        return openSession();
      } catch (IOException | DecodingException e) {
        if (!(e instanceof ConnectException) || hasElapsed(timeouts.startup(), startNs)) {
          throw new IOException(
              "cannot connect to the signer at " + address + ": " + e.getMessage(), e);
        }
      }
      Uninterruptibles.sleepUninterruptibly(RETRY_INTERVAL);
    }
  }

  private Session openSession() throws IOException {
    Socket socket = new Socket();
    try {
      int timeoutMs = Math.toIntExact(timeouts.reply().toMillis());
      socket.connect(Addresses.resolve(address), timeoutMs);
      socket.setSoTimeout(timeoutMs);
      SignerChannel opened = new SignerChannel(tlsContext, socket, true);
      SignerChannel.Greeting greeting = opened.receiveGreeting();
      Digest journalLedgerId = greeting.ledgerId().orElse(ledgerId);
      checkArgument(
          journalLedgerId.equals(ledgerId),
          "the journal of the signer at %s belongs to another ledger, %s, and the genesis file has ledger ID %s; a new ledger needs an empty data directory for the signer",
          address,
          journalLedgerId,
          ledgerId);
      opened.send(ledgerId);
      return new Session(opened, greeting);
    } catch (IOException | RuntimeException e) {
      Closeables.close(socket, /* swallowIOException= */ true);
      throw e;
    }
  }

  private void runProbes(Consumer<Throwable> onFailure) {
    try {
      while (!waitForClose(timeouts.probeInterval())) {
        process(List.of());
      }
    } catch (IOException | RuntimeException e) {
      if (!waitForClose(Duration.ZERO)) {
        onFailure.accept(e);
      }
    }
  }

  @Override
  public Ed25519PublicKey getEd25519Key() {
    return firstGreeting.ed25519Key();
  }

  @Override
  public BlsPublicKey getBlsKey() {
    return firstGreeting.blsKey();
  }

  @Override
  public List<JournalRecord> getRecords() {
    return firstGreeting.records();
  }

  @Override
  public boolean isConnected() {
    return isConnected;
  }

  @Override
  public synchronized List<SigningResult> process(List<SigningRequest> requests)
      throws IOException {
    if (!isConnected) {
      throw new IOException("the connection to the signer at " + address + " has ended");
    }
    try {
      List<SigningResult> results = exchangeMessages(requests);
      mirror.applyRequests(requests);
      return results;
    } catch (IOException e) {
      isConnected = false;
      List<SigningResult> results = reconnectAndRepeat(requests, e);
      isConnected = true;
      return results;
    }
  }

  private List<SigningResult> reconnectAndRepeat(List<SigningRequest> requests, IOException cause)
      throws IOException {
    if (!waitForClose(Duration.ZERO)) {
      LOG.warn("lost the connection to the signer at {}: {}", address, cause.toString());
    }
    // The signer may or may not have processed the unanswered requests.
    Set<ByteBuffer> contentBefore = mirror.encodeContent();
    Optional<SigningRequest> forceRequest = mirror.findForceRequest();
    mirror.applyRequests(requests);
    List<Set<ByteBuffer>> expectedContents = List.of(contentBefore, mirror.encodeContent());
    long startNs = System.nanoTime();
    IOException lastFailure = cause;
    while (!hasElapsed(timeouts.outage(), startNs) && !waitForClose(RETRY_INTERVAL)) {
      try {
        channel.close();
        Session session = openSession();
        channel = session.channel();
        checkGreeting(session.greeting(), expectedContents);
        // The journal does not hold the consent to a forced recovery, so a new signer lacks it.
        List<SigningRequest> repeated =
            Stream.concat(forceRequest.stream(), requests.stream()).toList();
        List<SigningResult> results =
            exchangeMessages(repeated).subList(repeated.size() - requests.size(), repeated.size());
        LOG.info("reconnected to the signer at {}", address);
        return results;
      } catch (UnexpectedSignerException e) {
        throw e;
      } catch (IOException e) {
        lastFailure = e;
      }
    }
    throw new IOException(
        "lost the connection to the signer at " + address + ": " + lastFailure, lastFailure);
  }

  private void checkGreeting(
      SignerChannel.Greeting greeting, List<Set<ByteBuffer>> expectedContents)
      throws UnexpectedSignerException {
    if (!greeting.ed25519Key().equals(getEd25519Key())
        || !greeting.blsKey().equals(getBlsKey())
        || !expectedContents.contains(JournalMirror.encodeContent(greeting.records()))) {
      throw new UnexpectedSignerException(
          "the signer at "
              + address
              + " returned with other keys or another journal; the node must restart to recover");
    }
  }

  private List<SigningResult> exchangeMessages(List<SigningRequest> requests) throws IOException {
    channel.send(writer -> writer.writeList(requests));
    List<SigningResult> results =
        channel.receive(reader -> reader.readList(requests.size(), SigningResult::read));
    checkState(
        results.size() == requests.size(),
        "the signer returned %s results for %s requests",
        results.size(),
        requests.size());
    return results;
  }

  private boolean waitForClose(Duration timeout) {
    return Uninterruptibles.awaitUninterruptibly(closeSignal, timeout);
  }

  private static boolean hasElapsed(Duration duration, long startNs) {
    return System.nanoTime() - startNs > duration.toNanos();
  }

  /** Also ends a call of {@link #process} that waits for the signer. */
  @Override
  public void close() throws IOException {
    closeSignal.countDown();
    channel.close();
  }

  private static final class UnexpectedSignerException extends IOException {
    private static final long serialVersionUID = 1;

    UnexpectedSignerException(String message) {
      super(message);
    }
  }
}
