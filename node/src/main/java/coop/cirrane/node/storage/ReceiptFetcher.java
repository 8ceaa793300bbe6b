package coop.cirrane.node.storage;

import static coop.cirrane.core.receipt.VerificationException.check;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.epoch.Epoch;
import coop.cirrane.core.receipt.Bundle;
import coop.cirrane.core.receipt.BundleReader;
import coop.cirrane.core.receipt.Receipt;
import coop.cirrane.core.receipt.ReceiptBundle;
import coop.cirrane.core.receipt.ReceiptVerifier;
import coop.cirrane.core.receipt.VerificationException;
import coop.cirrane.crypto.SignatureScheme;
import coop.cirrane.ledger.archive.LedgerArchive;
import coop.cirrane.node.rpc.PeerOrder;
import coop.cirrane.node.storage.StorageMessage.ReceiptRequest;
import coop.cirrane.node.storage.StorageMessage.ReceiptResponse;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Semaphore;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Fetches the receipts that this node does not hold from its peers. Thread-safe. */
final class ReceiptFetcher {
  private static final Logger LOG = LoggerFactory.getLogger(ReceiptFetcher.class);
  private static final int PEERS_PER_ROUND = 4;
  private static final int ROUND_COUNT = 3;
  static final int MAX_CONCURRENT_FETCH_COUNT = 4;

  private final LedgerStorage storage;
  private final SignatureScheme scheme;
  private final StoragePeers peers;
  private final String nodeId;
  private final Semaphore permits = new Semaphore(MAX_CONCURRENT_FETCH_COUNT);

  ReceiptFetcher(LedgerStorage storage, SignatureScheme scheme, StoragePeers peers, String nodeId) {
    this.storage = storage;
    this.scheme = scheme;
    this.peers = peers;
    this.nodeId = nodeId;
  }

  Optional<Receipt> fetchReceipt(Digest proposalId, long knownEpoch) {
    if (!permits.tryAcquire()) {
      return Optional.empty();
    }
    try {
      return askPeers(
          new ReceiptRequest(proposalId, Math.min(knownEpoch, storage.getLatestEpoch().number())));
    } finally {
      permits.release();
    }
  }

  private Optional<Receipt> askPeers(ReceiptRequest request) {
    List<String> peerIds = PeerOrder.drawPeerIds(storage.getLatestEpoch().snapshot(), nodeId);
    for (List<String> round :
        Iterables.limit(Lists.partition(peerIds, PEERS_PER_ROUND), ROUND_COUNT)) {
      var responses = peers.sendRequests(round, request, ReceiptResponse.class).iterator();
      while (responses.hasNext()) {
        var response = responses.next();
        Optional<byte[]> bundleBytes =
            response.getValue().map(ReceiptResponse::bundleBytes).filter(bytes -> bytes.length > 0);
        try {
          if (bundleBytes.isPresent()) {
            return Optional.of(
                verifyReceipt(new BundleReader().readAnyBundle(bundleBytes.get()), request));
          }
        } catch (VerificationException | IllegalArgumentException e) {
          LOG.warn(
              "Peer {} served an invalid receipt for {}: {}",
              response.getKey(),
              request.proposalId(),
              e.getMessage());
        }
      }
    }
    return Optional.empty();
  }

  /** It starts from this node's own epochs, so it verifies no earlier transition. */
  private Receipt verifyReceipt(Bundle bundle, ReceiptRequest request) {
    LedgerArchive archive = storage.getArchive();
    long headEpoch = bundle.head().header().epoch();
    long firstEpoch =
        bundle instanceof ReceiptBundle legacy
            ? legacy.groups().getFirst().getEpochNumber()
            : headEpoch;
    // Retired keys can sign another head of a closed epoch.
    check(
        headEpoch >= storage.getLatestEpoch().number()
            || archive
                .readTransitions(headEpoch, headEpoch + 1)
                .getFirst()
                .closingHead()
                .header()
                .ledgerRoot()
                .equals(bundle.head().header().ledgerRoot()),
        "its head does not close epoch %s",
        headEpoch);
    Epoch trusted =
        archive
            .findEpoch(firstEpoch)
            .orElseThrow(() -> new VerificationException("this node has no epoch " + firstEpoch));
    Receipt receipt =
        new ReceiptVerifier(scheme, trusted)
            .verify(bundle.withTransitions(archive.readTransitions(firstEpoch, headEpoch)))
            .getFirst()
            .toReceipt();
    check(
        receipt.proposal().id().equals(request.proposalId()),
        "it is for proposal %s",
        receipt.proposal().id());
    check(headEpoch >= request.knownEpoch(), "its head is of epoch %s", headEpoch);
    return receipt.withTransitions(
        archive.readTransitions(
            firstEpoch < request.knownEpoch() ? 0 : request.knownEpoch(), headEpoch));
  }
}
