package coop.cirrane.consensus.signing;

import static org.junit.jupiter.api.Assertions.assertThrows;

import coop.cirrane.core.ballot.Choice;
import coop.cirrane.core.codec.Digest;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DeferredChoiceTest {
  @ParameterizedTest
  @CsvSource({"-1, YES", "0, BLANK"})
  void refusesANegativePositionOrABlankChoice(int position, Choice choice) {
    assertThrows(
        IllegalArgumentException.class,
        () -> new DeferredChoice(Digest.ZERO, Digest.ZERO, position, 1, choice));
  }
}
