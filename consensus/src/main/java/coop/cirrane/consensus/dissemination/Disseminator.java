package coop.cirrane.consensus.dissemination;

import static java.util.Objects.requireNonNull;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import coop.cirrane.consensus.host.EpochContext;
import coop.cirrane.consensus.host.Tuning;
import coop.cirrane.consensus.protocol.BlockOutline;
import coop.cirrane.consensus.protocol.BlockPart;
import coop.cirrane.consensus.protocol.Message;
import coop.cirrane.consensus.protocol.PartId;
import coop.cirrane.consensus.protocol.Schedule;
import coop.cirrane.consensus.protocol.StreamKey;
import coop.cirrane.consensus.signing.SigningRequest;
import coop.cirrane.core.block.SignedBlock;
import coop.cirrane.core.vote.Certificate;
import coop.cirrane.crypto.Ed25519PublicKey;
import coop.cirrane.crypto.Ed25519Signer;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Sends a leader's blocks and parts: directly, or to two gateways in each zone, one for each path
 * of the {@link RelayGroups}. A zone's gateways take turns, and stay for as long as they
 * acknowledge, so that their wide-area connections leave slow start once.
 */
public final class Disseminator {
  private static final int TURN_COUNT = 3;

  /** Up to this size a block also goes straight to the primary relays, which saves a hop. */
  private static final int MAX_SHORTCUT_BYTES = 12 << 10;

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
  private final PartReceiver receiver;
  private final Map<Slot, Gateway> gateways = new LinkedHashMap<>();
  private boolean isKeyRequested;
  private @Nullable BiFunction<PartId, byte[], BlockPart> partSigner;

