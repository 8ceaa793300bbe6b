package coop.cirrane.cli.storage;

import static java.util.Objects.requireNonNull;

import coop.cirrane.cli.ClientSession;
import coop.cirrane.client.CirraneClient;
import coop.cirrane.client.ClientContext;
import coop.cirrane.core.api.HeadResponse;
import coop.cirrane.core.block.Block;
import coop.cirrane.core.block.BlockHeader;
import coop.cirrane.core.block.ChainSegment;
import coop.cirrane.core.block.Head;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.epoch.Epoch;
import coop.cirrane.core.json.Json;
import coop.cirrane.core.receipt.ReceiptVerifier;
import coop.cirrane.core.receipt.VerificationException;
import coop.cirrane.node.audit.Auditor;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** Feeds an {@link Auditor} from nodes, and compares their heads with the audited chain. */
final class RemoteLedger implements AutoCloseable {
  private static final int RECENT_HASH_COUNT = 65_536;

  private final ClientContext context;
  private final List<URI> nodeUrls;
  private final Duration timeout;
  private final Map<List<URI>, CirraneClient> clientsByUrls = new HashMap<>();
  private final Map<Long, Digest> recentHashes = new HashMap<>();
  private final NavigableMap<Long, Digest> boundaryHashes = new TreeMap<>();

  /** The node that showed the newest audited head. */
  private URI auditedUrl;

  RemoteLedger(ClientContext context, List<URI> nodeUrls, Duration timeout) {
    this.context = context;
    this.nodeUrls = nodeUrls.stream().distinct().toList();
    this.timeout = timeout;
    auditedUrl = nodeUrls.getFirst();
  }

  List<URI> getNodeUrls() {
    return nodeUrls;
  }

  CompletableFuture<HeadResponse> requestHead(URI url, ReceiptVerifier verifier) {
    return getClient(List.of(url)).getHeadOfAnyBranch(verifier, timeout);
  }

  /** Returns the head, which satisfies the context's freshness at the start of the audit. */
  Head auditThroughCurrentHead(Auditor auditor) {
    Head head =
        requireNonNull(ClientSession.await(getFailoverClient(auditedUrl).getHead(timeout)).head());
    auditThrough(auditor, head, auditedUrl);
    return head;
  }

  /**
   * Audits up to a verified head that the node at {@code url} showed, and throws {@link
   * VerificationException} if that is on another branch.
   */
  void auditThrough(Auditor auditor, Head head, URI url) {
    long height = head.header().height();
    CirraneClient client = getFailoverClient(url);
    CompletableFuture<ChainSegment> prefetched = null;
    while (auditor.getNextHeight() <= height) {
      Epoch epoch = auditor.getEpoch();
      long auditedHeight = auditor.getNextHeight() - 1;
      checkSameBranch(epoch.number() <= head.header().epoch(), auditedHeight, head);
      ChainSegment segment =
          ClientSession.await(
              prefetched != null
                  ? prefetched
                  : client.getBlocks(auditedHeight + 1, epoch, height, timeout));
      checkSameBranch(
          auditedHeight == 0
              || segment
                  .blocks()
                  .getFirst()
                  .header()
                  .parentHash()
                  .equals(recentHashes.get(auditedHeight)),
          auditedHeight,
          segment.head());
      BlockHeader last = segment.blocks().getLast().header();
      prefetched =
          last.closesEpoch() || last.height() >= height
              ? null
              : client.getBlocks(last.height() + 1, epoch, height, timeout);
      auditor.addSegment(segment);
      segment.blocks().forEach(this::recordHash);
      auditedUrl = url;
    }
    checkSameBranch(isAudited(auditor, head.header()), height, head);
  }

  private void recordHash(Block block) {
    long height = block.header().height();
    recentHashes.put(height, block.hash());
    recentHashes.remove(height - RECENT_HASH_COUNT);
    if (block.header().closesEpoch()) {
      boundaryHashes.put(height, block.hash());
    }
  }

  private boolean isAudited(Auditor auditor, BlockHeader header) {
    long height = header.height();
    Digest hash = recentHashes.getOrDefault(height, boundaryHashes.get(height));
    if (hash == null) {
      Epoch epoch = auditor.getEpoch(boundaryHashes.headMap(height).size());
      hash =
          ClientSession.await(
                  getFailoverClient(auditedUrl).getBlocks(height, epoch, height, timeout))
              .blocks()
              .getFirst()
              .hash();
    }
    return hash.equals(header.computeChainHash());
  }

  private static void checkSameBranch(boolean isSameBranch, long height, Head head) {
    if (!isSameBranch) {
      throw new VerificationException(
          "two blocks are final at height "
              + height
              + ": the audited one, and one under the head "
              + new String(Json.toBytes(head), StandardCharsets.UTF_8));
    }
  }

  private CirraneClient getFailoverClient(URI preferredUrl) {
    return getClient(Stream.concat(Stream.of(preferredUrl), nodeUrls.stream()).toList());
  }

  private CirraneClient getClient(List<URI> urls) {
    return clientsByUrls.computeIfAbsent(urls, _ -> new CirraneClient(context, urls));
  }

  @Override
  public void close() {
    clientsByUrls.values().forEach(CirraneClient::close);
    context.close();
  }
}
