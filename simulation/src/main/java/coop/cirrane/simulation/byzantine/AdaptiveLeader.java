package coop.cirrane.simulation.byzantine;

import coop.cirrane.consensus.ReplicaStatus;
import coop.cirrane.consensus.protocol.Inputs;
import coop.cirrane.consensus.protocol.Message;
import coop.cirrane.consensus.protocol.Message.BlockProposal;
import coop.cirrane.consensus.protocol.Message.Status;
import coop.cirrane.consensus.signing.SigningRequest;
import coop.cirrane.consensus.signing.SigningRequest.SignVote;
import coop.cirrane.core.block.Block;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.epoch.Snapshot;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.core.vote.Certificate;
import coop.cirrane.core.vote.EpochView;
import coop.cirrane.core.vote.Views;
import coop.cirrane.core.vote.VoteKind;
import coop.cirrane.ledger.BlockBuilder;
import coop.cirrane.ledger.LedgerState;
import coop.cirrane.ledger.engine.EngineBuilder;
import coop.cirrane.simulation.cluster.Behavior;
import coop.cirrane.simulation.cluster.NodeProcess;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Keeps its windows for as long as the other nodes tolerate, with valid blocks that decide nothing.
 */
public final class AdaptiveLeader implements Behavior {
  /** Who gets the last block that the leader proposes in a window. */
  public enum LastBlock {
    ALL_NODES,
    SUCCESSOR,
    ALL_BUT_SUCCESSOR,
    HALF_OF_THE_NODES,
    NOBODY
  }

  /** When the leader proposes its next block. */
  public enum Pace {
    /** It hurries to the end of the window. */
    FAST,
    /** It slows down while its blocks are notarized, and backs off when it loses a window. */
    PROBING,
    /** It takes most of the timeout that its own replica has. */
    STEADY
  }

  /** What the leader puts into its blocks. */
  public enum Content {
    NOTHING,
    /** Proposals but no ballots, so that its blocks look useful. */
    PROPOSALS,
    /** The inputs that heavy nodes escalate. */
    ESCALATED_INPUTS,
    /** Those, and all other inputs of the heavy nodes. */
    HEAVY_NODES_INPUTS,
    /** Its own ballots, one position per record. */
    FRAGMENTS,
    /** A proposal of its own, in blocks whose ancestor it withholds. */
    ORPHANS
  }

  /**
   * The choices of the leader for one window.
   *
   * @param blockCount the number of blocks that it proposes
   * @param blockTimeOffsetMs added to the time of its blocks
   */
  public record Strategy(
      Pace pace, Content content, int blockCount, LastBlock lastBlock, long blockTimeOffsetMs) {
    public static final Strategy FRAGMENTING =
        new Strategy(Pace.FAST, Content.FRAGMENTS, Views.WINDOW_LENGTH, LastBlock.ALL_NODES, 0);

    static Strategy draw(Adversary adversary) {
      if (adversary.drawInt(4) == 0) {
        return planLongestDelay();
      }
      return new Strategy(
          adversary.drawBoolean()
              ? Pace.FAST
              : Pace.values()[adversary.drawInt(Pace.values().length)],
          Content.values()[adversary.drawInt(Content.values().length)],
          Views.WINDOW_LENGTH,
          adversary.drawBoolean()
              ? LastBlock.SUCCESSOR
              : LastBlock.values()[adversary.drawInt(LastBlock.values().length)],
          adversary.drawInt(4) != 0 ? 0 : adversary.drawInt(8_000) - 6_000);
    }

    /**
     * The worst strategy found; see journal/worst-byzantine-strategy.md. It sends heartbeats and a
     * block that cannot be notarized until the window's limit, so a run of such leaders also raises
     * the timeout.
     */
    public static Strategy planLongestDelay() {
      return new Strategy(Pace.FAST, Content.ORPHANS, 2, LastBlock.NOBODY, 0);
    }
  }

  private static final long POLL_INTERVAL_MS = 10;
  private static final long IDLE_POLL_INTERVAL_MS = 40;
  private static final long HEARTBEAT_INTERVAL_MS = 150;
  private static final double MIN_DELAY_MS = 100;
  private static final int MAX_PROPOSAL_COUNT = 64;

  private static final int OMITTED_PERCENT = 26;

  /** The time from a block to its notarization in the reference network, with a margin. */
  private static final long VIEW_TIME_MS = 220;

  private final Function<Adversary, Strategy> selectStrategy;
  private final BlockForger forger = new BlockForger();
  private final Deque<SignedProposal> proposals = new ArrayDeque<>();
  private final List<Inputs> inputs = new ArrayList<>();

