package coop.cirrane.consensus.dissemination;

import coop.cirrane.consensus.host.EpochContext;
import coop.cirrane.consensus.protocol.Message;
import coop.cirrane.consensus.protocol.Schedule;
import coop.cirrane.core.block.SignedBlock;
import coop.cirrane.core.vote.Certificate;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * Sends a leader's blocks: directly, or to two gateways in each zone, one for each path of the
 * {@link RelayGroups}. A zone's gateways take turns, and stay for as long as they acknowledge, so
 * that their wide-area connections leave slow start once.
 */
public final class Disseminator {
  private static final int TURN_COUNT = 3;
  private static final int MAX_DRAW_COUNT = 16;

  /** Most quorums wait for a node with this multiple of the mean weight, so it is no gateway. */
  private static final int EXEMPT_WEIGHT_FACTOR = 8;

  private static final class Gateway {
    final int nodeIndex;
    long lastSentView;
    long unacknowledgedSinceMs = Long.MAX_VALUE;

    Gateway(int nodeIndex) {
      this.nodeIndex = nodeIndex;
    }
  }

  private record Slot(int zoneIndex, int path, long turn) {}

  private final EpochContext context;
  private final Relay relay;
  private final Map<Slot, Gateway> gateways = new LinkedHashMap<>();

  public Disseminator(EpochContext context, Relay relay) {
    this.context = context;
    this.relay = relay;
  }

  static boolean usesRelays(EpochContext context) {
    return context.getNodeCount() > context.replica.config().directSendLimit();
  }

  public void onAcknowledged(int senderIndex, long view) {
    for (Gateway gateway : gateways.values()) {
      if (gateway.nodeIndex == senderIndex) {
        gateway.unacknowledgedSinceMs =
            view >= gateway.lastSentView ? Long.MAX_VALUE : context.getNowMs();
      }
    }
  }

  public void disseminate(SignedBlock signed, List<Certificate> justification) {
    long epochNumber = context.getEpochNumber();
    if (!usesRelays(context)) {
      context.send(
          context.streamPeers(), new Message.BlockProposal(epochNumber, signed, justification));
      return;
    }
    long view = signed.block().view();
    for (int path : new int[] {RelayGroups.PRIMARY_PATH, RelayGroups.BACKUP_PATH}) {
      IntStream.Builder recipients = IntStream.builder();
      for (int zoneIndex = 0; zoneIndex < context.schedule.getZones().size(); zoneIndex++) {
        Gateway gateway = selectGateway(new Slot(zoneIndex, path, view % TURN_COUNT));
        gateway.lastSentView = view;
        gateway.unacknowledgedSinceMs = Math.min(gateway.unacknowledgedSinceMs, context.getNowMs());
        if (gateway.nodeIndex != context.selfIndex) {
          recipients.add(gateway.nodeIndex);
        }
      }
      context.send(
          recipients.build(), new Message.BlockProposal(epochNumber, signed, justification, path));
    }
    relay.onOwnBlock(signed);
  }

  private Gateway selectGateway(Slot slot) {
    Gateway gateway = gateways.get(slot);
    if (gateway == null
        || gateway.unacknowledgedSinceMs
            < context.getNowMs() - context.replica.config().viewTimeoutMs() / 2) {
      gateway = new Gateway(drawGateway(context.schedule.getZones().get(slot.zoneIndex())));
      gateways.put(slot, gateway);
    }
    return gateway;
  }

  /** Prefers a node that is no gateway yet. Returns this node only if the zone has no other. */
  private int drawGateway(Schedule.Zone zone) {
    for (int draw = 0; draw < MAX_DRAW_COUNT; draw++) {
      int nodeIndex = zone.roleSampler().sample(context.nextRandomLong());
      if (nodeIndex != context.selfIndex
          && !context.isIgnored(nodeIndex)
          && (long) context.getWeight(nodeIndex) * context.getNodeCount()
              < EXEMPT_WEIGHT_FACTOR * context.epoch.snapshot().totalWeight()
          && gateways.values().stream().noneMatch(other -> other.nodeIndex == nodeIndex)) {
        return nodeIndex;
      }
    }
    int[] others =
        Arrays.stream(zone.nodesByWeight()).filter(index -> index != context.selfIndex).toArray();
    return others.length == 0
        ? context.selfIndex
        : others[Math.floorMod(context.nextRandomLong(), others.length)];
  }
}
