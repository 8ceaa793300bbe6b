package coop.cirrane.faults.checker;

import coop.cirrane.core.block.Head;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.faults.history.Answer;
import coop.cirrane.faults.history.Event;
import coop.cirrane.faults.history.History;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;

/** Checks a history against every {@link Promise}. It contacts no node. */
public final class HistoryChecker {
  private HistoryChecker() {}

  /** The violations, and how much of each kind was there to check. */
  public record Report(
      Map<Promise, Long> violationCounts,
      List<String> violations,
      Map<String, Long> counts,
      long maxCommitGapMs) {}

  public static Report checkHistory(History history) {
    Violations violations = new Violations();
    Map<Digest, Head> heads = new HashMap<>();
    history.listEvents(Event.SeenHead.class).forEach(seen -> heads.put(seen.id(), seen.head()));
    boolean isComplete = !history.listEvents(Event.End.class).isEmpty();
    violations.check(
        isComplete,
        Promise.RECOVERY,
        "the history has no final ledger, so the other promises are unchecked");
    Map<String, Long> counts = countEvents(history);
    if (isComplete) {
      FinalLedger ledger = new FinalLedger(history, violations);
      counts.put("epochs", (long) ledger.epochs.size());
      counts.put("expired", ledger.items.stream().filter(ExpiryCheck::isExpired).count());
      new ChainCheck(history, ledger, violations).checkAll(heads.values());
      new FreshnessCheck(ledger, heads).checkReplies(history, violations);
      new WeightCheck(history, ledger, violations).checkAll(heads);
      ExpiryCheck.checkExpiries(history, ledger, violations);
      counts.putAll(new BallotCheck(history, ledger, violations).checkAll());
      var lostJournals = new LostJournals(history, ledger);
      EvidenceCheck.checkOffenses(history, ledger, lostJournals, violations);
      checkChoices(history, lostJournals, violations);
      checkRecovery(history, violations);
    }
    return new Report(
        violations.getCounts(), violations.getExamples(), counts, computeMaxCommitGapMs(history));
  }

  private static void checkChoices(
      History history, LostJournals lostJournals, Violations violations) {
    Set<String> faultyIds = history.computeFaultyIds();
    for (Event.ChangedChoice change : history.listEvents(Event.ChangedChoice.class)) {
      violations.check(
          faultyIds.contains(change.nodeId())
              || lostJournals.isSecondChoiceExcused(change.nodeId(), change.proposalId()),
          Promise.CHOSEN_ONCE,
          "an honest node: %s",
          change);
    }
  }

  private static void checkRecovery(History history, Violations violations) {
    Set<Digest> decidedIds = new HashSet<>();
    history.forEachAnswer(
        Answer.Decided.class, (_, decided) -> decidedIds.add(decided.proposalId()));
    violations.check(!decidedIds.isEmpty(), Promise.RECOVERY, "the history holds no receipt");
    history.forEachAnswer(
        Answer.DeadlinePassed.class,
        (reply, refusal) -> {
          // A refusal that only a direct request got does not end the client's wait.
          if (reply.nodeId().isEmpty()) {
            decidedIds.add(refusal.proposalId());
          }
        });
    for (Event.Submission submission : history.listEvents(Event.Submission.class)) {
      violations.check(
          decidedIds.contains(submission.proposalId()),
          Promise.RECOVERY,
          "no receipt for %s",
          submission);
    }
    for (Event.FinalRead read : history.listEvents(Event.FinalRead.class)) {
      violations.check(
          read.isComplete(),
          Promise.RECOVERY,
          "%s did not serve the ledger at the end",
          read.nodeId());
    }
  }

  private static Map<String, Long> countEvents(History history) {
    Map<String, Long> counts = new TreeMap<>();
    for (Event event : history.events()) {
      Object counted = event instanceof Event.Reply reply ? reply.answer() : event;
      counts.merge(counted.getClass().getSimpleName(), 1L, Long::sum);
    }
    history
        .listEvents(Event.ComparedBallots.class)
        .forEach(compared -> counts.put("ComparedBallots", compared.count()));
    return counts;
  }

  /** Returns the longest interval between the first receipts of two proposals. */
  private static long computeMaxCommitGapMs(History history) {
    Map<Digest, Long> receiptTimesNs = history.computeReceiptTimesNs();
    long[] timesNs = receiptTimesNs.values().stream().mapToLong(Long::longValue).sorted().toArray();
    return IntStream.range(1, timesNs.length)
            .mapToLong(index -> timesNs[index] - timesNs[index - 1])
            .max()
            .orElse(0)
        / 1_000_000;
  }
}
