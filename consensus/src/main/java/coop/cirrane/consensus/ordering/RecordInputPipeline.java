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
import coop.cirrane.core.block.BodyPart;
import coop.cirrane.core.block.SignedBlock;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.core.range.Fence;
import coop.cirrane.core.range.RangeRecord;
import coop.cirrane.core.range.VoterAttestation;
import coop.cirrane.core.vote.Certificate;
import coop.cirrane.core.vote.Views;
import coop.cirrane.crypto.SignatureScheme;
import coop.cirrane.ledger.ExecutedBlock;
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

/** The inputs of rules version 4, whose ballots are range records. */
public final class RecordInputPipeline implements InputPipeline {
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
  public RecordInputPipeline(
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
    mempool =
        new Mempool(
            context,
            tree,
            this::getBatchIntervalMs,
            item -> verifyPart(new BodyPart.EvidenceList(List.of(item))),
            onWork,
            _ -> {});
  }

  @Override
  public void onMessage(int senderIndex, Message message) {
    switch (message) {
      case Message.Records sent when sent.isForRelay() ->
          relay.forwardRecords(senderIndex, sent.records());
      case Message.Records sent -> {
        records.addRecords(senderIndex, sent.records());
        onWork.run();
      }
      case Message.InputSubmission submission -> addSubmission(senderIndex, submission.inputs());
      default -> {}
    }
  }

  private void addSubmission(int senderIndex, Inputs inputs) {
    if (mempool.isAccepting()) {
      if (inputs.equals(Inputs.NONE)) {
        mempool.proposals.requestEmptyBlock();
      }
      mempool.addInputs(senderIndex, inputs.proposals(), inputs.withdrawals(), inputs.evidence());
      for (Fence fence : inputs.fences()) {
        mempool.fences.addFence(senderIndex, fence, (EngineState) tree.getTipState());
        onWork.run();
      }
    }
  }

  @Override
  public boolean admitEscalation(int senderIndex, Message escalation) {
    if (!(escalation instanceof Message.InputEscalation(long _, Inputs input))
        || input.countInputs() > 1) {
      return false;
    }
    if (input.records().isEmpty()) {
      addSubmission(senderIndex, input);
      return true;
    }
    RangeRecord record = input.records().getFirst();
    boolean isSingle = record.attestation() instanceof VoterAttestation.Single;
    if (isSingle && mempool.isAccepting()) {
      records.addEscalatedRecord(senderIndex, new SubmittedRecord(record));
      onWork.run();
    }
    return isSingle;
  }

  /** Offers the input to a block that is never built, so that the ledger's own rules apply. */
  @Override
  public boolean needsBlock(int senderIndex, Message escalation, LedgerState tip) {
    Inputs input = ((Message.InputEscalation) escalation).input();
    if (input.equals(Inputs.NONE)) {
      return mempool.proposals.isEmptyBlockExpected(tip);
    }
    if (!input.records().stream()
        .allMatch(record -> assess(senderIndex, record, tip).isPresent())) {
      return false;
    }
    EngineBuilder builder =
        (EngineBuilder) mempool.proposals.startTrialBlock(tip, input.proposals()).orElse(null);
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

  @Override
  public boolean verifyEscalation(Message escalation) {
    Inputs input = ((Message.InputEscalation) escalation).input();
    SignatureScheme scheme = context.replica.scheme();
    Digest ledgerId = context.epoch.genesis().ledgerId();
    return SignedProposal.verifyAll(scheme, ledgerId, input.proposals())
        && input.withdrawals().stream().allMatch(item -> item.verify(scheme, ledgerId))
        && (input.evidence().isEmpty() || verifyPart(new BodyPart.EvidenceList(input.evidence())))
        && input.fences().stream().allMatch(fence -> fence.verify(scheme, context.epoch))
        && RangeRecord.verifyAll(scheme, context.epoch, input.records());
  }

  private boolean verifyPart(BodyPart part) {
    return context.replica.ledger().verifyParts(context.epoch, List.of(part));
  }

  /** A leader may leave a late record for a while, so that one is overdue only afterwards. */
  @Override
  public Stream<Message> streamOverdueInputs(long sentBeforeMs) {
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
            overdueRecords.map(Inputs::ofRecord), outbox.streamOverdueInputs(sentBeforeMs))
        .map(input -> new Message.InputEscalation(context.getEpochNumber(), input));
  }

  /** One record covers any number of batches. */
  @Override
  public long getBatchIntervalMs() {
    return 0;
  }

  @Override
  public void prepareBlock(
      LedgerState parent, long view, boolean mayWork, long buildMs, boolean isBatchDue) {
    discardDraftUnless(parent, view);
    if (!mayWork || ((EngineState) parent).needsConversion()) {
      return;
    }
    mempool.proposals.stageProposals(parent);
    records.assessRecords((EngineState) parent);
    if (draft == null
        && buildMs - context.getNowMs() < MAX_DRAFT_AGE_MS / 2
        && startedViews.count(view) < BodyStreamer.MAX_BODY_COUNT_PER_VIEW - 1
        && ((isBatchDue && mempool.proposals.hasStagedProposals())
            || records.countSingleBytes((EngineState) parent) >= MIN_AHEAD_BYTES)) {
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

  @Override
  public long getDueMs(LedgerState parent) {
    return !mempool.fences.needsBlock() && (draft == null || draft.isEmpty())
        ? records.getDueMs((EngineState) parent)
        : ReplicaContext.NEVER_MS;
  }

  @Override
  public Draft startBlock(LedgerState parent, long view, long timestampMs, boolean allowsInputs) {
    // An empty draft has an earlier time than the expiry that may need this block.
    if (!allowsInputs || (draft != null && draft.isEmpty())) {
      discardDraft();
    }
    discardDraftUnless(parent, view);
    BlockDraft started = draft != null ? draft : createDraft(parent, view, timestampMs);
    draft = null;
    return started;
  }

  @Override
  public void sendBlock(SignedBlock signed, List<Certificate> justification, int nextLeaderIndex) {
    if (lastBuilt != null && lastBuilt.hash().equals(signed.block().hash())) {
      lastBuilt.body().sendBlock(signed, justification, nextLeaderIndex);
    } else {
      disseminator.sendWholeBlock(signed, justification, nextLeaderIndex); // A tail block.
    }
    lastBuilt = null;
  }

  @Override
  public void onCommitted(ExecutedBlock executed) {}

  @Override
  public void runTick() {
    streamer.runTick();
    if (draft != null && isOld(draft)) {
      discardDraft();
    }
    startedViews.removeIf(view -> Views.getWindow(view) < tree.getCurrentWindow());
  }

  @Override
  public void runMaintenance() {
    relay.runMaintenance();
    records.removeOldRecords();
  }

  @Override
  public Mempool getMempool() {
    return mempool;
  }
}
