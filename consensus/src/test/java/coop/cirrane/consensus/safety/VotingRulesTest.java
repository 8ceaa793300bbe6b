package coop.cirrane.consensus.safety;

import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import coop.cirrane.consensus.signing.JournalRecord;
import coop.cirrane.consensus.signing.SigningHistory;
import coop.cirrane.core.block.Block;
import coop.cirrane.core.block.BlockBody;
import coop.cirrane.core.block.BlockHeader;
import coop.cirrane.core.block.SignedBlock;
import coop.cirrane.core.block.UpgradeConsent;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.epoch.Attestation;
import coop.cirrane.core.epoch.RulesVersion;
import coop.cirrane.core.vote.EpochView;
import coop.cirrane.core.vote.Statement;
import coop.cirrane.core.vote.Views;
import coop.cirrane.core.vote.VoteKind;
import coop.cirrane.ledger.ExecutedBlock;
import coop.cirrane.ledger.LedgerState;
import coop.cirrane.ledger.TestChain;
import coop.cirrane.ledger.TestNetwork;
import java.util.List;
import java.util.Optional;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class VotingRulesTest {
  private SafetyFixture fixture = new SafetyFixture();
  private final OwnVotes votes = new OwnVotes();

  VotingRulesTest() {
    votes.enable(0);
  }

  @Test
  void acceptsABlockOnlyFromTheScheduledLeaderOfItsView() {
    int leader = fixture.getLeader(0);
    int other = (leader + 1) % 4;
    Block block = fixture.buildBlock(0).block();
    LedgerState state = fixture.chain.getState();
    Block blockOfOther =
        fixture.chain.ledger().startBlock(state, 0, other, TestChain.START_TIME_MS).build().block();

    assertTrue(isSignedByLeader(fixture.signBlock(block)));
    assertFalse(isSignedByLeader(fixture.signBlock(block, other)));
    assertFalse(isSignedByLeader(fixture.signBlock(blockOfOther)));
  }

  @Test
  void refusesABlockOfAnotherEpoch() {
    Digest zero = Digest.ZERO;
    Block block =
        Block.create(
            BlockBody.EMPTY,
            bodyHash ->
                new BlockHeader(
                    1,
                    zero,
                    0,
                    1,
                    -1,
                    zero,
                    fixture.getLeader(0),
                    0,
                    bodyHash,
                    0,
                    zero,
                    0,
                    zero,
                    zero,
                    zero,
                    zero));

    assertFalse(isSignedByLeader(fixture.signBlock(block)));
  }

  @Test
  void notarizesOnlyADurableBlock() {
    PendingBlock block = fixture.addBlock(fixture.buildBlock(0));
    fixture.tree.onSignaturesVerified(block, true);
    assertFalse(mayNotarize(block));

    fixture.tree.requestStorage(block);
    assertFalse(mayNotarize(block));

    fixture.tree.onDurable(block);
    assertTrue(mayNotarize(block));
  }

  @Test
  void notarizesOnlyABlockWithVerifiedSignatures() {
    PendingBlock block = fixture.addBlock(fixture.buildBlock(0));
    fixture.tree.onDurable(block);
    assertFalse(mayNotarize(block));

    fixture.tree.onSignaturesVerified(block, false);
    assertFalse(mayNotarize(block));
  }

  @Test
  void notarizesOnlyAnExecutedBlock() {
    Block invalid = fixture.forgeBlock(0, Views.BASE_VIEW, fixture.chain.getState().blockHash(), 1);

    assertFalse(mayNotarize(addCheckedBlock(invalid)));
  }

  @Test
  void extendsAVersion1EpochOnlyWithTheUpgrade() {
    fixture =
        new SafetyFixture(TestChain.createVersion1(TestNetwork.createModelled(10, 10, 10, 10)));
    Block oldBlock = fixture.buildBlock(0).block();
    installLatestRelease();
    PendingBlock ordinary = addCheckedBlock(oldBlock);
    assertNotNull(ordinary.getExecuted());
    assertFalse(mayNotarize(ordinary));
    PendingBlock boundaryToVersion2 = addCheckedBlock(fixture.buildBlock(0).block());
    assertTrue(boundaryToVersion2.header().closesEpoch());
    assertFalse(mayNotarize(boundaryToVersion2));
    Attestation.Aggregate signed =
        fixture.network.attestAggregate(
            fixture.epoch, UpgradeConsent.toSignedBytes(fixture.epoch.id()), 0, 1, 2, 3);
    ExecutedBlock upgrade =
        fixture
            .chain
            .ledger()
            .buildUpgrade(
                fixture.chain.getState(),
                0,
                fixture.getLeader(0),
                TestChain.START_TIME_MS,
                new UpgradeConsent(signed.signers(), signed.signature()));
    assertTrue(mayNotarize(addCheckedBlock(upgrade.block())));
  }

  @Test
  void notarizesTheTailOfAVersion1BoundaryThatOldSoftwareNotarized() {
    fixture =
        new SafetyFixture(TestChain.createVersion1(TestNetwork.createModelled(10, 10, 10, 10)));
    Block boundary = fixture.buildBoundaryBlock().block();
    installLatestRelease();
    fixture.addBlock(boundary);
    fixture.addNotarization(boundary);
    long view = boundary.view() + 1;

    assertTrue(
        mayNotarize(
            addCheckedBlock(TailBlocks.create(boundary.header(), view, fixture.getLeader(view)))));
  }

  @Test
  void notarizesOneBlockPerView() {
    PendingBlock first = addCheckedBlock(fixture.buildBlock(0).block());
    PendingBlock rival = addCheckedBlock(fixture.buildBlock(0).block());
    addNotarizeVote(first);

    assertFalse(mayNotarize(rival));
    assertThrows(IllegalStateException.class, () -> addNotarizeVote(rival));
    assertDoesNotThrow(() -> addNotarizeVote(first));
  }

  @Test
  void notarizesOnlyFromTheCurrentViewToTheEndOfItsWindow() {
    fixture.addNotarization(fixture.buildBlock(0).block());

    assertEquals(LongStream.range(1, 32).boxed().toList(), listOpenViews());
  }

  @Test
  void notarizesNothingInAWindowThatItHasNullified() {
    votes.add(Statement.createNullify(0));
    assertEquals(List.of(), listOpenViews());

    fixture.addNullification(0);
    assertEquals(LongStream.range(32, 64).boxed().toList(), listOpenViews());
  }

  @Test
  void signsNothingBeforeTheFirstSignableView() {
    assertFalse(new OwnVotes().isSignable(Views.MAX_VIEW));
    votes.enable(32);
    assertEquals(List.of(), listOpenViews());
    assertFalse(VotingRules.mayFinalize(31, votes));
    assertFalse(VotingRules.mayNullify(0, fixture.certificates, votes));

    fixture.addNullification(0);
    assertTrue(VotingRules.mayFinalize(32, votes));
    assertTrue(VotingRules.mayNullify(32, fixture.certificates, votes));
  }

  @Test
  void insideAWindowTheParentNeedsANotarizationOrThisNodesVote() {
    ExecutedBlock parent = fixture.buildBlock(0);
    ExecutedBlock rival = fixture.buildBlock(0);
    fixture.addBlock(parent);
    addNotarizeVote(fixture.addBlock(rival));
    PendingBlock child = addCheckedBlock(fixture.buildBlock(parent, 1).block());

    assertTrue(mayNotarize(addCheckedBlock(fixture.buildBlock(rival, 1).block())));
    assertFalse(mayNotarize(child));
    fixture.addNotarization(parent.block());
    assertTrue(mayNotarize(child));
  }

  @Test
  void theFirstBlockOfAWindowNeedsTheNotarizationOfItsParent() {
    ExecutedBlock parent = fixture.buildBlock(0);
    addNotarizeVote(fixture.addBlock(parent));
    PendingBlock child = addCheckedBlock(fixture.buildBlock(parent, 32).block());
    fixture.addNullification(0);

    assertFalse(mayNotarize(child));
    fixture.addNotarization(parent.block());
    assertTrue(mayNotarize(child));
  }

  @Test
  void theFirstBlockOfAWindowMaySkipOnlyNullifiedViews() {
    PendingBlock skipping = addCheckedBlock(fixture.buildBlock(32).block());
    fixture.addNotarization(fixture.buildBlock(0).block());
    fixture.addNullification(1);
    assertEquals(32, fixture.certificates.getCurrentView());

    assertFalse(mayNotarize(skipping));
    fixture.addNullification(0);
    assertTrue(mayNotarize(skipping));
  }

  @Test
  void finalizesNothingInAWindowThatItHasNullified() {
    votes.add(Statement.createNullify(5));

    assertFalse(VotingRules.mayFinalize(5, votes));
    assertFalse(VotingRules.mayFinalize(31, votes));
    assertTrue(VotingRules.mayFinalize(32, votes));
  }

  @Test
  void finalizesEachViewOnceAndInOrder() {
    votes.add(new Statement(VoteKind.FINALIZE, 5, fixture.buildBlock(0).block().hash()));
    votes.add(new Statement(VoteKind.FINALIZE, 3, fixture.buildBlock(0).block().hash()));

    assertFalse(VotingRules.mayFinalize(5, votes));
    assertTrue(VotingRules.mayFinalize(6, votes));
  }

  @Test
  void nullifiesOnlyViewsOfTheCurrentWindowAndNoneThatItHasFinalized() {
    assertTrue(VotingRules.mayNullify(0, fixture.certificates, votes));
    assertTrue(VotingRules.mayNullify(31, fixture.certificates, votes));
    assertFalse(VotingRules.mayNullify(32, fixture.certificates, votes));

    votes.add(new Statement(VoteKind.FINALIZE, 0, fixture.buildBlock(0).block().hash()));
    assertFalse(VotingRules.mayNullify(0, fixture.certificates, votes));
  }

  @Test
  void pruningKeepsTheVotesFromTheCommittedViewOn() {
    Digest blockHash = fixture.buildBlock(0).block().hash();
    for (long view : new long[] {31, 32}) {
      votes.add(new Statement(VoteKind.NOTARIZE, view, blockHash));
      votes.add(Statement.createNullify(view));
    }
    votes.prune(32);

    assertEquals(Optional.empty(), votes.findNotarizedHash(31));
    assertEquals(Optional.of(blockHash), votes.findNotarizedHash(32));
    assertFalse(votes.hasNullified(31));
    assertTrue(votes.hasNullified(32));
  }

  @Test
  void aNullifyVoteClosesItsViewAndTheRestOfItsWindowOnly() {
    votes.add(Statement.createNullify(5));

    assertTrue(VotingRules.isOpenForNotarize(4, fixture.certificates, votes));
    assertTrue(VotingRules.mayFinalize(4, votes));
    for (long view : new long[] {5, 31}) {
      assertFalse(VotingRules.isOpenForNotarize(view, fixture.certificates, votes));
      assertFalse(VotingRules.mayFinalize(view, votes));
    }
    assertTrue(VotingRules.mayFinalize(32, votes));
  }

  @Test
  void nullifiesNoViewBelowTheCurrentOne() {
    fixture.addCertificate(
        new Statement(VoteKind.NOTARIZE, 3, fixture.buildBlock(0).block().hash()));

    assertFalse(VotingRules.mayNullify(3, fixture.certificates, votes));
    assertTrue(VotingRules.mayNullify(4, fixture.certificates, votes));
  }

  @Test
  void proposesNotInTheFirstWindowAfterARejoin() {
    SigningHistory history = new SigningHistory(JournalRecord.NEW_JOURNAL);

    assertEquals(0, VotingRules.computeFirstProposableWindow(history, 0, 0));
    assertEquals(3, VotingRules.computeFirstProposableWindow(history, 0, Views.getFirstView(2)));
  }

  @Test
  void proposesNotInTheFirstWindowAfterTheRejoinOfAnEarlierProcess() {
    // A rejoin at view 63 sets the floor to 64, and lets the node vote from window 2 on.
    SigningHistory history =
        new SigningHistory(List.of(new JournalRecord.Floor(new EpochView(7, 64))));

    assertEquals(3, VotingRules.computeFirstProposableWindow(history, 7, 0));
    assertEquals(0, VotingRules.computeFirstProposableWindow(history, 8, 0));
  }

  @Test
  void continuesNoWindowInWhichTheJournalHoldsAProposal() {
    Digest blockHash = fixture.buildBlock(0).block().hash();
    SigningHistory history = new SigningHistory(JournalRecord.NEW_JOURNAL);
    history.add(
        new JournalRecord.SignedVote(
            0, new Statement(VoteKind.PROPOSE, 40, blockHash), Optional.empty()));
    history.add(
        new JournalRecord.SignedVote(
            0, new Statement(VoteKind.NOTARIZE, 200, blockHash), Optional.empty()));

    assertEquals(2, VotingRules.computeFirstProposableWindow(history, 0, 0));
  }

  private void installLatestRelease() {
    fixture.chain.installRelease(RulesVersion.LATEST);
    fixture = new SafetyFixture(fixture.chain);
  }

  private boolean isSignedByLeader(SignedBlock signed) {
    return VotingRules.isSignedByLeader(
        signed, fixture.epoch, fixture.schedule, fixture.network.scheme());
  }

  private boolean mayNotarize(PendingBlock block) {
    return VotingRules.mayNotarize(block, fixture.tree, fixture.certificates, votes);
  }

  private List<Long> listOpenViews() {
    return LongStream.range(0, 100)
        .filter(view -> VotingRules.isOpenForNotarize(view, fixture.certificates, votes))
        .boxed()
        .toList();
  }

  /** Adds a block that is durable and has valid signatures. */
  private PendingBlock addCheckedBlock(Block block) {
    PendingBlock pending = fixture.addBlock(block);
    fixture.tree.onSignaturesVerified(pending, true);
    fixture.tree.onDurable(pending);
    return pending;
  }

  private void addNotarizeVote(PendingBlock block) {
    votes.add(new Statement(VoteKind.NOTARIZE, block.view(), block.hash()));
  }
}