  private Strategy strategy = new Strategy(Pace.FAST, Content.NOTHING, 0, LastBlock.ALL_NODES, 0);
  private EpochView view = new EpochView(0, Views.BASE_VIEW);
  private @Nullable Block lastBlock;
  private @Nullable Certificate notarization;
  private BitSet omittedNodes = new BitSet();
  private long viewStartMs;
  private long heartbeatMs;
  private double delayMs = MIN_DELAY_MS;
  private double refusedDelayMs = Double.MAX_VALUE;

  /** Draws a strategy for each window. */
  public AdaptiveLeader() {
    this(Strategy::draw);
  }

  public AdaptiveLeader(Function<Adversary, Strategy> selectStrategy) {
    this.selectStrategy = selectStrategy;
  }

  @Override
  public void onStart(NodeProcess process) {
    Adversary adversary = new Adversary(process);
    followView(adversary);
    if (adversary.isLeader()) {
      lead(adversary);
    }
    process.schedule(
        adversary.isLeader() ? POLL_INTERVAL_MS : IDLE_POLL_INTERVAL_MS, () -> onStart(process));
  }

  private void followView(Adversary adversary) {
    ReplicaStatus status = adversary.getStatus();
    EpochView newView = new EpochView(status.epoch(), status.view());
    if (newView.equals(view)) {
      return;
    }
    if (newView.epoch() != view.epoch()) {
      notarization = null;
    }
    boolean isNewWindow =
        newView.epoch() != view.epoch()
            || Views.getWindow(newView.view()) != Views.getWindow(view.view());
    if (lastBlock != null && strategy.pace() == Pace.PROBING && !isNewWindow) {
      delayMs = Math.min(1.2 * delayMs, 0.9 * refusedDelayMs);
      refusedDelayMs *= 1.02;
    } else if (lastBlock != null
        && strategy.pace() == Pace.PROBING
        && view.view() < Views.getLastView(Views.getWindow(view.view()))) {
      refusedDelayMs = Math.max(MIN_DELAY_MS, delayMs);
      delayMs = 0.8 * refusedDelayMs;
    }
    if (isNewWindow) {
      lastBlock = null;
      inputs.clear();

      if (adversary.isLeader()) {
        strategy = selectStrategy.apply(adversary);
        omittedNodes = adversary.selectLightNodes(OMITTED_PERCENT);
      }
    }
    view = newView;
    viewStartMs = adversary.process().getWallTimeMs();
  }

  private void lead(Adversary adversary) {
    NodeProcess process = adversary.process();
    long nowMs = process.getWallTimeMs();
    if (nowMs - heartbeatMs >= HEARTBEAT_INTERVAL_MS) {
      heartbeatMs = nowMs;
      process.transmit(
          adversary.getPeerIds(), new Status(view.epoch(), 0, List.of(), Optional.empty()));
    }
    long nextView = lastBlock == null ? view.view() : lastBlock.view() + 1;
    boolean isDue =
        switch (strategy.pace()) {
          case FAST -> nextView < view.view() + 4;
          case PROBING -> nextView == view.view() && nowMs - viewStartMs >= delayMs;
          case STEADY ->
              nextView == view.view() && nowMs - viewStartMs >= getSteadyDelayMs(adversary);
        };
    if (isDue
        && nextView < Views.getFirstView(Views.getWindow(view.view())) + strategy.blockCount()) {
      forger
          .buildChild(
              adversary,
              findParentHash(process),
              nextView,
              nowMs + strategy.blockTimeOffsetMs(),
              builder -> addContent(adversary, builder))
          .ifPresent(block -> propose(adversary, block));
    }
  }

  private static long getSteadyDelayMs(Adversary adversary) {
    return adversary.getStatus().viewTimeoutMs() - VIEW_TIME_MS;
  }

  private void addContent(Adversary adversary, BlockBuilder builder) {
    switch (strategy.content()) {
      case NOTHING -> {}
      case PROPOSALS -> {
        while (!proposals.isEmpty() && !builder.addProposal(proposals.getFirst())) {
          proposals.removeFirst();
        }
      }
      case ESCALATED_INPUTS, HEAVY_NODES_INPUTS -> {
        if (builder instanceof EngineBuilder engineBuilder) {
          inputs.forEach(each -> addInputs(engineBuilder, each));
        }
        inputs.clear();
      }
      case FRAGMENTS -> BallotFragmenter.addFragments(adversary, builder);
      case ORPHANS ->
          builder.addProposal(adversary.process().createProposal("1", Duration.ofMinutes(1)));
    }
  }

