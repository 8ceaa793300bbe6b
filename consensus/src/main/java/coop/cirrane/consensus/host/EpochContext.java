package coop.cirrane.consensus.host;

import coop.cirrane.consensus.protocol.Message;
import coop.cirrane.consensus.protocol.Schedule;
import coop.cirrane.consensus.signing.SigningRequest;
import coop.cirrane.consensus.signing.SigningResult;
import coop.cirrane.core.epoch.Epoch;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * The replica context as one epoch's components see it: peers are node indexes, and no callback
 * runs after the epoch is closed.
 */
public final class EpochContext {

  public final ReplicaContext replica;
  public final Epoch epoch;
  public final Schedule schedule;
  public final StepDelays delays;

  /** This node's index, or -1 if it has no vote in this epoch. */
  public final int selfIndex;

  private final Consumer<Message> deliverToSelf;
  private final BitSet ignoredNodes = new BitSet();
  private LeaderTargets targets = new LeaderTargets(0, 0, 0, 0);
  private boolean isOpen = true;
  private boolean isAdvanceRequested;
  private boolean isAdvanceScheduled;
  private boolean isReplaying;

  public EpochContext(
      ReplicaContext replica, Epoch epoch, StepDelays delays, Consumer<Message> deliverToSelf) {
    this.delays = delays;
    this.replica = replica;
    this.epoch = epoch;
    this.deliverToSelf = deliverToSelf;
    schedule = new Schedule(epoch);
    selfIndex = replica.identity().findIndex(epoch.snapshot());
  }

  public long getEpochNumber() {
    return epoch.number();
  }

  public int getNodeCount() {
    return epoch.snapshot().nodeCount();
  }

  public int getWeight(int nodeIndex) {
    return epoch.snapshot().getWeight(nodeIndex);
  }

  public String getNodeId(int nodeIndex) {
    return epoch.snapshot().getNode(nodeIndex).nodeId();
  }

  public long getNowMs() {
    return replica.getNowMs();
  }

  public long nextRandomLong() {
    return replica.host().getRandom().nextLong();
  }

  public boolean isLeader(long window) {
    return schedule.getLeader(window) == selfIndex;
  }

  /** Returns whether this node leads {@code window} or one of the {@code laterCount} after it. */
  public boolean leadsWithin(long window, long laterCount) {
    for (long offset = 0; offset <= laterCount; offset++) {
      if (isLeader(window + offset)) {
        return true;
      }
    }
    return false;
  }

  public boolean isContinued(long window) {
    return schedule.getTerms().isContinued(window);
  }

  public LeaderTargets getTargets() {
    return targets;
  }

  public void setTargets(LeaderTargets targets) {
    this.targets = targets;
  }

  /** Returns whether this node leads the first window that can still get a block. */
  public boolean isNextBlockOwn() {
    return isLeader(targets.currentWindow());
  }

  /**
   * Returns whether this node is working through a backlog of final blocks. Its state is then too
   * old to help in ordering new ones, or to show what they have recorded.
   */
  public boolean isReplaying() {
    return isReplaying;
  }

  public void setReplaying(boolean isReplaying) {
    this.isReplaying = isReplaying;
  }

  public boolean isOpen() {
    return isOpen;
  }

  public void close() {
    isOpen = false;
  }

  /** Makes the step loop take every action that the state allows, when the current step ends. */
  public void requestAdvance() {
    isAdvanceRequested = true;
  }

  /** Advances in a later step, so that one advance follows all the messages that are queued. */
  public void scheduleAdvance() {
    if (!isAdvanceScheduled) {
      isAdvanceScheduled = true;
      runLater(
          0,
          () -> {
            isAdvanceScheduled = false;
            requestAdvance();
          });
    }
  }

  public boolean isAdvanceRequested() {
    return isAdvanceRequested;
  }

  /** Returns whether {@link #requestAdvance} was called since the last call of this method. */
  public boolean takeAdvanceRequest() {
    boolean wasRequested = isAdvanceRequested;
    isAdvanceRequested = false;
    return wasRequested;
  }

