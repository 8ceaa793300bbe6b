package coop.cirrane.node.policy.rules;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectReader;
import com.google.common.collect.ImmutableList;
import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.math.IntMath;
import coop.cirrane.core.json.Json;
import dev.cel.common.values.NullValue;
import java.math.BigDecimal;
import java.util.Map;
import java.util.TreeMap;

/**
 * Converts JSON to CEL values, whose numbers are doubles. The result depends only on a number's
 * decimal value, so -0.0, 0 and 0e5 are one number.
 *
 * <p>A number is inexact if the shortest decimal form of its double differs from it, or if it is at
 * least 2^53, where integers of a rule are rounded too. Each inexact number that the rules read has
 * three roundings: the nearest double and its two neighbors. The caller tries all combinations.
 */
final class JsonValues {
  static final int MAX_INEXACT_COUNT = 3;

  private static final ObjectReader READER =
      Json.MAPPER.reader().with(DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS);

  /** Numbers the distinct inexact values in the order of their first use. */
  private final Map<BigDecimal, Integer> inexactIndexes = new TreeMap<>();

  /** Its digit i in base 3 selects the rounding of the inexact number i. */
  private int combination;

  private final RuleBudget budget;

  /** The numbers that the rules have read or computed under this combination. */
  private ExactNumbers numbers;

  JsonValues(RuleBudget budget) {
    numbers = new ExactNumbers(budget);
    this.budget = budget;
  }

  /** Refuses duplicate keys, of which a rule and the value's consumer could read different ones. */
  static JsonNode parse(String name, String text) {
    try {
      return READER.readTree(text);
    } catch (JsonProcessingException e) {
      throw new IllegalArgumentException(name + " is not valid JSON: " + e.getOriginalMessage(), e);
    }
  }

  /** Returns a view, which converts an element when a rule reads it. */
  Object convert(JsonNode node) {
    budget.chargeSteps(1 + (node.isObject() ? node.size() : node.size() / 8));
    return switch (node.getNodeType()) {
      case NULL -> NullValue.NULL_VALUE;
      case BOOLEAN -> node.booleanValue();
      case NUMBER -> convertNumber(node);
      case STRING -> node.textValue();
      case ARRAY -> Lists.transform(ImmutableList.copyOf(node), this::convert);
      case OBJECT -> Maps.transformValues(ImmutableMap.copyOf(node.properties()), this::convert);
      default -> throw new IllegalArgumentException("JSON text is empty");
    };
  }

  private double convertNumber(JsonNode node) {
    if (node.isInt()) {
      numbers.addExactNumber(node.intValue());
      return node.intValue();
    }
    BigDecimal exact = node.decimalValue();
    budget.chargeSteps(4 + exact.precision());
    // Adding 0.0 turns -0.0, which CEL orders below the integer 0, into 0.0.
    double nearest = exact.doubleValue() + 0.0;
    if (Math.abs(nearest) <= ExactNumbers.MAX_EXACT_INTEGER
        && BigDecimal.valueOf(nearest).compareTo(exact) == 0) {
      numbers.addExactNumber(nearest);
      return nearest;
    }
    int index = inexactIndexes.computeIfAbsent(exact, _ -> inexactIndexes.size());
    double rounded =
        switch (index < MAX_INEXACT_COUNT ? combination / IntMath.pow(3, index) % 3 : 0) {
          case 0 -> nearest;
          case 1 -> Math.nextDown(nearest);
          default -> Math.nextUp(nearest) + 0.0;
        };
    numbers.addRoundedInput(rounded, exact);
    return rounded;
  }

  ExactNumbers getNumbers() {
    return numbers;
  }

  /** Returns false if every combination has been used. */
  boolean selectNextRounding() {
    if (!hasTooManyInexactNumbers() && ++combination >= IntMath.pow(3, inexactIndexes.size())) {
      return false;
    }
    numbers = new ExactNumbers(budget);
    return true;
  }

  boolean hasTooManyInexactNumbers() {
    return inexactIndexes.size() > MAX_INEXACT_COUNT;
  }
}
