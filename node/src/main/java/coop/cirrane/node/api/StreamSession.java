package coop.cirrane.node.api;

import com.google.common.collect.Lists;
import coop.cirrane.core.api.ApiError;
import coop.cirrane.core.api.ApiLimits;
import coop.cirrane.core.api.ErrorCode;
import coop.cirrane.core.api.StreamFrame;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.entry.Entry;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.ledger.Rejection;
import coop.cirrane.ledger.archive.LedgerArchive;
import io.netty.channel.Channel;
import java.net.InetAddress;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/** The node's end of one proposal stream, with its subscriptions. Confined to the event loop. */
final class StreamSession implements Subscriptions.Subscriber {
  private static final int MAX_QUEUED_LOOKUP_COUNT = 4;

  /** What all sessions of a server share. {@code receiptThread} reads the archive. */
  record Services(
      LedgerArchive archive,
      NodeMonitor monitor,
      ProposalIntake intake,
      Subscriptions subscriptions,
      FairLimiter<InetAddress> subscriptionLimiter,
      Executor receiptThread,
      ApiMetrics metrics) {}

  private final Services services;
  private final InetAddress clientAddress;
  private final Object connectionKey = new Object();
  private final Channel channel;
  private final Map<Digest, Long> subscriptionTimesNs = new HashMap<>();
  private final ReceiptSender receipts;
  private final StreamNotices notices;
  private final Map<ApiError, List<Digest>> unsentRefusals = new HashMap<>();
  private final ProposalIntake.ResultListener resultListener = this::applyResult;

  /** Bounds the lookups that a client can queue by subscribing and unsubscribing. */
  private int queuedLookupCount;

  StreamSession(
      Services services, InetAddress clientAddress, Channel channel, boolean abridgesTransitions) {
    this.services = services;
    this.clientAddress = clientAddress;
    this.channel = channel;
    receipts =
        new ReceiptSender(services, clientAddress, channel, this::refuse, abridgesTransitions);
    notices = new StreamNotices(services, clientAddress, channel);
  }

  /** A stream starts with a pong. */
  void start() {
    services.monitor().fetchStatus().whenCompleteAsync((_, _) -> sendPong(), channel.eventLoop());
  }

  void applyFrame(StreamFrame frame) {
    services.monitor().checkNotHalted();
    switch (frame) {
      case StreamFrame.Submit submit -> {
        receipts.setKnownEpoch(submit.knownEpoch());
        for (SignedProposal proposal : submit.proposals()) {
          if (subscribe(proposal.id())) {
            services.intake().submit(clientAddress, connectionKey, proposal, resultListener);
          }
        }
      }
      case StreamFrame.Subscribe subscribe -> {
        receipts.setKnownEpoch(subscribe.knownEpoch());
        startLookups(subscribe.proposalIds().stream().filter(this::subscribe).toList());
      }
      case StreamFrame.Unsubscribe unsubscribe -> {
        unsubscribe.proposalIds().forEach(this::unsubscribe);
        unsubscribe.proposalIds().forEach(notices::removeWatch);
      }
      case StreamFrame.Watch watch -> watch.proposalIds().forEach(notices::addWatch);
      case StreamFrame.Ping _ -> sendPong();
      default ->
          throw new IllegalArgumentException(
              "a client must not send a " + frame.getClass().getSimpleName() + " frame");
    }
  }

  void onPong() {
    receipts.onPong();
  }

  private void startLookups(List<Digest> proposalIds) {
    queuedLookupCount++;
    updateAutoRead();
    CompletableFuture.completedFuture(proposalIds)
        .thenComposeAsync(
            services.intake().getOutcomeLookup()::resolveSubscriptions, services.receiptThread())
        .whenCompleteAsync(
            (unavailableIds, failure) -> {
              queuedLookupCount--;
              updateAutoRead();
              if (failure != null) {
                ApiError error = ApiErrors.fromNodeFailure(failure);
                proposalIds.stream().filter(this::unsubscribe).forEach(id -> refuse(id, error));
              } else {
                unavailableIds.stream()
                    .filter(this::unsubscribe)
                    .forEach(id -> refuse(id, OutcomeLookup.MISSING_HISTORY));
              }
            },
            channel.eventLoop());
  }

  private boolean subscribe(Digest proposalId) {
    if (subscriptionTimesNs.containsKey(proposalId)) {
      return true;
    }
    if (!services.subscriptionLimiter().tryAcquire(clientAddress, 1)) {
      refuse(
          proposalId,
          new ApiError(ErrorCode.OVERLOADED, "this address waits for too many receipts"));
      return false;
    }
    subscriptionTimesNs.put(proposalId, System.nanoTime());
    services.subscriptions().add(proposalId, this);
    return true;
  }

  private boolean unsubscribe(Digest proposalId) {
    if (subscriptionTimesNs.remove(proposalId) == null) {
      return false;
    }
    services.subscriptions().remove(proposalId, this);
    services.subscriptionLimiter().release(clientAddress, 1);
    return true;
  }

  private void applyResult(Digest proposalId, Optional<ApiError> error) {
    if (error.isEmpty()) {
      notices.onAccepted(proposalId);
    } else if (!channel.eventLoop().inEventLoop()) {
      channel.eventLoop().execute(() -> applyResult(proposalId, error));
    } else if (unsubscribe(proposalId)) {
      refuse(proposalId, error.get());
    }
  }

  /** The drop is this node's own view, so the client submits again and gets a confirmed answer. */
  @Override
  public void onDropped(Digest proposalId, Rejection rejection) {
    applyResult(
        proposalId,
        Optional.of(
            new ApiError(
                ErrorCode.UNAVAILABLE, "the node dropped the proposal: " + rejection.message())));
  }

  private void refuse(Digest proposalId, ApiError error) {
    if (unsentRefusals.isEmpty()) {
      channel.eventLoop().execute(this::sendRefusals);
    }
    unsentRefusals.computeIfAbsent(error, _ -> new ArrayList<>()).add(proposalId);
  }

  private void sendRefusals() {
    unsentRefusals.forEach(
        (error, proposalIds) ->
            Lists.partition(proposalIds, ApiLimits.MAX_ITEMS_PER_REQUEST)
                .forEach(
                    ids ->
                        channel.write(
                            StreamSocket.toMessage(new StreamFrame.Refused(ids, error)))));
    unsentRefusals.clear();
    channel.flush();
  }

  private void sendPong() {
    channel.writeAndFlush(
        StreamSocket.toMessage(
            new StreamFrame.Pong(
                services.monitor().pollReadiness(), services.archive().getLedgerSize())));
  }

  @Override
  public void onDecided(List<Entry> entries) {
    long decisionTimeNs = System.nanoTime();
    channel
        .eventLoop()
        .execute(
            () -> {
              for (Entry entry : entries) {
                Long timeNs =
                    subscriptionTimesNs.remove(ReceiptSender.getDecision(entry).proposalId());
                if (timeNs != null) {
                  receipts.addDecision(entry, timeNs, decisionTimeNs);
                }
              }
              receipts.sendNextBundle();
            });
  }

  /** Stops reading from a client that does not read its answers. */
  void updateAutoRead() {
    channel
        .config()
        .setAutoRead(channel.isWritable() && queuedLookupCount < MAX_QUEUED_LOOKUP_COUNT);
  }

  void close() {
    List.copyOf(subscriptionTimesNs.keySet()).forEach(this::unsubscribe);
    notices.close();
    receipts.discardDecisions();
  }
}
