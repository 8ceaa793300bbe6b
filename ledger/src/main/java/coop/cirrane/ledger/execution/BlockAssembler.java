package coop.cirrane.ledger.execution;

import static com.google.common.base.Preconditions.checkState;

import coop.cirrane.core.Limits;
import coop.cirrane.core.ballot.BallotRecord;
import coop.cirrane.core.ballot.BallotSet;
import coop.cirrane.core.ballot.BatchBallots;
import coop.cirrane.core.ballot.LateBallots;
import coop.cirrane.core.block.Block;
import coop.cirrane.core.block.BlockBody;
import coop.cirrane.core.block.BlockHeader;
import coop.cirrane.core.block.BodyPart;
import coop.cirrane.core.block.Rejoin;
import coop.cirrane.core.block.UpgradeConsent;
import coop.cirrane.core.codec.ByteWriter;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.entry.Entry;
import coop.cirrane.core.epoch.Snapshot;
import coop.cirrane.core.evidence.Evidence;
import coop.cirrane.core.evidence.OffenseKind;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.core.proposal.Withdrawal;
import coop.cirrane.ledger.ExecutedBlock;
import coop.cirrane.ledger.InvalidBlockException;
import coop.cirrane.ledger.LedgerLimits;
import coop.cirrane.ledger.LegacyBlockBuilder;
import coop.cirrane.ledger.state.Admissions;
import coop.cirrane.ledger.state.ChainState;
import coop.cirrane.ledger.state.EpochRequests;
import coop.cirrane.ledger.state.Overlay;
import coop.cirrane.ledger.state.RejoinHeights;
import coop.cirrane.ledger.state.ReservedEpochRequests;
import coop.cirrane.ledger.table.StateKeys;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Admits the inputs of one block. A leader offers it candidates and skips those that it refuses; a
 * follower replays a block's body through it, and any refusal makes the block invalid.
 */
final class BlockAssembler implements LegacyBlockBuilder {
  private final ChainState parent;
  private final long view;
  private final int leaderIndex;
  private final long timestampMs;

  /** Present in an upgrade: a boundary block that raises the rules version and has no inputs. */
  private final Optional<Snapshot> upgradedSnapshot;

  private final boolean isUpgrade;

  private final Overlay overlay;
  private final Admissions admissions;
  private final NewBatch newBatch;
  private final BallotInputs ballots;
  private final List<Evidence> evidenceList = new ArrayList<>();
  private final List<Entry.Offense> offenses = new ArrayList<>();
  private final Map<Integer, Rejoin> rejoinsByNode = new LinkedHashMap<>();
  private boolean isBuilt;

  BlockAssembler(
      ChainState parent,
      long view,
      int leaderIndex,
      long timestampMs,
      Optional<Snapshot> upgradedSnapshot) {
    this.parent = parent;
    this.view = view;
    this.leaderIndex = leaderIndex;
    this.timestampMs = timestampMs;
    this.upgradedSnapshot = upgradedSnapshot;
    isUpgrade = upgradedSnapshot.isPresent();
    admissions = parent.createAdmissions();
    overlay = new Overlay(parent.context, parent.height() + 1, parent.epoch(), parent.overlay);
    newBatch = new NewBatch(parent, overlay, timestampMs, isBoundary(), admissions);
    ballots = new BallotInputs(parent, overlay, admissions, timestampMs);
  }

  @Override
  public boolean isBoundary() {
    return isUpgrade || parent.isBoundaryDue();
  }

  @Override
  public boolean isBatchFull() {
    return newBatch.isFull();
  }

  @Override
  public boolean addProposal(SignedProposal proposal) {
    checkNotBuilt();
    // A replay charges proposals first, and the order of a member's charges can matter.
    return ballots.getLateBallots().isEmpty() && newBatch.addProposal(proposal).isEmpty();
  }

