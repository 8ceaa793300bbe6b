package coop.cirrane.ledger.execution;

import static com.google.common.base.Preconditions.checkState;

import coop.cirrane.core.block.Block;
import coop.cirrane.core.block.BodyPart;
import coop.cirrane.core.block.ChainSegment;
import coop.cirrane.core.block.EpochTransition;
import coop.cirrane.core.block.Head;
import coop.cirrane.core.block.UpgradeConsent;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.epoch.Epoch;
import coop.cirrane.core.epoch.Genesis;
import coop.cirrane.core.epoch.RulesVersion;
import coop.cirrane.crypto.SignatureScheme;
import coop.cirrane.ledger.BlockBuilder;
import coop.cirrane.ledger.ExecutedBlock;
import coop.cirrane.ledger.InvalidBlockException;
import coop.cirrane.ledger.Ledger;
import coop.cirrane.ledger.LedgerState;
import coop.cirrane.ledger.LedgerStore;
import coop.cirrane.ledger.PackedBatch;
import coop.cirrane.ledger.PageHistory;
import coop.cirrane.ledger.VoteArchive;
import coop.cirrane.ledger.engine.LedgerEngine;
import coop.cirrane.ledger.state.StateContext;
import coop.cirrane.ledger.state.Tip;
import java.util.List;
import java.util.Optional;

/** The ledger's rules over a {@link LedgerStore}. docs/reference/ledger.md describes them. */
public final class StateMachine implements Ledger {
  private volatile StateContext context;
  private volatile Rules rules;

  /** Loads the finalized state from {@code store}, which is empty for a new ledger. */
  public StateMachine(Genesis genesis, SignatureScheme scheme, LedgerStore store) {
    this(genesis, scheme, store, RulesVersion.LATEST);
  }

  /** Acts as the release whose highest rules version is {@code latestRulesVersion}. */
  public StateMachine(
      Genesis genesis, SignatureScheme scheme, LedgerStore store, int latestRulesVersion) {
    this(new StateContext(genesis, scheme, store, latestRulesVersion));
  }

  public StateMachine(StateContext context) {
    this.context = context;
    rules = loadRules(context);
  }

  private static Rules loadRules(StateContext context) {
    Optional<Tip> tip = Tip.find(context.table);
    Epoch epoch =
        tip.map(found -> found.loadEpoch(context.genesis, context.table))
            .orElseGet(() -> Epoch.createFirst(context.genesis));
    return tip.flatMap(found -> found.header().extension()).isPresent()
            || startsEngine(context, epoch)
        ? new EngineRules(new LedgerEngine(context))
        : new LegacyRules(context);
  }

  private static boolean startsEngine(StateContext context, Epoch epoch) {
    return Math.min(epoch.rulesVersion(), context.latestRulesVersion) >= RulesVersion.FOURTH;
  }

  /** Continues from the checkpoint that the store has installed. */
  public void reloadState() {
    reloadState(
        new StateContext(
            context.genesis, context.scheme, context.store, context.latestRulesVersion));
  }

  private void reloadState(StateContext next) {
    rules = loadRules(next);
    context = next;
  }

  public StateContext getContext() {
    return context;
  }

  /** Returns the engine, once the finalized state has reached rules version 4. Thread-safe. */
  public Optional<LedgerEngine> findEngine() {
    return rules instanceof EngineRules(LedgerEngine engine)
        ? Optional.of(engine)
        : Optional.empty();
  }

  @Override
  public LedgerState getFinalizedState() {
    return rules.getFinalizedState();
  }

  @Override
  public Optional<Epoch> findEpoch(long epochNumber) {
    Epoch current = getFinalizedState().epoch();
    if (epochNumber < 0 || epochNumber > current.number()) {
      return Optional.empty();
    }
    return Optional.of(
        epochNumber == current.number() ? current : context.epochs.getEpoch(epochNumber));
  }

  @Override
  public Optional<PackedBatch> findPackedBatch(long openingHeight) {
    return rules instanceof LegacyRules legacy
        ? legacy.findPackedBatch(openingHeight)
        : Optional.empty();
  }

  @Override
  public Optional<PackedBatch> findPackedBatch(Digest openingHash) {
    return rules instanceof LegacyRules legacy
        ? legacy.findPackedBatch(openingHash)
        : Optional.empty();
  }

  @Override
  public ExecutedBlock execute(LedgerState parent, Block block) throws InvalidBlockException {
    return rules.execute(parent, block);
  }

  @Override
  public ExecutedBlock executeFinal(Block block) throws InvalidBlockException {
    Optional<LedgerEngine> engine = findEngine();
    return engine.isPresent()
        ? engine.get().executeFinal(block)
        : execute(getFinalizedState(), block);
  }

  @Override
  public boolean verifySignatures(Epoch epoch, Block block) {
    return rules.verifySignatures(epoch, block);
  }

  @Override
  public boolean verifyParts(Epoch epoch, List<BodyPart> parts) {
    return findEngine().filter(engine -> engine.verifyParts(epoch, parts)).isPresent();
  }

  @Override
  public BlockBuilder startBlock(LedgerState parent, long view, int leaderIndex, long timestampMs) {
    return rules.startBlock(parent, view, leaderIndex, timestampMs);
  }

  @Override
  public ExecutedBlock buildUpgrade(
      LedgerState parent, long view, int leaderIndex, long timestampMs, UpgradeConsent consent) {
    checkState(rules instanceof LegacyRules, "the ledger already has rules version 4");
    return ((LegacyRules) rules).buildUpgrade(parent, view, leaderIndex, timestampMs, consent);
  }

  @Override
  public void commit(ExecutedBlock block, Optional<Head> head) {
    rules.commit(block, head);
    if (rules instanceof LegacyRules && startsEngine(context, block.state().epoch())) {
      reloadState(context.reopen());
    }
  }

  @Override
  public Optional<Head> findLatestHead() {
    return context.store.findLatestHead();
  }

  @Override
  public Optional<Head> findClosingHead(long epochNumber) {
    return epochNumber < 0
        ? Optional.empty()
        : context.store.findTransition(epochNumber).map(EpochTransition::closingHead);
  }

  @Override
  public boolean mayHoldOrphanedBlock(long height) {
    return context.store.mayHoldOrphanedBlock(height);
  }

  @Override
  public Optional<ChainSegment> readOrphanedChain(long fromHeight, int maxByteCount) {
    return context.store.readOrphanedChain(fromHeight, maxByteCount);
  }

  @Override
  public Optional<ChainSegment> readChain(long fromHeight, int maxByteCount, int maxBlockCount) {
    return context.store.readChain(fromHeight, maxByteCount, maxBlockCount);
  }

  @Override
  public Optional<Block> findBlock(long height) {
    return context.store.findHistoryBlock(height);
  }

  @Override
  public PageHistory getPageHistory(long number) {
    return context.store.getPageHistory(number);
  }

  @Override
  public VoteArchive getVoteArchive() {
    return new VoteArchive(context.store);
  }
}
