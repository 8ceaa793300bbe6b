package coop.cirrane.node.policy.rules;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.math.DoubleMath;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.math.BigDecimal;
import java.math.MathContext;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The exact values behind the doubles of one evaluation of the rules. Arithmetic uses the exact
 * values, and gives CEL a double for each result. That is the nearest one, or a neighbor if another
 * value or an integer has it, so that the doubles compare as their values do. The evaluation fails
 * if no such double exists. Any other double stands for its shortest decimal form.
 */
final class ExactNumbers {
  /** Holds the sum of any two doubles. */
  static final int MAX_DIGIT_COUNT = 1_000;

  private static final int RESULT_STEP_COUNT = 16;

  private static final MathContext QUOTIENT_PRECISION = new MathContext(40);

  /** The doubles that a result can get, by their distance from the nearest one. */
  private static final int[] SHIFTS = {0, 1, -1, 2, -2};

  /** Two values whose doubles are further apart are in the right order, whatever their shifts. */
  private static final int MAX_CONFLICT_DISTANCE = 5;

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

    private int compareValue(Fraction other) {
      return Integer.signum(
              numerator
                  .multiply(other.denominator)
                  .compareTo(other.numerator.multiply(denominator)))
          * denominator.signum()
          * other.denominator.signum();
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

    @CanIgnoreReturnValue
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

  /** The results that do not have their nearest double. */
  private final Set<Double> shiftedResults = new HashSet<>();

  /** These may share a double with any value, since the rules are tried on their neighbors too. */
  private final Map<Double, Fraction> roundedInputs = new HashMap<>();

  private final Set<Double> sharedInputs = new HashSet<>();
  private final RuleBudget budget;
  private boolean hasLargeInteger;
  private boolean hasLargeArithmetic;

  ExactNumbers(RuleBudget budget) {
    this.budget = budget;
  }

  /** Returns whether several integers round to {@code number}. */
  static boolean isLarge(double number) {
    return Math.abs(number) > MAX_EXACT_INTEGER;
  }

  /** CEL rounds such an integer when it compares or converts it. */
  void addLargeInteger() {
    hasLargeInteger = true;
    checkArgument(!hasLargeArithmetic, SHARED_DOUBLE);
  }

  private void checkMagnitude(double number) {
    hasLargeArithmetic |= isLarge(number);
    checkArgument(!(hasLargeArithmetic && hasLargeInteger), SHARED_DOUBLE);
  }

  /** Takes a number of a value or of a condition that is its double's decimal form. */
  void addExactNumber(double number) {
    if (!exactNumbers.contains(number) && !roundedResults.isEmpty() && Double.isFinite(number)) {
      checkArgument(isInOrder(number, new Fraction(BigDecimal.valueOf(number))), SHARED_DOUBLE);
    }
    exactNumbers.add(number);
  }

  void addRoundedInput(double number, BigDecimal value) {
    checkArgument(!hasNeighborIn(shiftedResults, number), SHARED_DOUBLE);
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
    checkMagnitude(number);
    Fraction value = findValue(number);
    Fraction input = roundedInputs.get(number);
    if (input == null) {
      return value != null ? value : new Fraction(BigDecimal.valueOf(number));
    }
    input.checkSize();
    checkArgument(
        !sharedInputs.contains(number)
            && !exactNumbers.contains(number)
            && (value == null || value.compareValue(input) == 0),
        SHARED_DOUBLE);
    return input;
  }

  /** Returns what {@code number} stands for as an integer, an exact number or a result, if any. */
  private @Nullable Fraction findValue(double number) {
    boolean isExact =
        Double.isFinite(number)
            && (exactNumbers.contains(number)
                || (DoubleMath.isMathematicalInteger(number) && !isLarge(number)));
    return isExact ? new Fraction(BigDecimal.valueOf(number)) : roundedResults.get(number);
  }

  /** Returns the double for {@code result}, or throws if none keeps the order of the values. */
  double roundResult(Fraction result) {
    budget.chargeSteps(RESULT_STEP_COUNT + result.checkSize().countDigits());
    double nearest = result.toDouble();
    checkArgument(Double.isFinite(nearest), "the result exceeds the range of a double");
    checkMagnitude(nearest);
    for (int shift : SHIFTS) {
      double number = shiftDouble(nearest, shift);
      if (Double.isFinite(number) && isInOrder(number, result)) {
        if (shift != 0) {
          checkArgument(!hasNeighborIn(roundedInputs.keySet(), number), SHARED_DOUBLE);
          shiftedResults.add(number);
        }
        if (result.compareValue(new Fraction(BigDecimal.valueOf(number))) == 0) {
          exactNumbers.add(number);
        } else {
          roundedResults.put(number, result);
        }
        return number;
      }
    }
    throw new IllegalArgumentException(SHARED_DOUBLE);
  }

  /** Returns whether {@code number} compares with each double in use as {@code value} does. */
  private boolean isInOrder(double number, Fraction value) {
    for (int distance = -MAX_CONFLICT_DISTANCE; distance <= MAX_CONFLICT_DISTANCE; distance++) {
      Fraction other = findValue(shiftDouble(number, distance));
      if (other != null) {
        budget.chargeSteps(other.countDigits() + value.countDigits());
        if (other.compareValue(value) != Integer.signum(distance)) {
          return false;
        }
      }
    }
    return true;
  }

  private static boolean hasNeighborIn(Set<Double> numbers, double number) {
    return !numbers.isEmpty()
        && IntStream.rangeClosed(-MAX_CONFLICT_DISTANCE, MAX_CONFLICT_DISTANCE)
            .anyMatch(distance -> numbers.contains(shiftDouble(number, distance)));
  }

  private static double shiftDouble(double number, int distance) {
    double shifted = number;
    for (int count = 0; count < Math.abs(distance); count++) {
      shifted = distance > 0 ? Math.nextUp(shifted) : Math.nextDown(shifted);
    }
    return shifted + 0.0; // This turns -0.0, which CEL orders below the integer 0, into 0.0.
  }
}
