package coop.cirrane.simulation.byzantine;

import coop.cirrane.consensus.ReplicaStatus;
import coop.cirrane.consensus.protocol.Message;
import coop.cirrane.consensus.protocol.Message.BlockProposal;
import coop.cirrane.consensus.protocol.Message.Vote;
import coop.cirrane.consensus.protocol.Schedule;
import coop.cirrane.core.block.Block;
import coop.cirrane.core.block.BlockHeader;
import coop.cirrane.core.block.HeaderExtension;
import coop.cirrane.core.block.SignedBlock;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.epoch.Epoch;
import coop.cirrane.core.epoch.EpochId;
import coop.cirrane.core.epoch.NodeInfo;
import coop.cirrane.core.epoch.NodeSet;
import coop.cirrane.core.epoch.Snapshot;
import coop.cirrane.core.vote.Certificate;
import coop.cirrane.core.vote.Statement;
import coop.cirrane.core.vote.Views;
import coop.cirrane.core.vote.VoteKind;
import coop.cirrane.crypto.BlsSignature;
import coop.cirrane.ledger.LedgerState;
import coop.cirrane.ledger.engine.EngineState;
import coop.cirrane.simulation.cluster.NodeProcess;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/** What a faulty process can do with its keys, bypassing its signer. */
public record Adversary(NodeProcess process) {
  private static final int MAX_SEARCHED_WINDOW_COUNT = 4_096;

  public Epoch getEpoch() {
    return process.getLedger().getFinalizedState().epoch();
  }

  /** Returns this node's index in the current snapshot, or -1 after its ban. */
  public int getIndex() {
    return getEpoch().snapshot().indexOf(process.getNodeId());
  }

  public ReplicaStatus getStatus() {
    return process.getReplica().getStatus();
  }

  public boolean isLeader() {
    return getStatus().leaderId().equals(process.getNodeId());
  }

  public boolean isFaulty(String nodeId) {
    return process.getFaultyKeys().containsKey(nodeId);
  }

  public String getLeaderId(long window) {
    return getEpoch()
        .snapshot()
        .getNode(process.getReplica().getSchedule().getLeader(window))
        .nodeId();
  }

  /**
   * Returns the first view from {@code fromView} on that this node leads, or some later view if it
   * leads none of the next windows.
   */
  public long findOwnView(long fromView) {
    Schedule schedule = process.getReplica().getSchedule();
    long view = fromView;
    for (int count = 0;
        count < MAX_SEARCHED_WINDOW_COUNT
            && schedule.getLeader(Views.getWindow(view)) != getIndex();
        count++) {
      view = Views.getFirstView(Views.getWindow(view) + 1);
    }
    return view;
  }

  /** Returns a header of the leader of {@code view} that no execution yields. */
  public BlockHeader createHeader(long view, long parentView, Digest parentHash, Digest bodyHash) {
    LedgerState finalized = process.getLedger().getFinalizedState();
    return new BlockHeader(
        getEpoch().number(),
        getEpoch().snapshot().hash(),
        view,
        finalized.height() + 2,
        parentView,
        parentHash,
        getIndex(),
        process.getWallTimeMs(),
        bodyHash,
        0,
        Digest.ZERO,
        finalized.ledgerSize(),
        Digest.ZERO,
        Digest.ZERO,
        Digest.ZERO,
        Digest.ZERO,
        createExtension());
  }

  /** Returns the fields that a header of the current epoch has from rules version 4 on. */
  public Optional<HeaderExtension> createExtension() {
    return process.getLedger().getFinalizedState() instanceof EngineState state
        ? Optional.of(
            new HeaderExtension(state.nextNumber(), state.height(), Digest.ZERO, Digest.ZERO, true))
        : Optional.empty();
  }

  /** Returns the faulty nodes, and the lightest honest ones up to a share of the total weight. */
  public BitSet selectLightNodes(int weightPercent) {
    Snapshot snapshot = getEpoch().snapshot();
    BitSet nodes = new BitSet();
    long weight = 0;
    for (int index : new Schedule(getEpoch()).streamNodesByWeight().boxed().toList().reversed()) {
      boolean isFaulty = isFaulty(snapshot.getNode(index).nodeId());
      weight += isFaulty ? 0 : snapshot.getWeight(index);
      nodes.set(index, isFaulty || 100 * weight <= weightPercent * snapshot.totalWeight());
    }
    return nodes;
  }

