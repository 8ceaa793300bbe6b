package coop.cirrane.node.signer;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import com.google.common.io.Closeables;
import com.google.common.util.concurrent.Uninterruptibles;
import coop.cirrane.consensus.ballotsigning.BallotResult;
import coop.cirrane.consensus.signing.SigningResult;
import coop.cirrane.core.codec.DecodingException;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.epoch.Genesis;
import coop.cirrane.core.range.RangeChoices;
import coop.cirrane.crypto.NativeSignatureScheme;
import coop.cirrane.node.config.Addresses;
import coop.cirrane.node.config.SignerConfig;
import coop.cirrane.node.config.SigningKeys;
import coop.cirrane.node.config.TlsKey;
import coop.cirrane.node.disk.DataDirectory;
import coop.cirrane.node.disk.DurableFiles;
import coop.cirrane.node.disk.SharedSigningJournal;
import coop.cirrane.node.runtime.Resources;
import coop.cirrane.node.signer.JournaledSigners.Results;
import coop.cirrane.node.signer.SignerProtocol.Batch;
import coop.cirrane.node.signer.SignerProtocol.GenesisMessage;
import coop.cirrane.node.signer.SignerProtocol.Greeting;
import coop.cirrane.node.signer.SignerProtocol.Reply;
import coop.cirrane.node.signer.SignerProtocol.VoteRecords;
import java.io.IOException;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Holds a node's signing keys and journal, and signs for that node alone. A newly authenticated
 * connection replaces the previous one.
 */
