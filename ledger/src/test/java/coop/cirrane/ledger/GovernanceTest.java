package coop.cirrane.ledger;

import static coop.cirrane.core.epoch.ProposalType.CHARTER_CHANGE;
import static coop.cirrane.core.epoch.ProposalType.DISPATCH_RULE;
import static coop.cirrane.core.epoch.ProposalType.MEMBERSHIP_CHANGE;
import static coop.cirrane.core.epoch.ProposalType.NODE_BAN;
import static coop.cirrane.core.epoch.ProposalType.TARIFF_PARAMETER;
import static coop.cirrane.core.epoch.ProposalType.WEIGHT_CHANGE;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import coop.cirrane.core.Limits;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.entry.Entry;
import coop.cirrane.core.entry.Outcome;
import coop.cirrane.core.epoch.Epoch;
import coop.cirrane.core.epoch.NodeInfo;
import coop.cirrane.core.epoch.Quotas;
import coop.cirrane.core.epoch.RulesVersion;
import coop.cirrane.core.epoch.Snapshot;
import coop.cirrane.core.proposal.KeyChange;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.ledger.table.KeyValue;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Proposals of several changes, effective times, the charter, and values that name their target.
 */
@ParameterizedClass(name = "rulesVersion={0}")
@ValueSource(ints = {3, 4, 5})
class GovernanceTest {
  private final TestNetwork network = TestNetwork.createModelled(30, 25, 15, 15, 10, 5);
  private final int rulesVersion;
  private ProposalChain chain;
  private int proposalCount;

  GovernanceTest(int rulesVersion) {
    this.rulesVersion = rulesVersion;
    chain = ProposalChain.create(network, rulesVersion);
  }

  private SignedProposal createProposal(List<KeyChange> changes, OptionalLong effectiveMs) {
    return chain
        .network()
        .createProposal(changes, "", effectiveMs, chain.getTimeMs() + 60_000 + proposalCount++);
  }

  private SignedProposal createProposal(KeyChange... changes) {
    return createProposal(List.of(changes), OptionalLong.empty());
  }

  private Entry.Decision approve(KeyChange... changes) {
    return chain.approveProposals(createProposal(changes)).decisions().getFirst().decision();
  }

  private Epoch enact(KeyChange... changes) {
    Entry.Decision decision = approve(changes);
    assertEquals(Outcome.PASSED, decision.outcome(), decision.reason());
    chain.restart();
    return chain.commitEmptyBlock().state().epoch();
  }

  private String getRefusal(SignedProposal signed) {
    assertFalse(chain.acceptsProposal(signed));
    return chain.getState().checkProposal(signed, chain.getTimeMs()).orElseThrow().message();
  }

  private static KeyChange setThreshold(String type, int percent) {
    return new KeyChange(CHARTER_CHANGE, type, "{\"threshold_percent\":" + percent + "}");
  }

  private static void assertContains(String expected, String actual) {
    assertTrue(actual.contains(expected), actual);
  }

  @Test
  void needsTheHighestThresholdOfItsChanges() {
    Digest batch =
        chain.openBatch(
            createProposal(
                new KeyChange(DISPATCH_RULE, "a", "1"), new KeyChange(TARIFF_PARAMETER, "a", "2")));
    assertEquals(List.of(), chain.vote(batch, "y", 0, 1, 2).decisions());
    assertEquals(Optional.empty(), chain.getState().findValue(DISPATCH_RULE, "a"));

    assertEquals(75, chain.vote(batch, "y", 5).decisions().getFirst().decision().yesWeight());
    assertEquals("1", chain.getState().findValue(DISPATCH_RULE, "a").orElseThrow().value());
    assertEquals("2", chain.getState().findValue(TARIFF_PARAMETER, "a").orElseThrow().value());
  }

