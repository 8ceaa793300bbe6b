package coop.cirrane.consensus.ordering;

import coop.cirrane.consensus.dissemination.Disseminator;
import coop.cirrane.consensus.host.EpochContext;
import coop.cirrane.consensus.host.ReplicaContext;
import coop.cirrane.consensus.host.Tuning;
import coop.cirrane.consensus.mempool.FencePool;
import coop.cirrane.consensus.mempool.Mempool;
import coop.cirrane.consensus.mempool.Outbox;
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
import coop.cirrane.crypto.SignatureScheme;
import coop.cirrane.ledger.BlockBuilder;
import coop.cirrane.ledger.ExecutedBlock;
import coop.cirrane.ledger.LedgerState;
import coop.cirrane.ledger.engine.EngineBuilder;
import coop.cirrane.ledger.engine.EngineState;
import coop.cirrane.ledger.engine.RecordAssessment;
import java.util.List;
import java.util.Optional;
import java.util.function.LongFunction;
import java.util.stream.Stream;

/** The inputs of rules version 4, whose ballots are range records. */
public final class RecordInputPipeline implements InputPipeline {
  private final EpochContext context;
  private final BlockTree tree;
  private final Disseminator disseminator;
  private final Outbox outbox;
  private final LongFunction<Stream<RangeRecord>> streamOverdueRecords;
  private final Runnable onWork;
  private final RecordRelay relay;
  private final RecordPool records;
  private final FencePool fences;
  private final Mempool mempool;

  /**
   * {@code streamOverdueRecords} returns this node's unrecorded records that first left before a
   * time. {@code onWork} is called when an input has arrived for this node's blocks.
   */
  public RecordInputPipeline(
      EpochContext context,
      BlockTree tree,
      Disseminator disseminator,
      Outbox outbox,
      RecordSender sender,
      LongFunction<Stream<RangeRecord>> streamOverdueRecords,
      Runnable onWork) {
    this.context = context;
    this.tree = tree;
    this.disseminator = disseminator;
    this.outbox = outbox;
    this.streamOverdueRecords = streamOverdueRecords;
    this.onWork = onWork;
    relay = new RecordRelay(context, sender);
    records = new RecordPool(context);
    fences = new FencePool(context);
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
      mempool.addInputs(senderIndex, inputs.proposals(), inputs.withdrawals(), inputs.evidence());
      for (Fence fence : inputs.fences()) {
        fences.addFence(senderIndex, fence, (EngineState) tree.getTipState());
        onWork.run();
      }
    }
  }

  @Override
  public boolean admitEscalation(int senderIndex, Message escalation) {
    if (!(escalation instanceof Message.InputEscalation(long _, Inputs input))
        || input.countInputs() != 1) {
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
                            .filter(assessment -> !assessment.isLate())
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
  public void prepareBlock(LedgerState parent, long view, boolean mayWork, boolean isBatchDue) {
    if (mayWork) {
      mempool.proposals.stageProposals(parent);
      records.assessRecords((EngineState) parent);
    }
  }

  @Override
  public long getDueMs(LedgerState parent) {
    return fences.isEmpty() ? records.getDueMs((EngineState) parent) : ReplicaContext.NEVER_MS;
  }

  @Override
  public Draft startBlock(LedgerState parent, long view, long timestampMs) {
    BlockBuilder builder =
        context.replica.ledger().startBlock(parent, view, context.selfIndex, timestampMs);
    return new BlockDraft((EngineBuilder) builder, timestampMs, mempool, fences, records);
  }

  @Override
  public void sendBlock(SignedBlock signed, List<Certificate> justification, int nextLeaderIndex) {
    disseminator.sendWholeBlock(signed, justification, nextLeaderIndex);
  }

  @Override
  public void onCommitted(ExecutedBlock executed) {}

  @Override
  public void runTick() {
    disseminator.runTick();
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