  public void sendToLeader(Message message) {
    if (isLeader()) {
      // The replica may be in the middle of a step.
      process.schedule(0, () -> process.deliver(process.getNodeId(), message));
    } else {
      process.transmit(List.of(getStatus().leaderId()), message);
    }
  }

  public List<String> getPeerIds() {
    return getEpoch().snapshot().nodes().stream()
        .map(NodeInfo::nodeId)
        .filter(id -> !id.equals(process.getNodeId()))
        .toList();
  }

  /** Returns about half of {@code peerIds}, or about 8 of many. */
  public List<String> drawSubset(List<String> peerIds) {
    return peerIds.stream()
        .filter(_ -> process.getRandom().nextInt(Math.max(2, peerIds.size() / 8)) == 0)
        .toList();
  }

  public boolean drawBoolean() {
    return process.getRandom().nextBoolean();
  }

  public int drawInt(int bound) {
    return process.getRandom().nextInt(bound);
  }

  public Digest drawDigest() {
    return new Digest(process.getRandom().nextLong(), 1, 2, 3);
  }

  public void sendToSubset(Message message) {
    process.transmit(drawSubset(getPeerIds()), message);
  }

  public void repeat(long intervalMs, Runnable action) {
    process.schedule(
        1 + process.getRandom().nextLong(2 * intervalMs),
        () -> {
          action.run();
          repeat(intervalMs, action);
        });
  }

  public boolean isOwnBlock(BlockProposal proposal) {
    BlockHeader header = proposal.block().block().header();
    return header.epoch() == getEpoch().number() && header.leaderIndex() == getIndex();
  }

  public Vote signVote(Statement statement) {
    return signVote(getEpoch().id(), statement);
  }

  public Vote signVote(EpochId epochId, Statement statement) {
    return new Vote(
        getEpoch().number(),
        statement,
        process.getKeys().bls().sign(statement.toSignedBytes(epochId)));
  }

  /** Returns whether {@code message} holds a record of this node. */
  public boolean hasOwnBallots(Message message) {
    return RecordForger.find(this)
        .filter(forger -> !forger.listOwnRecords(message).isEmpty())
        .isPresent();
  }

  public BlockProposal signBlock(Block block, List<Certificate> certificates) {
    byte[] bytes =
        new Statement(VoteKind.PROPOSE, block.view(), block.hash()).toSignedBytes(getEpoch().id());
    return new BlockProposal(
        getEpoch().number(),
        new SignedBlock(block, process.getKeys().ed25519().sign(bytes)),
        certificates);
  }

  /**
   * Returns an invalid certificate that holds only this node's signature, and claims that one or
   * all nodes signed.
   */
  public Certificate forgeCertificate(Statement statement) {
    int nodeCount = getEpoch().snapshot().nodeCount();
    IntStream signers =
        drawBoolean() || getIndex() < 0 ? IntStream.range(0, nodeCount) : IntStream.of(getIndex());
    return new Certificate(
        statement,
        NodeSet.of(nodeCount, signers),
        aggregate(List.of(signVote(statement).signature())));
  }

  public BlsSignature aggregate(List<BlsSignature> signatures) {
    return process.getScheme().aggregate(signatures).orElseThrow();
  }

  /**
   * Returns a statement of a random kind about an unknown block, near or far above the current
   * view.
   */
  public Statement drawStatement() {
    long distance = drawBoolean() ? drawInt(3) : drawInt(1 << (drawBoolean() ? 7 : 30));
    long view = Math.max(0, process.getReplica().getStatus().view() - 1 + distance);
    return drawInt(3) == 0
        ? Statement.createNullify(view)
        : new Statement(drawBoolean() ? VoteKind.NOTARIZE : VoteKind.FINALIZE, view, drawDigest());
  }
}
