package coop.cirrane.core.receipt;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import coop.cirrane.core.block.BlockHeader;
import coop.cirrane.core.block.HeaderExtension;
import coop.cirrane.core.block.HeaderLogLeaf;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.merkle.MerkleProofs;
import coop.cirrane.core.range.Anchor;
import java.util.Arrays;
import java.util.Optional;

/** The anchors that are shown to descend from one opening header, or to be that header. */
final class AnchorChain {
  private final long[] heights;
  private final Digest[] hashes;

  /** Verifies the links of {@code group}, whose batch starts at {@code firstProposalNumber}. */
  AnchorChain(RangeBundle.Group group, long firstProposalNumber) {
    heights = new long[1 + group.links().size()];
    hashes = new Digest[heights.length];
    SharedHeader earlier = group.opening();
    heights[0] = earlier.anchor().height();
    // A header of an earlier version gives its batch no numbers, so it is no anchor.
    hashes[0] = earlier.header().extension().isPresent() ? earlier.anchor().hash() : null;
    int index = 1;
    for (RangeBundle.Link link : group.links()) {
      SharedHeader later = link.header();
      if (!descendsFrom(link, earlier, firstProposalNumber)) {
        throw new VerificationException(
            "the anchor at height %s does not descend from the header at height %s"
                .formatted(later.anchor().height(), earlier.anchor().height()));
      }
      heights[index] = later.anchor().height();
      hashes[index++] = later.anchor().hash();
      earlier = later;
    }
  }

  private static boolean descendsFrom(
      RangeBundle.Link link, SharedHeader earlier, long firstProposalNumber) {
    BlockHeader header = link.header().header();
    HeaderExtension extension = header.extension().orElse(null);
    Optional<HeaderExtension> earlierExtension = earlier.header().extension();
    if (extension == null || header.height() <= earlier.header().height()) {
      return false;
    }
    if (link.logPath().isEmpty()) {
      return earlierExtension.isPresent() && header.parentHash().equals(earlier.anchor().hash());
    }
    var leaf =
        new HeaderLogLeaf(
            earlierExtension.map(HeaderExtension::firstProposalNumber).orElse(firstProposalNumber),
            earlier.anchor().hash());
    return MerkleProofs.verifyInclusion(
        leaf.computeHash(),
        link.logPath().get().leafIndex(),
        extension.headerCount(),
        link.logPath().get().path(),
        extension.headerRoot());
  }

  /** Returns the number of links from the opening header to {@code anchor}, which must be here. */
  @CanIgnoreReturnValue
  int countLinksTo(Anchor anchor) {
    // Most chains have no gap, and need no search.
    long offset = anchor.height() - heights[0];
    int index =
        offset >= 0 && offset < heights.length && heights[(int) offset] == anchor.height()
            ? (int) offset
            : Arrays.binarySearch(heights, anchor.height());
    if (index < 0 || !anchor.hash().equals(hashes[index])) {
      throw new VerificationException(
          "nothing links the anchor at height " + anchor.height() + " to the opening header");
    }
    return index;
  }
}
