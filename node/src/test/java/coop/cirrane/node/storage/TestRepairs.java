package coop.cirrane.node.storage;

import static java.util.Objects.requireNonNull;

import coop.cirrane.core.codec.ByteReader;
import coop.cirrane.crypto.SignatureScheme;
import coop.cirrane.ledger.TestNetwork;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;

/** Connects a store's maintenance to one other store. */
final class TestRepairs {
  private TestRepairs() {}

  /** {@code peer} answers for every peer, on the calling thread. */
  static StorageMaintenance createMaintenance(
      LedgerStorage storage, SignatureScheme scheme, LedgerStorage peer) {
    AtomicReference<StorageMaintenance> receiver = new AtomicReference<>();
    StorageMaintenance maintenance =
        new StorageMaintenance(
            storage,
            scheme,
            TestNetwork.getNodeId(0),
            Optional.empty(),
            (peerId, message) -> {
              StorageMessage request = ByteReader.decode(message.encode(), StorageMessage::read);
              StorageMessage.Body response =
                  new HistoryServer(peer, false)
                      .createResponse((StorageMessage.Request) request.body());
              requireNonNull(receiver.get())
                  .onMessage(peerId, new StorageMessage(request.requestId(), response).encode());
            });
    receiver.set(maintenance);
    return maintenance;
  }
}
