package coop.cirrane.core.receipt;

import static coop.cirrane.core.receipt.SigningQuorum.MEMBER_ID;
import static coop.cirrane.core.receipt.SigningQuorum.NODE_WEIGHT;
import static coop.cirrane.core.receipt.SigningQuorum.OTHER_HASH;
import static coop.cirrane.core.receipt.SigningQuorum.SCHEME;
import static coop.cirrane.core.receipt.SigningQuorum.createFirstEpoch;
import static coop.cirrane.core.receipt.SigningQuorum.createHeader;
import static coop.cirrane.core.receipt.SigningQuorum.createNextEpoch;
import static coop.cirrane.core.receipt.SigningQuorum.getEd25519Key;
import static coop.cirrane.core.receipt.SigningQuorum.getMemberKey;
import static coop.cirrane.core.receipt.SigningQuorum.signAggregate;
import static coop.cirrane.core.receipt.SigningQuorum.signHead;
import static coop.cirrane.core.receipt.SigningQuorum.signTransition;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.common.reflect.Reflection;
import coop.cirrane.core.ballot.BallotLeaf;
import coop.cirrane.core.ballot.BallotProof;
import coop.cirrane.core.ballot.BallotRecord;
import coop.cirrane.core.ballot.BallotSet;
import coop.cirrane.core.ballot.Choice;
import coop.cirrane.core.ballot.ChoiceVector;
import coop.cirrane.core.ballot.LeafProof;
import coop.cirrane.core.ballot.SetLeaf;
import coop.cirrane.core.ballot.Sheet;
import coop.cirrane.core.ballot.SparseChoices;
import coop.cirrane.core.block.BlockHeader;
import coop.cirrane.core.block.EpochTransition;
import coop.cirrane.core.block.Head;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.entry.Entry;
import coop.cirrane.core.entry.Outcome;
import coop.cirrane.core.epoch.Epoch;
import coop.cirrane.core.epoch.ProposalType;
import coop.cirrane.core.epoch.RulesVersion;
import coop.cirrane.core.merkle.MerkleTree;
import coop.cirrane.core.proposal.KeyChange;
import coop.cirrane.core.proposal.Proposal;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.crypto.SignatureScheme;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Each test changes one claim of a valid receipt, and lets the whole quorum sign the result. */
class ForgedReceiptTest {
  private static final long DEADLINE_MS = 1_000;
  private static final KeyChange CHANGE = new KeyChange(ProposalType.DISPATCH_RULE, "key", "1");

  private Epoch first = createFirstEpoch(RulesVersion.THIRD);

  /** The epoch of the entry, the ballots and the head. */
  private Epoch epoch = first;

  private List<KeyChange> changes = List.of(CHANGE);
  private long openingEpochNumber;
  private Digest openingSnapshotHash = first.snapshot().hash();
  private long entryTimeMs = DEADLINE_MS;
  private Outcome outcome = Outcome.PASSED;
  private List<Long> furtherKeyVersions = List.of();
  private UnaryOperator<Digest> changeOpeningHash = UnaryOperator.identity();

  /** Nodes 0 to 2 vote yes. These are the yes, no and abstain weights that the entry claims. */
  private long[] weights = {3 * NODE_WEIGHT, 0, 0};

  private ChoiceVector hashedChoices =
      ChoiceVector.create(4, index -> index < 3 ? Choice.YES : Choice.BLANK);
  private Function<Digest, List<BallotProof>> signBallots =
      hash -> List.of(signSheet(hash, 1, 0, 1, 2));

  @Test
  void theUnchangedReceiptIsValid() {
    LegacyReceipt receipt = createReceipt();
    ReceiptVerifier verifier = new ReceiptVerifier(SCHEME, first.genesis());

    VerifiedReceipt verified = verifier.verify(receipt);

    assertEquals(67, verified.toSummary().requiredWeight());
    assertEquals(receipt, verified.toReceipt());
    assertEquals(first.genesis(), verifier.genesis());
  }

