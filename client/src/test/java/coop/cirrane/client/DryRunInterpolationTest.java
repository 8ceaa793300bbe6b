package coop.cirrane.client;

import static org.junit.jupiter.api.Assertions.assertEquals;

import coop.cirrane.core.api.DryRunResult;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** An honest node has reported the versions 3 and 6. */
class DryRunInterpolationTest {
  private static DryRunResult createResult(long version, @Nullable String value) {
    return new DryRunResult(0, 67, 100, version, value, null, null);
  }

  private static Optional<DryRunResult> confirmResult(DryRunResult answer) {
    return DryRunInterpolation.confirmResult(answer, createResult(3, "3"), createResult(6, "6"));
  }

  @Test
  void removesAValueThatOnlyOneNodeReports() {
    assertEquals(Optional.of(createResult(4, null)), confirmResult(createResult(4, "666")));
    assertEquals(Optional.of(createResult(3, "3")), confirmResult(createResult(3, "3")));
  }

  @Test
  void refusesAnAnswerThatNoChangeExplains() {
    for (DryRunResult answer :
        List.of(
            createResult(2, "2"),
            createResult(7, "7"),
            createResult(6, "666"),
            new DryRunResult(0, 1, 100, 4, "4", null, null),
            new DryRunResult(0, 67, 100, 4, "4", "a false reason", null),
            new DryRunResult(
                0, 67, 100, 4, "4", null, List.of(new DryRunResult.Key("a", "b", 4, "4"))))) {
      assertEquals(Optional.empty(), confirmResult(answer));
    }
  }
}
