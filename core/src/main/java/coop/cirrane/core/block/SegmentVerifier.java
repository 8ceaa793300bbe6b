package coop.cirrane.core.block;

import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.epoch.Epoch;
import coop.cirrane.crypto.SignatureScheme;
import java.util.List;
import java.util.NavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;

/**
 * Verifies chain segments, also those that are {@linkplain ChainSegment#isTruncated truncated}.
 * Such a segment names a later header, its <em>link</em>. The caller asks the same source for the
 * segment that starts at the link, and so on until one is final. That proves all these links, after
 * which any source's truncated segments verify. Thread-safe.
 */
public final class SegmentVerifier {
  private final SignatureScheme scheme;

  /**
   * The proved links: about one for each {@link ChainSegment#MAX_HEADER_COUNT} headers received.
   */
  private final NavigableMap<Long, Digest> finalHashesByHeight = new ConcurrentSkipListMap<>();

  public SegmentVerifier(SignatureScheme scheme) {
    this.scheme = scheme;
  }

  /**
   * Returns whether {@code epoch} finalized the blocks and the head of {@code segment}.
   *
   * @param pendingLinks the unproved links of the segment's source, which this call updates. If it
   *     leaves any, the next request to that source must start at the height of the last.
   */
  public boolean verifySegment(ChainSegment segment, Epoch epoch, List<BlockHeader> pendingLinks) {
    List<BlockHeader> headers = segment.listHeaders();
    if (!pendingLinks.isEmpty() && !pendingLinks.getLast().equals(headers.getFirst())) {
      pendingLinks.clear();
    }
    if (!segment.verifyIgnoringTruncation(scheme, epoch)) {
      pendingLinks.clear();
      return false;
    }
    if (segment.isTruncated() && segment.laterHeaders().stream().noneMatch(this::isProvedLink)) {
      // Each truncated segment with this first block holds that header, whatever its block count.
      pendingLinks.add(headers.get(ChainSegment.MAX_HEADER_COUNT));
      if (pendingLinks.getLast().height()
          != headers.getFirst().height() + ChainSegment.MAX_HEADER_COUNT) {
        pendingLinks.clear();
      }
      return false;
    }
    pendingLinks.forEach(link -> finalHashesByHeight.put(link.height(), link.computeHash()));
    pendingLinks.clear();
    return true;
  }

  private boolean isProvedLink(BlockHeader header) {
    Digest finalHash = finalHashesByHeight.get(header.height());
    return finalHash != null && finalHash.equals(header.computeHash());
  }
}
