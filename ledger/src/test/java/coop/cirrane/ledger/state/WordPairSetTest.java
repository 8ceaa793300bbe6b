package coop.cirrane.ledger.state;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class WordPairSetTest {
  /** Few distinct first words make long runs, which wrap around the end of the array. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void matchesAHashSetAtEveryCapacity(long seed) {
    Random random = new Random(seed);
    long[] firstWords = random.longs(200).toArray();
    firstWords[0] = 0;
    WordPairSet set = new WordPairSet();
    Set<List<Long>> expected = new HashSet<>();
    for (int count = 0; count < 10_000; count++) {
      long firstWord = firstWords[random.nextInt(firstWords.length)];
      long secondWord = random.nextInt(20);
      boolean isNew = expected.add(List.of(firstWord, secondWord));
      assertEquals(!isNew, set.contains(firstWord, secondWord));
      if (isNew) {
        set.add(firstWord, secondWord);
      }
    }
    assertEquals(expected.size(), set.size());
  }
}