public final class SignerServer implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(SignerServer.class);
  private static final int HANDSHAKE_TIMEOUT_MS = 10_000;
  static final int MAX_HANDSHAKE_COUNT = 64;

  private final Resources resources = new Resources();
  private final CompletableFuture<Void> termination = new CompletableFuture<>();
  private final BlockingQueue<Socket> unauthenticatedSockets =
      new ArrayBlockingQueue<>(MAX_HANDSHAKE_COUNT);
  private final SSLContext tlsContext;
  private final SigningKeys keys;
  private final DataDirectory directory;
  private final ServerSocket listener;
  private final Thread listenerThread;
  private final Path ledgerIdFile;
  private Optional<Digest> ledgerId;
  private @Nullable SignerChannel activeChannel;

  /** Null until the first connection brings the genesis. */
  private @Nullable LocalSigner signer;

  public SignerServer(SignerConfig config) throws IOException {
    try {
      tlsContext =
          SignerChannel.createContext(TlsKey.read(config.tlsKeyFile()), config.nodeTlsKeyHash());
      directory = resources.add(DataDirectory.lock(config.dataDirectory()));
      ledgerIdFile = directory.getLedgerIdFile();
      keys = SigningKeys.read(config.signingKeyFile());
      ledgerId = readLedgerId(ledgerIdFile);
      checkLedgerId(config);
      // A large journal of an earlier release takes longer than a node waits for a reply.
      JournaledSigners.convertJournal(directory.getJournalFile(), directory.getChoiceDirectory());
      listener = resources.add(new ServerSocket());
      listener.setReuseAddress(true);
      listener.bind(Addresses.resolve(config.listenAddress()));
    } catch (IOException | RuntimeException e) {
      resources.close();
      throw e;
    }
    listenerThread =
        Thread.ofPlatform().name("signer-listener").daemon().start(this::acceptConnections);
    LOG.info("signer listens on {}", listener.getLocalSocketAddress());
  }

  /** A node's data directory has the same first line, so it can become a signer's. */
  private static Optional<Digest> readLedgerId(Path file) throws IOException {
    if (!Files.exists(file)) {
      return Optional.empty();
    }
    String line =
        Files.readString(file, StandardCharsets.ISO_8859_1).lines().findFirst().orElse("");
    checkArgument(line.matches("[0-9a-f]{64}"), "%s must start with a ledger ID", file);
    return Optional.of(Digest.fromHex(line));
  }

  /** Only the operator knows the ledger of a journal that a release before 0.3.0 has used. */
  private void checkLedgerId(SignerConfig config) throws IOException {
    Digest configuredId = config.ledgerId();
    if (ledgerId.isPresent()) {
      checkArgument(
          configuredId == null || configuredId.equals(ledgerId.get()),
          "ledger_id is %s, but %s names ledger %s",
          configuredId,
          ledgerIdFile,
          ledgerId.get());
    } else if (configuredId != null) {
      storeLedgerId(configuredId);
    } else {
      checkArgument(
          !SharedSigningJournal.hasSigned(directory.getJournalFile()),
          "the journal in %s has been used, and names no ledger; set ledger_id in %s to the ID of the ledger for which it has signed",
          config.dataDirectory(),
          SignerConfig.FILE_NAME);
    }
  }

  private void storeLedgerId(Digest newLedgerId) throws IOException {
    DurableFiles.replace(
        ledgerIdFile, (newLedgerId.toHex() + "\n").getBytes(StandardCharsets.US_ASCII));
    ledgerId = Optional.of(newLedgerId);
  }

  public int getPort() {
    return listener.getLocalPort();
  }

  /** Completes after {@link #close}, or exceptionally if the journal cannot be written. */
  public CompletableFuture<Void> getTermination() {
    return termination;
  }

  private void acceptConnections() {
    try {
      while (true) {
        Socket socket = listener.accept();
        // A socket's timeout applies to each read, so a slow handshake can last indefinitely.
        while (!unauthenticatedSockets.offer(socket)) {
          Closeables.close(unauthenticatedSockets.poll(), /* swallowIOException= */ true);
        }
        Thread.ofPlatform().name("signer-connection").daemon().start(() -> serveConnection(socket));
      }
    } catch (IOException e) {
      termination.completeExceptionally(e);
    }
  }

  private void serveConnection(Socket socket) {
    try (socket) {
      socket.setSoTimeout(HANDSHAKE_TIMEOUT_MS);
      SignerChannel channel = new SignerChannel(tlsContext, socket, false);
      unauthenticatedSockets.remove(socket);
      socket.setSoTimeout(0);
      channel.send(activate(channel));
      channel.send(bindLedger(channel, channel.receive(GenesisMessage::read).genesis()));
      LOG.info("the node connected from {}", socket.getRemoteSocketAddress());
      while (true) {
        channel.send(new Reply(processBatch(channel, channel.receive(Batch::read))));
      }
    } catch (IOException | DecodingException e) {
      LOG.warn("closed the connection from {}: {}", socket.getRemoteSocketAddress(), e.toString());
    } finally {
      unauthenticatedSockets.remove(socket);
    }
  }

  private synchronized Greeting activate(SignerChannel channel) throws IOException {
    if (activeChannel != null) {
      activeChannel.close();
    }
    activeChannel = channel;
    checkActive(channel);
    return new Greeting(
        keys.toEd25519Key().getPublicKey(), keys.toBlsKey().getPublicKey(), ledgerId);
  }

  /**
   * The first node fixes the ledger of a journal that has none. Its ID authenticates the genesis.
   */
  private synchronized VoteRecords bindLedger(SignerChannel channel, Genesis genesis)
      throws IOException {
    checkActive(channel);
    if (ledgerId.isPresent() && !ledgerId.get().equals(genesis.ledgerId())) {
      throw new IOException(
          "the node has ledger ID %s, but %s names another ledger"
              .formatted(genesis.ledgerId(), ledgerIdFile));
    }
    try {
      if (ledgerId.isEmpty()) {
        storeLedgerId(genesis.ledgerId());
      }
      if (signer == null) {
        signer =
            resources.add(
                new LocalSigner(genesis, NativeSignatureScheme.INSTANCE, keys, directory));
      }
      return new VoteRecords(signer.getRecords());
    } catch (IOException | RuntimeException e) {
      throw terminate(e);
    }
  }

  private synchronized Results processBatch(SignerChannel channel, Batch batch) throws IOException {
    checkActive(channel);
    try {
      Results results = requireNonNull(signer).process(batch.votes(), batch.ballots());
      for (SigningResult result : results.votes()) {
        result.refusal().ifPresent(reason -> LOG.warn("refused to sign: {}", reason));
      }
      for (BallotResult result : results.ballots()) {
        if (result instanceof BallotResult.Contradiction(RangeChoices choices)) {
          LOG.warn("refused to change the choice on proposal number {}", choices.firstNumber());
        }
      }
      return results;
    } catch (RuntimeException e) {
      throw terminate(e);
    }
  }

  private IOException terminate(Exception cause) {
    termination.completeExceptionally(cause);
    return new IOException("the signer failed", cause);
  }

  private void checkActive(SignerChannel channel) throws IOException {
    if (termination.isDone() || !channel.equals(activeChannel)) {
      throw new IOException("the signer has stopped, or a newer connection has replaced this one");
    }
  }

  @Override
  public synchronized void close() {
    termination.complete(null);
    if (activeChannel != null) {
      resources.add(activeChannel);
    }
    resources.close();
    // The port accepts connections until the blocked accept has returned.
    Uninterruptibles.joinUninterruptibly(listenerThread);
  }
}
