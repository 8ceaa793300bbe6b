package coop.cirrane.node.policy.rules;

import com.google.common.base.Splitter;
import com.google.common.collect.ImmutableSet;
import dev.cel.common.ast.CelConstant;
import dev.cel.common.ast.CelExpr;
import dev.cel.common.ast.CelExpr.ExprKind.Kind;
import dev.cel.common.navigation.CelNavigableExpr;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/**
 * A string literal to which a condition compares {@code proposal_type}.
 *
 * @param function the CEL function of the comparison
 * @param isTarget whether the literal is that function's target, and the type its argument
 * @param isNegated whether a misspelled literal can make the condition true
 */
record TypeReference(String literal, String function, boolean isTarget, boolean isNegated) {
  private static final ImmutableSet<String> FUNCTIONS =
      ImmutableSet.of("_==_", "_!=_", "@in", "_[_]", "startsWith", "endsWith", "contains");

  /** An operand of these that turns false cannot turn them true. */
  private static final ImmutableSet<String> MONOTONE_FUNCTIONS = ImmutableSet.of("_&&_", "_||_");

  /** Separates the types in one literal, as in {@code "a,b".contains(proposal_type)}. */
  private static final Splitter NAME_SPLITTER = Splitter.onPattern("[^\\w.-]+").omitEmptyStrings();

  static List<TypeReference> listReferences(CelExpr condition) {
    return CelNavigableExpr.fromExpr(condition)
        .allNodes()
        .filter(
            node ->
                isCall(node, FUNCTIONS) && node.children().anyMatch(child -> isType(child.expr())))
        .flatMap(TypeReference::streamReferences)
        .toList();
  }

  private static boolean isCall(CelNavigableExpr node, Set<String> functions) {
    return node.getKind() == Kind.CALL && functions.contains(node.expr().call().function());
  }

  private static boolean isType(CelExpr expression) {
    return expression.getKind() == Kind.IDENT && expression.ident().name().equals("proposal_type");
  }

  private static Stream<CelNavigableExpr> streamAncestors(CelNavigableExpr node) {
    return Stream.iterate(node.parent(), Optional::isPresent, parent -> parent.get().parent())
        .map(Optional::get);
  }

  private static Stream<TypeReference> streamReferences(CelNavigableExpr call) {
    String function = call.expr().call().function();
    boolean isTarget = call.expr().call().target().filter(target -> !isType(target)).isPresent();
    boolean isNegated =
        function.equals("_!=_")
            || streamAncestors(call)
                .anyMatch(node -> node.getKind() == Kind.CALL && !isCall(node, MONOTONE_FUNCTIONS));
    return call.children()
        .flatMap(child -> streamLiterals(resolveVariable(child)))
        .flatMap(
            text ->
                isTarget && function.equals("contains")
                    ? NAME_SPLITTER.splitToStream(text)
                    : Stream.of(text))
        .map(text -> new TypeReference(text, function, isTarget, isNegated));
  }

  /** The variable of a comprehension stands for the elements of its range. */
  private static CelExpr resolveVariable(CelNavigableExpr operand) {
    String name = operand.expr().identOrDefault().name();
    return streamAncestors(operand)
        .filter(node -> node.getKind() == Kind.COMPREHENSION)
        .map(node -> node.expr().comprehension())
        .filter(comprehension -> comprehension.iterVar().equals(name))
        .findFirst()
        .map(CelExpr.CelComprehension::iterRange)
        .orElse(operand.expr());
  }

  /** Returns a string, the strings of a list, or the keys of a map. */
  private static Stream<String> streamLiterals(CelExpr operand) {
    Stream<CelExpr> elements =
        switch (operand.getKind()) {
          case LIST -> operand.list().elements().stream();
          case MAP -> operand.map().entries().stream().map(CelExpr.CelMap.Entry::key);
          default -> Stream.of(operand);
        };
    return elements
        .map(CelExpr::constantOrDefault)
        .filter(constant -> constant.getKind() == CelConstant.Kind.STRING_VALUE)
        .map(CelConstant::stringValue);
  }

  boolean matchesType(String type) {
    String target = isTarget ? literal : type;
    String argument = isTarget ? type : literal;
    return switch (function) {
      case "startsWith" -> target.startsWith(argument);
      case "endsWith" -> target.endsWith(argument);
      case "contains" -> isTarget ? type.equals(literal) : type.contains(literal);
      default -> type.equals(literal);
    };
  }
}
