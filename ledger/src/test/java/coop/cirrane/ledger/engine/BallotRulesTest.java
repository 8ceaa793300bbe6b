package coop.cirrane.ledger.engine;

import static coop.cirrane.ledger.TestNetwork.getNodeId;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.common.collect.Lists;
import com.google.common.primitives.Bytes;
import coop.cirrane.core.ballot.Choice;
import coop.cirrane.core.block.Block;
import coop.cirrane.core.block.BlockHeader;
import coop.cirrane.core.block.BodyPart;
import coop.cirrane.core.block.NumberedWithdrawal;
import coop.cirrane.core.codec.ByteReader;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.entry.Entry;
import coop.cirrane.core.entry.Outcome;
import coop.cirrane.core.epoch.ProposalType;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.core.proposal.Withdrawal;
import coop.cirrane.core.range.Anchor;
import coop.cirrane.core.range.Fence;
import coop.cirrane.core.range.RangeChoices;
import coop.cirrane.core.range.RangeRecord;
import coop.cirrane.ledger.DecidedProposal;
import coop.cirrane.ledger.InvalidBlockException;
import coop.cirrane.ledger.Rejection;
import coop.cirrane.ledger.TestNetwork;
import coop.cirrane.ledger.page.PageEdits;
import coop.cirrane.ledger.table.EngineKeys;
import coop.cirrane.ledger.table.StateTable;
import coop.cirrane.ledger.voter.Voters;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

/** Which records a block holds, and what they decide. Five nodes have a weight of 20 each. */
class BallotRulesTest {
  private final EngineChain chain = EngineChain.createFenced(20, 20, 20, 20, 20);

  private static List<Outcome> listOutcomes(List<DecidedProposal> decisions) {
    return decisions.stream().map(decided -> decided.decision().outcome()).toList();
  }

  private void assertRefusal(RecordRefusal expected, RangeRecord record) {
    assertEquals(Optional.of(expected), chain.startBlock().addRecord(record));
  }

  private long openPlain(long deadlineIntervalMs) {
    return chain.openProposals(chain.createPlainProposal(deadlineIntervalMs));
  }

  private void setWeight(int nodeIndex, int weight) {
    chain.applyGovernance(
        chain.createProposal(ProposalType.WEIGHT_CHANGE, getNodeId(nodeIndex), "" + weight));
  }

  @Test
  void oneRecordDecidesProposalsOfSeveralBlocks() {
    long first = openPlain(60_000);
    chain.openProposals(chain.createPlainProposal(60_000), chain.createPlainProposal(60_000));

    assertEquals(List.of(), chain.vote(first, "y-y", 0, 1, 2).decisions());
    BlockOutcome outcome =
        chain.commitRecords(chain.signRecord(first, "yn", 3), chain.signRecord(first, "-a", 4));

    assertEquals(List.of(Outcome.PASSED, Outcome.REJECTED), listOutcomes(outcome.decisions()));
    Entry.Decision rejected = outcome.decisions().getLast().decision();
    assertEquals(
        List.of(0L, 20L, 20L),
        List.of(rejected.yesWeight(), rejected.noWeight(), rejected.abstainWeight()));
    assertEquals(
        Entry.Decision.hashBallots(TestNetwork.parseChoices("---na")), rejected.ballotsHash());
    assertEquals(1, rejected.count().orElseThrow().proposalNumber());
    assertEquals(3, outcome.ballotCount());
    assertEquals(1, chain.getState().getOpenProposalCount());
  }

  @Test
  void aPassedEntryNamesThePreviousOneOfItsKey() {
    long first =
        chain.openProposals(chain.createPlainProposal(9_000), chain.createPlainProposal(9_000));
    List<DecidedProposal> decisions = chain.vote(first, "yy", 0, 1, 2, 3).decisions();

    assertEquals(
        List.of(List.of(-1L), List.of(0L)),
        Lists.transform(
            decisions, decided -> decided.decision().count().orElseThrow().previousIndexes()));
    assertEquals(
        2, chain.getState().findValue(ProposalType.DISPATCH_RULE, "key").orElseThrow().version());
  }

  @Test
  void aStaleExpectedVersionSupersedes() {
    long number =
        chain.openProposals(
            chain
                .network()
                .createProposal(
                    TestNetwork.getMemberId(0),
                    ProposalType.DISPATCH_RULE,
                    "key",
                    "1",
                    chain.getTimeMs(),
                    1));

    assertEquals(
        List.of(Outcome.SUPERSEDED), listOutcomes(chain.vote(number, "y", 0, 1, 2, 3).decisions()));
    assertEquals(Optional.empty(), chain.getState().findValue(ProposalType.DISPATCH_RULE, "key"));
  }