  @Override
  public boolean addBallots(Digest openingHash, BallotRecord record) {
    checkNotBuilt();
    return !isUpgrade && ballots.addRecord(openingHash, record).isEmpty();
  }

  @Override
  public boolean addBallotSet(BallotSet set) {
    checkNotBuilt();
    return ballots.addSet(set).isEmpty();
  }

  @Override
  public boolean addLateBallots(LateBallots record) {
    checkNotBuilt();
    return ballots.addLateBallots(record).isEmpty();
  }

  @Override
  public boolean addWithdrawal(Withdrawal withdrawal) {
    checkNotBuilt();
    return !isUpgrade && ballots.addWithdrawal(withdrawal).isEmpty();
  }

  @Override
  public boolean addEvidence(Evidence evidence) {
    checkNotBuilt();
    if (isUpgrade
        || evidenceList.size() == Limits.MAX_EVIDENCE_PER_BLOCK
        || getConflictByteCount(evidence)
                + evidenceList.stream().mapToInt(BlockAssembler::getConflictByteCount).sum()
            > LedgerLimits.MAX_CONFLICT_BYTES_PER_BLOCK) {
      return false;
    }
    int previousCount = offenses.size();
    Digest evidenceHash = evidence.computeHash();
    OffenseKind kind = evidence.kind();
    for (String nodeId : parent.listNewOffenders(evidence)) {
      byte[] key = StateKeys.forOffense(nodeId, evidence.epoch(), kind);
      if (!overlay.getRows().containsKey(key)) {
        overlay.insertRow(key, evidenceHash.toBytes());
        overlay.insertRow(StateKeys.forOffender(nodeId), evidenceHash.toBytes());
        offenses.add(new Entry.Offense(nodeId, evidence.epoch(), kind, evidenceHash));
      }
    }
    return offenses.size() > previousCount && evidenceList.add(evidence);
  }

  private static int getConflictByteCount(Evidence evidence) {
    return evidence instanceof Evidence.OfChoices choices ? choices.conflict().capacity() : 0;
  }

  /** A boundary block holds no rejoin, because the window that would bound it ends the epoch. */
  @Override
  public boolean addRejoin(Rejoin rejoin) {
    checkNotBuilt();
    Snapshot snapshot = parent.epoch().snapshot();
    if (isBoundary()
        || rejoinsByNode.size() == Limits.MAX_REJOINS_PER_BLOCK
        || rejoin.nodeIndex() < 0
        || rejoin.nodeIndex() >= snapshot.nodeCount()
        || rejoinsByNode.containsKey(rejoin.nodeIndex())) {
      return false;
    }
    if (!parent.epoch().isVersion1() && rejoin.nonce().equals(Rejoin.EPOCH_REQUEST_NONCE)) {
      return addEpochRequest(rejoin);
    }
    byte[] key = StateKeys.forRejoin(snapshot.getNode(rejoin.nodeIndex()).nodeId());
    byte[] row = new ByteWriter().writeLong(snapshot.epoch()).write(rejoin.nonce()).toBytes();
    if (Arrays.equals(overlay.getState(key), row)) {
      return false;
    }
    overlay.insertRow(key, row);
    RejoinHeights.recordRejoin(overlay, parent.epoch(), rejoin.nodeIndex(), parent.height() + 1);
    rejoinsByNode.put(rejoin.nodeIndex(), rejoin);
    return true;
  }

  private boolean addEpochRequest(Rejoin request) {
    byte[] key = StateKeys.forEpochRequests();
    if (!parent.acceptsEpochRequest(request.nodeIndex(), timestampMs)
        || overlay.getRows().containsKey(key)) {
      return false;
    }
    EpochRequests requests = parent.getEpochRequests();
    long epochNumber = parent.epoch().number();
    if (requests.hasToken(timestampMs)) {
      overlay.insertRow(key, requests.takeToken(epochNumber, timestampMs).encode());
    } else {
      overlay.insertRow(key, new EpochRequests(epochNumber, requests.fullMs()).encode());
      ReservedEpochRequests.takeRequest(overlay, parent.epoch(), request.nodeIndex(), timestampMs);
    }
    rejoinsByNode.put(request.nodeIndex(), request);
    return true;
  }

