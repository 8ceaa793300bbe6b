package coop.cirrane.ledger.engine;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;

import coop.cirrane.core.Limits;
import coop.cirrane.core.block.Block;
import coop.cirrane.core.block.BlockHeader;
import coop.cirrane.core.block.BodyPart;
import coop.cirrane.core.block.NumberedWithdrawal;
import coop.cirrane.core.evidence.Evidence;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.core.range.Fence;
import coop.cirrane.core.range.RangeRecord;
import coop.cirrane.ledger.InvalidBlockException;
import coop.cirrane.ledger.Rejection;
import coop.cirrane.ledger.page.PageEdits;
import coop.cirrane.ledger.page.PageTable;
import coop.cirrane.ledger.state.Overlay;
import coop.cirrane.ledger.state.ProposalRules;
import coop.cirrane.ledger.voter.VoterEdits;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;

/**
 * Executes one block, input by input. A leader offers it candidates and skips those that it
 * refuses. A follower gives it each part as that arrives, and any refusal makes the block invalid.
 * A refused input changes nothing. No method checks a signature.
 */
public final class BlockExecutor {
  private final EngineState parent;
  private final long timestampMs;
  private final WorkLimits workLimits;
  private final Overlay overlay;
  private final PageEdits pages;
  private final VoterEdits voters;
  private final NewProposals proposals;
  private final EvidenceLog evidenceLog;
  private final RecordCounter counter;
  private final BodyBuilder body;
  private boolean isFinished;

  BlockExecutor(
      EngineState parent, PageTable parentPages, long timestampMs, WorkLimits workLimits) {
    this.workLimits = workLimits;
    this.parent = parent;
    this.timestampMs = timestampMs;
    body = new BodyBuilder(parent.epoch().rulesVersion());
    long height = parent.height() + 1;
    overlay = new Overlay(parent.context, height, parent.epoch(), parent.overlay);
    pages = new PageEdits(parentPages, height, timestampMs);
    voters = new VoterEdits(parent.voters(), height, timestampMs);
    proposals = new NewProposals(parent, overlay, timestampMs);
    evidenceLog = new EvidenceLog(parent, overlay);
    counter = new RecordCounter(parent, pages, evidenceLog, timestampMs);
  }

  /** Returns whether this block ends the epoch. It then holds no proposal and no fence. */
  public boolean isBoundary() {
    return parent.isBoundaryDue();
  }

  /** Returns whether the block may refuse a valid proposal for lack of capacity. */
  public boolean isBatchFull() {
    return !opensProposals() || proposals.isFull();
  }

  private boolean opensProposals() {
    return !isBoundary() && hasCapacity(body.proposals);
  }

  /** The block that converts the state of an earlier rules version has no inputs. */
  private boolean hasCapacity(BodyBuilder.PendingInputs<?> inputs) {
    checkState(!isFinished, "the block is already finished");
    return !parent.needsConversion() && inputs.hasCapacity();
  }

  public Optional<Rejection> addProposal(SignedProposal proposal) {
    Optional<Rejection> rejection =
        opensProposals()
            ? proposals.addProposal(proposal)
            : ProposalRules.reject(Rejection.Code.OVERLOADED, "the block opens no more proposals");
    if (rejection.isEmpty()) {
      body.proposals.add(proposal);
    }
    return rejection;
  }

  public Optional<RecordRefusal> addRecord(RangeRecord record) {
    RecordRefusal refusal =
        hasCapacity(body.records) && body.hasCapacityFor(record)
            ? counter.addRecord(record)
            : RecordRefusal.BLOCK_FULL;
    if (refusal == null) {
      body.addRecord(record);
    }
    return Optional.ofNullable(refusal);
  }

  public Optional<Rejection> addWithdrawal(NumberedWithdrawal withdrawal) {
    Optional<Rejection> rejection =
        hasCapacity(body.withdrawals)
            ? counter.addWithdrawal(withdrawal)
            : ProposalRules.reject(Rejection.Code.OVERLOADED, "the block takes no more inputs");
    if (rejection.isEmpty()) {
      body.withdrawals.add(withdrawal);
    }
    return rejection;
  }

