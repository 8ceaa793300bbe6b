package coop.cirrane.node.signer;

import static coop.cirrane.node.signer.SignerFixture.WITHOUT_PROBES;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import coop.cirrane.consensus.signing.SigningRequest;
import coop.cirrane.consensus.signing.SigningResult;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.epoch.EpochId;
import coop.cirrane.core.epoch.Genesis;
import coop.cirrane.core.epoch.RulesVersion;
import coop.cirrane.core.vote.EpochView;
import coop.cirrane.core.vote.Statement;
import coop.cirrane.core.vote.VoteKind;
import coop.cirrane.crypto.NativeSignatureScheme;
import coop.cirrane.node.TestSupport;
import coop.cirrane.node.config.RemoteSignerConfig;
import coop.cirrane.node.config.TlsKey;
import coop.cirrane.node.disk.DataDirectory;
import coop.cirrane.node.runtime.Resources;
import java.io.IOException;
import java.net.ConnectException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RemoteSignerTest {
  private static final EpochId EPOCH_ID =
      new EpochId(new Digest(1, 1, 1, 1), 0, new Digest(2, 2, 2, 2));

  @TempDir Path directory;
  private final Resources resources = new Resources();
  private SignerFixture fixture;
  private SignerServer server;

  @BeforeEach
  void startServer() throws IOException {
    fixture = new SignerFixture(directory, resources, RulesVersion.FOURTH);
    server = fixture.startServer();
  }

  @AfterEach
  void closeResources() {
    resources.close();
  }

  private static Statement createStatement(long blockNumber) {
    return new Statement(VoteKind.NOTARIZE, 5, new Digest(blockNumber, 0, 0, 1));
  }

  private static SigningResult sign(RemoteSigner signer, long blockNumber) throws IOException {
    return signer
        .process(
            List.of(
                new SigningRequest.SignVote(
                    EPOCH_ID, createStatement(blockNumber), Optional.empty())),
            List.of())
        .votes()
        .getFirst();
  }

  @Test
  void signsAndRefusesConflictingVoteAfterRestart() throws IOException {
    RemoteSigner signer = fixture.connect();
    assertTrue(
        NativeSignatureScheme.INSTANCE.verifyBls(
            List.of(signer.getBlsKey()),
            createStatement(1).toSignedBytes(EPOCH_ID),
            sign(signer, 1).bls().orElseThrow()));
    signer.close();
    server.close();
    fixture.startServer();

    RemoteSigner restarted = fixture.connect();
    assertEquals(2, restarted.getRecords().size());
    SigningResult conflicting = sign(restarted, 2);
    assertTrue(
        conflicting.bls().isEmpty() && conflicting.refusal().orElseThrow().contains("conflicts"));
  }

  @Test
  void waitsForASignerThatListensLater() throws Exception {
    server.close();
    var connection = new FutureTask<>(fixture::connect);
    Thread thread = Thread.ofPlatform().start(connection);
    TestSupport.waitUntil(
        "the first connection is refused",
        () -> thread.getState() == Thread.State.TIMED_WAITING || connection.isDone());
    fixture.startServer();
    assertTrue(sign(connection.get(), 1).bls().isPresent());
  }

  @ParameterizedTest(name = "isReset={0}")
  @ValueSource(booleans = {false, true})
  void waitsForASignerBehindAProxyThatEndsTheHandshake(boolean isReset) throws Exception {
    try (ServerSocket proxy = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      var target =
          new RemoteSignerConfig(
              "127.0.0.1:" + proxy.getLocalPort(), fixture.remoteConfig.tlsKeyHash());
      var connection =
          new FutureTask<>(() -> fixture.connect(target, RemoteSigner.Timeouts.DEFAULT));
      Thread.ofPlatform().start(connection);
      proxy.setSoTimeout(15_000);
      Socket first = resources.add(proxy.accept());
      if (isReset) {
        first.setSoLinger(true, 0);
        first.close();
      } else {
        first.shutdownOutput();
      }
      Socket node = resources.add(proxy.accept());
      Socket signer = resources.add(new Socket(InetAddress.getLoopbackAddress(), server.getPort()));
      for (List<Socket> ends : List.of(List.of(node, signer), List.of(signer, node))) {
        Thread.ofVirtual()
            .start(
                new FutureTask<>(
                    () ->
                        ends.getFirst()
                            .getInputStream()
                            .transferTo(ends.getLast().getOutputStream())));
      }
      assertTrue(sign(connection.get(), 1).bls().isPresent());
    }
  }

  @Test
  void aClosedSignerRefusesConnections() throws IOException {
    int port = server.getPort();
    for (int round = 0; round < 200; round++) {
      server.close();
      assertThrows(
          ConnectException.class, () -> new Socket(InetAddress.getLoopbackAddress(), port).close());
      server = fixture.startServer();
      // After a connection, the listener thread is blocked in accept.
      fixture.connect(fixture.remoteConfig, WITHOUT_PROBES).close();
    }
  }

  @Test
  void newConnectionReplacesPreviousOne() throws IOException {
    RemoteSigner first = fixture.connect(fixture.remoteConfig, WITHOUT_PROBES);
    RemoteSigner second = fixture.connect();
    assertTrue(sign(second, 2).bls().isPresent());
    assertThrows(IOException.class, () -> sign(first, 1));
  }

  @Test
  void anIdleNodeReconnectsToARestartedSigner() throws IOException {
    RemoteSigner signer = fixture.connect();
    assertTrue(sign(signer, 1).bls().isPresent());
    server.close();
    TestSupport.waitUntil("a probe finds the lost connection", () -> !signer.isConnected());
    fixture.startServer();
    TestSupport.waitUntil("the node reconnects", signer::isConnected);

    assertTrue(sign(signer, 1).bls().isPresent());
    assertTrue(sign(signer, 2).refusal().isPresent());
    assertEquals(List.of(), fixture.probeFailures);
  }

  @Test
  void aForcedRecoverySurvivesARestartOfTheSigner() throws IOException {
    RemoteSigner signer = fixture.connect();
    signer.process(List.of(new SigningRequest.ForceVoting(EpochView.FIRST)), List.of());
    server.close();
    fixture.startServer();

    assertEquals(Optional.empty(), sign(signer, 1).refusal());
    assertTrue(sign(signer, 2).refusal().orElseThrow().contains("conflicts"));
  }

  @Test
  void aNodeRefusesTheJournalOfAnotherLedger() throws IOException {
    RemoteSigner signer = fixture.connect();
    assertTrue(sign(signer, 1).bls().isPresent());
    signer.close();
    server.close();
    fixture.startServer();

    fixture.genesis = fixture.network.genesis();
    String message = assertThrows(IllegalArgumentException.class, fixture::connect).getMessage();
    assertTrue(message.contains("another ledger"), message);
  }

  /** A signer's directory of 0.2.0 has a journal and no ledger ID. */
  @Test
  void aUsedJournalWithoutALedgerIdRequiresAConfiguredOne() throws IOException {
    RemoteSigner signer = fixture.connect();
    assertTrue(sign(signer, 1).bls().isPresent());
    signer.close();
    server.close();
    try (var dataDirectory = DataDirectory.lock(fixture.getJournalFile().resolveSibling("."))) {
      Files.delete(dataDirectory.getLedgerIdFile());
    }
    String message =
        assertThrows(IllegalArgumentException.class, fixture::startServer).getMessage();
    assertTrue(message.contains("set ledger_id"), message);

    Genesis genesis = fixture.genesis;
    Digest ledgerId = genesis.ledgerId();
    Digest otherId = fixture.network.genesis().ledgerId();
    server = fixture.startServer(ledgerId);
    fixture.genesis = fixture.network.genesis();
    message = assertThrows(IllegalArgumentException.class, fixture::connect).getMessage();
    assertTrue(message.contains("another ledger"), message);
    fixture.genesis = genesis;
    try (RemoteSigner upgraded = fixture.connect()) {
      assertEquals(2, upgraded.getRecords().size());
    }
    server.close();

    message =
        assertThrows(IllegalArgumentException.class, () -> fixture.startServer(otherId))
            .getMessage();
    assertTrue(message.contains("names ledger " + ledgerId), message);
  }

  @Test
  void refusesASignerThatReturnsWithAnOlderJournal() throws IOException {
    byte[] olderJournal = Files.readAllBytes(fixture.getJournalFile());
    RemoteSigner signer = fixture.connect();
    assertTrue(sign(signer, 1).bls().isPresent());
    server.close();
    Files.write(fixture.getJournalFile(), olderJournal);
    fixture.startServer();

    TestSupport.waitUntil("a probe fails", () -> !fixture.probeFailures.isEmpty());
    assertTrue(fixture.probeFailures.getFirst().toString().contains("another journal"));
    assertThrows(IOException.class, () -> sign(signer, 2));
  }

  @ParameterizedTest(name = "isRequestDelivered={0}")
  @ValueSource(booleans = {false, true})
  void repeatsARequestWhoseFlowWasDropped(boolean isRequestDelivered) throws IOException {
    DroppingProxy proxy = resources.add(new DroppingProxy(server.getPort()));
    RemoteSigner signer =
        fixture.connect(
            new RemoteSignerConfig(proxy.getAddress(), fixture.remoteConfig.tlsKeyHash()),
            WITHOUT_PROBES);
    proxy.dropOpenFlows(isRequestDelivered);

    assertTrue(sign(signer, 1).bls().isPresent());
    assertTrue(sign(signer, 2).refusal().isPresent());
  }

  @Test
  void failsIfTheSignerDoesNotReturn() throws IOException {
    Duration brief = Duration.ofMillis(300);
    RemoteSigner signer =
        fixture.connect(
            fixture.remoteConfig,
            new RemoteSigner.Timeouts(brief, Duration.ofSeconds(30), brief, brief));
    server.close();

    TestSupport.waitUntil("a probe fails", () -> !fixture.probeFailures.isEmpty());
    assertThrows(IOException.class, () -> sign(signer, 1));
  }

  @Test
  void bothEndsRefuseUnpinnedKeyAndKeepTheActiveConnection() throws IOException {
    RemoteSigner signer = fixture.connect();
    assertThrows(
        IOException.class,
        () ->
            RemoteSigner.connect(
                fixture.remoteConfig, TlsKey.generate(), fixture.genesis, _ -> {}));
    assertThrows(
        IOException.class,
        () ->
            RemoteSigner.connect(
                new RemoteSignerConfig(fixture.remoteConfig.address(), Digest.ZERO),
                fixture.nodeKey,
                fixture.genesis,
                _ -> {}));
    assertTrue(sign(signer, 1).bls().isPresent());
  }

  @Test
  void unfinishedHandshakesDisplaceNeitherTheNodeNorItsNextConnection() throws IOException {
    RemoteSigner signer = fixture.connect();
    for (int count = 0; count <= SignerServer.MAX_HANDSHAKE_COUNT; count++) {
      resources.add(new Socket(InetAddress.getLoopbackAddress(), server.getPort()));
    }
    assertTrue(sign(signer, 1).bls().isPresent());
    assertTrue(sign(fixture.connect(), 1).bls().isPresent());
  }

  /** Returns a channel that has the node's key, after the signer's greeting. */
  private SignerChannel openChannel() throws IOException {
    Socket socket = resources.add(new Socket(InetAddress.getLoopbackAddress(), server.getPort()));
    SignerChannel channel =
        new SignerChannel(
            SignerChannel.createContext(fixture.nodeKey, fixture.remoteConfig.tlsKeyHash()),
            socket,
            true);
    var _ = channel.receive(SignerProtocol.Greeting::read);
    return channel;
  }

  /** With a genesis of its own keys, a node could forge the chain. */
  @Test
  void aSignerTakesOnlyTheGenesisOfItsLedgerId() throws IOException {
    fixture.connect().close();
    server.close();
    server = fixture.startServer();

    SignerChannel channel = openChannel();
    channel.send(new SignerProtocol.GenesisMessage(fixture.network.genesis()));
    assertThrows(IOException.class, () -> channel.receive(SignerProtocol.VoteRecords::read));
    assertTrue(sign(fixture.connect(), 1).bls().isPresent());
  }

  @Test
  void aSignerStopsOnTheJournalOfAnotherLedgerUnderAWrongLedgerId() throws IOException {
    fixture.connect().close();
    server.close();
    Files.delete(fixture.getJournalFile().resolveSibling("ledger-id"));
    fixture.genesis = fixture.network.genesis();
    server = fixture.startServer(fixture.genesis.ledgerId());

    String message = assertThrows(IOException.class, fixture::connect).getMessage();
    assertTrue(message.contains("its log has the cause"), message);
    assertTrue(server.getTermination().isCompletedExceptionally());
  }

  @Test
  void aMalformedOrOversizedMessageEndsOnlyItsConnection() throws IOException {
    for (int byteCount : new int[] {0, 1, SignerChannel.MAX_MESSAGE_BYTES + 1}) {
      SignerChannel channel = openChannel();
      channel.send(new SignerProtocol.GenesisMessage(fixture.genesis));
      var _ = channel.receive(SignerProtocol.VoteRecords::read);
      assertThrows(
          IOException.class,
          () -> {
            channel.send(writer -> writer.writeFixed(new byte[byteCount]));
            var _ = channel.receive(SignerProtocol.Reply::read);
          });
    }
    assertTrue(sign(fixture.connect(), 1).bls().isPresent());
  }
}
