package coop.cirrane.ledger.page;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.Arrays;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class PageLayoutTest {
  @Test
  void theNextDeadlineDoesNotDependOnEarlierSearches() {
    long[] deadlinesMs = {30, 10, 20, 20, 21};
    PageLayout layout = new PageLayout(7, deadlinesMs);
    for (long timeMs : new SplittableRandom(1).longs(2_000, 5, 35).toArray()) {
      assertEquals(
          Arrays.stream(deadlinesMs).filter(each -> each >= timeMs).min().orElse(Long.MAX_VALUE),
          layout.findNextDeadlineMs(timeMs),
          "timeMs " + timeMs);
    }
  }
}
