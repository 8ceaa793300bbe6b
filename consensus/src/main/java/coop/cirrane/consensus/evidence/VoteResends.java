package coop.cirrane.consensus.evidence;

import coop.cirrane.consensus.host.EpochContext;
import coop.cirrane.consensus.host.Tuning;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Sends the forwarded votes to each peer that has started or missed messages. Nobody forwards a
 * rival that agrees with the chain, and such a peer can be its only holder.
 */
final class VoteResends {
  /** Per maintenance run. The messages for the last peer may exceed it. */
  private static final int MAX_MESSAGE_COUNT = 64;

  private final Set<String> duePeerIds = new LinkedHashSet<>();
  private final Map<String, Long> resendTimesMsByPeer = new HashMap<>();

  void addPeer(EpochContext context, String peerId) {
    if (context.epoch.snapshot().indexOf(peerId) >= 0) {
      duePeerIds.add(peerId);
    }
  }

  /** {@code context} is that of the current epoch. */
  void runMaintenance(EpochContext context, List<ClaimExchange> exchanges) {
    long nowMs = context.getNowMs();
    resendTimesMsByPeer
        .values()
        .removeIf(timeMs -> nowMs - timeMs >= Tuning.CLAIM_FORWARD_INTERVAL_MS);
    context
        .streamPeers()
        .mapToObj(context::getNodeId)
        .filter(peerId -> !context.replica.host().isConnected(peerId))
        .forEach(duePeerIds::add);
    duePeerIds.removeIf(peerId -> context.epoch.snapshot().indexOf(peerId) < 0);
    int messageCount = 0;
    for (String peerId : List.copyOf(duePeerIds)) {
      if (messageCount < MAX_MESSAGE_COUNT
          && context.replica.host().isConnected(peerId)
          && resendTimesMsByPeer.putIfAbsent(peerId, nowMs) == null) {
        duePeerIds.remove(peerId);
        // A peer that gets no message still costs a pass over the held votes.
        messageCount +=
            Math.max(1, exchanges.stream().mapToInt(held -> held.resendVotes(peerId)).sum());
      }
    }
  }
}
