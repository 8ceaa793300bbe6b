package coop.cirrane.client;

import static org.junit.jupiter.api.Assertions.assertEquals;

import com.google.common.collect.Sets;
import java.net.URI;
import java.util.Optional;
import java.util.Set;
import org.junit.jupiter.api.Test;

class ReportsTest {
  @Test
  void returnsAMergedValueThatNeitherNodeGave() {
    Reports<Set<Integer>> reports =
        new Reports<>(
            new Confirmation<Set<Integer>>(
                _ -> true,
                (first, second) -> Optional.of(Sets.intersection(first, second)),
                _ -> false,
                Confirmation.RefusalRule.CONFIRM));
    URI secondNode = URI.create("http://second.invalid");
    assertEquals(
        Optional.empty(),
        reports.addReport(new Reports.Value<>(URI.create("http://first.invalid"), Set.of(1, 2))));
    assertEquals(
        Optional.of(new Reports.Value<>(secondNode, Set.of(2))),
        reports.addReport(new Reports.Value<>(secondNode, Set.of(2, 3))));
  }
}