  /** Returns false if the evidence yields no new entry, or does not fit. */
  public boolean addEvidence(Evidence evidence) {
    boolean isAdded = hasCapacity(body.evidence) && evidenceLog.addEvidence(evidence);
    if (isAdded) {
      body.evidence.add(evidence);
    }
    return isAdded;
  }

  /**
   * A boundary block holds no fence, because a fence also bounds its node's consensus votes by the
   * window after it.
   */
  public boolean addFence(Fence fence) {
    boolean isAdded = hasCapacity(body.fences) && !isBoundary() && voters.addFence(fence);
    if (isAdded) {
      body.fences.add(fence);
    }
    return isAdded;
  }

  /** Returns the parts of the inputs since the last call, for the leader to send ahead. */
  public List<BodyPart> sealParts() {
    return body.sealParts();
  }

  /** Executes the next part of another node's block. After an exception, discard this executor. */
  public void addPart(BodyPart part) throws InvalidBlockException {
    Optional<?> refusal =
        switch (part) {
          case BodyPart.Proposals(List<SignedProposal> inputs) ->
              findRefusal(inputs, this::addProposal);
          case BodyPart.Records(List<RangeRecord> inputs) ->
              findRefusal(inputs, this::addReceivedRecord);
          case BodyPart.Withdrawals(List<NumberedWithdrawal> inputs) ->
              findRefusal(inputs, this::addWithdrawal);
          case BodyPart.EvidenceList(List<Evidence> inputs) ->
              inputs.stream().allMatch(this::addEvidence)
                  ? Optional.empty()
                  : Optional.of("evidence yields no new entry, or exceeds the block");
          case BodyPart.Fences(List<Fence> inputs) ->
              inputs.stream().allMatch(this::addFence)
                  ? Optional.empty()
                  : Optional.of(
                      "a fence is stale, repeated or too early, or is in a boundary block");
          case BodyPart.Upgrade _ -> Optional.of("the epoch already has rules version 4 or later");
        };
    if (refusal.isPresent()) {
      throw new InvalidBlockException("an input is invalid: " + refusal.get());
    }
    if (body.sealParts().size() > 1) {
      throw new InvalidBlockException(
          "the records of a part exceed " + Limits.MAX_RECORD_BYTES_PER_PART + " bytes");
    }
  }

  /** The block stays in memory, and each garbage collection would copy its decoded words. */
  private Optional<RecordRefusal> addReceivedRecord(RangeRecord record) {
    Optional<RecordRefusal> refusal = addRecord(record);
    record.choices().releaseWords();
    return refusal;
  }

  private static <T> Optional<?> findRefusal(List<T> inputs, Function<T, Optional<?>> addInput) {
    for (T input : inputs) {
      Optional<?> refusal = addInput.apply(input);
      if (refusal.isPresent()) {
        return refusal;
      }
    }
    return Optional.empty();
  }

  /** Decides proposals, and returns this node's own block. */
  public BlockOutcome build(long view, int leaderIndex) {
    checkArgument(isNodeIndex(leaderIndex), "leaderIndex %s names no node", leaderIndex);
    BlockEffects effects = applyEffects();
    return effects.finish(
        Block.create(
            body.listParts(), bodyHash -> effects.createHeader(view, leaderIndex, bodyHash)));
  }

  /**
   * Decides proposals, and checks every field of the header that follows from the parent and the
   * parts. Requires that {@link #addPart} was given exactly the parts of {@code block}.
   */
  public BlockOutcome finish(Block block) throws InvalidBlockException {
    BlockHeader header = block.header();
    if (header.parentView() != parent.view() || !isNodeIndex(header.leaderIndex())) {
      throw new InvalidBlockException("parentView or leaderIndex is wrong in " + header);
    }
    BlockEffects effects = applyEffects();
    BlockHeader expected =
        effects.createHeader(header.view(), header.leaderIndex(), header.bodyHash());
    if (!expected.equals(header)) {
      throw new InvalidBlockException("expected " + expected + ", got " + header);
    }
    return effects.finish(block);
  }

  private boolean isNodeIndex(int index) {
    return index >= 0 && index < parent.epoch().snapshot().nodeCount();
  }

  private BlockEffects applyEffects() {
    checkState(!isFinished, "the block is already finished");
    isFinished = true;
    return new BlockEffects(
        parent, overlay, timestampMs, pages, voters, proposals, evidenceLog, counter, workLimits);
  }
}
