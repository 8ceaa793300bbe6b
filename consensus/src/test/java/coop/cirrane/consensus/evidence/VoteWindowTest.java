package coop.cirrane.consensus.evidence;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.epoch.Epoch;
import coop.cirrane.core.evidence.Evidence;
import coop.cirrane.core.evidence.SignedClaim.OfVote;
import coop.cirrane.core.vote.EpochView;
import coop.cirrane.core.vote.Statement;
import coop.cirrane.core.vote.Views;
import coop.cirrane.core.vote.VoteKind;
import coop.cirrane.ledger.TestNetwork;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class VoteWindowTest implements EpochVerifier.Listener {
  private final TestNetwork network = TestNetwork.createModelled(1, 1, 1, 1);
  private final Epoch epoch = Epoch.createFirst(network.genesis());
  private final VoteWindow window =
      new VoteWindow(new EpochVerifier(epoch, network.scheme(), this), EpochView.FIRST);
  private final List<Evidence> evidence = new ArrayList<>();
  private int checkCount;

  @Override
  public void onVerified(long epochNumber, int signerIndex, boolean isValid) {
    checkCount++;
  }

  @Override
  public void onEvidence(Evidence found) {
    evidence.add(found);
  }

  /** Returns a vote in the name of node 0, with the key of {@code keyIndex}. */
  private OfVote signVote(Statement statement, int keyIndex) {
    return window.verifier.createVote(
        0,
        statement,
        network
            .getBlsSigner(TestNetwork.getNodeId(keyIndex))
            .sign(statement.toSignedBytes(epoch.id())));
  }

  @Test
  void aForgedVoteCostsOneCheckWhateverItConflictsWith() {
    for (long view = 0; view < Views.WINDOW_LENGTH; view++) {
      assertTrue(window.addVote(0, signVote(Statement.createNullify(view), 0)));
    }
    var conflicting =
        new Statement(VoteKind.FINALIZE, Views.getLastView(0), new Digest(1, 2, 3, 4));

    boolean isKept = window.addVote(0, signVote(conflicting, 1));
    assertEquals(1, checkCount);
    assertFalse(isKept);
    assertEquals(List.of(), evidence);

    assertTrue(window.addVote(0, signVote(conflicting, 0)));
    assertEquals(3, checkCount);
    assertEquals(1, evidence.size());
  }
}
