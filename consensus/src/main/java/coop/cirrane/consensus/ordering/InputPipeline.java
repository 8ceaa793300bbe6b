package coop.cirrane.consensus.ordering;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import coop.cirrane.consensus.dissemination.BodyStreamer;
import coop.cirrane.consensus.dissemination.Disseminator;
import coop.cirrane.consensus.host.EpochContext;
import coop.cirrane.consensus.host.ReplicaContext;
import coop.cirrane.consensus.host.Tuning;
import coop.cirrane.consensus.mempool.Mempool;
import coop.cirrane.consensus.mempool.Outbox;
import coop.cirrane.consensus.pacing.BlockClock;
import coop.cirrane.consensus.protocol.Inputs;
import coop.cirrane.consensus.protocol.Message;
import coop.cirrane.consensus.protocol.SubmittedRecord;
import coop.cirrane.consensus.records.RecordPool;
import coop.cirrane.consensus.records.RecordRelay;
import coop.cirrane.consensus.records.RecordSender;
import coop.cirrane.consensus.safety.BlockTree;
import coop.cirrane.core.block.SignedBlock;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.core.range.RangeRecord;
import coop.cirrane.core.vote.Certificate;
import coop.cirrane.core.vote.Views;
import coop.cirrane.crypto.SignatureScheme;
import coop.cirrane.ledger.LedgerState;
import coop.cirrane.ledger.engine.EngineBuilder;
import coop.cirrane.ledger.engine.EngineState;
import coop.cirrane.ledger.engine.RecordAssessment;
import coop.cirrane.ledger.engine.TokenBucket;
import java.util.List;
import java.util.Optional;
import java.util.function.LongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The way of records and other inputs from a message into this node's blocks. {@link Proposer}
 * decides when a block is built, and on which parent.
 */
public final class InputPipeline {
  /** A block's time is fixed with its first input, and voters refuse an old one. */
  private static final long MAX_DRAFT_AGE_MS = 600;

  /** Fewer bytes of records are verified with their block, in one list. */
  private static final int MIN_AHEAD_BYTES = 4 << 10;

  private record BuiltBlock(Digest hash, BodyStreamer.OutgoingBody body) {}

  private final EpochContext context;
  private final BlockClock clock;
  private final BodyStreamer streamer;
  private final BlockTree tree;
  private final Disseminator disseminator;
  private final Outbox outbox;
  private final LongFunction<Stream<RangeRecord>> streamOverdueRecords;
  private final Runnable onWork;
  private final RecordRelay relay;
  private final RecordPool records;
  private final Mempool mempool;

  /** The views of the blocks that have been started ahead. A change of the parent repeats one. */
  private final Multiset<Long> startedViews = HashMultiset.create();

  private @Nullable BlockDraft draft;
  private @Nullable BuiltBlock lastBuilt;

  /**
   * {@code streamOverdueRecords} returns this node's unrecorded records that first left before a
   * time. {@code onWork} is called when an input has arrived for this node's blocks.
   */
  public InputPipeline(
      EpochContext context,
      BlockTree tree,
      BlockClock clock,
      Disseminator disseminator,
      Outbox outbox,
      RecordSender sender,
      LongFunction<Stream<RangeRecord>> streamOverdueRecords,
      Runnable onWork) {
    this.context = context;
    this.tree = tree;
    this.clock = clock;
    this.disseminator = disseminator;
    this.outbox = outbox;
    this.streamOverdueRecords = streamOverdueRecords;
    this.onWork = onWork;
    streamer = new BodyStreamer(context, disseminator);
    relay = new RecordRelay(context, sender);
    records = new RecordPool(context);
    mempool = new Mempool(context, tree, onWork);
  }

  public void onRecords(int senderIndex, Message.Records sent) {
    if (isBeforeUpgrade()) {
      return;
    }
    if (sent.isForRelay()) {
      relay.forwardRecords(senderIndex, sent.records());
    } else {
      records.addRecords(senderIndex, sent.records());
      onWork.run();
    }
  }

  public void onSubmission(int senderIndex, Inputs inputs) {
    if (isAllowed(inputs)) {
      mempool.addInputs(senderIndex, inputs);
    }
  }

  /**
   * The blocks of an epoch of rules versions 1 to 3 take no input, and version 1 gets no empty one.
   */
  private boolean isAllowed(Inputs inputs) {
    return !isBeforeUpgrade() || (inputs.equals(Inputs.NONE) && !context.epoch.isVersion1());
  }

