package coop.cirrane.client;

import java.util.Comparator;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.function.BiPredicate;
import java.util.function.BinaryOperator;
import java.util.function.Predicate;

/**
 * States which answers of a query need a second node, because no signature proves that they are
 * current or complete.
 *
 * @param isRequired whether an answer that has passed its verification needs a second node
 * @param combine selects one of the answers of two nodes; empty if they contradict each other
 * @param interpolation resolves a contradiction that a change of the state explains
 * @param isInferior whether the first of two answers demotes its node, even if it is selected
 * @param refutesRefusal whether an answer proves that another node's refusal is false
 * @param asksAllNodes whether any further node's answer can replace the result of two nodes
 */
record Confirmation<T>(
    Predicate<T> isRequired,
    BiFunction<T, T, Optional<T>> combine,
    Interpolation<T> interpolation,
    BiPredicate<T, T> isInferior,
    Predicate<T> refutesRefusal,
    RefusalRule refusalRule,
    boolean asksAllNodes) {
  Confirmation(
      Predicate<T> isRequired,
      BiFunction<T, T, Optional<T>> combine,
      Predicate<T> refutesRefusal,
      RefusalRule refusalRule) {
    this(
        isRequired,
        combine,
        (_, _, _) -> Optional.empty(),
        (_, _) -> false,
        refutesRefusal,
        refusalRule,
        false);
  }

  /** Compares one node's answer with two successive answers of another node. */
  @FunctionalInterface
  interface Interpolation<T> {
    /** Returns the part of {@code answer} that the other two confirm; empty if they refute it. */
    Optional<T> confirmAnswer(T answer, T earlier, T later);
  }

  /** The effect of an error that is not retryable. */
  enum RefusalRule {
    /** It ends the call once a second node gives the same code. */
    CONFIRM,

    /** It counts against its node, because a verified head proves that the subject exists. */
    REJECT,
    /** Any failure ends the call, for a caller that reports it or asks the next node itself. */
    SINGLE_ATTEMPT
  }

  /** Accepts the first answer that passes its verification. */
  static <T> Confirmation<T> forRefusals(RefusalRule rule) {
    return new Confirmation<>(_ -> false, (first, _) -> Optional.of(first), _ -> true, rule);
  }

  /** For answers that are proved but can be stale. */
  static <T> Confirmation<T> selectNewest(Comparator<T> order) {
    return selectFromAllNodes(BinaryOperator.maxBy(order).andThen(Optional::of));
  }

  /** {@code selectNewer} is empty for two answers that contradict each other. */
  static <T> Confirmation<T> selectFromAllNodes(BiFunction<T, T, Optional<T>> selectNewer) {
    return new Confirmation<>(
        _ -> true,
        selectNewer,
        (_, _, _) -> Optional.empty(),
        (_, _) -> false,
        _ -> true,
        RefusalRule.CONFIRM,
        true);
  }

  /** For answers without a proof, which honest nodes give alike. */
  static <T> Confirmation<T> requireEquality() {
    return new Confirmation<>(
        _ -> true,
        (first, second) -> Optional.of(first).filter(second::equals),
        _ -> false,
        RefusalRule.CONFIRM);
  }

  /** Accepts the result of two nodes without a wait for the others. */
  Confirmation<T> limitToTwoNodes() {
    return new Confirmation<>(
        isRequired, combine, interpolation, isInferior, refutesRefusal, refusalRule, false);
  }

  Confirmation<T> withRefusalRule(RefusalRule newRule) {
    return new Confirmation<>(
        isRequired, combine, interpolation, isInferior, refutesRefusal, newRule, asksAllNodes);
  }

  Confirmation<T> withRefutation(Predicate<T> newRefutesRefusal) {
    return new Confirmation<>(
        isRequired,
        combine,
        interpolation,
        isInferior,
        newRefutesRefusal,
        refusalRule,
        asksAllNodes);
  }

  Confirmation<T> withInterpolation(Interpolation<T> newInterpolation) {
    return new Confirmation<>(
        isRequired,
        combine,
        newInterpolation,
        isInferior,
        refutesRefusal,
        refusalRule,
        asksAllNodes);
  }

  Confirmation<T> withDemotion(BiPredicate<T, T> newIsInferior) {
    return new Confirmation<>(
        isRequired,
        combine,
        interpolation,
        newIsInferior,
        refutesRefusal,
        refusalRule,
        asksAllNodes);
  }
}
