package coop.cirrane.cli.report;

import static org.junit.jupiter.api.Assertions.assertEquals;

import com.fasterxml.jackson.databind.JsonNode;
import coop.cirrane.core.api.EntryBallots;
import coop.cirrane.core.api.Participation;
import coop.cirrane.core.entry.Outcome;
import coop.cirrane.core.epoch.Snapshot;
import coop.cirrane.core.json.Json;
import coop.cirrane.ledger.TestNetwork;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ParticipationTest {
  /** member-0 has the first three nodes, of weights 3, 2 and 1, and member-1 the others. */
  private static Snapshot createSnapshot() {
    TestNetwork network = TestNetwork.createModelled(1, 1, 1, 1);
    int[] weights = {3, 2, 1, 4, 4, 4};
    return new Snapshot(
        0,
        network.genesis().snapshot().members().subList(0, 2),
        IntStream.range(0, weights.length)
            .mapToObj(
                index ->
                    network.createNode(
                        TestNetwork.getNodeId(index),
                        TestNetwork.getMemberId(index / 3),
                        weights[index],
                        "region"))
            .toList());
  }

  @ParameterizedTest
  @CsvSource({
    "PASSED, yyy, ---, yes",
    "PASSED, --y, n--, yes split",
    "PASSED, y--, --n, yes split",
    "REJECTED, --n, yy-, no split",
    "PASSED, ---, ny-, no late split dissent",
    "PASSED, ynn, ---, no split dissent",
    "PASSED, yaa, ---, abstain split",
    "PASSED, ---, -n-, no late dissent",
    "PASSED, ---, ---, absent",
    "REJECTED, -y-, ---, yes dissent",
    "EXPIRED, n--, ---, no"
  })
  void countsOneChoicePerMemberAndDecision(
      Outcome outcome, String counted, String late, String expectedCounts) {
    Participation participation = new Participation();

    List<String> dissenterIds =
        participation.addDecision(
            "member-1", outcome, new EntryBallots(counted + "aaa", late + "---"), createSnapshot());

    assertEquals(
        expectedCounts,
        Json.MAPPER
            .<JsonNode>valueToTree(participation.toCounts().members().getFirst())
            .propertyStream()
            .filter(field -> field.getValue().intValue() == 1)
            .map(field -> field.getKey().replace("_count", ""))
            .collect(Collectors.joining(" ")));
    assertEquals(
        expectedCounts.contains("dissent") ? List.of("member-0") : List.of(), dissenterIds);
  }
}
