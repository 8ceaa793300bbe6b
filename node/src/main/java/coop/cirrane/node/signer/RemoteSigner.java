package coop.cirrane.node.signer;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;

import com.google.common.base.Throwables;
import com.google.common.io.Closeables;
import com.google.common.util.concurrent.Uninterruptibles;
import coop.cirrane.consensus.ballotsigning.BallotRequest;
import coop.cirrane.consensus.ballotsigning.BallotResult;
import coop.cirrane.consensus.signing.JournalRecord;
import coop.cirrane.consensus.signing.SigningRequest;
import coop.cirrane.consensus.signing.SigningResult;
import coop.cirrane.core.codec.DecodingException;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.epoch.Genesis;
import coop.cirrane.crypto.BlsPublicKey;
import coop.cirrane.crypto.Ed25519PublicKey;
import coop.cirrane.node.config.Addresses;
import coop.cirrane.node.config.RemoteSignerConfig;
import coop.cirrane.node.config.TlsKey;
import coop.cirrane.node.signer.JournaledSigners.Results;
import coop.cirrane.node.signer.SignerProtocol.Batch;
import coop.cirrane.node.signer.SignerProtocol.GenesisMessage;
import coop.cirrane.node.signer.SignerProtocol.Greeting;
import coop.cirrane.node.signer.SignerProtocol.Reply;
import coop.cirrane.node.signer.SignerProtocol.VoteRecords;
import java.io.EOFException;
import java.io.IOException;
import java.net.Socket;
import java.net.SocketException;
import java.net.SocketTimeoutException;
import java.net.UnknownHostException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CountDownLatch;
import java.util.function.Consumer;
import javax.net.ssl.SSLContext;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The node's end of the channel to a signer process. After a lost connection it reconnects and
 * repeats the unanswered requests, but only if the signer's journal has the expected votes. Any
 * other journal needs the recovery at a node's start. A restarted signer refuses ballots with
 * {@code NO_FENCE}, upon which the replica commits a new fence.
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

  private record Session(SignerChannel channel, Greeting greeting, List<JournalRecord> records) {}

  private final String address;
  private final SSLContext tlsContext;
  private final Genesis genesis;
  private final Timeouts timeouts;
  private final Session firstSession;
  private final JournalMirror mirror;
  private final CountDownLatch closeSignal = new CountDownLatch(1);
  private volatile SignerChannel channel;
  private volatile boolean isConnected = true;

  private RemoteSigner(String address, SSLContext tlsContext, Genesis genesis, Timeouts timeouts)
      throws IOException {
    this.address = address;
    this.tlsContext = tlsContext;
    this.genesis = genesis;
    this.timeouts = timeouts;
    firstSession = openFirstSession();
    channel = firstSession.channel();
    mirror = new JournalMirror(firstSession.greeting(), firstSession.records());
  }

  /** {@code onFailure} gets the error of an idle probe, after which the signer is unusable. */
  public static RemoteSigner connect(
      RemoteSignerConfig config, TlsKey nodeKey, Genesis genesis, Consumer<Throwable> onFailure)
      throws IOException {
    return connect(config, nodeKey, genesis, Timeouts.DEFAULT, onFailure);
  }

  static RemoteSigner connect(
      RemoteSignerConfig config,
      TlsKey nodeKey,
      Genesis genesis,
      Timeouts timeouts,
      Consumer<Throwable> onFailure)
      throws IOException {
    RemoteSigner signer =
        new RemoteSigner(
            config.address(),
            SignerChannel.createContext(nodeKey, config.tlsKeyHash()),
            genesis,
            timeouts);
    Thread.ofPlatform().name("signer-probe").daemon().start(() -> signer.runProbes(onFailure));
    return signer;
  }

  /** Retries until the signer answers, because one that starts with its node may listen later. */
  private Session openFirstSession() throws IOException {
    long startNs = System.nanoTime();
    while (true) {
      try {
        return openSession();
      } catch (EOFException e) {
        throw new IOException(
            "cannot connect to the signer at "
                + address
                + ": it closed the connection; its log has the cause",
            e);
      } catch (IOException | DecodingException e) {
        if (isAnswerOfSigner(e) || hasElapsed(timeouts.startup(), startNs)) {
          throw new IOException(
              "cannot connect to the signer at " + address + ": " + e.getMessage(), e);
        }
      }
      Uninterruptibles.sleepUninterruptibly(RETRY_INTERVAL);
    }
  }

  /** A proxy without its signer accepts the connection, and ends it during the handshake. */
  private static boolean isAnswerOfSigner(Exception failure) {
    Throwable cause = Throwables.getRootCause(failure);
    return !(cause instanceof SocketException
        || cause instanceof SocketTimeoutException
        || cause instanceof UnknownHostException
        || cause instanceof EOFException);
  }

  private Session openSession() throws IOException {
    Socket socket = new Socket();
    try {
      int timeoutMs = Math.toIntExact(timeouts.reply().toMillis());
      socket.connect(Addresses.resolve(address), timeoutMs);
      socket.setSoTimeout(timeoutMs);
      SignerChannel opened = new SignerChannel(tlsContext, socket, true);
      Greeting greeting = opened.receive(Greeting::read);
      Digest ledgerId = genesis.ledgerId();
      Digest journalLedgerId = greeting.ledgerId().orElse(ledgerId);
      checkArgument(
          journalLedgerId.equals(ledgerId),
          "the journal of the signer at %s belongs to another ledger, %s, and the genesis file has ledger ID %s; a new ledger needs an empty data directory for the signer",
          address,
          journalLedgerId,
          ledgerId);
      opened.send(new GenesisMessage(genesis));
      return new Session(opened, greeting, opened.receive(VoteRecords::read).records());
    } catch (IOException | RuntimeException e) {
      Closeables.close(socket, /* swallowIOException= */ true);
      throw e;
    }
  }

  private void runProbes(Consumer<Throwable> onFailure) {
    try {
      while (!waitForClose(timeouts.probeInterval())) {
        var _ = processBatch(Batch.EMPTY);
      }
    } catch (IOException | RuntimeException e) {
      if (!waitForClose(Duration.ZERO)) {
        onFailure.accept(e);
      }
    }
  }

  @Override
  public Ed25519PublicKey getEd25519Key() {
    return firstSession.greeting().ed25519Key();
  }

  @Override
  public BlsPublicKey getBlsKey() {
    return firstSession.greeting().blsKey();
  }

  @Override
  public List<JournalRecord> getRecords() {
    return firstSession.records();
  }

  @Override
  public boolean isConnected() {
    return isConnected;
  }

  @Override
  public Results process(List<SigningRequest> voteRequests, List<BallotRequest> ballotRequests)
      throws IOException {
    List<SigningResult> votes = new ArrayList<>();
    List<BallotResult> ballots = new ArrayList<>();
    for (Batch batch : Batch.splitRequests(voteRequests, ballotRequests)) {
      Results results = processBatch(batch);
      votes.addAll(results.votes());
      ballots.addAll(results.ballots());
    }
    return new Results(votes, ballots);
  }

  private synchronized Results processBatch(Batch batch) throws IOException {
    if (!isConnected) {
      throw new IOException("the connection to the signer at " + address + " has ended");
    }
    try {
      Results results = exchangeMessages(batch);
      mirror.applyRequests(batch.votes());
      return results;
    } catch (IOException e) {
      isConnected = false;
      Results results = reconnectAndRepeat(batch, e);
      isConnected = true;
      return results;
    }
  }

  private Results reconnectAndRepeat(Batch batch, IOException cause) throws IOException {
    if (!waitForClose(Duration.ZERO)) {
      LOG.warn("lost the connection to the signer at {}: {}", address, cause.toString());
    }
    // The signer may or may not have processed the unanswered requests.
    Set<ByteBuffer> contentBefore = mirror.encodeContent();
    Optional<SigningRequest> forceRequest = mirror.findForceRequest();
    mirror.applyRequests(batch.votes());
    List<Set<ByteBuffer>> expectedContents = List.of(contentBefore, mirror.encodeContent());
    long startNs = System.nanoTime();
    IOException lastFailure = cause;
    while (!hasElapsed(timeouts.outage(), startNs) && !waitForClose(RETRY_INTERVAL)) {
      try {
        channel.close();
        Session session = openSession();
        channel = session.channel();
        checkSession(session, expectedContents);
        // The journal does not hold the consent to a forced recovery, so a new signer lacks it.
        if (forceRequest.isPresent()) {
          var _ = exchangeMessages(new Batch(List.of(forceRequest.get()), List.of()));
        }
        Results results = exchangeMessages(batch);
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

  private void checkSession(Session session, List<Set<ByteBuffer>> expectedContents)
      throws UnexpectedSignerException {
    if (!session.greeting().ed25519Key().equals(getEd25519Key())
        || !session.greeting().blsKey().equals(getBlsKey())
        || !expectedContents.contains(JournalMirror.encodeContent(session.records()))) {
      throw new UnexpectedSignerException(
          "the signer at "
              + address
              + " returned with other keys or another journal; the node must restart to recover");
    }
  }

  private Results exchangeMessages(Batch batch) throws IOException {
    channel.send(batch);
    Results results = channel.receive(Reply::read).results();
    checkState(
        results.votes().size() == batch.votes().size()
            && results.ballots().size() == batch.ballots().size(),
        "the signer returned %s and %s results for %s vote and %s ballot requests",
        results.votes().size(),
        results.ballots().size(),
        batch.votes().size(),
        batch.ballots().size());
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
