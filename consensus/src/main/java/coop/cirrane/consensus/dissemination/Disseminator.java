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
    // The copies leave one after another, so those with the longer way go first.
    for (boolean isOwnZone : new boolean[] {false, true}) {
      for (int path : new int[] {RelayGroups.PRIMARY_PATH, RelayGroups.BACKUP_PATH}) {
        context.send(
            selectGateways(view, path, isOwnZone),
            new Message.BlockProposal(epochNumber, signed, justification, path));
      }
    }
    relay.onOwnBlock(signed);
  }

  private IntStream selectGateways(long view, int path, boolean isOwnZone) {
    IntStream.Builder recipients = IntStream.builder();
    List<Schedule.Zone> zones = context.schedule.getZones();
    for (int zoneIndex = 0; zoneIndex < zones.size(); zoneIndex++) {
      if (zones.get(zoneIndex).equals(context.schedule.getZone(context.selfIndex)) == isOwnZone) {
        Gateway gateway = selectGateway(new Slot(zoneIndex, path, view % TURN_COUNT));
        gateway.lastSentView = view;
        gateway.unacknowledgedSinceMs = Math.min(gateway.unacknowledgedSinceMs, context.getNowMs());
        recipients.add(gateway.nodeIndex);
      }
    }
    return recipients.build().filter(nodeIndex -> nodeIndex != context.selfIndex);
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
    for (int draw = 0; draw < Schedule.MAX_DRAW_COUNT; draw++) {
      int nodeIndex = zone.roleSampler().sample(context.nextRandomLong());
      if (nodeIndex != context.selfIndex
          && !context.isIgnored(nodeIndex)
          && !RelayGroups.isExempt(context, nodeIndex)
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
