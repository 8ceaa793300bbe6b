package coop.cirrane.node.signer;

import coop.cirrane.core.codec.Digest;
import coop.cirrane.node.TestSupport;
import coop.cirrane.node.config.NodeInitializer;
import coop.cirrane.node.config.RemoteSignerConfig;
import coop.cirrane.node.config.SignerConfig;
import coop.cirrane.node.config.SigningKeys;
import coop.cirrane.node.config.TlsKey;
import coop.cirrane.node.runtime.Resources;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;

/** The files of a signer on loopback, and the key of the node that may use it. */
final class SignerFixture {
  final TlsKey nodeKey = TlsKey.generate();
  final RemoteSignerConfig remoteConfig;
  final List<Throwable> probeFailures = new CopyOnWriteArrayList<>();
  Digest ledgerId = new Digest(1, 1, 1, 1);
  private final SignerConfig config;
  private final Resources resources;

  SignerFixture(Path directory, Resources resources) throws IOException {
    this.resources = resources;
    config =
        new SignerConfig(
            TestSupport.reserveAddress(resources),
            nodeKey.computeKeyHash(),
            directory.resolve("data"),
            directory.resolve("tls.key"),
            directory.resolve("signing.key"),
            null);
    TlsKey signerKey = TlsKey.generate();
    signerKey.write(config.tlsKeyFile());
    SigningKeys.generate().write(config.signingKeyFile());
    NodeInitializer.createJournal(config.dataDirectory());
    remoteConfig = new RemoteSignerConfig(config.listenAddress(), signerKey.computeKeyHash());
  }

  SignerServer startServer() throws IOException {
    return resources.add(new SignerServer(config));
  }

  SignerServer startServer(Digest configuredLedgerId) throws IOException {
    return resources.add(new SignerServer(config.withLedgerId(configuredLedgerId)));
  }

  RemoteSigner connect() throws IOException {
    return connect(remoteConfig, RemoteSigner.Timeouts.DEFAULT);
  }

  RemoteSigner connect(RemoteSignerConfig target, RemoteSigner.Timeouts timeouts)
      throws IOException {
    return resources.add(
        RemoteSigner.connect(target, nodeKey, ledgerId, timeouts, probeFailures::add));
  }

  Path getJournalFile() {
    return config.dataDirectory().resolve("signing.journal");
  }
}
