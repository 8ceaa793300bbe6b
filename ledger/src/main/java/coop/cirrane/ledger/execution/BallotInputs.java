package coop.cirrane.ledger.execution;

import coop.cirrane.core.Limits;
import coop.cirrane.core.ballot.BallotRecord;
import coop.cirrane.core.ballot.BatchBallots;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.proposal.Withdrawal;
import coop.cirrane.ledger.LedgerLimits;
import coop.cirrane.ledger.Rejection;
import coop.cirrane.ledger.state.BatchSummary;
import coop.cirrane.ledger.state.ChainState;
import coop.cirrane.ledger.tally.Tally;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;

/** Admits the ballot records and withdrawals of one block. */
final class BallotInputs {
  private static final int BATCH_PREFIX_BYTES = Digest.LENGTH + 2;

  private final ChainState parent;
  private final NavigableMap<Long, BatchUpdate> updatesByHeight = new TreeMap<>();
  private final Map<Digest, BatchUpdate> votedBatches = new LinkedHashMap<>();
  private final List<Withdrawal> withdrawals = new ArrayList<>();
  private final int[] laterSheetCounts;
  private int votedProposalCount;
  private int byteCount;
  private int cost;

  BallotInputs(ChainState parent) {
    this.parent = parent;
    laterSheetCounts = new int[parent.epoch().snapshot().nodeCount()];
  }

  /** Adds the record, or returns why the block cannot hold it. */
  Optional<String> addRecord(Digest openingHash, BallotRecord record) {
    int nextCost = cost + LedgerLimits.getVerificationCost(record);
    int nextByteCount = byteCount + BATCH_PREFIX_BYTES + LedgerLimits.getByteCount(record);
    if (nextCost > LedgerLimits.MAX_BALLOT_COST || nextByteCount > LedgerLimits.MAX_BALLOT_BYTES) {
      return Optional.of("the ballot records exceed MAX_BALLOT_COST or MAX_BALLOT_BYTES");
    }
    BatchUpdate update = votedBatches.get(openingHash);
    if (update == null) {
      Optional<BatchSummary> batch = parent.findActiveBatch(openingHash);
      if (batch.isEmpty()) {
        return Optional.of("batch " + openingHash + " accepts no ballots in this epoch");
      }
      if (votedBatches.size() == LedgerLimits.MAX_VOTED_BATCHES_PER_BLOCK
          || votedProposalCount + batch.get().open().count()
              > LedgerLimits.MAX_VOTED_PROPOSALS_PER_BLOCK) {
        return Optional.of(
            "the ballot records exceed MAX_VOTED_BATCHES_PER_BLOCK or MAX_VOTED_PROPOSALS_PER_BLOCK");
      }
      update = getOrCreateUpdate(batch.get());
    }
    if (record.choices().size() != update.batch.header().batchSize()
        || !record.attestation().fitsNodeCount(laterSheetCounts.length)) {
      return Optional.of("a ballot record does not match the size of its batch or of the snapshot");
    }
    if (!chargeSigners(update.getTally(), record)) {
      return Optional.of("a ballot record adds no ballot, or exceeds MAX_LATER_SHEETS_PER_SIGNER");
    }
    if (update.records.isEmpty()) {
      updatesByHeight.put(update.batch.height(), update);
      votedBatches.put(openingHash, update);
      votedProposalCount += update.batch.open().count();
    }
    update.addRecord(record);
    cost = nextCost;
    byteCount = nextByteCount;
    return Optional.empty();
  }

  /**
   * Returns whether some signer gains a ballot within its cap, and charges that signer. One signer
   * suffices, so that a node at its cap cannot keep a whole group out of the block.
   */
  private boolean chargeSigners(Tally tally, BallotRecord record) {
    int laterSignerIndex = -1;
    for (int nodeIndex : Tally.listSigners(record)) {
      if (record.choices().fillsBlankOf(tally.getChoices(nodeIndex))) {
        if (!tally.hasSheet(nodeIndex)) {
          return true;
        }
        if (laterSheetCounts[nodeIndex] < LedgerLimits.MAX_LATER_SHEETS_PER_SIGNER) {
          laterSignerIndex = nodeIndex;
        }
      }
    }
    if (laterSignerIndex >= 0) {
      laterSheetCounts[laterSignerIndex]++;
    }
    return laterSignerIndex >= 0;
  }

  /** Adds the withdrawal, or returns why the block cannot hold it. */
  Optional<String> addWithdrawal(Withdrawal withdrawal) {
    if (withdrawals.size() == Limits.MAX_WITHDRAWALS_PER_BLOCK) {
      return Optional.of("the block holds MAX_WITHDRAWALS_PER_BLOCK withdrawals");
    }
    Optional<ChainState.Location> location = parent.findLocation(withdrawal.proposalId());
    Optional<Rejection> rejection = parent.checkWithdrawal(withdrawal, location);
    if (rejection.isPresent()) {
      return rejection.map(Rejection::message);
    }
    BatchUpdate update = registerUpdate(location.orElseThrow().batch());
    if (update.withdrawalsByPosition.putIfAbsent(location.orElseThrow().position(), withdrawal)
        != null) {
      return Optional.of("the block already withdraws proposal " + withdrawal.proposalId());
    }
    withdrawals.add(withdrawal);
    return Optional.empty();
  }

  /** Has the block evaluate the batch, even if it holds no input for it. */
  BatchUpdate registerUpdate(BatchSummary batch) {
    BatchUpdate update = getOrCreateUpdate(batch);
    updatesByHeight.put(batch.height(), update);
    return update;
  }

  private BatchUpdate getOrCreateUpdate(BatchSummary batch) {
    BatchUpdate update = updatesByHeight.get(batch.height());
    return update != null ? update : new BatchUpdate(batch, parent.getTally(batch));
  }

  boolean hasRecords(Digest openingHash) {
    return votedBatches.containsKey(openingHash);
  }

  /** Returns the updates in the order of their opening heights. */
  Collection<BatchUpdate> getUpdates() {
    return updatesByHeight.values();
  }

  List<BatchBallots> listBallots() {
    return votedBatches.values().stream()
        .map(update -> new BatchBallots(update.batch.hash(), update.records))
        .toList();
  }

  List<Withdrawal> getWithdrawals() {
    return withdrawals;
  }
}
