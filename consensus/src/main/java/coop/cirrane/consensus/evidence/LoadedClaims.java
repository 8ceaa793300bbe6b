package coop.cirrane.consensus.evidence;

import coop.cirrane.consensus.evidence.ClaimAccounts.Account;
import coop.cirrane.consensus.host.ReplicaContext;
import coop.cirrane.core.epoch.Epoch;
import coop.cirrane.core.epoch.Snapshot;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * The records that a start reads from the {@link ClaimLog}, within a limit. A signer that exceeds
 * its share of {@link ClaimAccounts} loses its oldest ones.
 */
final class LoadedClaims {
  /** A generation has no size limit, since processes that each run only briefly never end one. */
  private static final long MAX_BYTES = 64 << 20;

  /** The owner of commits, certificates and closed batches. No node has this ID. */
  private static final String CHAIN_OWNER_ID = "";

  private static final long RESERVED_CHAIN_BYTES = 8 << 20;

  private static final class Item {
    final ClaimRecord record;
    final Account account;
    final int byteCount;
    boolean isChecked;

    Item(ClaimRecord record, Account account) {
      this.record = record;
      this.account = account;
      byteCount = record.encode().length;
    }
  }

  private final ReplicaContext replica;
  private final ClaimAccounts accounts;
  private final Map<Long, Optional<Epoch>> epochsByNumber = new HashMap<>();
  private final List<Item> items = new ArrayList<>();
  private long uncountedByteCount;
  private long readByteCount;

  LoadedClaims(ReplicaContext replica) {
    this.replica = replica;
    Snapshot snapshot = replica.getFinalizedState().epoch().snapshot();
    accounts =
        new ClaimAccounts(
            MAX_BYTES,
            ownerId ->
                ownerId.equals(CHAIN_OWNER_ID)
                    ? RESERVED_CHAIN_BYTES
                    : ClaimAccounts.computeWeightShare(
                        BallotClaims.SHARED_BUDGET_BYTES, snapshot, snapshot.indexOf(ownerId)));
  }

  void addRecord(ClaimRecord record) {
    Item item = new Item(record, accounts.getAccount(getOwnerId(record)));
    items.add(item);
    item.account.byteCount += item.byteCount;
    readByteCount += item.byteCount;
    uncountedByteCount += item.byteCount;
    if (uncountedByteCount >= ClaimLimit.RECOUNT_INTERVAL_BYTES) {
      releaseExcess();
    }
  }

  /** Passes on the records that fit, oldest first, and reports the size of the others. */
  void drainRecords(Consumer<ClaimRecord> deliver) {
    releaseExcess();
    items.forEach(item -> deliver.accept(item.record));
    long skippedByteCount = readByteCount - items.stream().mapToLong(item -> item.byteCount).sum();
    if (skippedByteCount > 0) {
      replica.listener().onEvent("skipping " + skippedByteCount + " bytes of stored claims");
    }
  }

  private void releaseExcess() {
    uncountedByteCount = 0;
    if (accounts.assignLimits()) {
      items.removeIf(
          item ->
              item.account.exceedsLimit()
                  && isForged(item)
                  && item.account.tryRelease(item.byteCount));
      items.removeIf(item -> item.account.tryRelease(item.byteCount));
    }
  }

  /** Only a set is logged unverified in the name of another node than its sender. */
  private boolean isForged(Item item) {
    if (item.isChecked || !(item.record instanceof ClaimRecord.Ballots held)) {
      return false;
    }
    item.isChecked = true;
    return findEpoch(held.epoch())
        .filter(epoch -> !held.ballots().verify(replica.scheme(), epoch))
        .isPresent();
  }

  private String getOwnerId(ClaimRecord record) {
    return switch (record) {
      case ClaimRecord.UnverifiedVote vote -> getSignerId(record.epoch(), vote.signerIndex());
      case ClaimRecord.VerifiedVote verified -> {
        int[] signers = verified.vote().attestation().streamSigners().limit(2).toArray();
        yield signers.length == 1 ? getSignerId(record.epoch(), signers[0]) : CHAIN_OWNER_ID;
      }
      case ClaimRecord.Ballots held -> getSignerId(record.epoch(), held.ballots().signerIndex());
      case ClaimRecord.Arrival arrival -> arrival.senderId();
      default -> CHAIN_OWNER_ID;
    };
  }

  /** A power loss can leave records of an epoch that the ledger lacks. */
  private String getSignerId(long epochNumber, int signerIndex) {
    return findEpoch(epochNumber)
        .map(Epoch::snapshot)
        .filter(snapshot -> signerIndex < snapshot.nodeCount())
        .map(snapshot -> snapshot.getNode(signerIndex).nodeId())
        .orElseGet(() -> "index " + signerIndex);
  }

  private Optional<Epoch> findEpoch(long epochNumber) {
    return epochsByNumber.computeIfAbsent(epochNumber, replica.ledger()::findEpoch);
  }
}
