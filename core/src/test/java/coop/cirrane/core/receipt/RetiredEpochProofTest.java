package coop.cirrane.core.receipt;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import coop.cirrane.core.ballot.Choice;
import coop.cirrane.core.entry.Entry;
import coop.cirrane.core.entry.Outcome;
import coop.cirrane.core.epoch.ProposalType;
import coop.cirrane.core.epoch.RulesVersion;
import coop.cirrane.core.proposal.KeyChange;
import coop.cirrane.crypto.ModelledSignatureScheme;
import coop.cirrane.crypto.SignatureScheme;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Retired keys can sign transitions that leave the true chain and return to the trusted epoch. */
class RetiredEpochProofTest {
  private static final SignatureScheme SCHEME = ModelledSignatureScheme.INSTANCE;

  @ParameterizedTest(name = "isBallotLate={0}")
  @ValueSource(booleans = {false, true})
  void transitionsBeforeTheTrustedEpochAuthenticateNoBallot(boolean isBallotLate) {
    var chain = new RangeChain(SCHEME, RulesVersion.FOURTH, 10, 10, 10, 10);
    long number = chain.openProposal(60_000, new KeyChange(ProposalType.DISPATCH_RULE, "key", "1"));
    chain.commitBlock();
    if (!isBallotLate) {
      chain.closeEpoch();
    }
    chain.addBallot(number, Choice.YES, 0, 1, 2);
    Entry entry = chain.addDecision(number, Outcome.PASSED);
    chain.commitBlock();
    if (isBallotLate) {
      chain.closeEpoch();
      chain.addBallot(number, Choice.NO, 3);
      chain.commitBlock();
    }
    chain.closeEpoch();
    chain.closeEpoch();
    chain.commitBlock();
    RangeReceipt withTransitions = chain.createReceipt(entry, 0);
    RangeReceipt withPinnedSnapshots = chain.createReceipt(entry, chain.epoch().number());
    var trusting = new ReceiptVerifier(SCHEME, chain.epoch());

    assertEquals(
        entry, new ReceiptVerifier(SCHEME, chain.genesis()).verify(withTransitions).entry());
    String message =
        assertThrows(IllegalArgumentException.class, () -> trusting.verify(withTransitions))
            .getMessage();
    assertTrue(message.startsWith("no verdict: the proof rests on the keys of epoch 1"), message);
    assertEquals(
        isBallotLate ? "yyyn" : "yyy-",
        trusting.verify(withPinnedSnapshots).allChoicesByNode().toString());
  }
}
