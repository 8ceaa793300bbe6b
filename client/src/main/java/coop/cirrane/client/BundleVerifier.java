package coop.cirrane.client;

import coop.cirrane.core.api.ReceiptPriority;
import coop.cirrane.core.receipt.Bundle;
import coop.cirrane.core.receipt.BundleReader;
import coop.cirrane.core.receipt.VerifiedReceipt;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;

/**
 * Verifies the bundles of one socket on the verifier threads. It decodes them in order, since they
 * refer to the records of earlier ones. The next one waits for a verification only if it can rest
 * on its transitions, or if too much is decoded. Confined to one event loop.
 */
final class BundleVerifier {
  /** A deferred bundle lets others pass for this long. */
  static final long DEFERRAL_NS = 10_000_000_000L;

  /** Decoded records take up to 13 times the memory of their encoding. */
  private static final long MAX_DECODED_BYTES = 8 << 20;

  private final ClientContext context;

  /** The encoded size of the bundles that are decoded and not verified. */
  private final AtomicLong decodedByteCount = new AtomicLong();

  private final BundleReader reader;
  private CompletableFuture<?> previousBundle = CompletableFuture.completedFuture(null);
  private CompletableFuture<?> allVerified = CompletableFuture.completedFuture(null);

  BundleVerifier(ClientContext context) {
    this.context = context;
    reader = context.getVerifier().createBundleReader();
  }

  CompletableFuture<List<VerifiedReceipt>> verifyBundle(
      byte[] encoding, StreamTransitions transitions) {
    CompletableFuture<Bundle> decoded =
        previousBundle.thenApplyAsync(
            _ -> reader.readAnyBundle(encoding), context.getVerifierThreads());
    CompletableFuture<List<VerifiedReceipt>> verified =
        decoded.thenCompose(bundle -> startVerification(bundle, transitions));
    allVerified = CompletableFuture.allOf(allVerified, verified);
    int byteCount = encoding.length;
    previousBundle =
        decoded.thenCompose(
            bundle -> {
              boolean isFull = decodedByteCount.addAndGet(byteCount) > MAX_DECODED_BYTES;
              CompletableFuture<Void> end =
                  verified.thenAccept(_ -> decodedByteCount.addAndGet(-byteCount));
              return isFull || !bundle.transitions().isEmpty()
                  ? end
                  : CompletableFuture.completedFuture(null);
            });
    return verified;
  }

  /** Returns a future that completes when each bundle so far has passed or failed. */
  CompletableFuture<?> awaitVerifications() {
    return allVerified;
  }

  private CompletableFuture<List<VerifiedReceipt>> startVerification(
      Bundle bundle, StreamTransitions transitions) {
    boolean isDeferred =
        bundle.transitions().isEmpty() && ReceiptPriority.isDeferred(bundle.getOpenTimeMs());
    return CompletableFuture.supplyAsync(
            () ->
                TransitionFetch.verifyAnswer(
                    () ->
                        context
                            .getVerifier()
                            .verify(TransitionFetch.completeAnswer(bundle, Bundle.class)),
                    transitions::fetchRange),
            context.getVerifierThreads(isDeferred ? DEFERRAL_NS : 0))
        .thenCompose(Function.identity());
  }
}