  @Test
  void anAnchorBindsBothItsHeightAndItsHash() {
    long number = openPlain(60_000);
    RangeChoices choices = EngineChain.parseChoices(number, "y");
    Anchor opening = chain.findAnchor(number);
    chain.commitEmptyBlock();
    chain.commitFences(1);
    Anchor fence = chain.findAnchor(number, 1);
    chain.commitEmptyBlock();

    for (int nodeIndex = 0; nodeIndex < 2; nodeIndex++) {
      Anchor valid = nodeIndex == 0 ? opening : fence;
      for (Anchor altered :
          List.of(
              new Anchor(valid.height() + 1, valid.hash()),
              new Anchor(valid.height(), chain.getState().blockHash()))) {
        assertRefusal(RecordRefusal.UNUSABLE_ANCHOR, chain.signRecord(altered, choices, nodeIndex));
      }
      RangeRecord record = chain.signRecord(valid, choices, nodeIndex);
      assertEquals(Optional.empty(), chain.getState().checkRecord(record, chain.getTimeMs()));
      chain.commitRecords(record);
      assertEquals(
          Optional.of(RecordRefusal.NOTHING_NEW),
          chain.getState().checkRecord(record, chain.getTimeMs()));
    }
  }

  @Test
  void aRetryOfAnOverdueOpenProposalIsADuplicate() {
    SignedProposal proposal = chain.createPlainProposal(10);
    chain.openProposals(proposal);
    chain.advanceTime(11);
    Supplier<Optional<Rejection.Code>> check =
        () -> chain.getState().checkProposal(proposal, chain.getTimeMs()).map(Rejection::code);

    assertEquals(Optional.of(Rejection.Code.DUPLICATE), check.get());
    chain.commitEmptyBlock();
    assertEquals(Optional.of(Rejection.Code.DEADLINE_PASSED), check.get());
  }

  @Test
  void aRecordedBallotSurvivesABoundaryWithoutItsNode() {
    long number = openPlain(60_000);
    chain.vote(number, "y", 0, 1);
    RangeRecord inFlight = chain.signRecord(number, "y", 2);

    setWeight(4, 5);
    chain.restart();

    Entry.Decision decision = chain.commitRecords(inFlight).decisions().getFirst().decision();
    assertEquals(Outcome.PASSED, decision.outcome());
    assertEquals(60, decision.yesWeight());
    assertEquals(1, decision.count().orElseThrow().weightEpoch());
  }

  @Test
  void aBoundaryWeighsOpenProposalsAgainWithoutAnyRecord() {
    long number = openPlain(60_000);
    chain.vote(number, "y", 0, 1, 2);

    setWeight(4, 5);

    assertTrue(chain.getState().hasQueuedWork());
    assertEquals(List.of(Outcome.PASSED), listOutcomes(chain.commitQueuedWork()));
  }

  @Test
  void aBannedNodeStopsCountingAndItsSuccessorInheritsNoBallot() {
    long number = openPlain(60_000);
    chain.vote(number, "y", 0, 1, 2);
    RangeRecord ofPredecessor = chain.signRecord(openPlain(60_000), "y", 0);
    String addition = TestNetwork.formatNodeAddition(chain.createNode(getNodeId(0), "other", 20));
    long change =
        chain.openProposals(
            chain.createProposal(ProposalType.NODE_BAN, getNodeId(0), "\"offense\""),
            chain.createProposal(ProposalType.MEMBERSHIP_CHANGE, getNodeId(0), addition));
    chain.vote(change, "yy", 1, 2, 3, 4);
    chain.commitQueuedWork();

    assertEquals(5, chain.getSnapshot().getVoterNumber(0));
    assertEquals(List.of(), chain.vote(number, "y", 3).decisions());
    assertRefusal(RecordRefusal.UNKNOWN_SIGNER, ofPredecessor);
    assertRefusal(RecordRefusal.FENCED, chain.signRecord(number, "y", 0));
    chain.commitFences(0);
    assertEquals(List.of(Outcome.PASSED), listOutcomes(chain.vote(number, "y", 0).decisions()));
  }

  @Test
  void aKeyChangeVoidsTheBallotsOfTheOldKey() {
    long number = openPlain(60_000);
    chain.vote(number, "y", 0, 1, 2);
    RangeRecord ofOldKey = chain.signRecord(openPlain(60_000), "y", 0);

    chain.applyGovernance(chain.createKeyChange(getNodeId(0), "rotated"));

    assertRefusal(RecordRefusal.FENCED, ofOldKey);
    assertEquals(List.of(), chain.vote(number, "y", 3).decisions());
    chain.restart();
    BlockOutcome outcome = chain.vote(number, "y", 0);
    assertEquals(List.of(Outcome.PASSED), listOutcomes(outcome.decisions()));
    assertEquals(List.of(), outcome.evidence());
  }

