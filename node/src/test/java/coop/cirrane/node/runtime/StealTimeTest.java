package coop.cirrane.node.runtime;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.List;
import org.junit.jupiter.api.Test;

class StealTimeTest {
  @Test
  void averagesOverTheAllowedCpus() {
    assertEquals(
        3,
        StealTime.parseSeconds(
            List.of("Cpus_allowed:\t00000001,00000002", "Cpus_allowed_list:\t1,32"),
            List.of(
                "cpu  1 2 3 4 5 6 7 1500 0 0",
                "cpu0 1 2 3 4 5 6 7 900 0 0",
                "cpu1 1 2 3 4 5 6 7 200 0 0",
                "cpu32 1 2 3 4 5 6 7 400 0 0",
                "ctxt 5")));
  }
}