  private static void addInputs(EngineBuilder builder, Inputs inputs) {
    inputs.proposals().forEach(builder::addProposal);
    inputs.records().forEach(builder.executor()::addRecord);
    inputs.withdrawals().forEach(builder::addWithdrawal);
    inputs.evidence().forEach(builder::addEvidence);
    inputs.fences().forEach(builder.executor()::addFence);
  }

  private void collectInputs(Adversary adversary, String peerId, Message message) {
    Snapshot snapshot = adversary.getEpoch().snapshot();
    boolean isPeerServed = isServed(snapshot.indexOf(peerId));
    if (message instanceof Message.InputEscalation escalation && isPeerServed) {
      inputs.add(escalation.input());
    } else if (strategy.content() == Content.HEAVY_NODES_INPUTS) {
      if (message instanceof Message.InputSubmission submission && isPeerServed) {
        inputs.add(Inputs.ofProposals(submission.inputs().proposals()));
      } else if (message instanceof Message.Records sent) {
        sent.records().stream()
            .filter(each -> isServed(snapshot.indexOfVoter(each.getVoterNumber())))
            .forEach(each -> inputs.add(Inputs.ofRecord(each.record())));
      }
    }
  }

  private boolean isServed(int nodeIndex) {
    return nodeIndex >= 0 && !omittedNodes.get(nodeIndex);
  }

  private Digest findParentHash(NodeProcess process) {
    LedgerState finalized = process.getLedger().getFinalizedState();
    if (lastBlock != null) {
      return lastBlock.hash();
    }
    return notarization != null && notarization.view() > finalized.view()
        ? notarization.blockHash()
        : finalized.blockHash();
  }

  private void propose(Adversary adversary, Block block) {
    lastBlock = block;
    BlockProposal proposal = adversary.signBlock(block, List.of());
    forger.addBlock(proposal);
    if (strategy.content() == Content.ORPHANS && Views.isWindowStart(block.view())) {
      return;
    }
    long window = Views.getWindow(block.view());
    List<String> peerIds = adversary.getPeerIds();
    if (block.view() == Views.getLastView(window)) {
      String successorId = adversary.getLeaderId(window + 1);
      peerIds =
          peerIds.stream()
              .filter(
                  peerId ->
                      switch (strategy.lastBlock()) {
                        case ALL_NODES -> true;
                        case SUCCESSOR -> peerId.equals(successorId);
                        case ALL_BUT_SUCCESSOR -> !peerId.equals(successorId);
                        case HALF_OF_THE_NODES -> adversary.drawBoolean();
                        case NOBODY -> false;
                      })
              .toList();
    } else {
      adversary.process().deliver(adversary.process().getNodeId(), proposal);
    }
    adversary.process().transmit(peerIds, proposal);
  }

  @Override
  public void receive(NodeProcess process, String peerId, Message message) {
    observe(message);
    if (!new Adversary(process).isFaulty(peerId)) {
      if (message instanceof Message.InputSubmission submission) {
        proposals.addAll(submission.inputs().proposals());
      }
      while (proposals.size() > MAX_PROPOSAL_COUNT) {
        proposals.removeFirst();
      }
    }
    Adversary adversary = new Adversary(process);
    if (adversary.isLeader()) {
      followView(adversary);
      collectInputs(adversary, peerId, message);
    }
    if (message instanceof Message.InputEscalation) {
      return; // The replica would pass it on, and count the time of a faulty leader.
    }
    process.deliver(peerId, message);
  }

  @Override
  public void send(NodeProcess process, List<String> peerIds, Message message) {
    observe(message);
    process.transmit(peerIds, message);
  }

  private void observe(Message message) {
    forger.addBlock(message);
    for (Certificate certificate : message.certificates()) {
      if (message.epoch() == view.epoch()
          && certificate.kind() != VoteKind.NULLIFY
          && (notarization == null || certificate.view() > notarization.view())) {
        notarization = certificate;
      }
    }
  }

  /** The replica proposes nothing, and gives up on no faulty leader. */
  @Override
  public boolean allowsSigning(NodeProcess process, SigningRequest request) {
    Adversary adversary = new Adversary(process);

    return !(request instanceof SignVote vote)
        || switch (vote.statement().kind()) {
          case PROPOSE -> false;
          case NULLIFY -> !adversary.isFaulty(adversary.getStatus().leaderId());
          case NOTARIZE, FINALIZE -> true;
        };
  }

  /** The replica would stop voting for a faulty leader that omits its records. */
  @Override
  public boolean allowsRecords(NodeProcess process) {
    Adversary adversary = new Adversary(process);
    return !adversary.isFaulty(adversary.getStatus().leaderId());
  }
}