  /** Drops the node's messages for the rest of the epoch. An honest node never gives cause. */
  public void ignoreNode(int nodeIndex, String cause) {
    if (!ignoredNodes.get(nodeIndex)) {
      ignoredNodes.set(nodeIndex);
      log("ignoring " + getNodeId(nodeIndex) + " for the rest of the epoch: " + cause);
    }
  }

  public boolean isIgnored(int nodeIndex) {
    return ignoredNodes.get(nodeIndex);
  }

  public boolean isConnected(int nodeIndex) {
    return nodeIndex == selfIndex || replica.host().isConnected(getNodeId(nodeIndex));
  }

  public void log(String description) {
    replica.listener().onEvent("epoch " + epoch.number() + ": " + description);
  }

  /** Returns a random peer: on even attempts a near one, on odd attempts any one by weight. */
  public int samplePeer(int attempt) {
    return samplePeer(attempt, false);
  }

  /** Like {@link #samplePeer(int)}. With {@code includesIgnored}, ignored peers are as likely. */
  public int samplePeer(int attempt, boolean includesIgnored) {
    for (int draw = attempt, drawCount = 0; ; draw |= 1, drawCount++) {
      int peer;
      if (draw % 2 == 0 && selfIndex >= 0) {
        int[] nearNodes = schedule.getZone(selfIndex).nodesByWeight();
        peer = nearNodes[Math.floorMod(nextRandomLong(), nearNodes.length)];
      } else {
        peer = schedule.sampleByWeight(nextRandomLong());
      }
      // An ignored peer's answer would be dropped. After a fork, all peers may be ignored.
      if (!getNodeId(peer).equals(replica.identity().nodeId())
          && (((includesIgnored || !isIgnored(peer)) && isConnected(peer))
              || drawCount >= Schedule.MAX_DRAW_COUNT)) {
        return peer;
      }
    }
  }

  public void send(int nodeIndex, Message message) {
    send(IntStream.of(nodeIndex), message);
  }

  /** Sends to each node once. If this node is among them, it gets the message as a later task. */
  public void send(IntStream nodeIndexes, Message message) {
    BitSet seenNodes = new BitSet();
    List<String> peerIds = new ArrayList<>();
    nodeIndexes.forEachOrdered(
        nodeIndex -> {
          String nodeId = getNodeId(nodeIndex);
          if (!seenNodes.get(nodeIndex) && !nodeId.equals(replica.identity().nodeId())) {
            peerIds.add(nodeId);
          }
          seenNodes.set(nodeIndex);
        });
    if (!peerIds.isEmpty()) {
      replica.host().send(peerIds, message);
    }
    if (selfIndex >= 0 && seenNodes.get(selfIndex)) {
      runLater(0, () -> deliverToSelf.accept(message));
    }
  }

  /** Returns all other nodes, heaviest first. */
  public IntStream streamPeers() {
    return schedule.streamNodesByWeight().filter(nodeIndex -> nodeIndex != selfIndex);
  }

  public void runLater(long delayMs, Runnable task) {
    replica.host().schedule(delayMs, skipAfterClose(task));
  }

  public <T> void offload(Supplier<T> work, Consumer<T> onResult) {
    replica.host().offload(work, result -> skipAfterClose(() -> onResult.accept(result)).run());
  }

  /** Calls {@code onSigned} unless the signer refuses. */
  public void sign(SigningRequest request, Consumer<SigningResult> onSigned) {
    sign(request, onSigned, () -> {});
  }

  public void sign(SigningRequest request, Consumer<SigningResult> onSigned, Runnable onRefused) {
    Runnable endStep = delays.startStep(StepDelays.Resource.SIGNER);
    replica
        .host()
        .sign(
            request,
            result -> {
              endStep.run();
              if (isOpen && result.refusal().isEmpty()) {
                onSigned.accept(result);
              } else if (isOpen) {
                log("the signer refused: " + result.refusal().get());
                onRefused.run();
              }
            });
  }

  public Runnable skipAfterClose(Runnable task) {
    return () -> {
      if (isOpen) {
        task.run();
      }
    };
  }
}