  @Test
  void recordsTheVersionOfEachKey() {
    approve(new KeyChange(DISPATCH_RULE, "b", "1"));
    Entry.Decision decision =
        approve(
            new KeyChange(DISPATCH_RULE, "a", "1"),
            new KeyChange(DISPATCH_RULE, "b", "2", 1),
            new KeyChange(DISPATCH_RULE, "c", "3", 0));
    assertEquals(
        List.of(1L, 2L, 1L), IntStream.range(0, 3).mapToObj(decision::getKeyVersion).toList());
  }

  @ParameterizedTest
  @CsvSource({
    "dispatch_rule, stale, 1, 7, the dispatch_rule key stale has version 0",
    "weight_change, absent, 1, -1, unknown node_id absent",
    "weight_change, node-0000, 99, -1, less than a third"
  })
  void appliesNoChangeIfOneFails(
      String type, String key, String value, long version, String reason) {
    Entry.Decision decision =
        approve(
            new KeyChange(DISPATCH_RULE, "a", "1"),
            new KeyChange(WEIGHT_CHANGE, "node-0005", "6"),
            new KeyChange(type, key, value, version));

    assertEquals(Outcome.SUPERSEDED, decision.outcome());
    assertContains(reason, decision.reason());
    assertEquals(Optional.empty(), chain.getState().findValue(DISPATCH_RULE, "a"));
    assertEquals(Optional.empty(), chain.getState().findValue(WEIGHT_CHANGE, "node-0005"));
    assertFalse(chain.getState().hasQueuedWork());
  }

  @Test
  void scalesATableOf600WeightsInOneEpoch() {
    chain =
        ProposalChain.create(
            TestNetwork.createModelled(
                IntStream.range(0, 600).map(index -> index == 0 ? 900 : 1 + index % 9).toArray()),
            rulesVersion);
    List<NodeInfo> nodes = chain.getState().epoch().snapshot().nodes();
    List<KeyChange> changes =
        nodes.stream()
            .map(
                node ->
                    new KeyChange(WEIGHT_CHANGE, node.nodeId(), String.valueOf(2 * node.weight())))
            .toList();
    assertEquals(Outcome.SUPERSEDED, approve(changes.getFirst()).outcome());

    Epoch epoch = enact(changes.toArray(KeyChange[]::new));

    assertEquals(1, epoch.number());
    assertEquals(
        nodes.stream().map(node -> node.withWeight(2 * node.weight())).toList(),
        epoch.snapshot().nodes());
  }

  @Test
  void letsEachChangeSeeTheEarlierOnes() {
    NodeInfo node = network.createNode("a-node", "newcomer", 3, "east");
    Epoch epoch =
        enact(
            new KeyChange(MEMBERSHIP_CHANGE, "a-node", TestNetwork.formatNodeAddition(node)),
            new KeyChange(
                MEMBERSHIP_CHANGE,
                "newcomer",
                "{\"action\":\"add_member\",\"key\":\""
                    + network.getEd25519Signer("newcomer").getPublicKey().toHex()
                    + "\"}"),
            new KeyChange(WEIGHT_CHANGE, "node-0004", "11"),
            new KeyChange(
                MEMBERSHIP_CHANGE,
                "node-0004",
                "{\"action\":\"update_node\",\"node\":{\"region\":\"west\"}}"),
            new KeyChange(NODE_BAN, "node-0005", "\"replaced\""));

    Snapshot snapshot = epoch.snapshot();
    NodeInfo updated = snapshot.getNode(snapshot.indexOf("node-0004"));
    assertEquals(node, snapshot.getNode(0));
    assertEquals(
        List.of(11, "west", -1),
        List.of(updated.weight(), updated.region(), snapshot.indexOf("node-0005")));
  }

  @Test
  void raisesTheVersionAtPassingAndKeepsBothTimes() {
    OptionalLong effectiveMs = OptionalLong.of(chain.getTimeMs() + 86_400_000);
    chain.approveProposals(
        createProposal(List.of(new KeyChange(TARIFF_PARAMETER, "a", "1")), effectiveMs));
    assertEquals(
        Optional.of(new KeyValue("1", 1, 0, chain.getTimeMs(), effectiveMs)),
        chain.getState().findValue(TARIFF_PARAMETER, "a"));

    chain.advanceTime(5);
    assertEquals(
        Outcome.SUPERSEDED, approve(new KeyChange(TARIFF_PARAMETER, "a", "2", 0)).outcome());
    approve(new KeyChange(TARIFF_PARAMETER, "a", "2", 1));
    assertEquals(
        Optional.of(new KeyValue("2", 2, 2, chain.getTimeMs(), OptionalLong.empty())),
        chain.getState().findValue(TARIFF_PARAMETER, "a"));
  }

