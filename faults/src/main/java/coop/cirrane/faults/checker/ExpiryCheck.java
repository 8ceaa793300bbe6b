package coop.cirrane.faults.checker;

import static java.util.Objects.requireNonNull;

import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.entry.Entry;
import coop.cirrane.core.entry.Outcome;
import coop.cirrane.core.epoch.NodeInfo;
import coop.cirrane.faults.history.Answer;
import coop.cirrane.faults.history.Event;
import coop.cirrane.faults.history.History;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Checks that no expiry hides a lost ballot. A node is known to vote in a second if a proposal was
 * submitted in it and decided with the node's ballot by the end of the next one. A node that votes
 * in every second from before a proposal's submission until its expiry must have a ballot on it.
 */
final class ExpiryCheck {
  /** The margin that docs/ledger.md promises to a ballot while no leader is faulty. */
  private static final int MIN_LIFETIME_SECONDS = 5;

  private ExpiryCheck() {}

  static boolean isExpired(Event.FinalEntry item) {
    return item.entry().content() instanceof Entry.Decision decision
        && decision.outcome() == Outcome.EXPIRED;
  }

  static void checkExpiries(History history, FinalLedger ledger, Violations violations) {
    record Lifetime(long firstSecond, long lastSecond) {}
    Map<Digest, Long> submitTimesNs = history.computeSubmitTimesNs();
    Map<Long, Set<String>> voterIdsBySecond = new HashMap<>();
    // A receipt that is read again later says nothing about the lifetime.
    Map<Digest, Long> receiptTimesNs = new HashMap<>();
    history.forEachAnswer(
        Answer.Decided.class,
        (reply, decided) -> receiptTimesNs.merge(decided.proposalId(), reply.endNs(), Math::min));
    Map<Answer.Decided, Lifetime> expiries = new HashMap<>();
    history.forEachAnswer(
        Answer.Decided.class,
        (_, decided) -> {
          Long submitTimeNs = submitTimesNs.get(decided.proposalId());
          if (submitTimeNs == null
              || !ledger.hasEntry(decided.ledgerIndex(), decided.entryHash())) {
            return;
          }
          var lifetime =
              new Lifetime(
                  TimeUnit.NANOSECONDS.toSeconds(submitTimeNs),
                  TimeUnit.NANOSECONDS.toSeconds(
                      requireNonNull(receiptTimesNs.get(decided.proposalId()))));
          if (isExpired(ledger.getItem(decided.ledgerIndex()))) {
            long tallyStartSecond =
                Math.max(lifetime.firstSecond, getEpochStartSecond(history, ledger, decided));
            if (lifetime.lastSecond - tallyStartSecond >= MIN_LIFETIME_SECONDS) {
              expiries.putIfAbsent(decided, lifetime);
            }
          } else if (lifetime.lastSecond <= lifetime.firstSecond + 1) {
            voterIdsBySecond
                .computeIfAbsent(lifetime.firstSecond, _ -> new HashSet<>())
                .addAll(selectNodeIds(decided, ledger, true));
          }
        });
    Set<String> faultyIds = history.computeFaultyIds();
    expiries.forEach(
        (decided, lifetime) -> {
          Set<String> missingIds = selectNodeIds(decided, ledger, false);
          missingIds.removeAll(faultyIds);
          for (long second = lifetime.firstSecond - 2;
              second <= lifetime.lastSecond && !missingIds.isEmpty();
              second++) {
            missingIds.retainAll(voterIdsBySecond.getOrDefault(second, Set.of()));
          }
          violations.check(
              missingIds.isEmpty(),
              Promise.NO_LOST_BALLOTS,
              "%s expired without the ballots of %s, which voted throughout",
              decided,
              missingIds);
        });
  }

  /** A boundary voids the ballots so far, so the margin starts again there. */
  private static long getEpochStartSecond(
      History history, FinalLedger ledger, Answer.Decided decided) {
    long epoch = ledger.getItem(decided.ledgerIndex()).entry().epoch();
    long boundaryIndex = epoch == 0 ? FinalLedger.ABSENT : ledger.getBoundaryIndex(epoch - 1);
    return ledger.contains(boundaryIndex)
        ? TimeUnit.MILLISECONDS.toSeconds(
            ledger.getItem(boundaryIndex).entry().timestampMs()
                - ((Event.Start) history.events().getFirst()).wallTimeMs())
        : 0;
  }

  private static Set<String> selectNodeIds(
      Answer.Decided decided, FinalLedger ledger, boolean hasBallot) {
    List<NodeInfo> nodes =
        ledger
            .findEpoch(ledger.getItem(decided.ledgerIndex()).entry().epoch())
            .map(epoch -> epoch.snapshot().nodes())
            .orElse(List.of());
    return IntStream.range(0, Math.min(nodes.size(), decided.choices().length()))
        .filter(index -> (decided.choices().charAt(index) != '-') == hasBallot)
        .mapToObj(index -> nodes.get(index).nodeId())
        .collect(Collectors.toCollection(HashSet::new));
  }
}
