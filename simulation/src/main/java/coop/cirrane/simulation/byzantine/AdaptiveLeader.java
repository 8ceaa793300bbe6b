package coop.cirrane.simulation.byzantine;

import coop.cirrane.consensus.ReplicaStatus;
import coop.cirrane.consensus.protocol.Message;
import coop.cirrane.consensus.protocol.Message.BlockProposal;
import coop.cirrane.consensus.protocol.Message.Status;
import coop.cirrane.consensus.protocol.Message.Submission;
import coop.cirrane.consensus.signing.SigningRequest;
import coop.cirrane.consensus.signing.SigningRequest.SignVote;
import coop.cirrane.core.block.Block;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.core.vote.Certificate;
import coop.cirrane.core.vote.EpochView;
import coop.cirrane.core.vote.Views;
import coop.cirrane.core.vote.VoteKind;
import coop.cirrane.ledger.LedgerState;
import coop.cirrane.simulation.cluster.Behavior;
import coop.cirrane.simulation.cluster.NodeProcess;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Keeps its windows for as long as the other nodes tolerate, with valid blocks that decide nothing.
 * It slows down while its blocks are notarized, and backs off when it loses a window early.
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

  /**
   * The choices of the leader.
   *
   * @param isSlow whether it paces its blocks, or hurries to the end of the window
   * @param opensProposals whether it omits only the ballots, so that its blocks look useful
   * @param blockTimeOffsetMs added to the time of its blocks
   */
  public record Strategy(
      boolean isSlow, boolean opensProposals, LastBlock lastBlock, long blockTimeOffsetMs) {
    static Strategy draw(Adversary adversary) {
      return new Strategy(
          adversary.drawBoolean(),
          adversary.drawBoolean(),
          adversary.drawBoolean()
              ? LastBlock.SUCCESSOR
              : LastBlock.values()[adversary.drawInt(LastBlock.values().length)],
          adversary.drawInt(4) != 0 ? 0 : adversary.drawInt(8_000) - 6_000);
    }
  }

  private static final long POLL_INTERVAL_MS = 10;
  private static final long IDLE_POLL_INTERVAL_MS = 40;
  private static final long HEARTBEAT_INTERVAL_MS = 150;
  private static final double MIN_DELAY_MS = 100;
  private static final int MAX_PROPOSAL_COUNT = 64;

  private final Function<Adversary, Strategy> selectStrategy;
  private final BlockForger forger = new BlockForger();
  private final Deque<SignedProposal> proposals = new ArrayDeque<>();
  private Strategy strategy = new Strategy(true, false, LastBlock.ALL_NODES, 0);
  private EpochView view = new EpochView(0, Views.BASE_VIEW);
  private @Nullable Block lastBlock;
  private @Nullable Certificate notarization;
  private long viewStartMs;
  private long heartbeatMs;
  private double delayMs = MIN_DELAY_MS;
  private double refusedDelayMs = Double.MAX_VALUE;

  /** Draws a strategy for each window. */
  public AdaptiveLeader() {
    selectStrategy = Strategy::draw;
  }

  public AdaptiveLeader(Strategy strategy) {
    selectStrategy = _ -> strategy;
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
    if (lastBlock != null && strategy.isSlow() && !isNewWindow) {
      delayMs = Math.min(1.2 * delayMs, 0.9 * refusedDelayMs);
      refusedDelayMs *= 1.02;
    } else if (lastBlock != null
        && strategy.isSlow()
        && view.view() < Views.getLastView(Views.getWindow(view.view()))) {
      refusedDelayMs = Math.max(MIN_DELAY_MS, delayMs);
      delayMs = 0.8 * refusedDelayMs;
    }
    if (isNewWindow) {
      lastBlock = null;
      strategy = selectStrategy.apply(adversary);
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
        strategy.isSlow()
            ? nextView == view.view() && nowMs - viewStartMs >= delayMs
            : nextView < view.view() + 4;
    if (isDue && Views.getWindow(nextView) == Views.getWindow(view.view())) {
      forger
          .buildChild(
              adversary,
              findParentHash(process),
              nextView,
              nowMs + strategy.blockTimeOffsetMs(),
              builder -> {
                while (strategy.opensProposals()
                    && !proposals.isEmpty()
                    && !builder.addProposal(proposals.getFirst())) {
                  proposals.removeFirst();
                }
              })
          .ifPresent(block -> propose(adversary, block));
    }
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
    if (message instanceof Submission submission && !new Adversary(process).isFaulty(peerId)) {
      submission.items().proposals().forEach(proposals::addLast);
      while (proposals.size() > MAX_PROPOSAL_COUNT) {
        proposals.removeFirst();
      }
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
}
