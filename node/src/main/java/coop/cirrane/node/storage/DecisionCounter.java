package coop.cirrane.node.storage;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import coop.cirrane.core.api.EntryBallots;
import coop.cirrane.core.api.Participation;
import coop.cirrane.core.entry.Entry;
import coop.cirrane.core.epoch.Snapshot;
import coop.cirrane.core.proposal.Proposal;
import coop.cirrane.ledger.archive.EntryDetails;
import coop.cirrane.ledger.archive.LedgerArchive;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Counts decisions from their entries and ballots, as {@code report} does. Not thread-safe. */
final class DecisionCounter {
  /** Late ballots are watched by buckets of this many proposal numbers. */
  static final int BUCKET_SIZE = 256;

  final Participation participation = new Participation();

  /** The buckets of the counted decisions that lack a ballot, by the latest deadline of those. */
  final NavigableMap<Long, Long> deadlinesMsByBucket = new TreeMap<>();

  private final LedgerArchive archive;
  private final long height;
  private @Nullable Snapshot snapshot;

  /** It counts the late ballots up to {@code height}. */
  DecisionCounter(LedgerArchive archive, long height) {
    this.archive = archive;
    this.height = height;
  }

  void addEntries(long fromIndex, long endIndex) {
    for (long index = fromIndex; index < endIndex; index += LedgerArchive.MAX_PAGE_SIZE) {
      List<EntryDetails> page =
          archive.readEntryDetails(
              index, (int) Math.min(LedgerArchive.MAX_PAGE_SIZE, endIndex - index));
      Map<Long, EntryBallots> ballotsByIndex =
          archive.readBallots(Lists.transform(page, EntryDetails::entry), height);
      for (EntryDetails details : page) {
        details
            .proposal()
            .ifPresent(
                signed ->
                    addDecision(
                        details.entry(),
                        signed.proposal(),
                        requireNonNull(ballotsByIndex.get(details.entry().index()))));
      }
    }
  }

  private void addDecision(Entry entry, Proposal proposal, EntryBallots ballots) {
    if (snapshot == null || snapshot.epoch() != entry.getWeightEpoch()) {
      snapshot = archive.findEpoch(entry.getWeightEpoch()).orElseThrow().snapshot();
    }
    Entry.Decision decision = (Entry.Decision) entry.content();
    participation.addDecision(proposal.memberId(), decision.outcome(), ballots, snapshot);
    if (decision.count().isPresent() && hasBlank(ballots)) {
      deadlinesMsByBucket.merge(
          decision.count().get().proposalNumber() / BUCKET_SIZE, proposal.deadlineMs(), Math::max);
    }
  }

  private static boolean hasBlank(EntryBallots ballots) {
    for (int index = 0; index < ballots.counted().length(); index++) {
      if (ballots.counted().charAt(index) == '-' && !ballots.isLate(index)) {
        return true;
      }
    }
    return false;
  }
}
