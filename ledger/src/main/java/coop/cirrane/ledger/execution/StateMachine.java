package coop.cirrane.ledger.execution;

import static com.google.common.base.Preconditions.checkArgument;

import coop.cirrane.core.ballot.BallotSet;
import coop.cirrane.core.ballot.BatchBallots;
import coop.cirrane.core.block.Block;
import coop.cirrane.core.block.BlockBody;
import coop.cirrane.core.block.BlockHeader;
import coop.cirrane.core.block.BodyPart;
import coop.cirrane.core.block.ChainSegment;
import coop.cirrane.core.block.EpochTransition;
import coop.cirrane.core.block.Head;
import coop.cirrane.core.block.UpgradeConsent;
import coop.cirrane.core.codec.DecodingException;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.epoch.Epoch;
import coop.cirrane.core.epoch.Genesis;
import coop.cirrane.core.epoch.RulesVersion;
import coop.cirrane.core.epoch.Snapshot;
import coop.cirrane.core.epoch.UnsupportedRulesException;
import coop.cirrane.core.evidence.Evidence;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.core.receipt.ChoiceConflict;
import coop.cirrane.crypto.SignatureScheme;
import coop.cirrane.ledger.BallotChecks;
import coop.cirrane.ledger.BlockBuilder;
import coop.cirrane.ledger.ExecutedBlock;
import coop.cirrane.ledger.InvalidBlockException;
import coop.cirrane.ledger.Ledger;
import coop.cirrane.ledger.LedgerLimits;
import coop.cirrane.ledger.LedgerState;
import coop.cirrane.ledger.LedgerStore;
import coop.cirrane.ledger.PackedBatch;
import coop.cirrane.ledger.SignerBallots;
import coop.cirrane.ledger.UnrecordedChoices;
import coop.cirrane.ledger.archive.HistoryUnavailableException;
import coop.cirrane.ledger.offense.ChoiceConflictFinder;
import coop.cirrane.ledger.state.BatchSummary;
import coop.cirrane.ledger.state.ChainState;
import coop.cirrane.ledger.state.Finalization;
import coop.cirrane.ledger.state.StateContext;
import coop.cirrane.ledger.table.StateKeys;
import coop.cirrane.ledger.v1.Version1Rules;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;