  @Test
  void refusesAProposalWithAnyInvalidChange() {
    KeyChange valid = new KeyChange(DISPATCH_RULE, "a", "1");
    assertContains(
        "unknown type other", getRefusal(createProposal(valid, new KeyChange("other", "a", "1"))));
    assertContains(
        "dispatch_rule b: ",
        getRefusal(createProposal(valid, new KeyChange(DISPATCH_RULE, "b", "{"))));
    assertContains(
        "cannot have an effective time",
        getRefusal(
            createProposal(
                List.of(valid, new KeyChange(WEIGHT_CHANGE, "node-0005", "6")),
                OptionalLong.of(0))));
  }

  @Test
  void boundsTheChangesAndTheBytesOfABatch() {
    for (List<Integer> shape :
        List.of(
            List.of(Limits.MAX_CHANGES_PER_PROPOSAL, 1, 2),
            List.of(7, Limits.MAX_VALUE_BYTES, 18))) {
      List<KeyChange> changes =
          IntStream.range(0, shape.get(0))
              .mapToObj(
                  index -> new KeyChange(DISPATCH_RULE, "k" + index, "1".repeat(shape.get(1))))
              .toList();
      Supplier<SignedProposal> createNext = () -> createProposal(changes, OptionalLong.empty());
      int expectedCount =
          rulesVersion == RulesVersion.THIRD
              ? shape.get(2)
              : LedgerLimits.MAX_BATCH_BYTES / LedgerLimits.getByteCount(createNext.get());
      assertEquals(expectedCount, chain.openUntilRefused(Stream.generate(createNext)));
      chain.openBatch(createNext.get());
    }
  }

  @Test
  void changesAThresholdAndAddsATypeAtTheBoundary() {
    Digest batch =
        chain.openBatch(
            createProposal(setThreshold(DISPATCH_RULE, 90), setThreshold("budget", 70)));
    assertEquals(List.of(), chain.vote(batch, "y", 0, 1, 2, 5).decisions());
    assertEquals(1, chain.vote(batch, "y", 4).decisions().size());
    assertContains(
        "unknown type budget", getRefusal(createProposal(new KeyChange("budget", "a", "1"))));

    Epoch epoch = chain.commitEmptyBlock().state().epoch();

    assertEquals(
        List.of(70, 90, 90),
        Stream.of("budget", DISPATCH_RULE, CHARTER_CHANGE)
            .map(name -> epoch.getType(name).thresholdPercent())
            .toList());
    batch =
        chain.openBatch(
            createProposal(new KeyChange("budget", "a", "1")),
            createProposal(new KeyChange(DISPATCH_RULE, "a", "1")));
    assertEquals(1, chain.vote(batch, "yy", 0, 1, 2, 3).decisions().size());
    assertEquals(1, chain.vote(batch, "yy", 5).decisions().size());
  }

  @Test
  void keepsTheCharterThresholdTheHighest() {
    assertContains(
        "must be the highest, 80, got 70", approve(setThreshold(CHARTER_CHANGE, 70)).reason());

    chain.approveProposals(
        createProposal(setThreshold(DISPATCH_RULE, 90)),
        createProposal(setThreshold(DISPATCH_RULE, 67)));
    chain.restart();
    assertEquals(
        90, chain.commitEmptyBlock().state().epoch().getType(CHARTER_CHANGE).thresholdPercent());
    assertEquals(
        80, enact(setThreshold(CHARTER_CHANGE, 80)).getType(CHARTER_CHANGE).thresholdPercent());
  }

