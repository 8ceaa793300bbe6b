package coop.cirrane.node;

import coop.cirrane.crypto.SignatureScheme;
import coop.cirrane.node.config.Addresses;
import coop.cirrane.node.config.NodeConfig;
import coop.cirrane.node.runtime.BackgroundBudget;
import coop.cirrane.node.runtime.ReplicaThread;
import coop.cirrane.node.runtime.Resources;
import coop.cirrane.node.storage.LedgerStorage;
import coop.cirrane.node.sync.LedgerSync;
import coop.cirrane.node.sync.TrustedHead;
import coop.cirrane.node.transport.PeerTransport;
import io.micrometer.core.instrument.MeterRegistry;
import java.io.IOException;
import java.util.List;
import java.util.function.Consumer;

/** The part of a node's start that needs its peers, and precedes the replica's start. */
record PeerBootstrap(
    NodeConfig config,
    SignatureScheme scheme,
    LedgerStorage storage,
    PeerTransport transport,
    ReplicaThread replicaThread) {
  /** After a restart, nodes that left within this many epochs can still fetch the chain. */
  private static final int GUEST_EPOCH_COUNT = 8;

  /** Connects to the peers, and blocks while a node that is far behind fetches a checkpoint. */
  void start(
      boolean hasUsableJournal,
      Resources services,
      BackgroundBudget budget,
      MeterRegistry meterRegistry,
      Consumer<Throwable> onFailure)
      throws IOException {
    List<String> bootstrapPeerIds = config.toReplicaConfig().bootstrapPeerIds();
    TrustedHead trusted =
        config.trustedHeadFile() == null
            ? TrustedHead.GENESIS
            : TrustedHead.read(config.trustedHeadFile(), scheme, storage.getLedger());
    LedgerSync sync =
        services.add(
            new LedgerSync(
                storage.getLedger(),
                storage.getStore(),
                storage.getArchive()::proveConsistency,
                config.nodeId(),
                bootstrapPeerIds,
                selectSettings(),
                (peerId, message) -> transport.sendRequest(peerId, LedgerSync.CHANNEL, message),
                (peerId, message) -> transport.send(List.of(peerId), LedgerSync.CHANNEL, message)));
    sync.registerChannel(transport);
    replicaThread.execute(this::connectPeers);
    transport.listen(Addresses.resolve(config.peerListenAddress()));
    if (sync.fetchTrustedCheckpoint(trusted)
        || sync.fetchCheckpointAtStart(
            !hasUsableJournal || !bootstrapPeerIds.isEmpty(), transport::hasOpenSocket)) {
      replicaThread.execute(this::connectPeers);
    }
    sync.startBackfill(
        storage.getStore()::backfill, budget, storage::isDiskSpaceLow, meterRegistry, onFailure);
  }

  private LedgerSync.Settings selectSettings() {
    boolean keepsAllLocally = config.retentionDays() == null && config.archive() == null;
    boolean lacksAllHistory = storage.getLedger().getFinalizedState().height() == 0;
    return (!keepsAllLocally && lacksAllHistory) || storage.isBehindArchiveTier()
        ? LedgerSync.Settings.SHORT_REPLAY
        : LedgerSync.Settings.DEFAULT;
  }

  private void connectPeers() {
    long epochNumber = storage.getLedger().getFinalizedState().epoch().number();
    for (long number = Math.max(0, epochNumber - GUEST_EPOCH_COUNT);
        number <= epochNumber;
        number++) {
      storage
          .getLedger()
          .findEpoch(number)
          .ifPresent(epoch -> transport.setSnapshot(epoch.snapshot()));
    }
    config.guestTlsKeyHashes().forEach(transport::allowGuest);
    config.bootstrapPeers().forEach(transport::addBootstrapPeer);
  }
}