  @Test
  void aRecordCountsInTheBlockOfALaterFenceAndNotAboveIt() {
    long number =
        chain.openProposals(chain.createPlainProposal(9_000), chain.createPlainProposal(9_000));
    RangeRecord beside = chain.signRecord(number, "y", 0);
    RangeRecord above = chain.signRecord(number, "-y", 0);
    RangeRecord aggregate = chain.signRecord(number, "-y", 0, 1);

    chain.commitBlock(
        block -> {
          assertTrue(block.addFence(chain.signFence(0)));
          assertEquals(Optional.empty(), block.addRecord(beside));
        });
    chain.restart();

    assertRefusal(RecordRefusal.FENCED, above);
    assertRefusal(RecordRefusal.FENCED, aggregate);
    assertEquals(1, chain.vote(number, "-n", 0).ballotCount());
  }

  @Test
  void aFenceIsValidOnceAndWithinItsRate() {
    Fence first = chain.signFence(0);
    Fence ofDeadProcess = chain.signFence(0);
    chain.commitBlock(
        block -> {
          assertTrue(block.addFence(first));
          assertFalse(block.addFence(ofDeadProcess));
        });
    assertFalse(chain.startBlock().addFence(first));
    assertFalse(chain.startBlock().addFence(ofDeadProcess));

    for (int count = 2; count < Voters.MAX_SAVED_FENCE_COUNT; count++) {
      chain.commitFences(0);
    }
    chain.advanceTime(Voters.FENCE_INTERVAL_MS - 1);
    assertFalse(chain.startBlock().addFence(chain.signFence(0)));
    chain.advanceTime(1);
    assertTrue(chain.startBlock().addFence(chain.signFence(0)));
  }

  @Test
  void aBoundaryHoldsNoFenceAndNoProposal() {
    chain.vote(
        chain.openProposals(chain.createProposal(ProposalType.WEIGHT_CHANGE, getNodeId(4), "5")),
        "y",
        0,
        1,
        2,
        3);
    BlockExecutor boundary = chain.startBlock();

    assertTrue(boundary.isBoundary());
    assertFalse(boundary.addFence(chain.signFence(0)));
    assertTrue(boundary.addProposal(chain.createPlainProposal(1_000)).isPresent());
  }

  @Test
  void anAnchorMustBeTheAncestorThatOpenedTheNumbers() {
    BlockExecutor sibling = chain.startBlock();
    assertEquals(Optional.empty(), sibling.addProposal(chain.createPlainProposal(60_000)));
    Block abandoned = sibling.build(chain.getState().view() + 1, 1).block();
    Anchor abandonedAnchor = new Anchor(abandoned.header().height(), abandoned.hash());
    RangeChoices choices = EngineChain.parseChoices(0, "y");
    RangeRecord onAbandoned = chain.signRecord(abandonedAnchor, choices, 0);
    assertRefusal(RecordRefusal.FUTURE_ANCHOR, onAbandoned);

    long number = openPlain(60_000);
    Anchor opening = chain.findAnchor(number);
    openPlain(60_000);

    assertRefusal(RecordRefusal.UNUSABLE_ANCHOR, onAbandoned);
    Anchor fence = chain.getState().voters().getVoter(0).getFenceAnchor();
    assertRefusal(RecordRefusal.UNUSABLE_ANCHOR, chain.signRecord(fence, choices, 0));
    assertRefusal(
        RecordRefusal.UNUSABLE_ANCHOR,
        chain.signRecord(opening, EngineChain.parseChoices(0, "yy"), 0));
    assertRefusal(
        RecordRefusal.UNUSABLE_ANCHOR,
        chain.signRecord(new Anchor(opening.height() + 1, opening.hash()), choices, 0));
  }

  @Test
  void aLateBallotTakesTheOrdinaryPathUntilTheDeadline() {
    long number = openPlain(3_600_000);
    chain.vote(number, "y", 0, 1, 2, 3);
    RangeRecord late = chain.signRecord(number, "n", 4);
    setWeight(4, 5);
    for (int count = 0; count < 130; count++) {
      chain.advanceTime(100);
      chain.commitEmptyBlock();
    }
    chain.restart();
    assertFalse(chain.getState().findPage(number).orElseThrow().isHot());

    assertEquals(List.of(), chain.commitRecords(late).entries());
    assertEquals(
        Choice.NO, chain.getState().findPage(number).orElseThrow().getRecordedChoice(4, 0));
    assertRefusal(RecordRefusal.NOTHING_NEW, late);
  }

