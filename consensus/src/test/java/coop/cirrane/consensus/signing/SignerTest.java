package coop.cirrane.consensus.signing;

import static coop.cirrane.consensus.signing.SignerFixture.createDigest;
import static coop.cirrane.consensus.signing.SignerFixture.createEpochId;
import static coop.cirrane.consensus.signing.SignerFixture.createNotarization;
import static coop.cirrane.consensus.signing.SignerFixture.createSheet;
import static coop.cirrane.consensus.signing.SignerFixture.createVote;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.common.collect.Lists;
import coop.cirrane.consensus.signing.SigningRequest.MarkStale;
import coop.cirrane.consensus.signing.SigningRequest.RaiseFloor;
import coop.cirrane.consensus.signing.SigningRequest.SignBallots;
import coop.cirrane.consensus.signing.SigningRequest.SignRejoin;
import coop.cirrane.consensus.signing.SigningRequest.SignVote;
import coop.cirrane.core.ballot.BallotLeaf;
import coop.cirrane.core.ballot.BallotSet;
import coop.cirrane.core.ballot.SparseChoices;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.vote.Certificate;
import coop.cirrane.core.vote.EpochView;
import coop.cirrane.core.vote.VoteKind;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SignerTest {
  private final SignerFixture fixture = new SignerFixture(JournalRecord.NEW_JOURNAL);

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
  void forcedVotingAllowsNoBallotAndEndsWithARestart() {
    SignerFixture wiped = new SignerFixture(List.of());
    wiped.process(new SigningRequest.ForceVoting(new EpochView(0, 5)));

    assertFalse(wiped.isAccepted(createVote(0, VoteKind.NULLIFY, 4, 0)));
    assertTrue(wiped.isAccepted(createVote(0, VoteKind.NULLIFY, 5, 0)));
    assertFalse(wiped.isAccepted(createVote(0, VoteKind.NOTARIZE, 6, 1)));
    assertTrue(wiped.isAccepted(createVote(0, VoteKind.NOTARIZE, 64, 1)));
    assertFalse(wiped.isAccepted(createVote(0, VoteKind.NOTARIZE, 64, 2)));
    assertFalse(wiped.isAccepted(createSheet(0, 64, "yyy")));
    wiped.restart();
    assertFalse(wiped.isAccepted(createVote(0, VoteKind.NOTARIZE, 65, 1)));
    wiped.process(new SigningRequest.ForceVoting(new EpochView(0, 5)));
    assertFalse(wiped.isAccepted(createVote(0, VoteKind.NOTARIZE, 64, 2)));
    wiped.process(new SigningRequest.RaiseFloor(new EpochView(0, 70), List.of()));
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
                createSheet(0, 0, "yyy")));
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
  void sheetPositionsAreWriteOnce() {
    assertTrue(fixture.isAccepted(createSheet(0, 1, "y--")));
    assertTrue(fixture.isAccepted(createSheet(0, 1, "-n-")));
    fixture.restart();
    assertFalse(fixture.isAccepted(createSheet(0, 1, "n-y")));
    assertFalse(fixture.isAccepted(createSheet(0, 1, "ya-")));
    assertTrue(fixture.isAccepted(createSheet(0, 1, "yna")));
  }

  @Test
  void refusesASheetThatDoesNotMatchItsHeader() {
    assertFalse(fixture.isAccepted(createSheet(0, 1, "yyyy")));
    assertFalse(fixture.isAccepted(moveToEpoch(0, createSheet(1, 1, "yyy"))));
  }

  @Test
  void signsOneRootForSeveralBatchesOrRefusesThemAll() {
    List<SigningRequest.BatchChoices> batches =
        Stream.of(createSheet(0, 1, "y--"), createSheet(0, 2, "---"), createSheet(0, 3, "-na"))
            .map(request -> request.batches().getFirst())
            .sorted(Comparator.comparing(batch -> batch.opening().computeHash()))
            .toList();
    assertFalse(fixture.isAccepted(new SignBallots(createEpochId(0), batches.reversed(), true)));
    SigningResult result = fixture.process(new SignBallots(createEpochId(0), batches, true));

    List<BallotLeaf> leaves =
        batches.stream()
            .filter(batch -> batch.choices().countBallots() > 0)
            .map(
                batch ->
                    new BallotLeaf(
                        batch.opening().computeHash(), SparseChoices.of(batch.choices())))
            .toList();
    assertEquals(
        Optional.of(fixture.ed25519Key.sign(BallotSet.toSignedBytes(createEpochId(0), leaves))),
        result.ed25519());
    assertEquals(
        Lists.transform(
            leaves, leaf -> fixture.blsKey.sign(leaf.toSheet(3).toSignedBytes(createEpochId(0)))),
        result.shares());

    fixture.restart();
    List<SigningRequest.BatchChoices> conflicting =
        Stream.of(createSheet(0, 2, "y--"), createSheet(0, 3, "-y-"))
            .map(request -> request.batches().getFirst())
            .sorted(Comparator.comparing(batch -> batch.opening().computeHash()))
            .toList();
    assertFalse(fixture.isAccepted(new SignBallots(createEpochId(0), conflicting, false)));
    assertTrue(fixture.isAccepted(createSheet(0, 2, "n--")));
  }

  @Test
  void aCarriedBatchCountsAsOpenedAtTheStartOfEachLaterEpoch() {
    assertTrue(fixture.isAccepted(createSheet(0, 1, "y--")));
    assertTrue(fixture.isAccepted(moveToEpoch(1, createSheet(0, 1, "--n"))));
    fixture.process(new RaiseFloor(new EpochView(1, 64), List.of()));
    fixture.restart();

    assertFalse(fixture.isAccepted(moveToEpoch(1, createSheet(0, 1, "--y"))));
    assertTrue(fixture.isAccepted(moveToEpoch(1, createSheet(0, 1, "-y-"))));
    assertFalse(fixture.isAccepted(createSheet(0, 1, "y--")), "epoch 0 is over");
    assertFalse(fixture.isAccepted(moveToEpoch(1, createSheet(0, 2, "y--"))));
    assertTrue(fixture.isAccepted(moveToEpoch(2, createSheet(0, 2, "y--"))));
  }

  @Test
  void aChoiceBindsInAllLaterEpochsUntilItsBatchIsReleased() {
    SignBallots first = createSheet(0, 1, "y--");
    assertTrue(fixture.isAccepted(first));
    assertTrue(fixture.isAccepted(moveToEpoch(1, createSheet(0, 1, "-n-"))));
    assertTrue(fixture.isAccepted(moveToEpoch(2, createSheet(0, 1, "---"))));
    fixture.process(new RaiseFloor(new EpochView(2, 64), List.of()));
    fixture.restart();

    assertFalse(fixture.isAccepted(moveToEpoch(2, createSheet(0, 1, "n--"))));
    assertFalse(fixture.isAccepted(moveToEpoch(3, createSheet(0, 1, "-y-"))));
    assertTrue(fixture.isAccepted(moveToEpoch(3, createSheet(0, 1, "yna"))));
    EpochView floor = new EpochView(3, 64);
    fixture.process(new RaiseFloor(floor, List.of(getOpeningHash(first))));
    assertEquals(List.of(new JournalRecord.Floor(floor)), fixture.records);
  }

  @Test
  void theJournalCoversAllEpochsOfABatchOnlyIfItKnewTheBatchInItsFirst() {
    SignBallots known = createSheet(0, 1, "---");
    SignBallots carried = createSheet(0, 2, "y--");
    fixture.process(known);
    fixture.process(moveToEpoch(1, known));
    fixture.process(moveToEpoch(1, carried));
    EpochView opening = new EpochView(0, 1);
    assertTrue(new SigningHistory(fixture.records).coversAllEpochs(opening, createDigest(9)));
    fixture.process(new RaiseFloor(new EpochView(1, 64), List.of()));

    SigningHistory history = new SigningHistory(fixture.records);
    assertTrue(history.coversAllEpochs(opening, getOpeningHash(known)));
    assertFalse(history.coversAllEpochs(opening, getOpeningHash(carried)));
    assertFalse(history.coversAllEpochs(opening, createDigest(9)));
    history.add(new JournalRecord.Stale());
    assertFalse(history.coversAllEpochs(opening, getOpeningHash(known)));
  }

  private static SignBallots moveToEpoch(long epoch, SignBallots request) {
    return new SignBallots(createEpochId(epoch), request.batches(), false);
  }

  private static Digest getOpeningHash(SignBallots request) {
    return request.batches().getFirst().opening().computeHash();
  }

  @Test
  void aMissingJournalAllowsOnlyARejoinUntilTheFloorIsRaised() {
    SignerFixture wiped = new SignerFixture(List.of());
    assertFalse(wiped.isAccepted(createVote(0, VoteKind.NOTARIZE, 64, 1)));
    assertFalse(wiped.isAccepted(createSheet(0, 64, "yyy")));
    assertTrue(
        wiped.process(new SignRejoin(createEpochId(0), createDigest(1))).ed25519().isPresent());
    wiped.process(new RaiseFloor(new EpochView(0, 64), List.of()));
    wiped.restart();
    assertFalse(wiped.isAccepted(createVote(0, VoteKind.NOTARIZE, 63, 1)));
    assertFalse(wiped.isAccepted(createSheet(0, 63, "yyy")));
    assertTrue(wiped.isAccepted(createVote(0, VoteKind.NOTARIZE, 64, 1)));
  }

  @Test
  void pruningDropsOnlyTheReleasedBatchesAndNeverLowersTheFloor() {
    SignBallots retained = createSheet(0, 1, "y--");
    fixture.process(retained);
    fixture.process(createSheet(0, 2, "y--"));
    fixture.process(
        new RaiseFloor(new EpochView(0, 64), List.of(getOpeningHash(createSheet(0, 2, "---")))));
    fixture.process(new RaiseFloor(new EpochView(0, 0), List.of()));
    assertTrue(fixture.isAccepted(createSheet(0, 1, "yn-")));
    assertFalse(fixture.isAccepted(createSheet(0, 1, "n--")));
    assertFalse(fixture.isAccepted(createSheet(0, 2, "yn-")));
  }

  @Test
  void aStaleJournalRetainsNoSheet() {
    SignBallots sheet = createSheet(0, 1, "y--");
    fixture.process(sheet);
    fixture.process(new MarkStale());
    fixture.restart();
    assertFalse(fixture.isAccepted(createVote(0, VoteKind.NOTARIZE, 64, 1)));
    fixture.process(new RaiseFloor(new EpochView(0, 64), List.of()));
    assertFalse(fixture.isAccepted(createSheet(0, 1, "yn-")));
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
    int draw = random.nextInt(40);
    if (draw == 0) {
      return new RaiseFloor(
          new EpochView(epoch, view),
          List.of(getOpeningHash(createSheet(0, random.nextInt(29, 35), "---"))));
    }
    return draw < 12
        ? moveToEpoch(
            epoch,
            createSheet(
                random.nextLong(epoch + 1),
                view,
                random
                    .ints(3, 0, 5)
                    .mapToObj(index -> "--yna".substring(index, index + 1))
                    .collect(Collectors.joining())))
        : createVote(epoch, VoteKind.values()[random.nextInt(4)], view, random.nextInt(2));
  }

  private static boolean conflicts(SigningRequest first, SigningRequest second) {
    if (first instanceof SignVote vote && second instanceof SignVote other) {
      return vote.epochId().equals(other.epochId())
          && vote.statement().conflictsWith(other.statement());
    }
    return first instanceof SignBallots sheet
        && second instanceof SignBallots other
        && sheet.epochId().equals(other.epochId())
        && getOpeningHash(sheet).equals(getOpeningHash(other))
        && sheet.batches().getFirst().choices().conflictsWith(other.batches().getFirst().choices());
  }

  /** A kill between two writes would leave a journal that the node does not expect. */
  @Test
  void aListOfRequestsIsOneWrite() {
    SigningRequest last = createVote(0, VoteKind.NOTARIZE, 129, 1);
    fixture.signer.process(
        List.of(
            new RaiseFloor(new EpochView(0, 64), List.of()),
            new RaiseFloor(new EpochView(0, 128), List.of()),
            last));
    assertEquals(1, fixture.syncCount);
    assertEquals(fixture.signer.getRecords(), fixture.records);
    fixture.process(last);
    assertEquals(1, fixture.syncCount);
  }
}
