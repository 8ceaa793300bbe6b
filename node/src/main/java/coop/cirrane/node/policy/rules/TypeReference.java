package coop.cirrane.node.policy.rules;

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
 * @param isNegated whether a misspelled literal can make the condition true
 */
record TypeReference(String literal, String function, boolean isNegated) {
  private static final ImmutableSet<String> FUNCTIONS =
      ImmutableSet.of("_==_", "_!=_", "@in", "startsWith", "endsWith", "contains");

  static List<TypeReference> listReferences(CelExpr condition) {
    return CelNavigableExpr.fromExpr(condition)
        .allNodes()
        .filter(node -> isCall(node, FUNCTIONS) && node.children().anyMatch(TypeReference::isType))
        .flatMap(TypeReference::streamLiterals)
        .toList();
  }

  private static boolean isCall(CelNavigableExpr node, Set<String> functions) {
    return node.getKind() == Kind.CALL && functions.contains(node.expr().call().function());
  }

  private static boolean isType(CelNavigableExpr node) {
    return node.getKind() == Kind.IDENT && node.expr().ident().name().equals("proposal_type");
  }

  private static Stream<TypeReference> streamLiterals(CelNavigableExpr call) {
    boolean isNegated =
        Stream.iterate(Optional.of(call), Optional::isPresent, node -> node.get().parent())
            .anyMatch(node -> isCall(node.get(), Set.of("!_", "_!=_")));
    return call.children()
        .flatMap(child -> child.getKind() == Kind.LIST ? child.children() : Stream.of(child))
        .filter(child -> child.getKind() == Kind.CONSTANT)
        .map(child -> child.expr().constant())
        .filter(constant -> constant.getKind() == CelConstant.Kind.STRING_VALUE)
        .map(
            text ->
                new TypeReference(text.stringValue(), call.expr().call().function(), isNegated));
  }

  boolean matchesType(String type) {
    return switch (function) {
      case "startsWith" -> type.startsWith(literal);
      case "endsWith" -> type.endsWith(literal);
      case "contains" -> type.contains(literal);
      default -> type.equals(literal);
    };
  }
}
