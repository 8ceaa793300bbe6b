package coop.cirrane.core.receipt;

import static coop.cirrane.core.receipt.VerificationException.check;

import coop.cirrane.core.block.BlockHeader;
import coop.cirrane.core.entry.Entry;
import coop.cirrane.core.entry.Outcome;
import coop.cirrane.core.epoch.Epoch;
import coop.cirrane.core.proposal.Proposal;

/** Checks that a decision's weights and times justify its outcome. */
final class OutcomeRules {
  private OutcomeRules() {}

  /** Checks what all rules versions share, and returns the required weight. */
  static long checkWeights(Proposal proposal, Entry entry, Epoch epoch) {
    Entry.Decision decision = (Entry.Decision) entry.content();
    checkChanges(proposal, decision, epoch);
    long requiredWeight = epoch.getRequiredWeight(proposal);
    switch (decision.outcome()) {
      case PASSED, SUPERSEDED ->
          check(
              decision.yesWeight() >= requiredWeight,
              "yes_weight %s is below the required weight %s",
              decision.yesWeight(),
              requiredWeight);
      case REJECTED ->
          check(
              getReachableWeight(decision, epoch) < requiredWeight,
              "no_weight %s and abstain_weight %s leave the required weight %s reachable",
              decision.noWeight(),
              decision.abstainWeight(),
              requiredWeight);
      case EXPIRED ->
          check(
              entry.timestampMs() > proposal.deadlineMs(),
              "timestamp_ms %s is not after deadline_ms %s",
              entry.timestampMs(),
              proposal.deadlineMs());
      case WITHDRAWN -> {}
    }
    return requiredWeight;
  }

  private static long getReachableWeight(Entry.Decision decision, Epoch epoch) {
    return epoch.snapshot().totalWeight() - decision.noWeight() - decision.abstainWeight();
  }

  private static void checkChanges(Proposal proposal, Entry.Decision decision, Epoch epoch) {
    check(
        !proposal.isExtended() || !epoch.isVersion1(),
        "epoch %s has rules version 1, which has no extended proposal",
        epoch.number());
    for (String type : proposal.types()) {
      check(epoch.findType(type).isPresent(), "epoch %s has no type %s", epoch.number(), type);
    }
    int expectedCount = decision.outcome() == Outcome.PASSED ? proposal.changeCount() - 1 : 0;
    check(
        decision.furtherKeyVersions().size() == expectedCount,
        "further_key_versions must have %s elements, got %s",
        expectedCount,
        decision.furtherKeyVersions().size());
  }

  /** Checks a decision of rules version 4 or later, and returns the required weight. */
  static long checkCount(RangeBundle.Item item, BlockHeader opening, ProofEpochs epochs) {
    Proposal proposal = item.proposal().proposal();
    Entry entry = item.entry();
    Entry.Decision decision = item.decision();
    Entry.Decision.Count count = item.count();
    Epoch epoch = epochs.getRangeEpoch(count.weightEpoch());
    long requiredWeight = checkWeights(proposal, entry, epoch);
    check(
        (decision.outcome() != Outcome.EXPIRED && decision.outcome() != Outcome.WITHDRAWN)
            || (decision.yesWeight() < requiredWeight
                && getReachableWeight(decision, epoch) >= requiredWeight),
        "the ballots decide the proposal, so it is neither expired nor withdrawn");
    check(
        count.countedMs() == Math.min(entry.timestampMs(), proposal.deadlineMs()),
        "counted_ms %s is not the earlier of timestamp_ms and deadline_ms",
        count.countedMs());
    check(
        isWeightEpoch(count.weightEpoch(), entry, proposal.deadlineMs(), opening, epochs),
        "weight_epoch %s was not in force at counted_ms",
        count.weightEpoch());
    check(
        count.previousIndexes().size()
                == (decision.outcome() == Outcome.PASSED ? proposal.changeCount() : 0)
            && count.previousIndexes().stream()
                .allMatch(index -> index >= -1 && index < entry.index()),
        "previous_indexes must hold -1 or an earlier index for each change that passed");
    return requiredWeight;
  }

  private static boolean isWeightEpoch(
      long number, Entry entry, long deadlineMs, BlockHeader opening, ProofEpochs epochs) {
    boolean hasEndedTooEarly =
        number < entry.epoch()
            && (entry.timestampMs() <= deadlineMs
                || epochs
                    .findClosingHeader(number)
                    .filter(closing -> closing.timestampMs() <= deadlineMs)
                    .isPresent());
    // The first epoch of version 4 also weighs the proposals whose deadlines were before it.
    boolean hasStartedTooLate =
        epochs
            .findClosingHeader(number - 1)
            .filter(
                closing -> closing.extension().isPresent() && closing.timestampMs() > deadlineMs)
            .isPresent();
    return opening.epoch() <= number
        && number <= entry.epoch()
        && !hasEndedTooEarly
        && !hasStartedTooLate;
  }
}
