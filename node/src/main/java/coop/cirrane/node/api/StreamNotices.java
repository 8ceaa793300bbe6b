package coop.cirrane.node.api;

import com.google.common.collect.Lists;
import coop.cirrane.core.api.ApiLimits;
import coop.cirrane.core.api.StreamFrame;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.entry.Entry;
import io.netty.channel.Channel;
import java.net.InetAddress;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;

/**
 * Sends the frames by which a client notices a stalled node: the acceptance of its proposals, and
 * the decision of those that it watches. Except where noted, it is confined to the event loop.
 */
final class StreamNotices implements Subscriptions.Subscriber {
  private final StreamSession.Services services;
  private final InetAddress clientAddress;
  private final Channel channel;
  private final Set<Digest> watchedIds = new HashSet<>();

  /** Guarded by {@code this}. */
  private List<Digest> acceptedIds = new ArrayList<>();

  StreamNotices(StreamSession.Services services, InetAddress clientAddress, Channel channel) {
    this.services = services;
    this.clientAddress = clientAddress;
    this.channel = channel;
  }

  /** Thread-safe. */
  synchronized void onAccepted(Digest proposalId) {
    acceptedIds.add(proposalId);
    if (acceptedIds.size() == 1) {
      channel.eventLoop().execute(() -> sendFrames(takeAcceptedIds(), StreamFrame.Accepted::new));
    }
  }

  private synchronized List<Digest> takeAcceptedIds() {
    List<Digest> taken = acceptedIds;
    acceptedIds = new ArrayList<>();
    return taken;
  }

  /** A watch counts as a subscription, and is ignored beyond their limit. */
  void addWatch(Digest proposalId) {
    if (!watchedIds.contains(proposalId)
        && services.subscriptionLimiter().tryAcquire(clientAddress, 1)) {
      watchedIds.add(proposalId);
      services.subscriptions().add(proposalId, this);
    }
  }

  boolean removeWatch(Digest proposalId) {
    if (!watchedIds.remove(proposalId)) {
      return false;
    }
    services.subscriptions().remove(proposalId, this);
    services.subscriptionLimiter().release(clientAddress, 1);
    return true;
  }

  void close() {
    List.copyOf(watchedIds).forEach(this::removeWatch);
  }

  @Override
  public boolean needsReceipt() {
    return false;
  }

  @Override
  public void onDecided(List<Entry> entries) {
    channel
        .eventLoop()
        .execute(
            () ->
                sendFrames(
                    entries.stream()
                        .map(entry -> ReceiptSender.getDecision(entry).proposalId())
                        .filter(this::removeWatch)
                        .toList(),
                    StreamFrame.Decided::new));
  }

  private void sendFrames(List<Digest> proposalIds, Function<List<Digest>, StreamFrame> create) {
    for (List<Digest> ids : Lists.partition(proposalIds, ApiLimits.MAX_ITEMS_PER_REQUEST)) {
      channel.writeAndFlush(StreamSocket.toMessage(create.apply(ids)));
    }
  }
}
