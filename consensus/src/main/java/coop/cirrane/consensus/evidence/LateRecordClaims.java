package coop.cirrane.consensus.evidence;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.MultimapBuilder;
import coop.cirrane.consensus.evidence.ChoiceSearches.Search;
import coop.cirrane.consensus.evidence.ClaimAccounts.Account;
import coop.cirrane.consensus.host.EpochContext;
import coop.cirrane.consensus.host.Tuning;
import coop.cirrane.consensus.protocol.Message;
import coop.cirrane.core.ballot.LateBallots;
import coop.cirrane.ledger.UnrecordedChoices;
import java.util.List;
import java.util.Optional;
import java.util.function.IntFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Holds the late records that this node has received, until the chain has their choices or their
 * signer's later ones displace them.
 */
final class LateRecordClaims implements ClaimLimit.Store {
  /** Two of the largest records. An honest node has one in flight. */
  private static final int MAX_BYTES_PER_SIGNER = 18 << 10;

  private static final int OVERHEAD_BYTES = 256;

  /** A record as its signer would send it, which is compact. */
  private static final class HeldRecord {
    final int signerIndex;
    final ClaimRecord.Arrival arrival;
    final long receivedMs;
    final ChoiceSearches.Progress progress = new ChoiceSearches.Progress();

    /** A block records nearly all before they are overdue. The others leave the pending file. */
    boolean isOverdue;

    @Nullable Boolean isValid;

    HeldRecord(int signerIndex, ClaimRecord.Arrival arrival, long receivedMs) {
      this.signerIndex = signerIndex;
      this.arrival = arrival;
      this.receivedMs = receivedMs;
    }

    int getByteCount() {
      return OVERHEAD_BYTES + arrival.getByteCount();
    }
  }

  private final EpochContext context;
  private final ClaimLog log;
  private final ClaimLimit limit;
  private final ListMultimap<Integer, HeldRecord> recordsBySigner =
      MultimapBuilder.linkedHashKeys().arrayListValues(1).build();

  LateRecordClaims(EpochContext context, ClaimLog log, ClaimLimit limit) {
    this.context = context;
    this.log = log;
    this.limit = limit;
  }

  /** Verifies a record that another node sends, so that only its signer can fill its budget. */
  void addRecord(int senderIndex, LateBallots record) {
    int signerIndex = record.signerIndex();
    if (signerIndex >= context.getNodeCount()) {
      return;
    }
    HeldRecord added = new HeldRecord(signerIndex, toArrival(record), context.getNowMs());
    List<HeldRecord> records = recordsBySigner.get(signerIndex);
    if (records.stream().anyMatch(held -> held.arrival.equals(added.arrival))) {
      return;
    }
    if (senderIndex != signerIndex && !record.verify(context.replica.scheme(), context.epoch)) {
      context.ignoreNode(senderIndex, "invalid signature on another node's late ballots");
      return;
    }
    while (records.stream().mapToInt(HeldRecord::getByteCount).sum()
        > MAX_BYTES_PER_SIGNER - added.getByteCount()) {
      records.remove(
          records.stream()
              .filter(held -> held.progress.isSearched())
              .findFirst()
              .orElse(records.getLast()));
    }
    limit.reserveBytes(added.getByteCount());
    recordsBySigner.put(signerIndex, added);
    log.addArrival(added.arrival);
  }

  @Override
  public void countBytes(IntFunction<Account> getAccount) {
    for (HeldRecord held : recordsBySigner.values()) {
      getAccount.apply(held.signerIndex).byteCount += held.getByteCount();
    }
  }

  @Override
  public void releaseExcess(IntFunction<Account> getAccount) {
    recordsBySigner
        .values()
        .removeIf(held -> getAccount.apply(held.signerIndex).tryRelease(held.getByteCount()));
  }

  private ClaimRecord.Arrival toArrival(LateBallots record) {
    return new ClaimRecord.Arrival(
        context.getNodeId(record.signerIndex()),
        new Message.LateVote(context.getEpochNumber(), record));
  }

  void onRecorded(LateBallots record) {
    recordsBySigner
        .get(record.signerIndex())
        .removeIf(held -> held.arrival.equals(toArrival(record)));
  }

  void onSignerChanged(int signerIndex, long height) {
    recordsBySigner.get(signerIndex).forEach(held -> held.progress.onChanged(height));
  }

  void runMaintenance() {
    for (HeldRecord held : recordsBySigner.values()) {
      if (!held.isOverdue
          && context.getNowMs() - held.receivedMs >= Tuning.CLAIM_FORWARD_DELAY_MS) {
        held.isOverdue = true;
        log.addRecord(held.arrival);
      }
    }
  }

  boolean hasUnsearchedRecords() {
    return recordsBySigner.values().stream().anyMatch(held -> !held.progress.isSearched());
  }

  Stream<ClaimRecord.Arrival> streamArrivals(boolean isOverdue) {
    return recordsBySigner.values().stream()
        .filter(held -> held.isOverdue == isOverdue)
        .map(held -> held.arrival);
  }

  Stream<Search> streamDueSearches(long headHeight) {
    return recordsBySigner.values().stream()
        .filter(held -> held.isOverdue && held.progress.isDue(headHeight))
        .map(
            held ->
                new Search(
                    context.getNodeId(held.signerIndex),
                    held.progress,
                    () -> findVerified(held),
                    () -> recordsBySigner.remove(held.signerIndex, held)));
  }

  Stream<UnrecordedChoices.OfLateRecord> streamVerifiedRecords(int signerIndex) {
    return recordsBySigner.get(signerIndex).stream().flatMap(held -> findVerified(held).stream());
  }

  private Optional<UnrecordedChoices.OfLateRecord> findVerified(HeldRecord held) {
    LateBallots record = ((Message.LateVote) held.arrival.decodeMessage()).record();
    if (held.isValid == null) {
      held.isValid = record.verify(context.replica.scheme(), context.epoch);
    }
    return held.isValid
        ? Optional.of(new UnrecordedChoices.OfLateRecord(context.getEpochNumber(), record))
        : Optional.empty();
  }
}
