package coop.cirrane.cli.member;

import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import coop.cirrane.cli.table.Row;
import coop.cirrane.cli.weights.DominanceOptions;
import coop.cirrane.core.epoch.NodeInfo;
import coop.cirrane.core.epoch.Snapshot;
import coop.cirrane.core.proposal.KeyChange;
import coop.cirrane.core.proposal.Proposal;
import coop.cirrane.ledger.TestNetwork;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Separate governance proposals, which can pass in any order, or only in part. */
class GovernanceOrderTest {
  /** Gives member 0 a second node of weight 60. */
  private static Snapshot addSecondNode(TestNetwork network) {
    Snapshot first = network.genesis().snapshot();
    NodeInfo second = network.createNode("second", first.getNode(0).memberId(), 60, "east");
    return new Snapshot(
        0, first.members(), Stream.concat(first.nodes().stream(), Stream.of(second)).toList());
  }

  private static List<Row<Proposal>> createRows(TestNetwork network, List<KeyChange> changes) {
    return IntStream.range(0, changes.size())
        .mapToObj(
            index ->
                new Row<>(
                    index + 2,
                    network
                        .createProposal(List.of(changes.get(index)), "", OptionalLong.empty(), 1)
                        .proposal()))
        .toList();
  }

  private static KeyChange createAddition(
      TestNetwork network, String nodeId, int memberIndex, int weight) {
    return new KeyChange(
        "membership_change",
        nodeId,
        TestNetwork.formatNodeAddition(
            network.createNode(nodeId, TestNetwork.getMemberId(memberIndex), weight, "east")));
  }

  /** By line and by weight, in both directions, a row that lowers member 0's share comes first. */
  @Test
  void refusesRowsThatConflictOnlyIfTheyPassBeforeAllOthers() {
    TestNetwork network = TestNetwork.createNative(100, 100, 100, 100, 100);
    Snapshot snapshot = addSecondNode(network);
    List<KeyChange> changes =
        List.of(
            createAddition(network, "other", 1, 60),
            createAddition(network, "third", 0, 30),
            createAddition(network, "fourth", 0, 30),
            new KeyChange("membership_change", "second", "{\"action\":\"remove_node\"}"));
    String message =
        assertThrows(
                IllegalArgumentException.class,
                () ->
                    GovernanceOrder.checkIndependence(createRows(network, changes), () -> snapshot))
            .toString();
    assertTrue(message.contains("would have a third of the weight"), message);
  }

  @Test
  void checksAtMostEightIndependentGovernanceKeys() {
    TestNetwork network = TestNetwork.createNative(100, 100, 100, 100, 100);
    List<Row<Proposal>> rows =
        createRows(
            network,
            IntStream.range(0, 9)
                .mapToObj(
                    index ->
                        new KeyChange(
                            "charter_change", "type_" + index, "{\"threshold_percent\":70}"))
                .toList());
    GovernanceOrder.checkIndependence(rows.subList(0, 8), network.genesis()::snapshot);
    assertThrows(
        IllegalArgumentException.class,
        () -> GovernanceOrder.checkIndependence(rows, network.genesis()::snapshot));
  }

  @Test
  void warnsOfADominantMemberIfOnlyTheFirstRowOfEachKeyPasses() {
    Snapshot snapshot = addSecondNode(TestNetwork.createNative(60, 100, 100, 100, 100));
    List<List<KeyChange>> proposals =
        Stream.of(3, 4)
            .flatMap(
                index ->
                    Stream.of("10", "90")
                        .map(
                            weight ->
                                List.of(
                                    new KeyChange(
                                        "weight_change", TestNetwork.getNodeId(index), weight))))
            .toList();
    String warnings = DominanceOptions.listWarnings(snapshot, proposals).toString();
    assertTrue(warnings.contains("holds 120 of the total weight 340"), warnings);
  }
}
