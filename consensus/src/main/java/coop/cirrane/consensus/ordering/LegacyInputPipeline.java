package coop.cirrane.consensus.ordering;

import coop.cirrane.consensus.ballot.BallotPool;
import coop.cirrane.consensus.dissemination.BlockStreamer;
import coop.cirrane.consensus.dissemination.Disseminator;
import coop.cirrane.consensus.host.EpochContext;
import coop.cirrane.consensus.host.ReplicaContext;
import coop.cirrane.consensus.mempool.Mempool;
import coop.cirrane.consensus.mempool.Outbox;
import coop.cirrane.consensus.mempool.SubmissionRouter;
import coop.cirrane.consensus.protocol.Message;
import coop.cirrane.consensus.safety.BlockTree;
import coop.cirrane.core.block.BlockBody;
import coop.cirrane.core.block.SignedBlock;
import coop.cirrane.core.block.UpgradeConsent;
import coop.cirrane.core.receipt.ChoiceConflict;
import coop.cirrane.core.vote.Certificate;
import coop.cirrane.ledger.BlockBuilder;
import coop.cirrane.ledger.ExecutedBlock;
import coop.cirrane.ledger.LedgerState;
import java.util.List;
import java.util.Optional;
import java.util.function.LongFunction;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** The inputs of rules versions 1 to 3. */
public final class LegacyInputPipeline implements InputPipeline {
  /** The boundary that ends these versions has no input. */
  private record UpgradeDraft(ExecutedBlock upgrade) implements Draft {
    @Override
    public boolean takeInputs(boolean isLastBlock, boolean isBatchDue) {
      return true;
    }

    @Override
    public ExecutedBlock buildBlock() {
      return upgrade;
    }
  }

  private final EpochContext context;
  private final BlockTree tree;
  private final Outbox outbox;
  private final LongFunction<Stream<BlockBody>> streamOverdueBallots;
  private final Supplier<Optional<UpgradeConsent>> findConsent;
  private final Disseminator disseminator;
  private final Runnable onWork;
  private final BlockStreamer streamer;
  private final BallotPool ballotPool;
  private final Mempool mempool;

  public LegacyInputPipeline(
      EpochContext context,
      BlockTree tree,
      Disseminator disseminator,
      Outbox outbox,
      LongFunction<Stream<BlockBody>> streamOverdueBallots,
      Supplier<Optional<UpgradeConsent>> findConsent,
      Runnable onWork) {
    this.findConsent = findConsent;
    this.disseminator = disseminator;
    this.context = context;
    this.tree = tree;
    this.outbox = outbox;
    this.streamOverdueBallots = streamOverdueBallots;
    this.onWork = onWork;
    streamer = new BlockStreamer(context, disseminator);
    ballotPool = new BallotPool(context, tree::getTipState, streamer::offerInputs);
    ReplicaContext replica = context.replica;
    mempool =
        new Mempool(
            context,
            tree,
            ballotPool::getBatchIntervalMs,
            item ->
                ChoiceConflict.verifyEvidence(replica.scheme(), item, replica.ledger()::findEpoch),
            onWork,
            streamer::offerInputs);
  }

  @Override
  public void onMessage(int senderIndex, Message message) {
    switch (message) {
      case Message.Ballots ballots -> {
        ballotPool.addSets(senderIndex, ballots.sets());
        onWork.run();
      }
      case Message.LateVote vote -> {
        ballotPool.addLateBallots(senderIndex, vote.record());
        onWork.run();
      }
      case Message.Submission submission -> addSubmission(senderIndex, submission.items());
      default -> {}
    }
  }

  private void addSubmission(int senderIndex, BlockBody items) {
    if (mempool.isAccepting()) {
      mempool.addRejoins(senderIndex, items.rejoins());
      mempool.addInputs(senderIndex, items.proposals(), items.withdrawals(), items.evidence());
    }
  }

  /** Returns whether {@code body} is one input of a kind that an honest node escalates. */
  public static boolean isEscalatable(BlockBody body) {
    return body.countInputs() == 1 && body.ballots().isEmpty();
  }

