package coop.cirrane.faults.checker;

import static java.util.Objects.requireNonNull;

import coop.cirrane.core.ballot.Choice;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.entry.Entry;
import coop.cirrane.core.entry.Outcome;
import coop.cirrane.core.epoch.NodeInfo;
import coop.cirrane.core.proposal.Proposal;
import coop.cirrane.faults.history.Answer;
import coop.cirrane.faults.history.Event;
import coop.cirrane.faults.history.ExpectedChoices;
import coop.cirrane.faults.history.History;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.BiPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Checks that no expiry hides a lost ballot. A node is known to vote in a second if a proposal was
 * submitted in it and decided with the node's ballot by the end of the next one. A node that votes
 * in every second from before a proposal's submission until its expiry must have a ballot on it.
 *
 * <p>The margin counts from the submission, so a late opening is a violation too. Only {@link
 * ReceiverFaults} shortens it, and only for a proposal that opened within the margin.
 */
final class ExpiryCheck {
  /** The margin that docs/reference/ledger.md promises to a ballot while no leader is faulty. */
  private static final int MIN_LIFETIME_SECONDS = 5;

  /** A webhook of the delayed pattern takes up to 5 s, and a response that is retried 10 s. */
  private static final int MIN_DELAYED_LIFETIME_SECONDS = MIN_LIFETIME_SECONDS + 15;

  private record Lifetime(long firstSecond, long lastSecond) {}

  private ExpiryCheck() {}

  static boolean isExpired(Event.FinalEntry item) {
    return item.entry().content() instanceof Entry.Decision decision
        && decision.outcome() == Outcome.EXPIRED;
  }

  static boolean isWithinMargin(Proposal proposal, long openDurationMs) {
    return openDurationMs < 1_000L * getMarginSeconds(proposal);
  }

  private static int getMarginSeconds(Proposal proposal) {
    return ExpectedChoices.isDelayed(proposal)
        ? MIN_DELAYED_LIFETIME_SECONDS
        : MIN_LIFETIME_SECONDS;
  }

  static void checkExpiries(History history, FinalLedger ledger, Violations violations) {
    Map<Digest, Long> submitTimesNs = history.computeSubmitTimesNs();
    Map<Long, Set<String>> voterIdsBySecond = new HashMap<>();
    // A receipt that is read again later says nothing about the lifetime.
    Map<Digest, Long> receiptTimesNs = history.computeReceiptTimesNs();
    Map<Answer.Decided, Lifetime> expiries = new HashMap<>();
    history.forEachAnswer(
        Answer.Decided.class,
        (_, decided) -> {
          Long submitTimeNs = submitTimesNs.get(decided.proposalId());
          if (submitTimeNs == null
              || !ledger.hasEntry(decided.ledgerIndex(), decided.entryHash())
              || ledger.getItem(decided.ledgerIndex()).proposal() == null) {
            return;
          }
          var lifetime =
              new Lifetime(
                  TimeUnit.NANOSECONDS.toSeconds(submitTimeNs),
                  TimeUnit.NANOSECONDS.toSeconds(
                      requireNonNull(receiptTimesNs.get(decided.proposalId()))));
          if (isExpired(ledger.getItem(decided.ledgerIndex()))) {
            expiries.putIfAbsent(decided, lifetime);
          } else if (lifetime.lastSecond <= lifetime.firstSecond + 1) {
            voterIdsBySecond
                .computeIfAbsent(lifetime.firstSecond, _ -> new HashSet<>())
                .addAll(selectNodeIds(decided, ledger, (_, hasBallot) -> hasBallot));
          }
        });
    Set<String> faultyIds = history.computeFaultyIds();
    var expectedChoices = new ExpectedChoices(ledger.genesis);
    var receiverFaults = new ReceiverFaults(history);
    Map<Digest, Long> openedMsById = new HashMap<>();
    history
        .listEvents(Event.RecordedBallots.class)
        .forEach(ballots -> openedMsById.put(ballots.proposalId(), ballots.openedMs()));
    expiries.forEach(
        (decided, lifetime) -> {
          Digest id = decided.proposalId();
          Proposal proposal = getProposal(decided, ledger);
          long openDurationMs = proposal.deadlineMs() - openedMsById.getOrDefault(id, 0L);
          long excusedNs =
              isWithinMargin(proposal, openDurationMs)
                  ? receiverFaults.computeExcusedDelayNs(id)
                  : 0;
          long startSecond =
              TimeUnit.NANOSECONDS.toSeconds(requireNonNull(submitTimesNs.get(id)) + excusedNs);
          if (lifetime.lastSecond - startSecond < getMarginSeconds(proposal)) {
            return;
          }
          Set<String> missingIds =
              selectNodeIds(
                  decided,
                  ledger,
                  (node, hasBallot) ->
                      !hasBallot
                          && expectedChoices.getChoice(node, decided.proposalId(), proposal)
                              != Choice.BLANK);
          missingIds.removeAll(faultyIds);
          for (long second = lifetime.firstSecond - 2;
              second <= lifetime.lastSecond && !missingIds.isEmpty();
              second++) {
            missingIds.retainAll(voterIdsBySecond.getOrDefault(second, Set.of()));
          }
          violations.check(
              missingIds.isEmpty(),
              Promise.NO_LOST_BALLOTS,
              "%s expired without the ballots of %s, which voted throughout. It was open for %s ms, and faults of its receiving nodes explain %s ms before that",
              decided,
              missingIds,
              openDurationMs,
              TimeUnit.NANOSECONDS.toMillis(excusedNs));
        });
  }

  private static Proposal getProposal(Answer.Decided decided, FinalLedger ledger) {
    return requireNonNull(ledger.getItem(decided.ledgerIndex()).proposal());
  }

  /** {@code isSelected} gets each node, and whether the receipt has its ballot. */
  private static Set<String> selectNodeIds(
      Answer.Decided decided, FinalLedger ledger, BiPredicate<NodeInfo, Boolean> isSelected) {
    List<NodeInfo> nodes =
        ledger
            .findEpoch(ledger.getWeightEpoch(ledger.getItem(decided.ledgerIndex())))
            .map(epoch -> epoch.snapshot().nodes())
            .orElse(List.of());
    return IntStream.range(0, Math.min(nodes.size(), decided.choices().length()))
        .filter(index -> isSelected.test(nodes.get(index), decided.choices().charAt(index) != '-'))
        .mapToObj(index -> nodes.get(index).nodeId())
        .collect(Collectors.toCollection(HashSet::new));
  }
}
