package coop.cirrane.faults.checker;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableList;
import coop.cirrane.core.block.Head;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.entry.Entry;
import coop.cirrane.faults.history.Answer;
import coop.cirrane.faults.history.Event;
import coop.cirrane.faults.history.History;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * Checks that no answer lacks a commit that had been seen when its request started. Each answer
 * bounds the ledger size: from below by what it shows, and from above by the first entry that would
 * have changed it.
 */
record FreshnessCheck(FinalLedger ledger, Map<Digest, Head> heads) {
  void checkReplies(History history, Violations violations) {
    List<Event.Reply> replies = history.listEvents(Event.Reply.class);
    // The replies that raised the greatest seen size, by end time.
    NavigableMap<Long, Event.Reply> witnesses = new TreeMap<>();
    long seenSize = 0;
    for (Event.Reply reply :
        ImmutableList.sortedCopyOf(Comparator.comparingLong(Event.Reply::endNs), replies)) {
      if (getMinSize(reply.answer()) > seenSize) {
        seenSize = getMinSize(reply.answer());
        witnesses.put(reply.endNs(), reply);
      }
    }
    for (Event.Reply reply : replies) {
      var witness = witnesses.lowerEntry(reply.startNs());
      if (witness != null) {
        long minSize = getMinSize(witness.getValue().answer());
        long maxSize = getMaxSize(reply.answer());
        violations.check(
            maxSize >= minSize,
            Promise.NO_STALE_READS,
            "%s shows at most %s entries, after %s showed %s",
            reply,
            maxSize,
            witness.getValue(),
            minSize);
      }
    }
  }

  private long getMinSize(Answer answer) {
    return switch (answer) {
      case Answer.Decided decided ->
          requireNonNull(heads.get(decided.headId())).header().ledgerSize();
      case Answer.Accusation(Entry entry) -> entry.index() + 1;
      case Answer.LatestHead head -> head.ledgerSize();
      case Answer.CurrentValue value -> value.ledgerIndex() + 1;
      case Answer.CurrentEpoch(long epoch, Digest _) ->
          epoch == 0 || ledger.getBoundaryIndex(epoch - 1) == FinalLedger.ABSENT
              ? 0
              : ledger.getBoundaryIndex(epoch - 1) + 1;
      case Answer.Page page -> page.entryCount() == 0 ? 0 : page.fromIndex() + page.entryCount();
      case Answer.Inclusion inclusion -> inclusion.ledgerSize();
      case Answer.Consistency consistency -> consistency.newSize();
      case Answer.Undecided _,
          Answer.OpenProposals _,
          Answer.DeadlinePassed _,
          Answer.Overloaded _,
          Answer.SizeNotReached _,
          Answer.Received _,
          Answer.Invalid _,
          Answer.Unavailable _ ->
          0;
    };
  }

  private long getMaxSize(Answer answer) {
    return switch (answer) {
      case Answer.Undecided(Digest proposalId) -> ledger.getDecisionIndex(proposalId);
      case Answer.OpenProposals(List<Digest> proposalIds) ->
          proposalIds.stream().mapToLong(ledger::getDecisionIndex).min().orElse(FinalLedger.ABSENT);
      case Answer.LatestHead head -> head.ledgerSize();
      case Answer.CurrentValue value ->
          ledger.getNextWriteIndex(value.type(), value.key(), value.ledgerIndex());
      case Answer.CurrentEpoch current -> ledger.getBoundaryIndex(current.epoch());
      case Answer.Page page ->
          page.isLedgerEnd() ? page.fromIndex() + page.entryCount() : FinalLedger.ABSENT;
      case Answer.SizeNotReached(long size) -> size - 1;
      case Answer.Decided _,
          Answer.DeadlinePassed _,
          Answer.Overloaded _,
          Answer.Accusation _,
          Answer.Inclusion _,
          Answer.Consistency _,
          Answer.Received _,
          Answer.Invalid _,
          Answer.Unavailable _ ->
          FinalLedger.ABSENT;
    };
  }
}
