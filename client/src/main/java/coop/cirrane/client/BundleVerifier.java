package coop.cirrane.client;

import coop.cirrane.core.api.ReceiptPriority;
import coop.cirrane.core.receipt.Bundle;
import coop.cirrane.core.receipt.BundleReader;
import coop.cirrane.core.receipt.VerifiedReceipt;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * Verifies the bundles of one socket on the verifier threads. It decodes them in order, since they
 * refer to the records of earlier ones. Only a bundle with transitions delays the verification of
 * the next. Confined to one event loop.
 */
final class BundleVerifier {
  /** A deferred bundle lets others pass for this long. */
  static final long DEFERRAL_NS = 10_000_000_000L;

  private final ClientContext context;
  private final BundleReader reader;
  private CompletableFuture<?> previousBundle = CompletableFuture.completedFuture(null);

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
    previousBundle =
        decoded.thenCompose(
            bundle ->
                bundle.transitions().isEmpty()
                    ? CompletableFuture.completedFuture(null)
                    : verified.thenAccept(_ -> {}));
    return verified;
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