  private boolean isBeforeUpgrade() {
    return !(context.replica.getFinalizedState() instanceof EngineState);
  }

  /** Pools the input of a well-formed escalation, or returns false. */
  boolean admitEscalation(int senderIndex, Inputs input) {
    if (input.countInputs() > 1 || !isAllowed(input)) {
      return false;
    }
    if (!mempool.isAccepting()) {
      return true;
    }
    if (input.records().isEmpty()) {
      input.proposals().forEach(signed -> mempool.proposals.markProposal(senderIndex, signed));
      mempool.addInputs(senderIndex, input);
    } else {
      records.addEscalatedRecord(senderIndex, new SubmittedRecord(input.records().getFirst()));
      onWork.run();
    }
    return true;
  }

  /**
   * Returns whether an honest leader adds a block on {@code tip} for an escalation. For a late
   * proposal, the block is the one that makes its refusal final. It offers the input to a block
   * that is never built, so that the ledger's own rules apply, and checks no signature.
   */
  boolean needsBlock(int senderIndex, Inputs input, LedgerState tip) {
    if (input.equals(Inputs.NONE)) {
      return isAllowed(input) && mempool.proposals.isEmptyBlockExpected(tip);
    }
    if (!isAllowed(input)
        || !input.records().stream()
            .allMatch(record -> assess(senderIndex, record, tip).isPresent())) {
      return false;
    }
    EngineBuilder builder = mempool.proposals.startTrialBlock(tip, input.proposals()).orElse(null);
    return builder != null
        && input.proposals().stream().allMatch(builder::addProposal)
        && input.withdrawals().stream().allMatch(builder::addWithdrawal)
        && input.evidence().stream().allMatch(builder::addEvidence)
        && input.fences().stream().allMatch(mempool.fences::isExpected)
        && input.fences().stream().allMatch(builder.executor()::addFence)
        && input.records().stream()
            .allMatch(record -> builder.executor().addRecord(record).isEmpty());
  }

  /** Returns empty unless the record is useful by the clock of every honest leader. */
  private Optional<RecordAssessment> assess(int senderIndex, RangeRecord record, LedgerState tip) {
    long latestTimeMs = context.replica.getBlockTimeMs(tip) + Tuning.MAX_CLOCK_SKEW_MS;
    return records
        .assessEscalatedRecord(senderIndex, record, (EngineState) tip, latestTimeMs)
        .filter(assessment -> assessment.refusal().isEmpty());
  }

  /** Returns whether leaders give this node's record the first class of service. */
  boolean isPrompt(RangeRecord record) {
    return assess(context.selfIndex, record, tree.getTipState())
        .filter(assessment -> assessment.bucket() == TokenBucket.PROMPT)
        .isPresent();
  }

  boolean verifyEscalation(Inputs input) {
    SignatureScheme scheme = context.replica.scheme();
    Digest ledgerId = context.epoch.genesis().ledgerId();
    return SignedProposal.verifyAll(scheme, ledgerId, input.proposals())
        && input.withdrawals().stream().allMatch(item -> item.verify(scheme, ledgerId))
        && input.evidence().stream().allMatch(mempool::verifyEvidence)
        && input.fences().stream().allMatch(fence -> fence.verify(scheme, context.epoch))
        && RangeRecord.verifyAll(scheme, context.epoch, input.records());
  }

  /**
   * Returns each own input that left before {@code sentBeforeMs}. A leader may leave a late record
   * for a while, so that one is overdue only afterwards.
   */
  Stream<Inputs> streamOverdueInputs(long sentBeforeMs) {
    LedgerState tip = tree.getTipState();
    Stream<RangeRecord> overdueRecords =
        Stream.concat(
            streamOverdueRecords.apply(sentBeforeMs - records.getMaxLateWaitMs()),
            streamOverdueRecords
                .apply(sentBeforeMs)
                .filter(
                    record ->
                        assess(context.selfIndex, record, tip)
                            .filter(assessment -> assessment.bucket() != TokenBucket.LATE)
                            .isPresent()));
    return Stream.concat(
        overdueRecords.map(Inputs::ofRecord), outbox.streamOverdueInputs(sentBeforeMs));
  }

