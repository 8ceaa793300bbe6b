package coop.cirrane.ledger.engine;

import static coop.cirrane.ledger.TestNetwork.getNodeId;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.common.collect.Iterables;
import coop.cirrane.core.ballot.Choice;
import coop.cirrane.core.block.RecordEvidence;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.entry.Entry;
import coop.cirrane.core.epoch.Epoch;
import coop.cirrane.core.epoch.ProposalType;
import coop.cirrane.core.epoch.Snapshot;
import coop.cirrane.core.evidence.EpochRecord;
import coop.cirrane.core.evidence.Evidence;
import coop.cirrane.core.evidence.SignedClaim;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.core.range.Anchor;
import coop.cirrane.core.range.RangeRecord;
import coop.cirrane.core.vote.Statement;
import coop.cirrane.core.vote.VoteKind;
import coop.cirrane.ledger.TestNetwork;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.IntFunction;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Who is blamed for two different choices. Node 0 signs them. */
class OffenseRulesTest {
  private final EngineChain chain = EngineChain.createFenced(20, 20, 20, 20, 20);
  private final long number =
      chain.openProposals(chain.createPlainProposal(60_000), chain.createPlainProposal(60_000));

  private EpochRecord sign(String choices) {
    return new EpochRecord(chain.getSnapshot().epoch(), chain.signRecord(number, choices, 0));
  }

  private Evidence.OfRecords createPair(long epoch, EpochRecord first, EpochRecord second) {
    Anchor earlier = first.record().anchor();
    Anchor later = second.record().anchor();
    return new Evidence.OfRecords(
        epoch,
        0,
        first.record().choices().findConflict(second.record().choices()).orElseThrow(),
        first,
        second,
        earlier.equals(later)
            ? Optional.empty()
            : Optional.of(
                RecordEvidence.proveAncestry(
                    chain.getHeader(earlier.height()),
                    chain.getHeader(later.height()),
                    chain.getHeaderLog())));
  }

  private Entry.Content enterPair(EpochRecord first, EpochRecord second) {
    return enterEvidence(createPair(chain.getSnapshot().epoch(), first, second));
  }

  private Entry.Content enterEvidence(Evidence evidence) {
    assertTrue(chain.getState().isNewEvidence(evidence));
    BlockOutcome outcome = chain.commitBlock(block -> assertTrue(block.addEvidence(evidence)));
    assertFalse(chain.getState().isNewEvidence(evidence));
    assertEquals(List.of(evidence), outcome.evidence());
    return Iterables.getOnlyElement(outcome.entries()).content();
  }

  private void assertOffense(Entry.Content content) {
    assertEquals(getNodeId(0), assertInstanceOf(Entry.Offense.class, content).nodeId());
    assertTrue(chain.getState().hasOffense(getNodeId(0)));
  }

  private void assertConflict(Entry.Conflict.Cause cause, long height, Entry.Content content) {
    Entry.Conflict conflict = assertInstanceOf(Entry.Conflict.class, content);
    assertEquals(
        List.of(getNodeId(0), cause, height),
        List.of(conflict.nodeId(), conflict.cause(), conflict.causeHeight()));
    assertFalse(chain.getState().hasOffense(getNodeId(0)));
  }

  private void endEpoch() {
    chain.applyGovernance(chain.createProposal(ProposalType.WEIGHT_CHANGE, getNodeId(4), "20"));
  }

  private long rotateKeys(String keyId) {
    chain.applyGovernance(chain.createKeyChange(getNodeId(0), keyId));
    return chain.getState().height();
  }

  @ParameterizedTest
  @ValueSource(strings = {"nothing", "boundary", "fence", "outcome"})
  void executionFindsAContradictionWhateverLiesBetween(String event) {
    chain.vote(number, "y", 0);
    switch (event) {
      case "boundary" -> endEpoch();
      case "fence" -> chain.commitFences(0);
      case "outcome" -> chain.vote(number, "y", 1, 2, 3);
      default -> {}
    }
    RangeRecord second = chain.signRecord(number, "n", 0);
    assertEquals(Optional.empty(), chain.getState().checkRecord(second, chain.getTimeMs()));

    BlockOutcome outcome = chain.commitRecords(second);

    assertOffense(Iterables.getOnlyElement(outcome.entries()).content());
    assertEquals(
        List.of(new Evidence.OfContradiction(outcome.epoch().number(), 0, number, second)),
        outcome.evidence());
    assertEquals(
        Choice.YES, chain.getState().findPage(number).orElseThrow().getRecordedChoice(0, 0));
  }

