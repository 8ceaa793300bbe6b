package coop.cirrane.cli.storage;

import com.google.common.collect.Maps;
import coop.cirrane.cli.member.ClientSession;
import coop.cirrane.client.CirraneClient;
import coop.cirrane.client.ClientContext;
import coop.cirrane.core.api.HeadResponse;
import coop.cirrane.core.block.BlockHeader;
import coop.cirrane.core.block.ChainSegment;
import coop.cirrane.core.block.Head;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.epoch.Epoch;
import coop.cirrane.core.json.Json;
import coop.cirrane.core.receipt.VerificationException;
import coop.cirrane.node.storage.Auditor;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/** Feeds an {@link Auditor} from nodes, and compares their heads with the audited chain. */
final class RemoteLedger implements AutoCloseable {
  private static final int RECENT_HASH_COUNT = 65_536;

  private final ClientContext context;
  private final Duration timeout;
  private final CirraneClient failoverClient;
  private final Map<URI, CirraneClient> clientsByUrl = new LinkedHashMap<>();
  private final NavigableMap<Long, Digest> recentHashes = new TreeMap<>();

  RemoteLedger(ClientContext context, List<URI> nodeUrls, Duration timeout) {
    this.context = context;
    this.timeout = timeout;
    failoverClient = new CirraneClient(context, nodeUrls);
    nodeUrls.forEach(
        url -> clientsByUrl.computeIfAbsent(url, _ -> new CirraneClient(context, List.of(url))));
  }

  Optional<Head> findHead() {
    return Optional.ofNullable(ClientSession.await(failoverClient.getHead(timeout)).head());
  }

  /** Asks each node. A future fails if the node shows less than any node had shown before. */
  Map<URI, CompletableFuture<HeadResponse>> requestHeads() {
    return new LinkedHashMap<>(
        Maps.transformValues(clientsByUrl, client -> client.getHead(timeout)));
  }

  /**
   * Audits up to a verified head, and throws {@link VerificationException} if that is on another
   * chain.
   */
  void auditThrough(Auditor auditor, Head head) {
    long height = head.header().height();
    CompletableFuture<ChainSegment> prefetched = null;
    while (auditor.getNextHeight() <= height) {
      Epoch epoch = auditor.getEpoch();
      ChainSegment segment =
          ClientSession.await(
              prefetched != null
                  ? prefetched
                  : failoverClient.getBlocks(auditor.getNextHeight(), epoch, timeout));
      BlockHeader last = segment.blocks().getLast().header();
      prefetched =
          last.closesEpoch() || last.height() >= height
              ? null
              : failoverClient.getBlocks(last.height() + 1, epoch, timeout);
      auditor.addSegment(segment);
      segment.blocks().forEach(block -> recentHashes.put(block.header().height(), block.hash()));
      recentHashes.headMap(last.height() - RECENT_HASH_COUNT).clear();
    }
    Digest auditedHash = recentHashes.get(height);
    VerificationException.check(
        auditedHash == null || auditedHash.equals(head.header().computeChainHash()),
        "two blocks are final at height %s: %s and that of the head %s",
        height,
        auditedHash,
        new String(Json.toBytes(head), StandardCharsets.UTF_8));
  }

  @Override
  public void close() {
    failoverClient.close();
    clientsByUrl.values().forEach(CirraneClient::close);
    context.close();
  }
}