  @Override
  public boolean admitEscalation(int senderIndex, Message escalation) {
    if (!(escalation instanceof Message.Escalation(long _, BlockBody input))
        || !isEscalatable(input)) {
      return false;
    }
    if (!input.lateBallots().isEmpty()) {
      ballotPool.addEscalatedLateBallots(
          senderIndex, input.lateBallots().getFirst(), tree.getTipState());
      onWork.run();
    } else if (input.ballotSets().isEmpty()) {
      addSubmission(senderIndex, input);
    } else {
      ballotPool.addEscalatedSet(senderIndex, input.ballotSets().getFirst());
      onWork.run();
    }
    return true;
  }

  @Override
  public boolean needsBlock(int senderIndex, Message escalation, LedgerState tip) {
    BlockBody body = ((Message.Escalation) escalation).input();
    return body.rejoins().stream().allMatch(mempool::isRejoinExpected)
        && body.lateBallots().stream()
            .allMatch(record -> ballotPool.isLateRecordUseful(record, tip))
        && body.ballotSets().stream().allMatch(set -> ballotPool.isSetUseful(senderIndex, set, tip))
        && mempool
            .proposals
            .startTrialBlock(tip, body.proposals())
            .filter(builder -> builder.addInputs(body) > 0)
            .isPresent();
  }

  @Override
  public boolean verifyEscalation(Message escalation) {
    return context
        .replica
        .ledger()
        .verifyInputs(context.epoch, ((Message.Escalation) escalation).input());
  }

  @Override
  public Stream<Message> streamOverdueInputs(long sentBeforeMs) {
    return Stream.concat(
            streamOverdueBallots.apply(sentBeforeMs),
            outbox
                .streamOverdueInputs(sentBeforeMs)
                .map(inputs -> SubmissionRouter.createLegacyBody(inputs, List.of())))
        .map(body -> new Message.Escalation(context.getEpochNumber(), body));
  }

  @Override
  public long getBatchIntervalMs() {
    return ballotPool.getBatchIntervalMs();
  }

  @Override
  public void prepareBlock(
      LedgerState parent, long view, boolean mayWork, long buildMs, boolean isBatchDue) {
    streamer.startView(view);
    if (mayWork) {
      mempool.proposals.stageProposals(parent);
    }
  }

  @Override
  public long getDueMs(LedgerState parent) {
    return findConsent.get().isPresent() ? ReplicaContext.NEVER_MS : ballotPool.getDueMs(parent);
  }

  @Override
  public Draft startBlock(LedgerState parent, long view, long timestampMs, boolean allowsInputs) {
    UpgradeConsent consent = findConsent.get().orElse(null);
    if (consent != null) {
      return new UpgradeDraft(
          context
              .replica
              .ledger()
              .buildUpgrade(parent, view, context.selfIndex, timestampMs, consent));
    }
    long startMs = context.getNowMs();
    // What has arrived travels while the block is built.
    ballotPool.prepareSets();
    streamer.flushInputs();
    BlockBuilder builder =
        context.replica.ledger().startBlock(parent, view, context.selfIndex, timestampMs);
    return new Draft() {
      @Override
      public boolean takeInputs(boolean isLastBlock, boolean isBatchDue) {
        boolean hasContent =
            ballotPool.takeAggregates(builder, parent, isLastBlock ? Long.MAX_VALUE : startMs);
        hasContent |= mempool.takeOtherItems(builder, parent);
        hasContent |= ballotPool.takeSets(builder, parent);
        hasContent |=
            !builder.isBoundary()
                && isBatchDue
                && mempool.proposals.takeProposals(builder, parent, timestampMs, _ -> {});
        return ballotPool.takeLateBallots(builder, parent) || hasContent;
      }

      @Override
      public ExecutedBlock buildBlock() {
        streamer.flushInputs();
        return builder.build();
      }
    };
  }

  @Override
  public void sendBlock(SignedBlock signed, List<Certificate> justification, int nextLeaderIndex) {
    if (signed.block().hasParts()) {
      disseminator.sendWholeBlock(signed, justification, nextLeaderIndex);
    } else {
      streamer.sendBlock(signed, justification, nextLeaderIndex);
    }
  }

  @Override
  public void onCommitted(ExecutedBlock executed) {
    ballotPool.onCommitted(executed);
  }

  @Override
  public void runTick() {
    streamer.runTick();
  }

  @Override
  public void runMaintenance() {
    ballotPool.removeOldSets();
  }

  @Override
  public Mempool getMempool() {
    return mempool;
  }
}
