package coop.cirrane.ledger;

import static coop.cirrane.core.epoch.ProposalType.DISPATCH_RULE;
import static coop.cirrane.core.epoch.ProposalType.MEMBERSHIP_CHANGE;
import static coop.cirrane.core.epoch.ProposalType.NODE_BAN;
import static coop.cirrane.core.epoch.ProposalType.WEIGHT_CHANGE;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.entry.Entry;
import coop.cirrane.core.entry.Outcome;
import coop.cirrane.core.epoch.RulesVersion;
import coop.cirrane.core.proposal.KeyChange;
import coop.cirrane.core.proposal.Proposal;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.core.proposal.Withdrawal;
import java.util.List;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** An open governance proposal is checked again against the nodes and members of its outcome. */
@ParameterizedClass(name = "rulesVersion={0}")
@ValueSource(ints = {3, 4, 5})
class OpenChangesTest {
  private static final String NODE_ID = TestNetwork.getNodeId(4);

  private ProposalChain chain;
  private int proposalCount;

  OpenChangesTest(int rulesVersion) {
    chain = createChain(rulesVersion);
  }

  private static ProposalChain createChain(int rulesVersion) {
    return ProposalChain.create(TestNetwork.createModelled(20, 20, 20, 20, 20), rulesVersion);
  }

  private SignedProposal createProposal(KeyChange... changes) {
    return chain
        .network()
        .createProposal(
            List.of(changes),
            "r" + proposalCount++,
            OptionalLong.empty(),
            chain.getTimeMs() + 60_000);
  }

  private static Outcome getOutcome(ExecutedBlock block) {
    return ((Entry.Decision) block.entries().getFirst().content()).outcome();
  }

  private void passChanges(KeyChange... changes) {
    assertEquals(Outcome.PASSED, getOutcome(chain.approveProposals(createProposal(changes))));
    chain.commitEmptyBlock();
  }

  static List<KeyChange> listNodeChanges() {
    return List.of(
        new KeyChange(NODE_BAN, NODE_ID, "\"offense\""),
        new KeyChange(WEIGHT_CHANGE, NODE_ID, "21"),
        new KeyChange(MEMBERSHIP_CHANGE, NODE_ID, "{\"action\":\"remove_node\"}"),
        new KeyChange(
            MEMBERSHIP_CHANGE,
            NODE_ID,
            "{\"action\":\"update_node\",\"node\":{\"region\":\"east\"}}"));
  }

  private Outcome approveAfterReplacement(KeyChange change) {
    Digest openingHash = chain.openBatch(createProposal(change));
    String addition =
        TestNetwork.formatNodeAddition(
            chain.network().createNode("successor", TestNetwork.getMemberId(7), 10, "west"));
    passChanges(
        new KeyChange(NODE_BAN, NODE_ID, "\"replaced\""),
        new KeyChange(MEMBERSHIP_CHANGE, NODE_ID, addition));
    chain.restart();
    return getOutcome(chain.approveBatch(openingHash));
  }

  @ParameterizedTest
  @MethodSource("listNodeChanges")
  void anOpenChangeDoesNotApplyToTheNextNodeWithItsId(KeyChange change) {
    assertEquals(Outcome.SUPERSEDED, approveAfterReplacement(change));
    passChanges(change);

    chain = createChain(RulesVersion.SECOND);
    assertEquals(Outcome.PASSED, approveAfterReplacement(change));
  }

  @Test
  void anOpenBanStillAppliesAfterAKeyRotation() {
    Digest openingHash = chain.openBatch(createProposal(listNodeChanges().getFirst()));
    passChanges(
        new KeyChange(
            MEMBERSHIP_CHANGE,
            NODE_ID,
            "{\"action\":\"update_node\",\"node\":{\"ed25519_key\":\"%s\"}}"
                .formatted(chain.network().getEd25519Signer("next").getPublicKey())));
    assertEquals(Outcome.PASSED, getOutcome(chain.approveBatch(openingHash)));
  }

  @ParameterizedTest(name = "addsNode={0}")
  @ValueSource(booleans = {false, true})
  void anOpenChangeDoesNotApplyToTheNextMemberWithItsId(boolean addsNode) {
    String memberId = TestNetwork.getMemberId(7);
    KeyChange removal =
        new KeyChange(MEMBERSHIP_CHANGE, memberId, "{\"action\":\"remove_member\"}");
    Digest openingHash =
        chain.openBatch(createProposal(addsNode ? createFirstNode(memberId) : removal));
    passChanges(removal);
    passChanges(createMemberAddition(memberId));
    assertEquals(Outcome.SUPERSEDED, getOutcome(chain.approveBatch(openingHash)));
  }