  @Test
  void aRepeatedContradictionIsInvalidInEveryEpochButSpoilsNoAggregate() {
    EpochRecord first = sign("y");
    EpochRecord second = sign("n");
    assertEquals(1, chain.commitRecords(first.record(), second.record()).entries().size());
    endEpoch();

    assertEquals(
        Optional.of(RecordRefusal.NOTHING_NEW), chain.startBlock().addRecord(second.record()));
    assertFalse(chain.getState().isNewEvidence(createPair(1, first, second)));
    BlockOutcome outcome = chain.vote(number, "n", 0, 1);
    assertEquals(List.of(), outcome.entries());
    assertEquals(1, outcome.ballotCount());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anEnteredContradictionHidesNoneOnALaterProposal(boolean isRecorded) {
    chain.commitRecords(sign("y").record(), sign("n").record());
    endEpoch();
    long later = chain.openProposals(chain.createPlainProposal(60_000));
    String gap = "-".repeat((int) (later - number - 1));
    EpochRecord first = sign("y" + gap + "y");
    EpochRecord second = sign("n" + gap + "n");

    assertOffense(
        isRecorded
            ? Iterables.getOnlyElement(
                    chain.commitRecords(first.record(), second.record()).entries())
                .content()
            : enterPair(first, second));

    endEpoch();
    assertFalse(chain.getState().isNewEvidence(createPair(2, first, second)));
  }

  @Test
  void anOffenderCannotHideBySpendingItsTokens() {
    SignedProposal[] proposals = new SignedProposal[300];
    Arrays.setAll(proposals, _ -> chain.createPlainProposal(60_000));
    long first = chain.openProposals(proposals);

    BlockOutcome outcome =
        chain.commitBlock(
            block -> {
              int count = 0;
              while (block.addRecord(chain.signRecord(first + count, "y", 0)).isEmpty()) {
                count++;
              }
              RangeRecord hiding = chain.signRecord(first, "n".repeat(count + 1), 0);
              assertEquals(Optional.empty(), block.addRecord(hiding));
            });

    assertOffense(Iterables.getOnlyElement(outcome.entries()).content());
  }

  @Test
  void aLaterFenceExcusesNoUnrecordedPair() {
    EpochRecord first = sign("y");
    chain.openProposals(chain.createPlainProposal(60_000));
    EpochRecord second = sign("n-y");
    chain.commitFences(0);
    endEpoch();

    assertFalse(chain.getState().isNewEvidence(createPair(0, first, second)));
    assertOffense(enterPair(first, second));
  }

  @Test
  void aFenceBetweenTheChoicesIsNamedAndSuppressesNoOffense() {
    EpochRecord lost = sign("y");
    chain.commitFences(0);
    long fenceHeight = chain.getState().height();
    EpochRecord second = sign("n");
    chain.commitRecords(second.record());

    assertConflict(Entry.Conflict.Cause.FENCE, fenceHeight, enterPair(lost, second));
    assertOffense(enterPair(second, sign("a")));
  }

  @Test
  void aChangedChoiceUnderANewKeyCountsAndIsEnteredWithoutBlame() {
    chain.vote(number, "y", 0);
    long keyHeight = rotateKeys("rotated");

    BlockOutcome outcome = chain.vote(number, "n", 0);

    assertConflict(
        Entry.Conflict.Cause.RETIRED_KEY,
        keyHeight,
        Iterables.getOnlyElement(outcome.entries()).content());
    assertEquals(20, chain.getState().findPage(number).orElseThrow().getWeight(0, Choice.NO));
    assertOffense(chain.vote(number, "y", 0).entries().getFirst().content());
  }

  @Test
  void aLeakedRetiredKeyAccusesNobodyWhateverAnchorItSigns() {
    Snapshot before = chain.getSnapshot();
    long keyHeight = rotateKeys("rotated");
    Function<String, EpochRecord> forge =
        choices ->
            new EpochRecord(
                0,
                RangeRecord.sign(
                    chain.network().genesis().ledgerId(),
                    chain.findAnchor(number, 0),
                    EngineChain.parseChoices(number, choices),
                    0,
                    chain.getEd25519Signer(before, 0)));

    assertConflict(
        Entry.Conflict.Cause.RETIRED_KEY, keyHeight, enterPair(forge.apply("y"), forge.apply("n")));
  }

  @Test
  void aReadmittedKeyIsNotBlamedAcrossAFenceOfItsFormerVoter() {
    RangeRecord lost = sign("y").record();
    chain.commitFences(0);
    RangeRecord second = sign("n").record();
    chain.applyGovernance(chain.createProposal(ProposalType.NODE_BAN, getNodeId(0), "\"x\""));
    assertConflict(
        Entry.Conflict.Cause.RETIRED_KEY,
        0,
        enterEvidence(createPair(0, new EpochRecord(0, lost), new EpochRecord(0, second))));
    chain.applyGovernance(
        chain.createProposal(
            ProposalType.MEMBERSHIP_CHANGE,
            getNodeId(0),
            TestNetwork.formatNodeAddition(chain.createNode(getNodeId(0), getNodeId(0), 20))));
    long keyHeight = chain.getState().height();
    Function<RangeRecord, EpochRecord> relabel =
        record -> new EpochRecord(2, chain.signRecord(record.anchor(), record.choices(), 0));

    assertConflict(
        Entry.Conflict.Cause.RETIRED_KEY,
        keyHeight,
        enterPair(relabel.apply(lost), relabel.apply(second)));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void twoConsensusVotesAreAnOffenseUnlessTheirKeyIsRetired(boolean isRetired) {
    Epoch epoch = chain.getState().epoch();
    IntFunction<SignedClaim> signVote =
        index -> {
          Statement statement = new Statement(VoteKind.PROPOSE, 7, new Digest(1, 1, 1, index));
          return new SignedClaim.OfVote(
              statement, chain.network().attest(epoch, statement.toSignedBytes(epoch.id()), 0));
        };
    Evidence evidence = Evidence.create(0, signVote.apply(1), signVote.apply(2));

    if (isRetired) {
      long keyHeight = rotateKeys("rotated");
      assertConflict(Entry.Conflict.Cause.RETIRED_KEY, keyHeight, enterEvidence(evidence));
    } else {
      endEpoch();
      assertOffense(enterEvidence(evidence));
    }
  }
}
