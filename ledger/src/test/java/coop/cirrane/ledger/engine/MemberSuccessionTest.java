package coop.cirrane.ledger.engine;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import coop.cirrane.core.api.QuotaStatus;
import coop.cirrane.core.epoch.ProposalType;
import coop.cirrane.core.proposal.Proposal;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.ledger.TestNetwork;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The quotas of a member ID that passes to a successor. */
class MemberSuccessionTest {
  private static final String MEMBER_ID = TestNetwork.getMemberId(9);
  private static final String REMOVAL = "{\"action\":\"remove_member\"}";

  private final EngineChain chain = EngineChain.createFenced(25, 25, 25, 25);

  private String formatChange(String action, String keyId) {
    return "{\"action\":\"%s\",\"key\":\"%s\"}"
        .formatted(action, chain.network().getEd25519Signer(keyId).getPublicKey());
  }

  /** Passes the values in one block, and commits the boundary. */
  private void applyChanges(String... values) {
    chain.advanceTime(100);
    SignedProposal[] proposals = new SignedProposal[values.length];
    for (int index = 0; index < values.length; index++) {
      proposals[index] =
          chain.createProposal(ProposalType.MEMBERSHIP_CHANGE, MEMBER_ID, values[index]);
    }
    chain.vote(chain.openProposals(proposals), "y".repeat(values.length), 0, 1, 2, 3);
    chain.commitQueuedWork();
  }

  @CanIgnoreReturnValue
  private long openProposals(int count) {
    chain.advanceTime(100);
    return chain.openProposals(
        IntStream.range(0, count)
            .mapToObj(
                index ->
                    chain
                        .network()
                        .createProposal(
                            MEMBER_ID,
                            ProposalType.DISPATCH_RULE,
                            "key-" + index,
                            "1",
                            chain.getTimeMs() + 60_000,
                            Proposal.ANY_VERSION))
            .toArray(SignedProposal[]::new));
  }

  private QuotaStatus.Member getUse() {
    return chain.getState().getQuotaStatus(chain.getTimeMs()).members().stream()
        .filter(member -> member.memberId().equals(MEMBER_ID))
        .findFirst()
        .orElseThrow();
  }

  /** A restart counts the open pages again, and must get the same result. */
  private void assertOpenCounts(int expectedMemberCount, int expectedTotalCount) {
    for (int startCount = 0; startCount < 2; startCount++) {
      assertEquals(
          expectedMemberCount,
          getUse().open().stream().mapToInt(QuotaStatus.Open::proposalCount).sum());
      assertEquals(expectedTotalCount, chain.getState().getOpenProposalCount());
      chain.restart();
    }
  }

  @Test
  void openProposalsOfPredecessorsCountOnlyInTheTotals() {
    String addition = formatChange("add_member", MEMBER_ID);
    applyChanges(addition);
    long firstNumber = openProposals(5);
    applyChanges(REMOVAL);
    applyChanges(addition);
    assertOpenCounts(0, 5);

    long secondNumber = openProposals(3);
    chain.vote(firstNumber, "nn", 0, 1);
    assertOpenCounts(3, 6);

    applyChanges(REMOVAL, addition);
    openProposals(1);
    chain.vote(secondNumber, "yyy", 0, 1, 2);
    assertOpenCounts(1, 4);

    chain.advanceTime(61_000);
    chain.commitQueuedWork();
    assertOpenCounts(0, 0);
  }

  @Test
  void aKeyRotationKeepsTheUse() {
    applyChanges(formatChange("add_member", MEMBER_ID));
    openProposals(5);
    long remainingBytes = getUse().remainingBytes();
    applyChanges(formatChange("update_member", "rotated"));
    assertOpenCounts(5, 5);
    assertTrue(getUse().remainingBytes() < remainingBytes + 500);
  }
}