  @Test
  void anEntryMustHoldTheHashOfItsBallots() {
    hashedChoices = ChoiceVector.create(4, index -> index > 0 ? Choice.YES : Choice.BLANK);

    assertRefused("do not give the weights");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void anEntryMustHoldEachWeightOfItsBallots(int weightIndex) {
    weights[weightIndex]++;

    assertRefused("do not give the weights");
  }

  @Test
  void aRecordAfterTheDecidingOneIsNotCounted() {
    signBallots = hash -> List.of(signSheet(hash, 1, 0, 1, 2), signSheet(hash, 1, 3));

    assertRefused("ballot record 1 adds no counted ballot");
  }

  @Test
  void aBlankChoiceIsNoBallot() {
    ChoiceVector blank = ChoiceVector.createBlank(1);
    signBallots = hash -> List.of(signRecord(hash, blank, 3), signSheet(hash, 1, 0, 1, 2));

    assertRefused("ballot record 0 adds no counted ballot");
  }

  @Test
  void aSheetMustHaveTheSizeOfItsBatch() {
    signBallots = hash -> List.of(signSheet(hash, 2, 0, 1, 2));

    assertRefused("does not fit the batch size");
  }

  @Test
  void anEntryMustNameTheOpeningHeader() {
    changeOpeningHash = _ -> OTHER_HASH;

    assertRefused("does not name the opening header");
  }

  @Test
  void anOpeningHeaderMustNameTheSnapshotOfItsEpoch() {
    openingSnapshotHash = OTHER_HASH;

    assertRefused("does not name the snapshot");
  }

  @Test
  void aBatchCannotOpenAfterTheEpochOfItsEntry() {
    openingEpochNumber = 1;

    assertRefused("does not name the snapshot");
  }

  @Test
  void onlyVersion2DecidesABatchOfAnEarlierEpoch() {
    epoch = createNextEpoch(first);
    assertValid();

    useVersion1();
    epoch = createNextEpoch(first);
    assertRefused("does not name the snapshot");
  }

  @Test
  void onlyVersion2CountsBallotSets() {
    signBallots = hash -> List.of(signSheet(hash, 1, 0, 1), signLeaf(hash, 2));
    assertValid();

    useVersion1();
    assertRefused("has no ballot sets");
  }

  @Test
  void onlyVersion2HasExtendedProposals() {
    changes = List.of(CHANGE, new KeyChange(ProposalType.DISPATCH_RULE, "other", "1"));
    furtherKeyVersions = List.of(1L);
    assertValid();

    useVersion1();
    assertRefused("has no extended proposal");
  }

  @Test
  void aProposalThatDidNotPassHasNoFurtherKeyVersions() {
    changes = List.of(CHANGE, new KeyChange(ProposalType.DISPATCH_RULE, "other", "1"));
    outcome = Outcome.SUPERSEDED;
    assertValid();

    furtherKeyVersions = List.of(1L);
    assertRefused("further_key_versions");
  }

  @Test
  void onlyVersion1PassesAProposalAfterItsDeadline() {
    entryTimeMs = DEADLINE_MS + 1;
    assertRefused("the outcome must be expired");

    useVersion1();
    assertValid();
  }

  @Test
  void aDecisionCannotBeShownForAnotherSignedProposal() {
    LegacyReceipt valid = createReceipt();
    changes = List.of(new KeyChange(ProposalType.DISPATCH_RULE, "key", "2"));
    LegacyReceipt receipt =
        new LegacyReceipt(
            createReceipt().proposal(),
            valid.openingHeader(),
            List.of(),
            valid.ballots(),
            valid.entry(),
            List.of(),
            valid.head(),
            List.of());

    assertRefused("decides proposal", verifier -> verifier.verify(receipt));
  }

  @Test
  void aReceiptMustHoldADecision() {
    LegacyReceipt valid = createReceipt();
    Entry entry = new Entry(0, Digest.ZERO, 0, 0, new Entry.EpochChange(OTHER_HASH));
    LegacyReceipt receipt =
        new LegacyReceipt(
            valid.proposal(),
            valid.openingHeader(),
            List.of(),
            valid.ballots(),
            entry,
            List.of(),
            valid.head(),
            List.of());

    assertRefused("is not a decision", verifier -> verifier.verify(receipt));
  }

  @Test
  void theEntriesOfAGroupMustShareTheirEpoch() {
    LegacyReceipt receipt = createReceipt();
    List<Entry> entries =
        List.of(
            receipt.entry(), new Entry(1, Digest.ZERO, 1, DEADLINE_MS, receipt.entry().content()));
    MerkleTree ledger = new MerkleTree(entries);
    List<ReceiptBundle.Item> items =
        IntStream.range(0, 2)
            .mapToObj(
                index ->
                    new ReceiptBundle.Item(
                        receipt.proposal(),
                        List.of(),
                        entries.get(index),
                        ledger.proveInclusion(index)))
            .toList();
    ReceiptBundle bundle =
        new ReceiptBundle(
            List.of(),
            signHead(epoch, createHeader(0, epoch.snapshot().hash(), ledger)),
            List.of(new ReceiptBundle.Group(receipt.openingHeader(), receipt.ballots(), items)));

    assertRefused("is not of its group's epoch", verifier -> verifier.verify(bundle));
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void anEntryVerifiesUnderAHeadBeyondTheRememberedEpochs(boolean startsAtTheEntry) {
    epoch = createNextEpoch(first);
    LegacyReceipt receipt = createReceipt();
    ReceiptVerifier verifier = new ReceiptVerifier(SCHEME, first.genesis());
    verifier.verify(receipt);
    List<EpochTransition> transitions =
        new ArrayList<>(startsAtTheEntry ? List.of() : receipt.transitions());
    Epoch last = epoch;
    while (last.number() < 70) {
      Epoch next = createNextEpoch(last);
      transitions.add(signTransition(last, next));
      last = next;
    }
    Head head =
        signHead(
            last,
            createHeader(
                last.number(), last.snapshot().hash(), new MerkleTree(List.of(receipt.entry()))));

    ReceiptBundle bundle = new ReceiptBundle(transitions, head, receipt.toBundle().groups());
    VerifiedReceipt verified = verifier.verify(bundle).getFirst();
    assertEquals(epoch.snapshot(), verified.snapshot());
    if (!startsAtTheEntry) {
      LateBallot late = new LateBallot(1, signLeaf(receipt.openingHeader().computeHash(), 3), null);
      assertEquals(Choice.YES, verifier.verifyLateBallots(verified, List.of(late)).get(3));
    }
  }

  /** The second thread finds the check running, and must still get its result. */
  @Test
  void aThreadThatSharesARunningCheckRefusesItsInvalidSignature() throws Exception {
    signBallots = _ -> List.of(signSheet(OTHER_HASH, 1, 0, 1, 2));
    LegacyReceipt receipt = createReceipt();
    assertBothThreadsRefuse(
        scheme -> {
          BallotSignatureCache cache = new BallotSignatureCache(scheme, new SignatureCache());
          return () ->
              cache.verifyAll(epoch, receipt.openingHeader().computeHash(), receipt.ballots());
        });
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aThreadThatSharesTheCheckOfAnInvalidHeadRefusesIt(boolean isInBundle) throws Exception {
    ReceiptBundle valid = createReceipt().toBundle();
    Head head =
        new Head(valid.head().header(), valid.head().signers(), signHead(epoch).signature());
    assertBothThreadsRefuse(
        scheme -> {
          ReceiptVerifier verifier = new ReceiptVerifier(scheme, first.genesis());
          return () -> {
            try {
              if (isInBundle) {
                verifier.verify(new ReceiptBundle(List.of(), head, valid.groups()));
              } else {
                verifier.verifyHead(head, List.of());
              }
              return true;
            } catch (VerificationException e) {
              return false;
            }
          };
        });
  }

  /** The first thread's first signature check lasts until the second thread waits or has ended. */
  private static void assertBothThreadsRefuse(
      Function<SignatureScheme, Callable<Boolean>> createVerification) throws Exception {
    CompletableFuture<Void> isCheckRunning = new CompletableFuture<>();
    CompletableFuture<Void> mayCheckEnd = new CompletableFuture<>();
    Callable<Boolean> verify =
        createVerification.apply(
            Reflection.newProxy(
                SignatureScheme.class,
                (_, method, arguments) -> {
                  if (isCheckRunning.complete(null)) {
                    mayCheckEnd.join();
                  }
                  return method.invoke(SCHEME, arguments);
                }));
    FutureTask<Boolean> firstResult = new FutureTask<>(verify);
    FutureTask<Boolean> secondResult = new FutureTask<>(verify);
    Thread.ofPlatform().daemon().start(firstResult);
    isCheckRunning.join();
    Thread second = Thread.ofPlatform().daemon().start(secondResult);
    while (second.isAlive() && second.getState() != Thread.State.WAITING) {
      Thread.onSpinWait();
    }
    mayCheckEnd.complete(null);
    assertFalse(firstResult.get());
    assertFalse(secondResult.get());
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 20, 39})
  void oneInvalidSignatureAmongParallelChecksRefusesAll(int invalidIndex) {
    Digest openingHash = new Digest(1, 0, 0, 0);
    List<BallotProof> sheets = new ArrayList<>();
    for (int index = 0; index < 40; index++) {
      sheets.add(signSheet(index == invalidIndex ? Digest.ZERO : openingHash, 1 + index, 0));
    }
    var cache = new BallotSignatureCache(SCHEME, new SignatureCache());
    assertFalse(cache.verifyAll(first, openingHash, sheets));
    assertFalse(cache.verifyAll(first, openingHash, sheets));
    sheets.remove(invalidIndex);
    assertTrue(cache.verifyAll(first, openingHash, sheets));
  }

  @Test
  void aValidSetSaysNothingAboutAnotherEpochOrBatch() {
    BallotSignatureCache cache = new BallotSignatureCache(SCHEME, new SignatureCache());
    BallotSet set = signSet(OTHER_HASH, 0);
    for (BallotProof leaf : List.of(new SetLeaf.Source(set).getLeaf(0), set.proveLeaf(0))) {
      assertTrue(cache.verifyAll(epoch, OTHER_HASH, List.of(leaf)));
      assertFalse(cache.verifyAll(createNextEpoch(epoch), OTHER_HASH, List.of(leaf)));
      assertFalse(cache.verifyAll(epoch, Digest.ZERO, List.of(leaf)));
    }
  }

  @Test
  void aLateBallotMustBeSignedForTheDecisionInItsEpochOrALaterOne() {
    Digest hash = createReceipt().openingHeader().computeHash();
    LateBallot earlier = new LateBallot(0, signLeaf(hash, 3), null);
    epoch = createNextEpoch(first);
    ReceiptVerifier verifier = new ReceiptVerifier(SCHEME, first.genesis());
    VerifiedReceipt verified = verifier.verify(createReceipt());
    assertEquals(hashedChoices, verifier.verifyLateBallots(verified, List.of()));
    assertEquals(
        ChoiceVector.create(4, _ -> Choice.YES),
        verifier.verifyLateBallots(verified, List.of(new LateBallot(1, signLeaf(hash, 3), null))));
    for (LateBallot invalid : List.of(earlier, new LateBallot(1, signLeaf(OTHER_HASH, 3), null))) {
      assertThrows(
          VerificationException.class,
          () -> verifier.verifyLateBallots(verified, List.of(invalid)));
    }
  }

  @Test
  void aLateBallotOfVersion1MustBeASheet() {
    useVersion1();
    LegacyReceipt receipt = createReceipt();
    Digest hash = receipt.openingHeader().computeHash();
    ReceiptVerifier verifier = new ReceiptVerifier(SCHEME, first.genesis());
    VerifiedReceipt verified = verifier.verify(receipt);
    assertEquals(
        Choice.YES,
        verifier
            .verifyLateBallots(verified, List.of(new LateBallot(0, signSheet(hash, 1, 3), null)))
            .get(3));
    assertThrows(
        VerificationException.class,
        () ->
            verifier.verifyLateBallots(
                verified, List.of(new LateBallot(0, signLeaf(hash, 3), null))));
  }

  private void useVersion1() {
    first = createFirstEpoch(RulesVersion.FIRST);
    epoch = first;
    openingSnapshotHash = first.snapshot().hash();
  }

  private LegacyReceipt createReceipt() {
    Proposal proposal =
        new Proposal(
            MEMBER_ID,
            getMemberKey().getPublicKey(),
            changes,
            "",
            OptionalLong.empty(),
            DEADLINE_MS,
            0);
    SignedProposal signed =
        SignedProposal.sign(first.genesis().ledgerId(), proposal, getMemberKey());
    BlockHeader opening =
        createHeader(openingEpochNumber, openingSnapshotHash, new MerkleTree(List.of(signed.id())));
    Entry.Decision decision =
        new Entry.Decision(
            signed.id(),
            outcome,
            "",
            changeOpeningHash.apply(opening.computeHash()),
            0,
            Entry.Decision.hashBallots(hashedChoices),
            weights[0],
            weights[1],
            weights[2],
            1,
            furtherKeyVersions);
    Entry entry = new Entry(0, Digest.ZERO, epoch.number(), entryTimeMs, decision);
    return new LegacyReceipt(
        signed,
        opening,
        List.of(),
        signBallots.apply(opening.computeHash()),
        entry,
        List.of(),
        signHead(
            epoch,
            createHeader(epoch.number(), epoch.snapshot().hash(), new MerkleTree(List.of(entry)))),
        epoch.number() == 0 ? List.of() : List.of(signTransition(first, epoch)));
  }

  private BallotRecord signSheet(Digest openingHash, int size, int... signerIndexes) {
    return signRecord(openingHash, ChoiceVector.create(size, _ -> Choice.YES), signerIndexes);
  }

  private BallotRecord signRecord(Digest openingHash, ChoiceVector choices, int... signerIndexes) {
    return new BallotRecord(
        choices,
        signAggregate(new Sheet(openingHash, choices).toSignedBytes(epoch.id()), signerIndexes));
  }

  private LeafProof signLeaf(Digest openingHash, int signerIndex) {
    return signSet(openingHash, signerIndex).proveLeaf(0);
  }

  private BallotSet signSet(Digest openingHash, int signerIndex) {
    List<BallotLeaf> leaves =
        List.of(
            new BallotLeaf(openingHash, SparseChoices.of(ChoiceVector.create(1, _ -> Choice.YES))));
    return new BallotSet(
        signerIndex,
        leaves,
        getEd25519Key(signerIndex).sign(BallotSet.toSignedBytes(epoch.id(), leaves)));
  }

  private void assertValid() {
    assertEquals(
        outcome, new ReceiptVerifier(SCHEME, first.genesis()).verify(createReceipt()).outcome());
  }

  private void assertRefused(String expectedCause) {
    LegacyReceipt receipt = createReceipt();
    assertRefused(expectedCause, verifier -> verifier.verify(receipt));
  }

  private void assertRefused(String expectedCause, Consumer<ReceiptVerifier> verify) {
    ReceiptVerifier verifier = new ReceiptVerifier(SCHEME, first.genesis());
    String cause =
        assertThrows(VerificationException.class, () -> verify.accept(verifier)).getMessage();
    assertTrue(cause.contains(expectedCause), cause);
  }
}
