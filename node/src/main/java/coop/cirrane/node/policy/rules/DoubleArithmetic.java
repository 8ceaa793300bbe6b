package coop.cirrane.node.policy.rules;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.Lists;
import coop.cirrane.node.policy.rules.ExactNumbers.Fraction;
import dev.cel.bundle.CelBuilder;
import dev.cel.common.CelOptions;
import dev.cel.common.ast.CelConstant;
import dev.cel.common.ast.CelExpr;
import dev.cel.common.navigation.CelNavigableExpr;
import dev.cel.runtime.CelFunctionBinding;
import dev.cel.runtime.CelStandardFunctions;
import dev.cel.runtime.CelStandardFunctions.StandardFunction;
import dev.cel.runtime.RuntimeEquality;
import dev.cel.runtime.RuntimeHelpers;
import dev.cel.runtime.standard.AddOperator.AddOverload;
import dev.cel.runtime.standard.CelStandardOverload;
import dev.cel.runtime.standard.DivideOperator.DivideOverload;
import dev.cel.runtime.standard.DoubleFunction.DoubleOverload;
import dev.cel.runtime.standard.MultiplyOperator.MultiplyOverload;
import dev.cel.runtime.standard.NegateOperator.NegateOverload;
import dev.cel.runtime.standard.SubtractOperator.SubtractOverload;
import java.math.BigDecimal;
import java.util.EnumSet;
import java.util.List;

/**
 * Replaces the CEL functions that round, or can produce -0.0 or NaN, by those of {@link
 * ExactNumbers}. Against an integer, the library orders -0.0 below 0 and NaN above every number, so
 * a proposer could choose a rule's result.
 */
final class DoubleArithmetic {
  /** Those of the running evaluation. CEL gives a function only its arguments. */
  static final ScopedValue<RuleVariables> VARIABLES = ScopedValue.newInstance();

  private enum Operator {
    ADD,
    SUBTRACT,
    MULTIPLY,
    DIVIDE;

    double apply(double left, double right) {
      ExactNumbers numbers = VARIABLES.get().getNumbers();
      if (!numbers.hasValue(left) || !numbers.hasValue(right)) {
        return applyWithoutValue(numbers, left, right);
      }
      Fraction first = numbers.getValue(left);
      Fraction second = numbers.getValue(right);
      if (this == DIVIDE && second.numerator().signum() == 0) {
        return applyWithoutValue(numbers, left, right);
      }
      return numbers.roundResult(
          switch (this) {
            case ADD -> first.add(second);
            case SUBTRACT -> first.subtract(second);
            case MULTIPLY -> first.multiply(second);
            case DIVIDE -> first.divide(second);
          });
    }

    /** An operand is infinite or the divisor is 0, so the result is infinite, 0 or NaN. */
    private double applyWithoutValue(ExactNumbers numbers, double left, double right) {
      return normalize(
          numbers,
          switch (this) {
            case ADD -> left + right;
            case SUBTRACT -> left - right;
            case MULTIPLY -> left * right;
            case DIVIDE -> left / right;
          });
    }
  }

  private DoubleArithmetic() {}

  static List<Double> listLiterals(CelExpr condition) {
    return CelNavigableExpr.fromExpr(condition)
        .allNodes()
        .filter(node -> node.getKind() == CelExpr.ExprKind.Kind.CONSTANT)
        .map(node -> node.expr().constant())
        .filter(constant -> constant.getKind() == CelConstant.Kind.DOUBLE_VALUE)
        .map(constant -> constant.doubleValue() + 0.0)
        .distinct()
        .toList();
  }

  static void install(CelBuilder builder, CelOptions options) {
    builder.setStandardFunctions(
        CelStandardFunctions.newBuilder()
            .excludeFunctions(
                StandardFunction.ADD,
                StandardFunction.SUBTRACT,
                StandardFunction.MULTIPLY,
                StandardFunction.DIVIDE,
                StandardFunction.NEGATE,
                StandardFunction.DOUBLE)
            .build());
    var binder =
        new Binder(builder, options, RuntimeEquality.create(RuntimeHelpers.create(), options));
    binder.bind("_+_", AddOverload.ADD_DOUBLE, bindOperator("add_double", Operator.ADD));
    binder.bind(
        "_-_",
        SubtractOverload.SUBTRACT_DOUBLE,
        bindOperator("subtract_double", Operator.SUBTRACT));
    binder.bind(
        "_*_",
        MultiplyOverload.MULTIPLY_DOUBLE,
        bindOperator("multiply_double", Operator.MULTIPLY));
    binder.bind(
        "_/_", DivideOverload.DIVIDE_DOUBLE, bindOperator("divide_double", Operator.DIVIDE));
    binder.bind(
        "-_",
        NegateOverload.NEGATE_DOUBLE,
        CelFunctionBinding.from(
            "negate_double", Double.class, number -> Operator.SUBTRACT.apply(0, number)));
    binder.bind(
        "double",
        DoubleOverload.STRING_TO_DOUBLE,
        CelFunctionBinding.from("string_to_double", String.class, DoubleArithmetic::parseNumber));
  }

  private record Binder(CelBuilder builder, CelOptions options, RuntimeEquality equality) {
    /** A call on JSON values selects its overload at run time, among those bound together. */
    <T extends Enum<T> & CelStandardOverload> void bind(
        String function, T replaced, CelFunctionBinding replacement) {
      List<CelFunctionBinding> bindings = Lists.newArrayList(replacement);
      for (T overload : EnumSet.complementOf(EnumSet.of(replaced))) {
        bindings.add(overload.newFunctionBinding(options, equality));
      }
      builder.addFunctionBindings(CelFunctionBinding.fromOverloads(function, bindings));
    }
  }

  private static CelFunctionBinding bindOperator(String overloadId, Operator operator) {
    return CelFunctionBinding.from(overloadId, Double.class, Double.class, operator::apply);
  }

  /** Refuses any text but a decimal number. */
  private static double parseNumber(String text) {
    checkArgument(
        text.length() <= ExactNumbers.MAX_DIGIT_COUNT,
        "a number must have at most %s characters, got %s",
        ExactNumbers.MAX_DIGIT_COUNT,
        text.length());
    return VARIABLES.get().getNumbers().roundResult(new Fraction(new BigDecimal(text.trim())));
  }

  private static double normalize(ExactNumbers numbers, double number) {
    checkArgument(!Double.isNaN(number), "the result is not a number");
    numbers.addExactNumber(number + 0.0);
    return number + 0.0;
  }
}