  @Test
  void numbersPastTheirDeadlineAreSkipped() {
    long number =
        chain.openProposals(chain.createPlainProposal(1_000), chain.createPlainProposal(999));
    chain.advanceTime(1_000);

    assertRefusal(RecordRefusal.NOTHING_NEW, chain.signRecord(number, "-y", 0));
    BlockOutcome outcome = chain.vote(number, "yy", 0, 1, 2, 3);

    assertEquals(List.of(Outcome.PASSED, Outcome.EXPIRED), listOutcomes(outcome.decisions()));
    assertEquals(0, outcome.decisions().getLast().decision().yesWeight());
  }

  @Test
  void aWithdrawalAppliesOnlyIfTheBallotsDecideNothing() {
    List<SignedProposal> proposals =
        List.of(
            chain.createPlainProposal(5_000),
            chain.createPlainProposal(5_000),
            chain.createPlainProposal(10));
    long number = chain.openProposals(proposals.toArray(SignedProposal[]::new));
    List<Withdrawal> withdrawals = Lists.transform(proposals, chain.network()::createWithdrawal);
    chain.advanceTime(11);

    BlockOutcome outcome =
        chain.commitBlock(
            block -> {
              assertTrue(
                  block.addWithdrawal(new NumberedWithdrawal(1, withdrawals.get(0))).isPresent());
              assertTrue(
                  block.addWithdrawal(new NumberedWithdrawal(2, withdrawals.get(2))).isPresent());
              assertTrue(
                  block.addWithdrawal(new NumberedWithdrawal(0, withdrawals.get(0))).isEmpty());
              assertTrue(
                  block.addWithdrawal(new NumberedWithdrawal(0, withdrawals.get(0))).isPresent());
              assertTrue(
                  block.addWithdrawal(new NumberedWithdrawal(1, withdrawals.get(1))).isEmpty());
              assertTrue(block.addRecord(chain.signRecord(number, "y", 0, 1, 2, 3)).isEmpty());
            });

    assertEquals(
        List.of(Outcome.PASSED, Outcome.WITHDRAWN, Outcome.EXPIRED),
        listOutcomes(outcome.decisions()));
  }

  @Test
  void onlyItsMemberWithdrawsAProposal() {
    SignedProposal proposal = chain.createPlainProposal(5_000);
    chain.openProposals(proposal);
    Withdrawal foreign =
        Withdrawal.sign(
            chain.network().genesis().ledgerId(),
            proposal.id(),
            chain.network().getEd25519Signer(TestNetwork.getMemberId(1)));

    assertEquals(
        Optional.of(Rejection.Code.NOT_OPEN),
        chain.startBlock().addWithdrawal(new NumberedWithdrawal(0, foreign)).map(Rejection::code));
  }

  @Test
  void aFollowerRefusesAnInvalidInputAndAWrongResult() {
    long number = openPlain(60_000);
    RangeRecord record = chain.signRecord(number, "y", 0, 1, 2, 3);
    BlockExecutor executor = chain.startBlock();
    assertEquals(Optional.empty(), executor.addRecord(record));
    BlockHeader header = executor.build(chain.getState().view() + 1, 0).block().header();

    for (List<RangeRecord> records :
        List.of(List.of(record, record), List.of(chain.signRecord(number, "n", 0, 1, 2, 3)))) {
      Block forged =
          Block.create(List.of(new BodyPart.Records(records)), hash -> withBodyHash(header, hash));
      assertThrows(
          InvalidBlockException.class, () -> chain.engine().execute(chain.getState(), forged));
    }
    RangeRecord altered =
        new RangeRecord(record.anchor(), EngineChain.parseChoices(0, "n"), record.attestation());
    assertFalse(
        chain
            .engine()
            .verifyPart(chain.getState().epoch(), new BodyPart.Records(List.of(altered))));
  }

  static BlockHeader withBodyHash(BlockHeader header, Digest bodyHash) {
    byte[] bytes = header.encode();
    int offset = Bytes.indexOf(bytes, header.bodyHash().toBytes());
    System.arraycopy(bodyHash.toBytes(), 0, bytes, offset, Digest.LENGTH);
    return ByteReader.decode(bytes, BlockHeader::read);
  }

  @Test
  void aDecidedPageLeavesNoRowAfterItsLastDeadline() {
    long number = openPlain(5_000);
    chain.vote(number, "y", 0, 1, 2, 3);
    chain.advanceTime(5_000 + PageEdits.RETENTION_MS);
    chain.commitEmptyBlock();
    assertTrue(chain.getState().findPage(0).isPresent());

    chain.advanceTime(1);
    chain.commitEmptyBlock();

    assertEquals(
        List.of(),
        EngineKeys.listKeys(
            StateTable.openActive(chain.store()),
            EngineKeys.PAGE_STATUS.createKey(),
            EngineKeys.HOT_PAGES.createKey(),
            1));
    assertEquals(chain.getState().height(), chain.getState().getOldestReferencedHeight());
  }
}
