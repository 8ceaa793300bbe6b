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
 * @param isInferior whether the first of two answers demotes its node, even if it is selected
 * @param refutesRefusal whether an answer proves that another node's refusal is false
 */
record Confirmation<T>(
    Predicate<T> isRequired,
    BiFunction<T, T, Optional<T>> combine,
    BiPredicate<T, T> isInferior,
    Predicate<T> refutesRefusal,
    RefusalRule refusalRule) {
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
    return new Confirmation<>(
        _ -> false, (first, _) -> Optional.of(first), (_, _) -> false, _ -> true, rule);
  }

  /** For answers that are proved but can be stale. */
  static <T> Confirmation<T> selectNewest(Comparator<T> order) {
    return new Confirmation<>(
        _ -> true,
        BinaryOperator.maxBy(order).andThen(Optional::of),
        (_, _) -> false,
        _ -> true,
        RefusalRule.CONFIRM);
  }

  /** For answers without a proof, which honest nodes give alike. */
  static <T> Confirmation<T> requireEquality() {
    return new Confirmation<>(
        _ -> true,
        (first, second) -> Optional.of(first).filter(second::equals),
        (_, _) -> false,
        _ -> false,
        RefusalRule.CONFIRM);
  }

  Confirmation<T> withRefutation(Predicate<T> newRefutesRefusal) {
    return new Confirmation<>(isRequired, combine, isInferior, newRefutesRefusal, refusalRule);
  }
}