  @Test
  void changesOneQuotaAndKeepsTheOther() {
    enact(new KeyChange(CHARTER_CHANGE, "quotas", "{\"budget_bytes\":8000000000}"));
    Epoch epoch =
        enact(new KeyChange(CHARTER_CHANGE, "quotas", "{\"refill_bytes_per_day\":2000000}"));
    assertEquals(
        new Quotas(8_000_000_000L, 2_000_000), epoch.snapshot().charter().orElseThrow().quotas());
  }

  @Test
  void activatesOnlyAHigherRulesVersion() {
    IntFunction<KeyChange> createChange =
        version ->
            new KeyChange(CHARTER_CHANGE, "rules_version", "{\"rules_version\":" + version + "}");
    assertContains(
        "must be above " + rulesVersion, approve(createChange.apply(rulesVersion)).reason());
    approve(createChange.apply(rulesVersion + 1));
    assertEquals(
        rulesVersion + 1, chain.getState().copyPendingChanges().getSnapshot().rulesVersion());
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "dispatch_rule|{\"threshold_percent\":66}|above two-thirds",
        "dispatch_rule|{\"threshold_percent\":101}|above two-thirds",
        "dispatch_rule|{\"threshold_percent\":4294967376}|above two-thirds",
        "dispatch_rule|{\"threshold_percent\":66.9}|integer field",
        "dispatch_rule|{\"threshold_percent\":80,\"quorum\":1}|unexpected field",
        "dispatch_rule|{\"budget_bytes\":8000000}|must have threshold_percent",
        "dispatch_rule|80|must have threshold_percent",
        "no type|{\"threshold_percent\":80}|key must be",
        "quotas|{\"budget_bytes\":1}|budget_bytes must be in",
        "rules_version|{\"rules_version\":128}|rules_version must be in"
      })
  void refusesAMalformedCharterChange(String key, String value, String expectedMessage) {
    assertContains(
        expectedMessage, getRefusal(createProposal(new KeyChange(CHARTER_CHANGE, key, value))));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "node-0005|node-0004|{\"action\":\"remove_node\",\"node_id\":\"node-0005\"}",
        "node-0005|node-0004|{\"action\":\"update_node\",\"node_id\":\"node-0005\",\"node\":{\"region\":\"r\"}}",
        "member-7|member-6|{\"action\":\"remove_member\",\"member_id\":\"member-7\"}"
      })
  void acceptsAMembershipValueOnlyUnderTheKeyThatItNames(
      String targetId, String otherId, String value) {
    assertContains(
        targetId + ", but the key is " + otherId,
        getRefusal(createProposal(new KeyChange(MEMBERSHIP_CHANGE, otherId, value))));
    assertEquals(
        Outcome.PASSED, approve(new KeyChange(MEMBERSHIP_CHANGE, targetId, value)).outcome());
  }

  @Test
  void admitsNoNewFormUnderRulesVersion1() {
    chain = TestChain.createVersion1(network);
    assertContains(
        "need rules version 2",
        getRefusal(
            createProposal(List.of(new KeyChange(DISPATCH_RULE, "a", "1")), OptionalLong.of(0))));
    assertContains(
        "unexpected field \"node_id\"",
        getRefusal(
            createProposal(
                new KeyChange(
                    MEMBERSHIP_CHANGE,
                    "node-0005",
                    "{\"action\":\"remove_node\",\"node_id\":\"node-0005\"}"))));
    approve(new KeyChange(DISPATCH_RULE, "a", "1"));
    assertEquals(
        Optional.of(new KeyValue("1", 1, 0)), chain.getState().findValue(DISPATCH_RULE, "a"));
  }

  @Test
  void supersedesACharterValueThatOnlyRulesVersion1Admits() {
    assertEquals(
        Optional.of("the key or the value is no valid charter_change"),
        chain
            .getState()
            .copyPendingChanges()
            .applyChanges(List.of(new KeyChange(CHARTER_CHANGE, "article 5", "\"text\"")), _ -> 0));
  }
}