  /** Adds the proposals that wait behind overdue ones, which no block may be able to hold. */
  Stream<Inputs> streamWaitingInputs(long acceptedBeforeMs) {
    return Stream.concat(
        streamOverdueInputs(acceptedBeforeMs), outbox.streamUnsentProposals(acceptedBeforeMs));
  }

  /**
   * Does ahead of a block what it can, in each step in which this node waits for that block.
   *
   * @param mayWork false if the step is another node's, or the block may hold no inputs
   * @param buildMs the earliest time of the build
   * @param isBatchDue whether the block will open the proposals that wait
   */
  void prepareBlock(
      LedgerState parent, long view, boolean mayWork, long buildMs, boolean isBatchDue) {
    discardDraftUnless(parent, view);
    if (!mayWork || !(parent instanceof EngineState state) || state.needsConversion()) {
      return;
    }
    mempool.proposals.stageProposals(parent);
    records.assessRecords(state);
    if (draft == null
        && buildMs - context.getNowMs() < MAX_DRAFT_AGE_MS / 2
        && startedViews.count(view) < BodyStreamer.MAX_BODY_COUNT_PER_VIEW - 1
        && ((isBatchDue && mempool.proposals.hasStagedProposals())
            || records.countSingleBytes(state) >= MIN_AHEAD_BYTES)) {
      startedViews.add(view);
      draft = createDraft(parent, view, clock.getProposalTimeMs(parent));
    }
    if (draft != null) {
      draft.takeInputsAhead(isBatchDue);
    }
  }

  private BlockDraft createDraft(LedgerState parent, long view, long timestampMs) {
    return new BlockDraft(
        context,
        mempool,
        records,
        streamer,
        parent,
        view,
        timestampMs,
        (block, body) -> lastBuilt = new BuiltBlock(block.hash(), body));
  }

  private void discardDraftUnless(LedgerState parent, long view) {
    if (draft != null
        && (!draft.builder.parent().equals(parent)
            || draft.builder.view() != view
            || isOld(draft))) {
      discardDraft();
    }
  }

  private boolean isOld(BlockDraft started) {
    return context.getNowMs() - started.startMs > MAX_DRAFT_AGE_MS;
  }

  private void discardDraft() {
    if (draft != null) {
      draft.restoreInputs();
      draft = null;
    }
  }

  /** Returns whether the draft should take a further step's records before it is built. */
  boolean hasOverdueRecords() {
    return draft != null
        && draft.hasOverdueRecords()
        && context.getNowMs() - draft.startMs < MAX_DRAFT_AGE_MS / 3;
  }

  /** Returns when records, fences or a draft need a block, or {@link Long#MAX_VALUE}. */
  long getDueMs(EngineState parent) {
    return !mempool.fences.needsBlock() && (draft == null || draft.isEmpty())
        ? records.getDueMs(parent)
        : ReplicaContext.NEVER_MS;
  }

  /**
   * Starts a block with the time {@code timestampMs}, or, if it {@code allowsInputs}, continues one
   * that {@link #prepareBlock} has started.
   */
  BlockDraft startBlock(EngineState parent, long view, long timestampMs, boolean allowsInputs) {
    // An empty draft has an earlier time than the expiry that may need this block.
    if (!allowsInputs || (draft != null && draft.isEmpty())) {
      discardDraft();
    }
    discardDraftUnless(parent, view);
    BlockDraft started = draft != null ? draft : createDraft(parent, view, timestampMs);
    draft = null;
    return started;
  }

  /** Sends this node's block. {@code nextLeaderIndex} gets its own copy first, unless it is -1. */
  void sendBlock(SignedBlock signed, List<Certificate> justification, int nextLeaderIndex) {
    if (lastBuilt != null && lastBuilt.hash().equals(signed.block().hash())) {
      lastBuilt.body().sendBlock(signed, justification, nextLeaderIndex);
    } else {
      disseminator.sendWholeBlock(signed, justification, nextLeaderIndex); // It has no draft.
    }
    lastBuilt = null;
  }

  public void runTick() {
    streamer.runTick();
    if (draft != null && isOld(draft)) {
      discardDraft();
    }
    startedViews.removeIf(view -> Views.getWindow(view) < tree.getCurrentWindow());
  }

  public void runMaintenance() {
    relay.runMaintenance();
    records.removeOldRecords();
  }

  public Mempool getMempool() {
    return mempool;
  }
}
