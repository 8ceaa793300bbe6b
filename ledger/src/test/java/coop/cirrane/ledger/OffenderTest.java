package coop.cirrane.ledger;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.entry.Outcome;
import coop.cirrane.core.epoch.Epoch;
import coop.cirrane.core.epoch.NodeInfo;
import coop.cirrane.core.epoch.ProposalType;
import coop.cirrane.core.evidence.Evidence;
import coop.cirrane.core.evidence.SignedClaim;
import coop.cirrane.core.proposal.SignedProposal;
import org.junit.jupiter.api.Test;

/** An offense belongs to a node, and not to a later node with the same ID. */
class OffenderTest {
  private static final int NODE_INDEX = 4;
  private static final String NODE_ID = TestNetwork.getNodeId(NODE_INDEX);
  private static final String MEMBER_ID = TestNetwork.getMemberId(NODE_INDEX);

  private final TestNetwork network = TestNetwork.createModelled(10, 10, 10, 10, 1);
  private final TestChain chain = new TestChain(network);

  @Test
  void excludesNodeWithNewKeysUnderBannedId() {
    recordOffense(chain.getState().epoch());
    passChanges(createBan());
    passChanges(createAddition("new-keys", MEMBER_ID));
    assertFalse(chain.getState().hasOffense(NODE_ID));
    chain.restart();
    assertFalse(chain.getState().hasOffense(NODE_ID));

    recordOffense(chain.getState().epoch());
    assertTrue(chain.getState().hasOffense(NODE_ID));
  }

  @Test
  void excludesSuccessorWhenEvidenceArrivesLate() {
    Epoch first = chain.getState().epoch();
    passChanges(createBan());
    passChanges(createAddition("new-keys", MEMBER_ID));
    recordOffense(first);
    assertFalse(chain.getState().hasOffense(NODE_ID));
  }

  @Test
  void excludesNodeOfAnotherMemberThatOneBoundaryPutsUnderTheId() {
    recordOffense(chain.getState().epoch());
    chain.approveProposals(createBan(), createAddition("new-keys", "member-7"));
    ExecutedBlock boundary = chain.startBlock(chain.getState()).build();
    assertFalse(boundary.state().hasOffense(NODE_ID));
    assertFalse(chain.commit(boundary).state().hasOffense(NODE_ID));
  }

  @Test
  void includesOffenderThatRotatesItsKeysOrReturnsWithThem() {
    recordOffense(chain.getState().epoch());
    NodeInfo rotated = network.createNode("rotated", MEMBER_ID, 1, "north");
    passChanges(
        chain.createProposal(
            ProposalType.MEMBERSHIP_CHANGE,
            NODE_ID,
            """
            {"action":"update_node","node":{"bls_key":"%s","proof_of_possession":"%s",\
            "ed25519_key":"%s"}}"""
                .formatted(rotated.blsKey(), rotated.proofOfPossession(), rotated.ed25519Key())));
    assertTrue(chain.getState().hasOffense(NODE_ID));

    passChanges(createBan());
    passChanges(createAddition("rotated", "member-7"));
    assertTrue(chain.getState().hasOffense(NODE_ID));
  }

  /** The state machine does not check the signatures. */
  private void recordOffense(Epoch epoch) {
    Evidence evidence = Evidence.create(epoch.number(), signClaim("y"), signClaim("n"));
    chain.commitBlock(builder -> assertTrue(builder.addEvidence(evidence)));
  }

  private SignedClaim signClaim(String choices) {
    return SignedClaim.OfBallots.create(
        Digest.ZERO, chain.signSheet(Digest.ZERO, choices, NODE_INDEX));
  }

  private SignedProposal createBan() {
    return chain.createProposal(ProposalType.NODE_BAN, NODE_ID, "\"two ballots\"");
  }

  private SignedProposal createAddition(String keySeed, String memberId) {
    return chain.createProposal(
        ProposalType.MEMBERSHIP_CHANGE,
        NODE_ID,
        TestNetwork.formatNodeAddition(network.createNode(keySeed, memberId, 1, "north")));
  }

  private void passChanges(SignedProposal proposal) {
    assertEquals(
        Outcome.PASSED,
        chain.approveProposals(proposal).decisions().getFirst().decision().outcome());
    chain.commitEmptyBlock();
  }
}
