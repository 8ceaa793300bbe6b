package coop.cirrane.core.vote;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import coop.cirrane.core.codec.Digest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class StatementTest {
  @ParameterizedTest(name = "{0}({1}, block {2}) and {3}({4}, block {5})")
  @CsvSource({
    "PROPOSE, 5, 1, PROPOSE, 5, 2, true",
    "NOTARIZE, 5, 1, NOTARIZE, 5, 2, true",
    "FINALIZE, 5, 1, FINALIZE, 5, 2, true",
    "NOTARIZE, 5, 1, NOTARIZE, 5, 1, false",
    "NOTARIZE, 5, 1, NOTARIZE, 6, 2, false",
    "NOTARIZE, 5, 1, FINALIZE, 5, 2, false",
    "NULLIFY, 5, 0, NULLIFY, 6, 0, false",
    "NULLIFY, 5, 0, NOTARIZE, 5, 1, false",
    "NULLIFY, 5, 0, FINALIZE, 4, 1, false",
    "NULLIFY, 5, 0, FINALIZE, 5, 1, true",
    "NULLIFY, 5, 0, FINALIZE, 31, 1, true",
    "NULLIFY, 5, 0, FINALIZE, 32, 1, false"
  })
  void conflictsFollowTheSigningRulesInBothOrders(
      VoteKind kind,
      long view,
      long block,
      VoteKind otherKind,
      long otherView,
      long otherBlock,
      boolean expected) {
    Statement statement = new Statement(kind, view, new Digest(0, 0, 0, block));
    Statement other = new Statement(otherKind, otherView, new Digest(0, 0, 0, otherBlock));

    assertEquals(expected, statement.conflictsWith(other));
    assertEquals(expected, other.conflictsWith(statement));
  }

  @Test
  void exactlyANullifyVoteNamesNoBlock() {
    assertEquals(new Statement(VoteKind.NULLIFY, 5, Digest.ZERO), Statement.createNullify(5));
    assertThrows(
        IllegalArgumentException.class, () -> new Statement(VoteKind.NOTARIZE, 5, Digest.ZERO));
    assertThrows(
        IllegalArgumentException.class,
        () -> new Statement(VoteKind.NULLIFY, 5, new Digest(0, 0, 0, 1)));
    assertThrows(IllegalArgumentException.class, () -> Statement.createNullify(-1));
  }
}