  @Override
  public ExecutedBlock build() {
    BlockBody body =
        new BlockBody(
            newBatch.carryOverCount,
            newBatch.getAddedProposals(),
            ballots.listBallots(),
            ballots.getWithdrawals(),
            evidenceList,
            List.copyOf(rejoinsByNode.values()),
            ballots.getSets(),
            ballots.getLateBallots());
    BlockExecution execution = executeInputs();
    return execution.finish(Block.create(body, bodyHash -> execution.createHeader(view, bodyHash)));
  }

  ExecutedBlock buildUpgrade(UpgradeConsent consent) {
    BlockExecution execution = executeInputs();
    return execution.finish(
        Block.create(
            List.of(new BodyPart.Upgrade(consent)),
            bodyHash -> execution.createHeader(view, bodyHash)));
  }

  /** Admits every item of {@code body}, and decides no proposal yet. */
  void admitBody(BlockBody body) throws InvalidBlockException {
    ballots.liftLeaderLimits();
    require(!isUpgrade || body.equals(BlockBody.EMPTY), "an upgrade boundary must have no inputs");
    require(
        body.carryOverCount() == newBatch.carryOverCount,
        "carryOverCount does not match the state");
    for (SignedProposal proposal : body.proposals()) {
      requireAdmitted(newBatch.addProposal(proposal));
    }
    for (BatchBallots batch : body.ballots()) {
      require(
          !parent.epoch().isVersion1() || !ballots.hasBallots(batch.openingHash()),
          "the body lists one batch twice");
      for (BallotRecord record : batch.records()) {
        requireAdmitted(ballots.addRecord(batch.openingHash(), record));
      }
    }
    for (BallotSet set : body.ballotSets()) {
      requireAdmitted(ballots.addSet(set));
    }
    for (LateBallots record : body.lateBallots()) {
      requireAdmitted(ballots.addLateBallots(record));
    }
    for (Withdrawal withdrawal : body.withdrawals()) {
      requireAdmitted(ballots.addWithdrawal(withdrawal));
    }
    for (Evidence evidence : body.evidence()) {
      require(
          addEvidence(evidence), "a piece of evidence names no new offender, or exceeds the block");
    }
    for (Rejoin rejoin : body.rejoins()) {
      require(
          addRejoin(rejoin),
          "a rejoin is a duplicate, names no node, requests an epoch too early, or is in a boundary block");
    }
  }

  /** Executes the admitted body of {@code block}, and compares the resulting header. */
  ExecutedBlock replayBlock(Block block) throws InvalidBlockException {
    BlockExecution execution = executeInputs();
    BlockHeader expected = execution.createHeader(view, block.header().bodyHash());
    if (!expected.equals(block.header())) {
      throw new InvalidBlockException("expected " + expected + ", got " + block.header());
    }
    return execution.finish(block);
  }

  private BlockExecution executeInputs() {
    checkNotBuilt();
    isBuilt = true;
    admissions.writeRows(overlay, timestampMs);
    return new BlockExecution(
        parent,
        overlay,
        leaderIndex,
        timestampMs,
        isBoundary(),
        upgradedSnapshot,
        newBatch,
        ballots,
        offenses);
  }

  private void checkNotBuilt() {
    checkState(!isBuilt, "the block is already built");
  }

  private static void require(boolean condition, String message) throws InvalidBlockException {
    if (!condition) {
      throw new InvalidBlockException(message);
    }
  }

  private static void requireAdmitted(Optional<String> refusal) throws InvalidBlockException {
    if (refusal.isPresent()) {
      throw new InvalidBlockException(refusal.get());
    }
  }
}
