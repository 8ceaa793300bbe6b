package coop.cirrane.consensus.signing;

import static coop.cirrane.consensus.signing.SignerFixture.createEpochId;
import static coop.cirrane.consensus.signing.SignerFixture.createNotarization;
import static coop.cirrane.consensus.signing.SignerFixture.createVote;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.common.collect.Lists;
import coop.cirrane.consensus.protocol.StreamKey;
import coop.cirrane.consensus.signing.SigningRequest.MarkStale;
import coop.cirrane.consensus.signing.SigningRequest.RaiseFloor;
import coop.cirrane.consensus.signing.SigningRequest.SignVote;
import coop.cirrane.core.vote.Certificate;
import coop.cirrane.core.vote.EpochView;
import coop.cirrane.core.vote.VoteKind;
import coop.cirrane.crypto.Ed25519PublicKey;
import coop.cirrane.crypto.ModelledSignatureScheme;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SignerTest {
  private final SignerFixture fixture = new SignerFixture(JournalRecord.NEW_JOURNAL);

  @Test
  @Tag("known-issue")
  void knownIssueAFloorInADistantEpochOutlastsAKeyRotation() {
    fixture.process(new SigningRequest.RaiseFloor(new EpochView(1_000_000, 0)));
    Signer rotated =
        new Signer(
            ModelledSignatureScheme.createEd25519Signer(new byte[] {3}),
            ModelledSignatureScheme.createBlsSigner(new byte[] {4}),
            fixture);
    assertTrue(
        rotated
            .process(List.of(SignerFixture.createVote(1, VoteKind.NOTARIZE, 0, 1)))
            .getFirst()
            .refusal()
            .isPresent(),
        "once this is fixed, expect a signature");
  }

  @ParameterizedTest(name = "{0}({1}), then {2}({3}) of block {4}: {5}")
  @CsvSource({
    "PROPOSE, 5, PROPOSE, 5, 2, false",
    "NOTARIZE, 5, NOTARIZE, 5, 2, false",
    "FINALIZE, 5, FINALIZE, 5, 2, false",
    "NOTARIZE, 5, NOTARIZE, 5, 1, true",
    "NOTARIZE, 5, NOTARIZE, 6, 2, true",
    "NOTARIZE, 5, FINALIZE, 5, 2, true",
    "NOTARIZE, 5, NULLIFY, 5, 0, true",
    "NULLIFY, 5, FINALIZE, 4, 1, true",
    "NULLIFY, 5, FINALIZE, 5, 1, false",
    "NULLIFY, 5, FINALIZE, 31, 1, false",
    "NULLIFY, 5, FINALIZE, 32, 1, true",
    "FINALIZE, 5, NULLIFY, 0, 0, false",
    "FINALIZE, 5, NULLIFY, 5, 0, false",
    "FINALIZE, 5, NULLIFY, 6, 0, true",
    "FINALIZE, 32, NULLIFY, 31, 0, true",
    "NULLIFY, 5, NULLIFY, 9, 0, true"
  })
  void appliesTheVotingRulesBeforeAndAfterARestart(
      VoteKind firstKind,
      long firstView,
      VoteKind kind,
      long view,
      long blockNumber,
      boolean isAllowed) {
    assertTrue(fixture.isAccepted(createVote(0, firstKind, firstView, 1)));
    SignerFixture restarted = new SignerFixture(fixture.records);
    assertEquals(isAllowed, fixture.isAccepted(createVote(0, kind, view, blockNumber)));
    assertEquals(isAllowed, restarted.isAccepted(createVote(0, kind, view, blockNumber)));
    assertTrue(fixture.isAccepted(createVote(1, kind, view, blockNumber)));
  }

  @Test
  void signaturesCoverTheEpochAndTheStatement() {
    SignVote propose = createVote(2, VoteKind.PROPOSE, 0, 1);
    SignVote notarize = createVote(2, VoteKind.NOTARIZE, 0, 1);
    assertEquals(
        Optional.of(fixture.ed25519Key.sign(propose.statement().toSignedBytes(createEpochId(2)))),
        fixture.process(propose).ed25519());
    assertEquals(
        Optional.of(fixture.blsKey.sign(notarize.statement().toSignedBytes(createEpochId(2)))),
        fixture.process(notarize).bls());
    assertNotEquals(
        fixture.process(notarize), fixture.process(createVote(3, VoteKind.NOTARIZE, 0, 1)));
  }

  @Test
  void finalizeRequiresAndJournalsTheNotarizationOfItsBlock() {
    SignVote finalize = createVote(0, VoteKind.FINALIZE, 5, 1);
    for (Optional<Certificate> notarization :
        List.of(
            Optional.<Certificate>empty(),
            Optional.of(createNotarization(5, 2)),
            Optional.of(createNotarization(4, 1)))) {
      assertFalse(
          fixture.isAccepted(new SignVote(finalize.epochId(), finalize.statement(), notarization)));
    }
    assertTrue(fixture.isAccepted(finalize));
    assertEquals(
        new JournalRecord.SignedVote(
            0, finalize.statement(), Optional.of(createNotarization(5, 1))),
        fixture.records.getLast());
  }

  @Test
  void forcedVotingEndsWithARestart() {
    SignerFixture wiped = new SignerFixture(List.of());
    wiped.process(new SigningRequest.ForceVoting(new EpochView(0, 5)));

    assertFalse(wiped.isAccepted(createVote(0, VoteKind.NULLIFY, 4, 0)));
    assertTrue(wiped.isAccepted(createVote(0, VoteKind.NULLIFY, 5, 0)));
    assertFalse(wiped.isAccepted(createVote(0, VoteKind.NOTARIZE, 6, 1)));
    assertTrue(wiped.isAccepted(createVote(0, VoteKind.NOTARIZE, 64, 1)));
    assertFalse(wiped.isAccepted(createVote(0, VoteKind.NOTARIZE, 64, 2)));
    wiped.restart();
    assertFalse(wiped.isAccepted(createVote(0, VoteKind.NOTARIZE, 65, 1)));
    wiped.process(new SigningRequest.ForceVoting(new EpochView(0, 5)));
    assertFalse(wiped.isAccepted(createVote(0, VoteKind.NOTARIZE, 64, 2)));
    wiped.process(new SigningRequest.RaiseFloor(new EpochView(0, 70)));
    wiped.process(new SigningRequest.MarkStale());
    assertFalse(wiped.isAccepted(createVote(0, VoteKind.NOTARIZE, 96, 1)));
  }

  @Test
  void theHighestWindowFollowsTheFloorAndTheVotesOfOneEpoch() {
    SignerFixture rejoined =
        new SignerFixture(List.of(new JournalRecord.Floor(new EpochView(1, 70))));
    assertEquals(2, new SigningHistory(rejoined.records).getHighestWindow(1));
    rejoined.process(createVote(1, VoteKind.NULLIFY, 128, 0));
    rejoined.process(createVote(2, VoteKind.NULLIFY, 320, 0));
    SigningHistory history = new SigningHistory(rejoined.records);
    assertEquals(
        List.of(0L, 4L, 10L, 0L),
        Lists.transform(List.of(0, 1, 2, 3), epoch -> history.getHighestWindow(epoch)));
  }

  @Test
  void oneGroupSharesOneSyncAndIsCheckedAgainstItself() {
    List<SigningResult> results =
        fixture.signer.process(
            List.of(
                createVote(0, VoteKind.NOTARIZE, 0, 1),
                createVote(0, VoteKind.NOTARIZE, 0, 2),
                createVote(0, VoteKind.NULLIFY, 0, 0)));
    assertEquals(
        List.of(false, true, false),
        Lists.transform(results, result -> result.refusal().isPresent()));
    assertEquals(1, fixture.syncCount);
    assertEquals(results.getFirst(), fixture.process(createVote(0, VoteKind.NOTARIZE, 0, 1)));
    assertEquals(1, fixture.syncCount);
  }

  @Test
  void returnsNoSignatureIfTheSyncFails() {
    fixture.isDiskFull = true;
    assertThrows(
        IllegalStateException.class, () -> fixture.process(createVote(0, VoteKind.NOTARIZE, 0, 1)));
  }

  @Test
  void aMissingJournalAllowsOnlyAStreamKeyUntilTheFloorIsRaised() {
    SignerFixture wiped = new SignerFixture(List.of());
    assertFalse(wiped.isAccepted(createVote(0, VoteKind.NOTARIZE, 64, 1)));
    Ed25519PublicKey key = wiped.ed25519Key.getPublicKey();
    assertEquals(
        Optional.of(wiped.ed25519Key.sign(StreamKey.toSignedBytes(createEpochId(0), key))),
        wiped.process(new SigningRequest.SignStreamKey(createEpochId(0), key)).ed25519());
    wiped.process(new RaiseFloor(new EpochView(0, 64)));
    wiped.restart();
    assertFalse(wiped.isAccepted(createVote(0, VoteKind.NOTARIZE, 63, 1)));
    assertTrue(wiped.isAccepted(createVote(0, VoteKind.NOTARIZE, 64, 1)));
  }

  @Test
  void pruningNeverLowersTheFloor() {
    fixture.process(createVote(0, VoteKind.NOTARIZE, 1, 1));
    fixture.process(new RaiseFloor(new EpochView(0, 64)));
    fixture.process(new RaiseFloor(new EpochView(0, 0)));
    assertEquals(List.of(new JournalRecord.Floor(new EpochView(0, 64))), fixture.records);
    assertFalse(fixture.isAccepted(createVote(0, VoteKind.NOTARIZE, 1, 2)));
  }

  @Test
  void aStaleJournalTakesNoVoteUntilTheFloorIsRaised() {
    fixture.process(new MarkStale());
    fixture.restart();
    assertFalse(fixture.isAccepted(createVote(0, VoteKind.NOTARIZE, 64, 1)));
    fixture.process(new RaiseFloor(new EpochView(0, 64)));
    assertTrue(fixture.isAccepted(createVote(0, VoteKind.NOTARIZE, 64, 1)));
  }

  /** Mixes requests, restarts and pruning, and compares every pair of accepted requests. */
  @Test
  void neverSignsAConflictInRandomSequences() {
    int refusalCount = 0;
    for (long seed = 0; seed < 300; seed++) {
      SplittableRandom random = new SplittableRandom(seed);
      SignerFixture current = new SignerFixture(JournalRecord.NEW_JOURNAL);
      List<SigningRequest> acceptedRequests = new ArrayList<>();
      for (int step = 0; step < 100; step++) {
        SigningRequest request = drawRequest(random);
        if (current.isAccepted(request)) {
          assertEquals(
              List.of(),
              acceptedRequests.stream().filter(earlier -> conflicts(earlier, request)).toList(),
              "seed " + seed);
          acceptedRequests.add(request);
        } else {
          refusalCount++;
        }
        assertEquals(
            current.signer.getRecords(),
            new SigningHistory(current.records).toRecords(),
            "seed " + seed);
        if (random.nextInt(8) == 0) {
          current.restart();
        }
      }
    }
    assertTrue(refusalCount > 1_000, "the sequences must provoke refusals, got " + refusalCount);
  }

  private static SigningRequest drawRequest(SplittableRandom random) {
    long epoch = random.nextInt(2);
    long view = random.nextInt(29, 35);
    return random.nextInt(40) == 0
        ? new RaiseFloor(new EpochView(epoch, view))
        : createVote(epoch, VoteKind.values()[random.nextInt(4)], view, random.nextInt(2));
  }

  private static boolean conflicts(SigningRequest first, SigningRequest second) {
    return first instanceof SignVote vote
        && second instanceof SignVote other
        && vote.epochId().equals(other.epochId())
        && vote.statement().conflictsWith(other.statement());
  }

  /** A kill between two writes would leave a journal that the node does not expect. */
  @Test
  void aListOfRequestsIsOneWrite() {
    SigningRequest last = createVote(0, VoteKind.NOTARIZE, 129, 1);
    fixture.signer.process(
        List.of(new RaiseFloor(new EpochView(0, 64)), new RaiseFloor(new EpochView(0, 128)), last));
    assertEquals(1, fixture.syncCount);
    assertEquals(fixture.signer.getRecords(), fixture.records);
    fixture.process(last);
    assertEquals(1, fixture.syncCount);
  }
}