  public Disseminator(EpochContext context, Relay relay, PartReceiver receiver) {
    this.receiver = receiver;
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

  /** Returns false on a small cluster, and until the signer has signed this node's stream key. */
  boolean canSendParts() {
    return partSigner != null;
  }

  /** Requires {@link #canSendParts}. */
  void sendInputs(PartId id, byte[] payload) {
    BlockPart part = requireNonNull(partSigner).apply(id, payload);
    context.send(
        streamDirectNodes(), new Message.Part(context.getEpochNumber(), part, List.of(), -1));
    sendToGateways(
        id.getRouteView(),
        _ -> {},
        path -> new Message.Part(context.getEpochNumber(), part, List.of(), path));
    receiver.addOwnInputs(part);
  }

  /** Returns false if {@code outline} is too large for a part. Requires {@link #canSendParts}. */
  boolean trySendOutline(
      SignedBlock signed,
      BlockOutline outline,
      List<Certificate> justification,
      int nextLeaderIndex) {
    byte[] payload = outline.encode();
    if (payload.length > BlockPart.MAX_PAYLOAD_BYTES) {
      return false;
    }
    BlockPart part =
        requireNonNull(partSigner)
            .apply(new PartId(signed.block().view(), PartId.OUTLINE_INDEX), payload);
    int[] recipients =
        sendBlock(
            signed,
            payload.length,
            nextLeaderIndex,
            path -> new Message.Part(context.getEpochNumber(), part, justification, path));
    receiver.addOwnBlock(part, outline, recipients);
    return true;
  }

  public void sendWholeBlock(
      SignedBlock signed, List<Certificate> justification, int nextLeaderIndex) {
    sendBlock(
        signed,
        signed.block().getBodyByteCount(),
        nextLeaderIndex,
        path -> new Message.BlockProposal(context.getEpochNumber(), signed, justification, path));
  }

  /** Returns the gateways, and the next leader if it is not -1. */
  @CanIgnoreReturnValue
  private int[] sendBlock(
      SignedBlock signed, int byteCount, int nextLeaderIndex, IntFunction<Message> createMessage) {
    IntStream nextLeader = IntStream.of(nextLeaderIndex).filter(index -> index >= 0);
    if (!usesRelays(context)) {
      context.send(IntStream.concat(nextLeader, context.streamPeers()), createMessage.apply(-1));
      return new int[0];
    }
    IntStream.Builder recipients = IntStream.builder();
    long view = signed.block().view();
    context.send(
        IntStream.concat(
            IntStream.concat(nextLeader, streamDirectNodes()).peek(recipients),
            byteCount <= MAX_SHORTCUT_BYTES
                ? relay.streamAllPrimaryRelays(view)
                : IntStream.empty()),
        createMessage.apply(-1));
    sendToGateways(
        view,
        gateway -> {
          gateway.lastSentView = view;
          gateway.unacknowledgedSinceMs =
              Math.min(gateway.unacknowledgedSinceMs, context.getNowMs());
          recipients.add(gateway.nodeIndex);
        },
        createMessage);
    relay.onLocalBlock(signed);
    return recipients.build().toArray();
  }

  private IntStream streamDirectNodes() {
    return context.schedule.streamDirectNodes().filter(index -> index != context.selfIndex);
  }

  /** The copies leave one after another, so those with the longer way go first. */
  private void sendToGateways(
      long turn, Consumer<Gateway> onSelected, IntFunction<Message> createMessage) {
    List<Schedule.Zone> zones = context.schedule.getZones();
    for (boolean isOwnZone : new boolean[] {false, true}) {
      for (int path : new int[] {RelayGroups.PRIMARY_PATH, RelayGroups.BACKUP_PATH}) {
        IntStream.Builder recipients = IntStream.builder();
        for (int zoneIndex = 0; zoneIndex < zones.size(); zoneIndex++) {
          if (zones.get(zoneIndex).equals(context.schedule.getZone(context.selfIndex))
              == isOwnZone) {
            Gateway gateway = selectGateway(new Slot(zoneIndex, path, turn % TURN_COUNT));
            onSelected.accept(gateway);
            recipients.add(gateway.nodeIndex);
          }
        }
        context.send(
            recipients.build().filter(index -> index != context.selfIndex),
            createMessage.apply(path));
      }
    }
  }

  void runTick() {
    relay.runTick();
    receiver.removeObsoleteViews();
    if (!isKeyRequested
        && usesRelays(context)
        && context.replica.config().partBytes() > 0
        && context.leadsWithin(
            context.getTargets().currentWindow(), Tuning.UPCOMING_WINDOW_COUNT)) {
      isKeyRequested = true;
      createStreamKey();
    }
  }

  private void createStreamKey() {
    byte[] seed = new byte[Ed25519PublicKey.LENGTH];
    context.replica.host().getRandom().nextBytes(seed);
    Ed25519Signer signer = context.replica.scheme().deriveEd25519Signer(seed);
    context.sign(
        new SigningRequest.SignStreamKey(context.epoch.id(), signer.getPublicKey()),
        result -> {
          StreamKey key = new StreamKey(signer.getPublicKey(), result.ed25519().orElseThrow());
          partSigner =
              (id, payload) -> BlockPart.sign(context.epoch.id(), id, payload, key, signer);
        });
  }

  private Gateway selectGateway(Slot slot) {
    Gateway gateway = gateways.get(slot);
    if (gateway == null
        || !context.isConnected(gateway.nodeIndex)
        || gateway.unacknowledgedSinceMs
            < context.getNowMs() - context.replica.config().viewTimeoutMs() / 2) {
      gateway = new Gateway(drawGateway(context.schedule.getZones().get(slot.zoneIndex())));
      gateways.put(slot, gateway);
    }
    return gateway;
  }

  /**
   * Prefers a node that is no gateway yet. Returns this node only if no other of the zone is
   * connected.
   */
  private int drawGateway(Schedule.Zone zone) {
    for (int draw = 0; draw < Schedule.MAX_DRAW_COUNT; draw++) {
      int nodeIndex = zone.roleSampler().sample(context.nextRandomLong());
      if (nodeIndex != context.selfIndex
          && !context.isIgnored(nodeIndex)
          && context.isConnected(nodeIndex)
          && !RelayGroups.isExempt(context, nodeIndex)
          && gateways.values().stream().noneMatch(other -> other.nodeIndex == nodeIndex)) {
        return nodeIndex;
      }
    }
    int[] others =
        Arrays.stream(zone.nodesByWeight())
            .filter(index -> index != context.selfIndex && context.isConnected(index))
            .toArray();
    return others.length == 0
        ? context.selfIndex
        : others[Math.floorMod(context.nextRandomLong(), others.length)];
  }
}
