package coop.cirrane.ledger.engine;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.primitives.Longs;
import coop.cirrane.core.block.Block;
import coop.cirrane.core.block.BlockHeader;
import coop.cirrane.core.block.BodyPart;
import coop.cirrane.core.block.Head;
import coop.cirrane.core.block.NumberedWithdrawal;
import coop.cirrane.core.codec.DecodingException;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.epoch.Epoch;
import coop.cirrane.core.epoch.Genesis;
import coop.cirrane.core.epoch.RulesVersion;
import coop.cirrane.core.epoch.UnsupportedRulesException;
import coop.cirrane.core.evidence.Evidence;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.core.range.Fence;
import coop.cirrane.core.range.RangeRecord;
import coop.cirrane.crypto.SignatureScheme;
import coop.cirrane.ledger.InvalidBlockException;
import coop.cirrane.ledger.LedgerStore;
import coop.cirrane.ledger.page.PageTable;
import coop.cirrane.ledger.state.Overlay;
import coop.cirrane.ledger.state.StateContext;
import coop.cirrane.ledger.state.StateRoot;
import coop.cirrane.ledger.state.Tip;
import coop.cirrane.ledger.table.EngineKeys;
import coop.cirrane.ledger.table.MerkleNode;
import coop.cirrane.ledger.table.StateChange;
import coop.cirrane.ledger.table.StateKeys;
import coop.cirrane.ledger.table.StateTable;
import coop.cirrane.ledger.values.ValueStore;
import coop.cirrane.ledger.voter.Voters;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * The deterministic state machine of rules versions 4 and 5 over a store. One thread calls it,
 * except where noted.
 */
public final class LedgerEngine {
  private final StateContext context;
  private final WorkLimits workLimits;
  private final ValueStore valueStore;
  private final OpenNumberIndex openIndex;
  private volatile EngineState finalizedState;

  /** See {@link EngineKeys#IMPORT_HEIGHT}; otherwise 0. */
  private long importHeight;

  /**
   * Loads the finalized state. Requires a genesis of rules version 4 or later, or a store whose
   * last block has such a version or is the boundary that starts it.
   */
  public LedgerEngine(Genesis genesis, SignatureScheme scheme, LedgerStore store) {
    this(new StateContext(genesis, scheme, store, RulesVersion.LATEST));
  }

  public LedgerEngine(StateContext context) {
    this(context, WorkLimits.RULES);
  }

  /** Other limits give another chain. Tests use small ones, so that backlogs are frequent. */
  LedgerEngine(StateContext context, WorkLimits workLimits) {
    this.workLimits = workLimits;
    this.context = context;
    valueStore = new ValueStore(context.table, context.limits);
    openIndex = new OpenNumberIndex(context);
    finalizedState = loadState();
    byte[] importRow = context.table.getState(EngineKeys.IMPORT_HEIGHT.createKey());
    importHeight = importRow == null ? 0 : Longs.fromByteArray(importRow);
  }

  /** Returns the writes that follow from the verified rows of a staged checkpoint. */
  public static List<StateChange> listCheckpointChanges(StateTable staging, BlockHeader tipHeader) {
    List<StateChange> changes = new ArrayList<>();
    for (MerkleNode peak : ChainRow.load(staging, false).headerLog().getFrontier()) {
      changes.add(HeaderLogStore.createPut(peak));
    }
    changes.add(
        staging.createPut(
            EngineKeys.IMPORT_HEIGHT.createKey(), Longs.toByteArray(tipHeader.height())));
    return changes;
  }

