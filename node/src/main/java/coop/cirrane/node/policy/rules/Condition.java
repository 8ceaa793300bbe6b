package coop.cirrane.node.policy.rules;

import com.google.common.base.Strings;
import com.google.common.base.Throwables;
import dev.cel.bundle.Cel;
import dev.cel.bundle.CelBuilder;
import dev.cel.bundle.CelFactory;
import dev.cel.common.CelAbstractSyntaxTree;
import dev.cel.common.CelOptions;
import dev.cel.common.CelValidationException;
import dev.cel.common.ast.CelExpr;
import dev.cel.common.navigation.CelNavigableExpr;
import dev.cel.common.types.SimpleType;
import dev.cel.parser.CelStandardMacro;
import dev.cel.runtime.CelEvaluationException;
import dev.cel.runtime.CelRuntime;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/** A compiled CEL expression. CEL is loaded only if a policy has one. Thread-safe. */
final class Condition {
  private static final int MAX_EXPRESSION_LENGTH = 16_384;
  private static final int MAX_ITERATION_COUNT = 10_000;
  private static final int MAX_REGEX_PROGRAM_SIZE = 1_000;
  private static final int CALL_STEP_COUNT = 2;
  private static final Cel CEL = createCel();

  private final CelRuntime.Program program;
  private final List<TypeReference> typeReferences;
  private final List<Double> doubleLiterals;

  /** The IDs of the subexpressions that {@code matches} takes as its text or its pattern. */
  private final Set<Long> regexOperandIds;

  /** Throws {@link IllegalArgumentException} for a syntax or type error. */
  Condition(String expression) {
    try {
      CelAbstractSyntaxTree tree = CEL.compile(expression, "when").getAst();
      program = CEL.createProgram(tree);
      typeReferences = TypeReference.listReferences(tree.getExpr());
      doubleLiterals = DoubleArithmetic.listLiterals(tree.getExpr());
      regexOperandIds =
          CelNavigableExpr.fromExpr(tree.getExpr())
              .allNodes()
              .filter(node -> node.expr().callOrDefault().function().equals("matches"))
              .flatMap(CelNavigableExpr::children)
              .map(CelNavigableExpr::id)
              .collect(Collectors.toUnmodifiableSet());
    } catch (CelValidationException | CelEvaluationException e) {
      throw new IllegalArgumentException(e.getMessage(), e);
    }
  }

  List<TypeReference> listTypeReferences() {
    return typeReferences;
  }

  private static Cel createCel() {
    CelOptions options =
        CelOptions.current()
            .enableHeterogeneousNumericComparisons(true)
            .maxExpressionCodePointSize(MAX_EXPRESSION_LENGTH)
            .comprehensionMaxIterations(MAX_ITERATION_COUNT)
            .maxRegexProgramSize(MAX_REGEX_PROGRAM_SIZE)
            .build();
    CelBuilder builder =
        CelFactory.plannerCelBuilder()
            .setOptions(options)
            .setStandardMacros(CelStandardMacro.STANDARD_MACROS)
            .setResultType(SimpleType.BOOL);
    DoubleArithmetic.install(builder, options);
    RuleVariables.TYPES.forEach(builder::addVar);
    return builder.build();
  }

  /** Throws if the evaluation fails, exceeds the proposal's budget or yields another type. */
  boolean evaluate(RuleVariables variables) {
    RuleBudget budget = variables.getBudget();
    budget.chargeSteps(CALL_STEP_COUNT);
    Object result;
    try {
      doubleLiterals.forEach(literal -> variables.getNumbers().addExactNumber(literal));
      result =
          ScopedValue.where(DoubleArithmetic.VARIABLES, variables)
              .call(
                  () ->
                      program.trace(variables, (expr, value) -> onResult(variables, expr, value)));
    } catch (CelEvaluationException e) {
      budget.chargeFailure();
      // CEL's message of a failed function has only its name and arguments.
      String message = String.valueOf(e.getMessage());
      String detail = Strings.nullToEmpty(Throwables.getRootCause(e).getMessage());
      throw new IllegalArgumentException(
          message.contains(detail) ? message : message + ": " + detail, e);
    }
    if (result instanceof Boolean isMatch) {
      return isMatch;
    }
    throw new IllegalArgumentException("the condition's result is not a bool");
  }

  private void onResult(RuleVariables variables, CelExpr expr, Object value) {
    variables
        .getBudget()
        .chargeResult(value, value instanceof String && regexOperandIds.contains(expr.id()));
    if (!(value instanceof Double)
        && value instanceof Number integer
        && ExactNumbers.isLarge(integer.doubleValue())) {
      variables.getNumbers().addLargeInteger();
    }
  }
}
