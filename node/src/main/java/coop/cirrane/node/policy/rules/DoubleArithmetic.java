package coop.cirrane.node.policy.rules;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.Lists;
import com.google.errorprone.annotations.Immutable;
import dev.cel.bundle.CelBuilder;
import dev.cel.common.CelOptions;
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
import java.util.EnumSet;
import java.util.List;

/**
 * Replaces the CEL functions that can produce -0.0 or NaN. Against an integer, the library orders
 * the first below 0 and the second above every number, so a proposer could choose a rule's result.
 */
final class DoubleArithmetic {
  @Immutable
  private interface Operator {
    double apply(double left, double right);
  }

  private DoubleArithmetic() {}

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
    binder.bind(
        "_+_", AddOverload.ADD_DOUBLE, bindOperator("add_double", (left, right) -> left + right));
    binder.bind(
        "_-_",
        SubtractOverload.SUBTRACT_DOUBLE,
        bindOperator("subtract_double", (left, right) -> left - right));
    binder.bind(
        "_*_",
        MultiplyOverload.MULTIPLY_DOUBLE,
        bindOperator("multiply_double", (left, right) -> left * right));
    binder.bind(
        "_/_",
        DivideOverload.DIVIDE_DOUBLE,
        bindOperator("divide_double", (left, right) -> left / right));
    binder.bind(
        "-_",
        NegateOverload.NEGATE_DOUBLE,
        CelFunctionBinding.from("negate_double", Double.class, number -> normalize(-number)));
    binder.bind(
        "double",
        DoubleOverload.STRING_TO_DOUBLE,
        CelFunctionBinding.from(
            "string_to_double", String.class, text -> normalize(Double.parseDouble(text))));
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
    return CelFunctionBinding.from(
        overloadId,
        Double.class,
        Double.class,
        (left, right) -> normalize(operator.apply(left, right)));
  }

  private static double normalize(double number) {
    checkArgument(!Double.isNaN(number), "the result is not a number");
    return number + 0.0;
  }
}