  @Test
  void aNewMemberAndItsNodeCanBeOpenTogether() {
    Digest openingHash = chain.openBatch(createProposal(createFirstNode("lake")));
    passChanges(createMemberAddition("lake"));
    assertEquals(Outcome.PASSED, getOutcome(chain.approveBatch(openingHash)));
  }

  @Test
  void theNodeOfANewMemberDoesNotJoinTheNextMemberWithItsId() {
    Digest openingHash = chain.openBatch(createProposal(createFirstNode("lake")));
    passChanges(createMemberAddition("lake"));
    passChanges(new KeyChange(MEMBERSHIP_CHANGE, "lake", "{\"action\":\"remove_member\"}"));
    passChanges(createMemberAddition("lake"));
    assertEquals(Outcome.SUPERSEDED, getOutcome(chain.approveBatch(openingHash)));
  }

  @Test
  void theNextMemberWithAnIdCannotWithdrawEarlierProposals() {
    String memberId = TestNetwork.getMemberId(7);
    var formerKey = chain.network().getEd25519Signer(memberId);
    Digest ledgerId = chain.network().genesis().ledgerId();
    SignedProposal proposal =
        SignedProposal.sign(
            ledgerId,
            new Proposal(
                memberId,
                formerKey.getPublicKey(),
                List.of(new KeyChange(DISPATCH_RULE, "key", "1")),
                "",
                OptionalLong.empty(),
                chain.getTimeMs() + 60_000,
                1),
            formerKey);
    chain.openBatch(proposal);
    assertTrue(chain.acceptsWithdrawal(Withdrawal.sign(ledgerId, proposal.id(), formerKey)));
    passChanges(new KeyChange(MEMBERSHIP_CHANGE, memberId, "{\"action\":\"remove_member\"}"));
    passChanges(createMemberAddition(memberId));

    Withdrawal withdrawal =
        Withdrawal.sign(ledgerId, proposal.id(), chain.network().getEd25519Signer("next"));
    assertFalse(chain.acceptsWithdrawal(withdrawal));
  }

  private KeyChange createMemberAddition(String memberId) {
    return new KeyChange(
        MEMBERSHIP_CHANGE,
        memberId,
        "{\"action\":\"add_member\",\"key\":\"%s\"}"
            .formatted(chain.network().getEd25519Signer("next").getPublicKey()));
  }

  private KeyChange createFirstNode(String memberId) {
    return new KeyChange(
        MEMBERSHIP_CHANGE,
        "first",
        TestNetwork.formatNodeAddition(chain.network().createNode("first", memberId, 1, "east")));
  }

  private SignedProposal createNodeAddition(String nodeId, int weight) {
    String value =
        TestNetwork.formatNodeAddition(
            chain.network().createNode(nodeId, TestNetwork.getMemberId(0), weight, "east"));
    return createProposal(new KeyChange(MEMBERSHIP_CHANGE, nodeId, value));
  }

  /** Member 0 has 20 of 100, and a third with a further 20. */
  @ParameterizedTest(name = "crossesBoundary={0}")
  @ValueSource(booleans = {false, true})
  void twoOpenChangesDoNotGiveAMemberAThirdTogether(boolean crossesBoundary) {
    assertEquals(Outcome.SUPERSEDED, approveTwoAdditions(crossesBoundary));

    chain = createChain(RulesVersion.SECOND);
    assertEquals(Outcome.PASSED, approveTwoAdditions(false));
  }

  private Outcome approveTwoAdditions(boolean crossesBoundary) {
    Digest first = chain.openBatch(createNodeAddition("a", 10));
    Digest second = chain.openBatch(createNodeAddition("b", 10));
    assertEquals(Outcome.PASSED, getOutcome(chain.approveBatch(first)));
    if (crossesBoundary) {
      chain.commitEmptyBlock();
      chain.restart();
    }
    return getOutcome(chain.approveBatch(second));
  }

  @Test
  void aChangeThatGivesAMemberAThirdByItselfCanPass() {
    assertEquals(Outcome.PASSED, getOutcome(chain.approveProposals(createNodeAddition("a", 20))));
  }
}
