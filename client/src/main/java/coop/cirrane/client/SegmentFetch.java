package coop.cirrane.client;

import static coop.cirrane.core.receipt.VerificationException.check;

import coop.cirrane.core.block.Block;
import coop.cirrane.core.block.BlockHeader;
import coop.cirrane.core.block.ChainSegment;
import coop.cirrane.core.block.SegmentVerifier;
import coop.cirrane.core.epoch.Epoch;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * Fetches the segment at {@code fromHeight}, and the later ones that prove it if it is truncated.
 */
record SegmentFetch(SegmentVerifier verifier, long fromHeight, Epoch epoch) {
  /** A segment ends at a stored head, so an honest node can send about half of its limits. */
  private static final int MIN_FULL_BLOCK_COUNT = ChainSegment.MAX_BLOCK_COUNT / 2;

  private static final int MIN_FULL_BYTES = 1 << 20;

  /** {@code verifiedHeight} is that of a verified head, or 0. */
  Query<ChainSegment> createQuery(long verifiedHeight) {
    return new Query<>(
            HttpTransport.Request.createGet(formatTarget(fromHeight)),
            Duration.ZERO,
            body -> AnswerVerifier.decodeBlocks(body, fromHeight))
        .withPageCheck(() -> this::verifyFinality)
        .withDemotion(
            segment ->
                isShort(segment.blocks())
                    && segment.blocks().getLast().header().height() < verifiedHeight);
  }

  /** Returns whether an honest node with the whole history ends {@code blocks} only at its head. */
  static boolean isShort(List<Block> blocks) {
    return !blocks.getLast().header().closesEpoch()
        && blocks.size() < MIN_FULL_BLOCK_COUNT
        && blocks.stream().mapToLong(Block::getBodyByteCount).sum() < MIN_FULL_BYTES;
  }

  private static String formatTarget(long height) {
    return "/v1/blocks?from_height=" + height;
  }

  CompletableFuture<ChainSegment> verifyFinality(
      ChainSegment segment, Function<String, CompletableFuture<byte[]>> fetchBody) {
    List<BlockHeader> pendingLinks = new ArrayList<>();
    if (verifier.verifySegment(segment, epoch, pendingLinks)) {
      return CompletableFuture.completedFuture(segment);
    }
    return proveLinks(pendingLinks, fetchBody)
        .thenApply(
            isProved -> {
              check(
                  isProved && verifier.verifySegment(segment, epoch, pendingLinks),
                  "the blocks from height %s are not final",
                  fromHeight);
              return segment;
            });
  }

  private CompletableFuture<Boolean> proveLinks(
      List<BlockHeader> pendingLinks, Function<String, CompletableFuture<byte[]>> fetchBody) {
    if (pendingLinks.isEmpty()) {
      return CompletableFuture.completedFuture(false);
    }
    long height = pendingLinks.getLast().height();
    return fetchBody
        .apply(formatTarget(height))
        .thenCompose(
            body ->
                verifier.verifySegment(
                        AnswerVerifier.decodeBlocks(body, height), epoch, pendingLinks)
                    ? CompletableFuture.completedFuture(true)
                    : proveLinks(pendingLinks, fetchBody));
  }
}
