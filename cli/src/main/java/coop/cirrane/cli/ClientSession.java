package coop.cirrane.cli;

import coop.cirrane.client.CirraneClient;
import coop.cirrane.client.ClientContext;
import coop.cirrane.client.Freshness;
import coop.cirrane.core.api.DryRunResult;
import coop.cirrane.core.api.ErrorCode;
import coop.cirrane.core.block.EpochTransition;
import coop.cirrane.core.epoch.Epoch;
import coop.cirrane.core.epoch.Genesis;
import coop.cirrane.core.proposal.Proposal;
import coop.cirrane.core.receipt.Receipt;
import coop.cirrane.core.receipt.ReceiptVerifier;
import coop.cirrane.core.receipt.VerifiedReceipt;
import coop.cirrane.crypto.NativeSignatureScheme;
import coop.cirrane.ledger.state.ProposalRules;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.BiFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A client for one command, whose calls share the command's timeout. */
public final class ClientSession implements AutoCloseable {
  private final ClientContext context;
  private final CirraneClient client;
  private final List<URI> nodeUrls;
  private final Duration timeout;
  private final Supplier<Duration> remainingTime;

  /** Verified transitions from the trusted epoch, which the receipts of one command share. */
  private List<EpochTransition> transitions = List.of();

  private @Nullable Epoch currentEpoch;

  public ClientSession(ConnectionOptions options) throws IOException {
    this(options, false);
  }

  /** See {@link Freshness#allowsStale}. */
  public ClientSession(ConnectionOptions options, boolean allowsStale) throws IOException {
    this(
        options,
        allowsStale,
        new ReceiptVerifier(NativeSignatureScheme.INSTANCE, options.readGenesis()));
  }

  public ClientSession(ConnectionOptions options, boolean allowsStale, ReceiptVerifier verifier) {
    Freshness freshness = options.getFreshness(allowsStale);
    nodeUrls = options.getNodeUrls();
    timeout = options.getTimeout();

    context =
        new ClientContext(
            verifier,
            1,
            Math.min(4, Runtime.getRuntime().availableProcessors()),
            options.findCaFile().orElse(null));
    context.setFreshness(freshness);
    remainingTime = startCountdown(timeout);
    client = new CirraneClient(context, nodeUrls);
  }

  public CirraneClient getClient() {
    return client;
  }

  /** Returns a second client, which the caller closes. Its timeouts do not affect the first one. */
  public CirraneClient createClient() {
    return new CirraneClient(context, nodeUrls);
  }

  /** Returns a client without failover, which the caller closes. */
  public CirraneClient createClient(URI nodeUrl) {
    return new CirraneClient(context, List.of(nodeUrl));
  }

  public ReceiptVerifier getVerifier() {
    return context.getVerifier();
  }

  public Genesis getGenesis() {
    return getVerifier().genesis();
  }

  /** Returns the epoch that was current at the first call. */
  public Epoch getCurrentEpoch() {
    if (currentEpoch == null) {
      currentEpoch = await(client.getCurrentEpoch(timeout));
    }
    return currentEpoch;
  }

  /** Throws {@link IllegalArgumentException} unless the genesis or a later charter has the type. */
  public void checkType(String typeName) {
    if (getGenesis().findType(typeName).isEmpty()) {
      getCurrentEpoch().getType(typeName);
    }
  }

  public Duration getTimeout() {
    return timeout;
  }

  public Duration getRemainingTime() {
    return remainingTime.get();
  }

  /** Returns a supplier of the rest of {@code duration}. A pause of the process does not count. */
  public Supplier<Duration> startCountdown(Duration duration) {
    return context.getClock().startCountdown(duration);
  }

  /** Makes a call with the remaining time as its timeout, and waits for its result. */
  public <T> T call(BiFunction<CirraneClient, Duration, CompletableFuture<T>> startCall) {
    return await(startCall.apply(client, getRemainingTime()));
  }

  /**
   * Returns the forecast for {@code proposal}. The ledger's own check overrules a false refusal of
   * its value.
   */
  public CompletableFuture<DryRunResult> previewProposal(Proposal proposal, Duration callTimeout) {
    return client.previewProposal(
        proposal,
        refusal ->
            refusal.code() == ErrorCode.INVALID_VALUE
                && ProposalRules.checkValue(proposal).isEmpty(),
        callTimeout);
  }

  /** Waits for {@code result}, and throws its failure unwrapped. */
  public static <T> T await(CompletableFuture<T> result) {
    try {
      return result.join();
    } catch (CompletionException e) {
      throw e.getCause() instanceof RuntimeException cause ? cause : e;
    }
  }

  /** Returns the receipt with all transitions since the trusted epoch, as a file needs them. */
  public Receipt makeSelfContained(VerifiedReceipt verified, Duration callTimeout) {
    Receipt receipt = verified.toReceipt();
    long trustedEpoch = getVerifier().getTrustedEpochNumber();
    if (receipt.getFirstEpoch() <= trustedEpoch) {
      return receipt;
    }
    long headEpoch = receipt.head().header().epoch();
    int count = Math.toIntExact(headEpoch - trustedEpoch);
    if (transitions.size() < count) {
      transitions = await(client.getTransitions(trustedEpoch, headEpoch, callTimeout));
    }
    return receipt.withTransitions(transitions.subList(0, count));
  }

  @Override
  public void close() {
    client.close();
    context.close();
  }
}
