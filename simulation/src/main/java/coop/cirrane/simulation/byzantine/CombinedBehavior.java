package coop.cirrane.simulation.byzantine;

import coop.cirrane.consensus.Replica;
import coop.cirrane.consensus.protocol.Message;
import coop.cirrane.consensus.signing.SigningRequest;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.crypto.SignatureScheme;
import coop.cirrane.ledger.Ledger;
import coop.cirrane.simulation.cluster.Behavior;
import coop.cirrane.simulation.cluster.Keys;
import coop.cirrane.simulation.cluster.NodeProcess;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.random.RandomGenerator;

/** Stacks two behaviors: {@code inner} sees {@code outer} as its network. */
public final class CombinedBehavior implements Behavior {
  private final Behavior inner;
  private final Behavior outer;

  private CombinedBehavior(Behavior inner, Behavior outer) {
    this.inner = inner;
    this.outer = outer;
  }

  /** The first of {@code behaviors} is nearest to the replica. */
  public static Behavior combine(List<Behavior> behaviors) {
    return behaviors.stream().reduce(CombinedBehavior::new).orElseThrow();
  }

  @Override
  public void onStart(NodeProcess process) {
    inner.onStart(createInnerProcess(process));
    outer.onStart(createOuterProcess(process));
  }

  @Override
  public void send(NodeProcess process, List<String> peerIds, Message message) {
    inner.send(createInnerProcess(process), peerIds, message);
  }

  @Override
  public void receive(NodeProcess process, String peerId, Message message) {
    outer.receive(createOuterProcess(process), peerId, message);
  }

  @Override
  public boolean allowsSigning(NodeProcess process, SigningRequest request) {
    return inner.allowsSigning(process, request) && outer.allowsSigning(process, request);
  }

  @Override
  public boolean allowsRecords(NodeProcess process) {
    return inner.allowsRecords(process) && outer.allowsRecords(process);
  }

  private NodeProcess createInnerProcess(NodeProcess process) {
    return new Layer(
        process,
        (peerIds, message) -> outer.send(createOuterProcess(process), peerIds, message),
        process::deliver);
  }

  private NodeProcess createOuterProcess(NodeProcess process) {
    return new Layer(
        process,
        process::transmit,
        (peerId, message) -> inner.receive(createInnerProcess(process), peerId, message));
  }

  private record Layer(
      NodeProcess process,
      BiConsumer<List<String>, Message> onTransmit,
      BiConsumer<String, Message> onDeliver)
      implements NodeProcess {
    @Override
    public void transmit(List<String> peerIds, Message message) {
      onTransmit.accept(peerIds, message);
    }

    @Override
    public void deliver(String peerId, Message message) {
      onDeliver.accept(peerId, message);
    }

    @Override
    public String getNodeId() {
      return process.getNodeId();
    }

    @Override
    public Map<String, Keys> getFaultyKeys() {
      return process.getFaultyKeys();
    }

    @Override
    public Keys getKeys() {
      return process.getKeys();
    }

    @Override
    public SignedProposal createProposal(String value, Duration lifetime) {
      return process.createProposal(value, lifetime);
    }

    @Override
    public SignatureScheme getScheme() {
      return process.getScheme();
    }

    @Override
    public Replica getReplica() {
      return process.getReplica();
    }

    @Override
    public Ledger getLedger() {
      return process.getLedger();
    }

    @Override
    public RandomGenerator getRandom() {
      return process.getRandom();
    }

    @Override
    public long getWallTimeMs() {
      return process.getWallTimeMs();
    }

    @Override
    public void schedule(long delayMs, Runnable task) {
      process.schedule(delayMs, task);
    }
  }
}