  private EngineState loadState() {
    Optional<Tip> tip = Tip.find(context.table);
    BlockHeader header = tip.map(Tip::header).orElse(null);
    Epoch epoch =
        tip.map(found -> found.loadEpoch(context.genesis, context.table))
            .orElseGet(() -> Epoch.createFirst(context.genesis));
    checkArgument(
        epoch.rulesVersion() >= RulesVersion.FOURTH,
        "epoch %s must have rules version 4 or later, got %s",
        epoch.number(),
        epoch.rulesVersion());
    long height = header == null ? 0 : header.height();
    long timestampMs = header == null ? 0 : header.timestampMs();
    context.finalizedHeight = height;
    context.epochs.cacheEpoch(epoch);
    context.batchCache.advanceTime(timestampMs);
    context.openedIndex.loadIds(timestampMs);
    Overlay overlay = new Overlay(context, height, epoch, null);
    return new EngineState(
        context,
        overlay,
        header,
        epoch,
        tip.map(Tip::root).orElseGet(() -> StateRoot.createInitial(context.genesis.ledgerId())),
        PageTable.load(context, overlay, header, epoch),
        Voters.load(
            overlay, epoch.snapshot(), height, header == null ? Digest.ZERO : header.computeHash()),
        valueStore.load(),
        openIndex);
  }

  /** Callable from any thread; see {@link EngineState} for the use of the result. */
  public EngineState getFinalizedState() {
    return finalizedState;
  }

  /** Returns the current epoch or an earlier one. Thread-safe. */
  public Optional<Epoch> findEpoch(long epochNumber) {
    return epochNumber < 0 || epochNumber > finalizedState.epoch().number()
        ? Optional.empty()
        : Optional.of(context.epochs.getEpoch(epochNumber));
  }

  /** Starts a child of {@code parent}. Requires {@code timestampMs >= parent.timestampMs()}. */
  public BlockExecutor startBlock(EngineState parent, long timestampMs) {
    return startBlock(parent, parent.pages, timestampMs);
  }

  private BlockExecutor startBlock(EngineState parent, PageTable pages, long timestampMs) {
    checkArgument(
        timestampMs >= parent.timestampMs(),
        "timestampMs %s is before the parent's %s",
        timestampMs,
        parent.timestampMs());
    if (!parent.isSupported()) {
      throw new UnsupportedRulesException(parent.epoch().number(), parent.epoch().rulesVersion());
    }
    return new BlockExecutor(checkCurrent(parent), pages, timestampMs, workLimits);
  }

  /**
   * Applies {@code block} to {@code parent} and checks every header field that follows from them.
   * It does not check the leader, the wall clock, or what {@link #verifyPart} checks.
   */
  public BlockOutcome execute(EngineState parent, Block block) throws InvalidBlockException {
    return execute(parent, parent.pages, block);
  }

  /** See {@link coop.cirrane.ledger.Ledger#executeFinal}. */
  public BlockOutcome executeFinal(Block block) throws InvalidBlockException {
    EngineState parent = finalizedState;
    return execute(parent, parent.pages.createConsumable(), block);
  }

  private BlockOutcome execute(EngineState parent, PageTable pages, Block block)
      throws InvalidBlockException {
    BlockHeader header = block.header();
    if (!header.parentHash().equals(parent.blockHash())
        || header.timestampMs() < parent.timestampMs()) {
      throw new InvalidBlockException(block + " is not a child of block " + parent.blockHash());
    }
    List<BodyPart> parts;
    try {
      parts = block.getParts();
    } catch (DecodingException e) {
      throw new InvalidBlockException("the body is malformed: " + e.getMessage());
    }
    BlockExecutor executor = startBlock(parent, pages, header.timestampMs());
    for (BodyPart part : parts) {
      executor.addPart(part);
    }
    return executor.finish(block);
  }

