package coop.cirrane.node.policy.rules;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.math.DoubleMath;
import java.math.BigDecimal;
import java.math.MathContext;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/**
 * The exact values behind the doubles of one evaluation of the rules. A double stands for its
 * shortest decimal form, unless it is the rounding of another value. Arithmetic uses the exact
 * values, and rounds each result only for CEL. Rounding keeps the order, so a comparison can be
 * wrong only if two values share a double, and the evaluation then fails.
 */
final class ExactNumbers {
  /** Holds the sum of any two doubles. */
  static final int MAX_DIGIT_COUNT = 1_000;

  private static final int RESULT_STEP_COUNT = 16;

  private static final MathContext QUOTIENT_PRECISION = new MathContext(40);

  /** CEL compares a double with an integer up to this one, which no table here holds. */
  private static final double MAX_INTEGER = 0x1p64;

  static final double MAX_EXACT_INTEGER = 0x1p53 - 1;
  private static final String SHARED_DOUBLE =
      "the result depends on digits that a double cannot hold";

  /** A rational number that is not reduced. The denominator is not 0. */
  record Fraction(BigDecimal numerator, BigDecimal denominator) {
    Fraction(BigDecimal value) {
      this(value, BigDecimal.ONE);
    }

    Fraction add(Fraction other) {
      return denominator.compareTo(other.denominator) == 0
          ? new Fraction(numerator.add(other.numerator), denominator)
          : new Fraction(
              numerator.multiply(other.denominator).add(other.numerator.multiply(denominator)),
              denominator.multiply(other.denominator));
    }

    Fraction subtract(Fraction other) {
      return add(new Fraction(other.numerator.negate(), other.denominator));
    }

    Fraction multiply(Fraction other) {
      return new Fraction(
          numerator.multiply(other.numerator), denominator.multiply(other.denominator));
    }

    Fraction divide(Fraction other) {
      return new Fraction(
          numerator.multiply(other.denominator), denominator.multiply(other.numerator));
    }

    private boolean hasValueOf(Fraction other) {
      return numerator.multiply(other.denominator).compareTo(other.numerator.multiply(denominator))
          == 0;
    }

    /** Equal values give equal doubles, and a greater value gives no smaller one. */
    private double toDouble() {
      return (denominator.compareTo(BigDecimal.ONE) == 0
              ? numerator.round(QUOTIENT_PRECISION)
              : numerator.divide(denominator, QUOTIENT_PRECISION))
          .doubleValue();
    }

    /** Includes the zeros that an exponent stands for. */
    private long countDigits() {
      return (long) numerator.precision()
          + Math.abs((long) numerator.scale())
          + denominator.precision()
          + Math.abs((long) denominator.scale());
    }

    private Fraction checkSize() {
      checkArgument(
          countDigits() <= MAX_DIGIT_COUNT,
          "exact arithmetic needs more than %s digits",
          MAX_DIGIT_COUNT);
      return this;
    }
  }

  /** The doubles that have stood for their decimal form. */
  private final Set<Double> exactNumbers = new HashSet<>();

  private final Map<Double, Fraction> roundedResults = new HashMap<>();

  /** Inputs may share a double, since the rules are tried on each of their roundings. */
  private final Map<Double, Fraction> roundedInputs = new HashMap<>();

  private final Set<Double> sharedInputs = new HashSet<>();
  private final RuleBudget budget;

  ExactNumbers(RuleBudget budget) {
    this.budget = budget;
  }

  /** Takes a number of a value or of a condition that is its double's decimal form. */
  void addExactNumber(double number) {
    checkArgument(!roundedResults.containsKey(number), SHARED_DOUBLE);
    exactNumbers.add(number);
  }

  void addRoundedInput(double number, BigDecimal value) {
    checkArgument(!roundedResults.containsKey(number), SHARED_DOUBLE);
    Fraction earlier = roundedInputs.putIfAbsent(number, new Fraction(value));
    if (earlier != null && earlier.numerator.compareTo(value) != 0) {
      sharedInputs.add(number);
    }
  }

  /** Returns false for an infinity that is the rounding of no value. */
  boolean hasValue(double number) {
    return Double.isFinite(number) || roundedInputs.containsKey(number);
  }

  /** Requires {@link #hasValue}. Throws if {@code number} can stand for several values. */
  Fraction getValue(double number) {
    Fraction input = roundedInputs.get(number);
    if (input != null) {
      checkArgument(
          !sharedInputs.contains(number) && !exactNumbers.contains(number) && !isInteger(number),
          SHARED_DOUBLE);
      return input.checkSize();
    }
    Fraction result = roundedResults.get(number);
    if (result != null) {
      return result;
    }
    checkArgument(!isLargeInteger(number), SHARED_DOUBLE);
    return new Fraction(BigDecimal.valueOf(number));
  }

  /**
   * Returns the double for {@code result}. Throws if another value has that double, or may have.
   */
  double roundResult(Fraction result) {
    budget.chargeSteps(RESULT_STEP_COUNT + result.checkSize().countDigits());
    // Adding 0.0 turns -0.0, which CEL orders below the integer 0, into 0.0.
    double number = result.toDouble() + 0.0;
    checkArgument(Double.isFinite(number), "the result exceeds the range of a double");
    if (!isLargeInteger(number) && result.hasValueOf(new Fraction(BigDecimal.valueOf(number)))) {
      addExactNumber(number);
      return number;
    }
    Fraction earlier = roundedResults.get(number);
    checkArgument(
        !isInteger(number)
            && !exactNumbers.contains(number)
            && !roundedInputs.containsKey(number)
            && (earlier == null || earlier.hasValueOf(result)),
        SHARED_DOUBLE);
    roundedResults.put(number, result);
    return number;
  }

  /** Several integers round to such a double. */
  private static boolean isLargeInteger(double number) {
    return isInteger(number) && Math.abs(number) > MAX_EXACT_INTEGER;
  }

  private static boolean isInteger(double number) {
    return DoubleMath.isMathematicalInteger(number) && Math.abs(number) <= MAX_INTEGER;
  }
}
