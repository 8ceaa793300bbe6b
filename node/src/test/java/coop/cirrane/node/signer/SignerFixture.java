package coop.cirrane.node.signer;

import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.epoch.Genesis;
import coop.cirrane.core.epoch.NodeInfo;
import coop.cirrane.core.epoch.Snapshot;
import coop.cirrane.ledger.TestNetwork;
import coop.cirrane.node.TestSupport;
import coop.cirrane.node.config.NodeInitializer;
import coop.cirrane.node.config.RemoteSignerConfig;
import coop.cirrane.node.config.SignerConfig;
import coop.cirrane.node.config.SigningKeys;
import coop.cirrane.node.config.TlsKey;
import coop.cirrane.node.runtime.Resources;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;

/** The files of a signer on loopback, and the key of the node that may use it. */
final class SignerFixture {
  static final RemoteSigner.Timeouts WITHOUT_PROBES =
      new RemoteSigner.Timeouts(
          Duration.ofDays(1), Duration.ofSeconds(3), Duration.ofSeconds(15), Duration.ofMinutes(1));

  final TlsKey nodeKey = TlsKey.generate();
  final RemoteSignerConfig remoteConfig;
  final List<Throwable> probeFailures = new CopyOnWriteArrayList<>();

  /** Holds the keys of the first four nodes of the genesis. The signer has those of the fifth. */
  final TestNetwork network;

  Genesis genesis;
  private final SignerConfig config;
  private final Resources resources;

  SignerFixture(Path directory, Resources resources, int rulesVersion) throws IOException {
    this.resources = resources;
    network = TestNetwork.createNative(1, 1, 1, 1).withRulesVersion(rulesVersion);
    SigningKeys keys = SigningKeys.generate();
    Snapshot snapshot = network.genesis().snapshot();
    List<NodeInfo> nodes = new ArrayList<>(snapshot.nodes());
    nodes.add(
        new NodeInitializer.Request(
                TestNetwork.getNodeId(4),
                TestNetwork.getMemberId(4),
                1,
                "region-0",
                "node.invalid:1")
            .toNodeInfo(keys, nodeKey));
    genesis =
        new Genesis(
            "signer",
            0,
            network.genesis().types(),
            new Snapshot(rulesVersion, 0, snapshot.members(), nodes, snapshot.charter()));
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
    keys.write(config.signingKeyFile());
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
        RemoteSigner.connect(target, nodeKey, genesis, timeouts, probeFailures::add));
  }

  Path getJournalFile() {
    return config.dataDirectory().resolve("signing.journal");
  }
}
