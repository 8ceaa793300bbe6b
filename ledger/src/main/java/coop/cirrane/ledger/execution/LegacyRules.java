package coop.cirrane.ledger.execution;

import static com.google.common.base.Preconditions.checkArgument;

import coop.cirrane.core.ballot.BallotSet;
import coop.cirrane.core.ballot.BatchBallots;
import coop.cirrane.core.block.Block;
import coop.cirrane.core.block.BlockBody;
import coop.cirrane.core.block.BlockHeader;
import coop.cirrane.core.block.BodyPart;
import coop.cirrane.core.block.Head;
import coop.cirrane.core.block.UpgradeConsent;
import coop.cirrane.core.codec.DecodingException;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.epoch.Epoch;
import coop.cirrane.core.epoch.RulesVersion;
import coop.cirrane.core.epoch.Snapshot;
import coop.cirrane.core.epoch.UnsupportedRulesException;
import coop.cirrane.core.evidence.Evidence;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.core.receipt.ChoiceConflict;
import coop.cirrane.crypto.SignatureScheme;
import coop.cirrane.ledger.BlockBuilder;
import coop.cirrane.ledger.ExecutedBlock;
import coop.cirrane.ledger.InvalidBlockException;
import coop.cirrane.ledger.LedgerLimits;
import coop.cirrane.ledger.LedgerState;
import coop.cirrane.ledger.PackedBatch;
import coop.cirrane.ledger.state.BatchSummary;
import coop.cirrane.ledger.state.ChainState;
import coop.cirrane.ledger.state.Finalization;
import coop.cirrane.ledger.state.StateContext;
import coop.cirrane.ledger.v1.Version1Rules;
import java.util.Optional;

/** Executes the blocks of rules versions 1 to 3. Nothing that decides their result may change. */
final class LegacyRules implements Rules {
  private final StateContext context;
  private volatile ChainState finalizedState;

  LegacyRules(StateContext context) {
    this.context = context;
    finalizedState = loadState(context);
  }

  @Override
  public LedgerState getFinalizedState() {
    return finalizedState;
  }

  private Optional<Epoch> findPastEpoch(long number) {
    return number < 0 || number > finalizedState.epoch().number()
        ? Optional.empty()
        : Optional.of(context.epochs.getEpoch(number));
  }

  @Override
  public ExecutedBlock execute(LedgerState parent, Block block) throws InvalidBlockException {
    return admitBlock(parent, block).replayBlock(block);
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

  ExecutedBlock buildUpgrade(
      LedgerState parent, long view, int leaderIndex, long timestampMs, UpgradeConsent consent) {
    ChainState state = checkParent(parent, leaderIndex, timestampMs);
    checkArgument(consent.hasRequiredWeight(state.epoch()), "consent lacks the required weight");
    return new BlockAssembler(
            state, view, leaderIndex, timestampMs, Optional.of(createVersion4Snapshot(state)))
        .buildUpgrade(consent);
  }

  private Optional<UpgradeConsent> findConsent(Block block) {
    return context.latestRulesVersion >= RulesVersion.FOURTH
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
        state.context.equals(context)
            && state.overlay.descendsFrom(state.blockHash(), finalizedState.blockHash()),
        "the state at height %s does not descend from the finalized state at height %s",
        state.height(),
        finalizedState.height());
    if (!state.isSupported() || state.epoch().rulesVersion() >= RulesVersion.FOURTH) {
      throw new UnsupportedRulesException(state.epoch().number(), state.epoch().rulesVersion());
    }
    return state;
  }

  @Override
  public boolean verifySignatures(Epoch epoch, Block block) {
    try {
      return findConsent(block)
          .map(consent -> consent.verify(context.scheme, epoch))
          .orElseGet(() -> verifyInputs(epoch, block.getBody()));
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

  private boolean verifyInputs(Epoch epoch, BlockBody body) {
    SignatureScheme scheme = context.scheme;
    Digest ledgerId = context.genesis.ledgerId();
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
        context.scheme,
        evidence,
        number ->
            number >= epoch.number()
                ? Optional.of(epoch).filter(_ -> number == epoch.number())
                : findPastEpoch(number));
  }

  @Override
  public void commit(ExecutedBlock block, Optional<Head> head) {
    BlockResult result = (BlockResult) block;
    ChainState state = result.state();
    BlockHeader header = result.block().header();
    checkArgument(
        state.context.equals(context) && header.parentHash().equals(finalizedState.blockHash()),
        "%s is not a child of the finalized block %s",
        result.block(),
        finalizedState.blockHash());
    checkArgument(
        head.isPresent()
            ? head.get().header().computeChainHash().equals(state.blockHash())
            : !header.closesEpoch(),
        "head must finalize %s, and is required for a boundary block",
        result.block());
    context.storeBlock.accept(result, head);
    Finalization.releaseMemory(finalizedState, state, result.previousBatches());
    context.epochs.cacheEpoch(state.epoch());
    finalizedState = state;
  }

  Optional<PackedBatch> findPackedBatch(long openingHeight) {
    return Optional.ofNullable(finalizedState.batches.byHeight().get(openingHeight))
        .map(BatchSummary::contents);
  }

  Optional<PackedBatch> findPackedBatch(Digest openingHash) {
    return finalizedState.batches.findBatch(openingHash).map(BatchSummary::contents);
  }

  private static ChainState loadState(StateContext context) {
    ChainState state = ChainState.load(context);
    context.openedIndex.loadIds(state.timestampMs());
    context.epochs.cacheEpoch(state.epoch());
    return state;
  }
}
