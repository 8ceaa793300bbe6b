package coop.cirrane.node;

import coop.cirrane.consensus.host.NodeIdentity;
import coop.cirrane.consensus.host.ReplicaListener;
import coop.cirrane.consensus.protocol.EpochCertificate;
import coop.cirrane.core.block.UpgradeConsent;
import coop.cirrane.core.epoch.Epoch;
import coop.cirrane.core.epoch.RulesVersion;
import coop.cirrane.core.epoch.UnsupportedRulesException;
import coop.cirrane.core.json.Json;
import coop.cirrane.crypto.KnownKeyScheme;
import coop.cirrane.ledger.VoteArchive;
import coop.cirrane.node.disk.DataDirectory;
import coop.cirrane.node.disk.DurableFiles;
import coop.cirrane.node.runtime.ForkReport;
import coop.cirrane.node.runtime.SignatureTables;
import coop.cirrane.node.transport.PeerTransport;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Logs the replica's events, connects to each epoch's nodes, and stops the node at a fork. */
record ReplicaEventHandler(
    NodeIdentity identity,
    KnownKeyScheme scheme,
    PeerTransport transport,
    DataDirectory directory,
    VoteArchive voteArchive,
    Consumer<Throwable> onFailure)
    implements ReplicaListener {
  private static final Logger LOG = LoggerFactory.getLogger(CirraneNode.class);

  @Override
  public void onEpochStarted(Epoch epoch) {
    transport.setSnapshot(epoch.snapshot());
    SignatureTables.setKnownKeys(scheme, epoch.snapshot());
    LOG.info(
        "epoch {} has {} nodes and total weight {}, under rules version {}",
        epoch.number(),
        epoch.snapshot().nodeCount(),
        epoch.snapshot().totalWeight(),
        epoch.rulesVersion());
    if (epoch.rulesVersion() < RulesVersion.FOURTH) {
      LOG.info(
          "nodes with weight {} must run this release to upgrade the ledger; until then this node accepts no submission and casts no ballot",
          UpgradeConsent.getRequiredWeight(epoch));
    }
    if (identity.findIndex(epoch.snapshot()) < 0) {
      LOG.warn(
          "epoch {} does not hold node {} with these signing and TLS keys, so it does not vote",
          epoch.number(),
          identity.nodeId());
    }
  }

  @Override
  public void onUnsupportedRules(Epoch epoch) {
    onFailure.accept(new UnsupportedRulesException(epoch.number(), epoch.rulesVersion()));
  }

  @Override
  public void onEvent(String description) {
    LOG.info("{}", description);
  }

  @Override
  public void onRecoveryDelayed(String description) {
    LOG.warn("still recovering. {}", description);
  }

  @Override
  public void onFork(EpochCertificate first, EpochCertificate second) {
    try {
      writeForkReport(directory.getForkFile(), first, second);
      onFailure.accept(
          new IOException(
              "saw two conflicting finalizations; both are in " + directory.getForkFile()));
    } catch (IOException e) {
      onFailure.accept(e);
    }
  }

  @Override
  public void onRetiredFork(EpochCertificate own, EpochCertificate other) {
    try {
      writeForkReport(directory.getRetiredForkFile(), own, other);
      LOG.error(
          "a commit quorum of epoch {} has signed a finalization that contradicts the chain; its keys cannot block a commit now, so this node continues; both finalizations are in {}",
          other.epoch().number(),
          directory.getRetiredForkFile());
    } catch (IOException e) {
      onFailure.accept(e);
    }
  }

  private void writeForkReport(Path file, EpochCertificate first, EpochCertificate second)
      throws IOException {
    byte[] report = Json.toBytes(ForkReport.create(first, second, voteArchive));
    // The log keeps the certificates even if the disk is full.
    LOG.error("conflicting finalizations: {}", new String(report, StandardCharsets.UTF_8));
    DurableFiles.replace(file, report);
  }
}