  /**
   * Returns whether all signatures in a part of a block of {@code epoch} are valid. Thread-safe.
   */
  public boolean verifyPart(Epoch epoch, BodyPart part) {
    SignatureScheme scheme = context.scheme;
    Digest ledgerId = context.genesis.ledgerId();
    return switch (part) {
      case BodyPart.Proposals(List<SignedProposal> inputs) ->
          SignedProposal.verifyAll(scheme, ledgerId, inputs);
      case BodyPart.Records(List<RangeRecord> inputs) ->
          isWithinCost(List.of(part)) && RangeRecord.verifyAll(scheme, epoch, inputs);
      case BodyPart.Withdrawals(List<NumberedWithdrawal> inputs) ->
          inputs.stream().allMatch(input -> input.withdrawal().verify(scheme, ledgerId));
      case BodyPart.EvidenceList(List<Evidence> inputs) ->
          inputs.stream().allMatch(evidence -> verifyEvidence(epoch, evidence));
      case BodyPart.Fences(List<Fence> inputs) ->
          inputs.stream().allMatch(fence -> fence.verify(scheme, epoch));
      case BodyPart.Upgrade _ -> false;
    };
  }

  /** Like {@link #verifyPart}. It checks nothing if the records exceed the cost of any block. */
  public boolean verifyParts(Epoch epoch, List<BodyPart> parts) {
    return isWithinCost(parts) && parts.stream().allMatch(part -> verifyPart(epoch, part));
  }

  private static boolean isWithinCost(List<BodyPart> parts) {
    long cost = 0;
    for (BodyPart part : parts) {
      if (part instanceof BodyPart.Records(List<RangeRecord> records)) {
        cost += records.stream().mapToLong(RecordBudget::getSignatureCost).sum();
      }
    }
    return cost <= RecordBudget.MAX_COST;
  }

  private boolean verifyEvidence(Epoch epoch, Evidence evidence) {
    return EvidenceLog.verifyEvidence(
        context.scheme,
        evidence,
        number ->
            number >= epoch.number()
                ? Optional.of(epoch).filter(_ -> number == epoch.number())
                : findEpoch(number));
  }

  /**
   * Stores a child of the finalized state. A boundary block always comes with {@code head}, which
   * may be that of a tail block.
   */
  public void commit(BlockOutcome outcome, Optional<Head> head) {
    EngineState state = outcome.state();
    BlockHeader header = outcome.block().header();
    checkArgument(
        state.context.equals(context) && header.parentHash().equals(finalizedState.blockHash()),
        "%s is not a child of the finalized block %s",
        outcome.block(),
        finalizedState.blockHash());
    checkArgument(
        head.isPresent()
            ? head.get().header().computeChainHash().equals(state.blockHash())
            : !header.closesEpoch(),
        "head must finalize %s, and is required for a boundary block",
        outcome.block());
    List<StateChange> changes = openIndex.listChanges(outcome, finalizedState.needsConversion());
    outcome.headerLogNodes().forEach(node -> changes.add(HeaderLogStore.createPut(node)));
    if (finalizedState.needsConversion()) {
      // A checkpoint of an earlier version may have come with blocks.
      importHeight = finalizedState.height();
      changes.add(
          context.table.createPut(
              EngineKeys.IMPORT_HEIGHT.createKey(), Longs.toByteArray(importHeight)));
    }
    if (importHeight > 0 && state.getOldestReferencedHeight() > importHeight) {
      changes.add(
          context.table.createDeleteRange(
              StateKeys.forImportedBlock(0), StateKeys.forImportedBlock(Long.MAX_VALUE)));
      changes.add(context.table.createDelete(EngineKeys.IMPORT_HEIGHT.createKey()));
      importHeight = 0;
    }
    context.storeBlock.accept(outcome.addStateChanges(changes), head);
    context.finalizedHeight = state.height();
    state.overlay.release(state.timestampMs());
    state.pages.commit(header);
    valueStore.commit(state.values());
    context.epochs.cacheEpoch(state.epoch());
    finalizedState = state;
  }

  private EngineState checkCurrent(EngineState state) {
    checkArgument(
        state.context.equals(context)
            && state.overlay.descendsFrom(state.blockHash(), finalizedState.blockHash()),
        "the state at height %s does not descend from the finalized state at height %s",
        state.height(),
        finalizedState.height());
    return state;
  }
}
