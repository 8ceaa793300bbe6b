package coop.cirrane.cli.proof;

import static com.google.common.base.Preconditions.checkArgument;
import static coop.cirrane.core.api.TransitionPages.getClosedEpoch;

import coop.cirrane.core.block.EpochTransition;
import coop.cirrane.core.block.Head;
import coop.cirrane.core.receipt.EpochChain;
import coop.cirrane.core.receipt.ProofBase;
import coop.cirrane.core.receipt.ReceiptVerifier;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The unverified transitions of the files of one command, for the proofs that lack their own. */
final class SharedTransitions {
  private final List<List<EpochTransition>> lists = new ArrayList<>();

  void addFirst(List<EpochTransition> transitions) {
    lists.addFirst(transitions);
  }

  void addLast(List<EpochTransition> transitions) {
    lists.add(transitions);
  }

  /** Gives a head without transitions those of another file. Release 0.1.0 saved heads so. */
  EpochChain completeChain(EpochChain chain, ReceiptVerifier verifier) {
    return chain.transitions().isEmpty()
        ? new EpochChain(
            chain.head(),
            findTransitionsTo(
                chain.head().header().epoch(), verifier.getTrustedEpochNumber(), lists))
        : new EpochChain(
            chain.head(),
            completeSuffix(
                chain.transitions(), chain.head(), verifier, chain.head().header().epoch()));
  }

  /**
   * Prepends another file's transitions to those that a node has sent from a later epoch. Such a
   * proof can be genuine, so it gets no verdict without them.
   */
  List<EpochTransition> completeSuffix(
      List<EpochTransition> suffix, Head head, ReceiptVerifier verifier, long provedEpoch) {
    long trustedEpoch = verifier.getTrustedEpochNumber();
    long maxFirstEpoch = provedEpoch < trustedEpoch ? 0 : trustedEpoch;
    long firstEpoch = head.header().epoch() - suffix.size();
    if (firstEpoch <= maxFirstEpoch
        || firstEpoch == trustedEpoch
        || IntStream.range(0, suffix.size())
            .anyMatch(index -> getClosedEpoch(suffix.get(index)) != firstEpoch + index)) {
      return suffix;
    }
    List<EpochTransition> prefix = findTransitionsTo(firstEpoch, maxFirstEpoch, lists);
    checkArgument(
        !prefix.isEmpty(),
        "no verdict: the proof starts in epoch %s; pass the transitions to it, or a trusted head of that epoch",
        firstEpoch);
    return Stream.concat(prefix.stream(), suffix.stream()).toList();
  }

  /**
   * Makes the transitions start in the trusted epoch, if the files allow that. Those from the
   * genesis stay if {@code provedEpoch} is earlier, whose snapshot only they can give.
   */
  ProofBase completeBase(ProofBase base, ReceiptVerifier verifier, long provedEpoch) {
    long trustedEpoch = verifier.getTrustedEpochNumber();
    if (base.getFirstEpoch() == 0 && provedEpoch < trustedEpoch) {
      return base;
    }
    return base.withTransitions(
        Stream.concat(
                findTransitionsTo(base.getFirstEpoch(), trustedEpoch, lists).stream(),
                base.transitions().stream())
            .dropWhile(transition -> getClosedEpoch(transition) < trustedEpoch)
            .toList());
  }

  /** Returns the transitions from the genesis to a trusted head, the proof's own if possible. */
  List<EpochTransition> getTransitionsTo(EpochChain trusted, List<EpochTransition> ownTransitions) {
    long epoch = trusted.head().header().epoch();
    List<List<EpochTransition>> candidates =
        new ArrayList<>(List.of(ownTransitions, trusted.transitions()));
    candidates.addAll(lists);
    List<EpochTransition> transitions = findTransitionsTo(epoch, 0, candidates);
    checkArgument(
        epoch == 0 || !transitions.isEmpty(),
        "the trusted head is of epoch %s, and no file holds the transitions to it; pass --snapshot",
        epoch);
    return transitions;
  }

  /**
   * Returns the transitions to {@code epoch} of the first list that reaches it from {@code
   * maxFirstEpoch} or earlier, or none.
   */
  private static List<EpochTransition> findTransitionsTo(
      long epoch, long maxFirstEpoch, List<List<EpochTransition>> candidates) {
    return candidates.stream()
        .map(list -> list.stream().takeWhile(item -> getClosedEpoch(item) < epoch).toList())
        .filter(
            list ->
                !list.isEmpty()
                    && getClosedEpoch(list.getFirst()) <= maxFirstEpoch
                    && getClosedEpoch(list.getLast()) == epoch - 1)
        .findFirst()
        .orElse(List.of());
  }
}
