package coop.cirrane.core.receipt;

import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import coop.cirrane.core.receipt.FingerprintSet.Fingerprint;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class FingerprintSetTest {
  private static final int GENERATION_SIZE = 256;

  @Test
  void holdsTheLastGenerationAndNothingThatWasNotAdded() {
    SplittableRandom random = new SplittableRandom(1);
    FingerprintSet set = new FingerprintSet(GENERATION_SIZE);
    List<Fingerprint> added = new ArrayList<>();
    while (added.size() < 5 * GENERATION_SIZE) {
      Fingerprint value = new Fingerprint(random.nextLong(1, 1_000), random.nextLong());
      assertFalse(set.contains(value));
      set.add(value);
      added.add(value);
      assertFalse(set.contains(new Fingerprint(value.first(), value.second() + 1)));
      assertFalse(set.contains(new Fingerprint(0, 0)));
      assertTrue(added.reversed().stream().limit(GENERATION_SIZE).allMatch(set::contains));
    }
    assertFalse(added.stream().limit(2 * GENERATION_SIZE).anyMatch(set::contains));
  }
}