/** The ledger's rules over a {@link LedgerStore}. docs/reference/ledger.md describes them. */
public final class StateMachine implements Ledger {
  private volatile ChainState finalizedState;
  private volatile ChoiceConflictFinder conflictFinder;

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
    finalizedState = loadState(context);
    conflictFinder = createConflictFinder(context);
  }

  private ChoiceConflictFinder createConflictFinder(StateContext context) {
    return new ChoiceConflictFinder(
        context, finalizedState.height(), hash -> findPackedBatch(hash).isPresent());
  }

  private static ChainState loadState(StateContext context) {
    ChainState state = ChainState.load(context);
    context.openedIndex.loadIds(state.timestampMs());
    context.epochs.cacheEpoch(state.epoch());
    return state;
  }

  /** Continues from the checkpoint that the store has installed. */
  public void reloadState() {
    StateContext context = getContext();
    finalizedState =
        loadState(
            new StateContext(
                context.genesis, context.scheme, context.store, context.latestRulesVersion));
    conflictFinder = createConflictFinder(getContext());
  }

  public StateContext getContext() {
    return finalizedState.context;
  }

  @Override
  public LedgerState getFinalizedState() {
    return finalizedState;
  }

  @Override
  public Optional<Head> findLatestHead() {
    return getContext().store.findLatestHead();
  }

  @Override
  public Optional<Epoch> findEpoch(long epochNumber) {
    Epoch current = finalizedState.epoch();
    if (epochNumber < 0 || epochNumber > current.number()) {
      return Optional.empty();
    }
    return Optional.of(
        epochNumber == current.number() ? current : getContext().epochs.getEpoch(epochNumber));
  }

  @Override
  public Optional<PackedBatch> findPackedBatch(long openingHeight) {
    return Optional.ofNullable(finalizedState.batches.byHeight().get(openingHeight))
        .map(BatchSummary::contents);
  }

  @Override
  public Optional<PackedBatch> findPackedBatch(Digest openingHash) {
    return finalizedState.batches.findBatch(openingHash).map(BatchSummary::contents);
  }

  @Override
  public Optional<Head> findClosingHead(long epochNumber) {
    return epochNumber < 0
        ? Optional.empty()
        : getContext().store.findTransition(epochNumber).map(EpochTransition::closingHead);
  }

  @Override
  public ExecutedBlock execute(LedgerState parent, Block block) throws InvalidBlockException {
    return admitBlock(parent, block).replayBlock(block);
  }

  @Override
  public Optional<ExecutedBlock> executeWithinExpiryLimit(LedgerState parent, Block block)
      throws InvalidBlockException {
    BlockAssembler assembler = admitBlock(parent, block);
    return assembler.exceedsExpiryLimit()
        ? Optional.empty()
        : Optional.of(assembler.replayBlock(block));
  }

  private BlockAssembler admitBlock(LedgerState parent, Block block) throws InvalidBlockException {
    ChainState state = checkCurrent(parent);
    BlockHeader header = block.header();
    if (!header.parentHash().equals(state.blockHash())
        || header.parentView() != state.view()
        || header.epoch() != state.epoch().number()) {
      throw new InvalidBlockException(block + " is not a child of block " + state.blockHash());
    }
    Optional<String> error = checkPosition(state, header.leaderIndex(), header.timestampMs());
    if (error.isPresent()) {
      throw new InvalidBlockException(error.get());
    }
    BlockBody body;
    Optional<Snapshot> upgradedSnapshot;
    try {
      Optional<UpgradeConsent> consent = findConsent(block);
      if (consent.isPresent() && !consent.get().hasRequiredWeight(state.epoch())) {
        throw new InvalidBlockException("the consent to the upgrade lacks the required weight");
      }
      body = consent.isPresent() ? BlockBody.EMPTY : block.getBody();
      upgradedSnapshot =
          consent.isPresent()
              ? Optional.of(createVersion4Snapshot(state))
              : findVersion2Snapshot(state)
                  .filter(snapshot -> snapshot.hash().equals(header.nextSnapshotHash()));
    } catch (DecodingException e) {
      throw new InvalidBlockException("the body is malformed: " + e.getMessage());
    }
    BlockAssembler assembler =
        new BlockAssembler(
            state, header.view(), header.leaderIndex(), header.timestampMs(), upgradedSnapshot);
    assembler.admitBody(body);
    return assembler;
  }

  @Override
  public BlockBuilder startBlock(LedgerState parent, long view, int leaderIndex, long timestampMs) {
    ChainState state = checkParent(parent, leaderIndex, timestampMs);
    return new BlockAssembler(state, view, leaderIndex, timestampMs, findVersion2Snapshot(state));
  }

  /** Builds the boundary block that ends rules versions 1 to 3. Checks no signature. */
  public ExecutedBlock buildUpgrade(
      LedgerState parent, long view, int leaderIndex, long timestampMs, UpgradeConsent consent) {
    ChainState state = checkParent(parent, leaderIndex, timestampMs);
    checkArgument(consent.hasRequiredWeight(state.epoch()), "consent lacks the required weight");
    return new BlockAssembler(
            state, view, leaderIndex, timestampMs, Optional.of(createVersion4Snapshot(state)))
        .buildUpgrade(consent);
  }

  private Optional<UpgradeConsent> findConsent(Block block) {
    return getContext().latestRulesVersion >= RulesVersion.FOURTH
            && block.hasParts()
            && block.getParts().size() == 1
            && block.getParts().getFirst() instanceof BodyPart.Upgrade(UpgradeConsent consent)
        ? Optional.of(consent)
        : Optional.empty();
  }

  private static Optional<Snapshot> findVersion2Snapshot(ChainState state) {
    return state.needsUpgrade()
        ? Optional.of(
            Version1Rules.upgradeSnapshot(
                state.context.genesis, state.copyPendingChanges().getSnapshot()))
        : Optional.empty();
  }

  private static Snapshot createVersion4Snapshot(ChainState state) {
    Snapshot next =
        findVersion2Snapshot(state).orElseGet(() -> state.copyPendingChanges().getSnapshot());
    return new Snapshot(
        Math.max(next.rulesVersion(), RulesVersion.FOURTH),
        next.epoch(),
        next.members(),
        next.nodes(),
        next.charter());
  }

  private ChainState checkParent(LedgerState parent, int leaderIndex, long timestampMs) {
    ChainState state = checkCurrent(parent);
    Optional<String> error = checkPosition(state, leaderIndex, timestampMs);
    checkArgument(error.isEmpty(), "%s", error.orElse(""));
    return state;
  }

  private static Optional<String> checkPosition(
      ChainState parent, int leaderIndex, long timestampMs) {
    if (timestampMs < parent.timestampMs()) {
      return Optional.of(
          "timestampMs " + timestampMs + " is before the parent's " + parent.timestampMs());
    }
    return leaderIndex < 0 || leaderIndex >= parent.epoch().snapshot().nodeCount()
        ? Optional.of("leaderIndex " + leaderIndex + " names no node")
        : Optional.empty();
  }

  private ChainState checkCurrent(LedgerState parent) {
    ChainState state = (ChainState) parent;
    checkArgument(
        state.context.equals(getContext())
            && state.overlay.descendsFrom(state.blockHash(), finalizedState.blockHash()),
        "the state at height %s does not descend from the finalized state at height %s",
        state.height(),
        finalizedState.height());
    if (!state.isSupported()) {
      throw new UnsupportedRulesException(state.epoch().number(), state.epoch().rulesVersion());
    }
    return state;
  }

  @Override
  public boolean verifySignatures(Epoch epoch, Block block) {
    try {
      return findConsent(block)
          .map(consent -> consent.verify(getContext().scheme, epoch))
          .orElseGet(() -> verifyInputs(epoch, block.getBody()));
    } catch (DecodingException e) {
      return false;
    }
  }

  @Override
  public boolean verifyRemainder(Epoch epoch, Block block, BlockBody remainder) {
    try {
      return isWithinBallotCost(block.getBody()) && verifyInputs(epoch, remainder);
    } catch (DecodingException e) {
      return false;
    }
  }

  private static boolean isWithinBallotCost(BlockBody body) {
    long ballotCost =
        body.ballots().stream()
                .flatMap(batch -> batch.records().stream())
                .mapToLong(LedgerLimits::getVerificationCost)
                .sum()
            + body.ballotSets().size();
    return ballotCost <= LedgerLimits.MAX_BALLOT_COST;
  }

  @Override
  public boolean verifyInputs(Epoch epoch, BlockBody body) {
    SignatureScheme scheme = getContext().scheme;
    Digest ledgerId = getContext().genesis.ledgerId();
    return isWithinBallotCost(body)
        && SignedProposal.verifyAll(scheme, ledgerId, body.proposals())
        && BatchBallots.verifyAll(scheme, epoch, body.ballots())
        && BallotSet.verifyAll(scheme, epoch, body.ballotSets())
        && body.lateBallots().stream().allMatch(record -> record.verify(scheme, epoch))
        && body.withdrawals().stream().allMatch(withdrawal -> withdrawal.verify(scheme, ledgerId))
        && body.rejoins().stream().allMatch(rejoin -> rejoin.verify(scheme, epoch))
        && body.evidence().stream().allMatch(evidence -> verifyEvidence(epoch, evidence));
  }

  private boolean verifyEvidence(Epoch epoch, Evidence evidence) {
    return ChoiceConflict.verifyEvidence(
        getContext().scheme,
        evidence,
        number ->
            number >= epoch.number()
                ? Optional.of(epoch).filter(_ -> number == epoch.number())
                : findEpoch(number));
  }

  @Override
  public void commit(ExecutedBlock block, Optional<Head> head) {
    BlockResult result = (BlockResult) block;
    ChainState state = result.state();
    BlockHeader header = result.block().header();
    checkArgument(
        state.context.equals(getContext())
            && header.parentHash().equals(finalizedState.blockHash()),
        "%s is not a child of the finalized block %s",
        result.block(),
        finalizedState.blockHash());
    checkArgument(
        head.isPresent()
            ? head.get().header().computeChainHash().equals(state.blockHash())
            : !header.closesEpoch(),
        "head must finalize %s, and is required for a boundary block",
        result.block());
    getContext().storeBlock.accept(result, head);
    Finalization.releaseMemory(finalizedState, state, result.previousBatches());
    getContext().epochs.cacheEpoch(state.epoch());
    finalizedState = state;
  }

  @Override
  public boolean mayHoldOrphanedBlock(long height) {
    return getContext().store.mayHoldOrphanedBlock(height);
  }

  @Override
  public Optional<ChainSegment> readOrphanedChain(long fromHeight, int maxByteCount) {
    return getContext().store.readOrphanedChain(fromHeight, maxByteCount);
  }

  @Override
  public Optional<ChainSegment> readChain(long fromHeight, int maxByteCount, int maxBlockCount) {
    return getContext().store.readChain(fromHeight, maxByteCount, maxBlockCount);
  }

  @Override
  public Optional<Block> findBlock(long height) {
    return getContext().store.findHistoryBlock(height);
  }

  @Override
  public boolean hasProposal(Digest proposalId) {
    return getContext()
            .store
            .openHistory()
            .orElseThrow(() -> new HistoryUnavailableException("the store keeps no history"))
            .hasDecision(proposalId)
        || finalizedState.findOpenPosition(proposalId).isPresent();
  }

  @Override
  public Optional<BallotChecks> findBallotChecks(BallotChecks.Kind kind, long fromHeight) {
    return getContext().store.findBallotChecks(kind, fromHeight);
  }

  @Override
  public SignerBallots.Page readBallots(
      long epochNumber, SignerBallots selection, long fromHeight) {
    return new SignerBallotReader(getContext().store, selection).readPage(epochNumber, fromHeight);
  }

  @Override
  public List<Evidence> findChoiceConflicts(long height) {
    return conflictFinder.findBallotEvidence(height);
  }

  @Override
  public List<Evidence> findRecordConflicts(long height, int signerIndex) {
    return conflictFinder.findRecordEvidence(height, signerIndex);
  }

  @Override
  public OptionalLong findUncheckedHeight(long afterHeight) {
    List<Long> heights = new ArrayList<>();
    getContext()
        .table
        .scanState(
            StateKeys.forUncheckedBlock(afterHeight + 1),
            StateKeys.forUncheckedBlock(Long.MAX_VALUE),
            (key, _) -> !heights.add(StateKeys.readHeight(key)));
    return heights.stream().mapToLong(Long::longValue).findFirst();
  }

  @Override
  public UnrecordedChoices.Comparison compareWithChain(
      UnrecordedChoices choices, UnrecordedChoices.Rivals rivals) {
    return conflictFinder.compareWithChain(choices, rivals);
  }

  @Override
  public void markChecked(long height) {
    StateContext context = getContext();
    context.store.writeState(
        List.of(context.table.createDelete(StateKeys.forUncheckedBlock(height))));
  }
}
