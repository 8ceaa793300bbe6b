package coop.cirrane.ledger.engine;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.common.collect.Iterables;
import coop.cirrane.core.block.Block;
import coop.cirrane.core.block.BodyPart;
import coop.cirrane.core.block.RecordEvidence;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.entry.Entry;
import coop.cirrane.core.epoch.RulesVersion;
import coop.cirrane.core.evidence.EpochRecord;
import coop.cirrane.core.evidence.Evidence;
import coop.cirrane.core.evidence.Inclusion;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.core.range.RangeRecord;
import coop.cirrane.ledger.InvalidBlockException;
import coop.cirrane.ledger.TestNetwork;
import coop.cirrane.ledger.archive.ArchivedBlock;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Evidence that a block held node 0's first choice before its fence and its second choice. */
class InclusionTest {
  private EngineChain chain;

  private void startChain(int rulesVersion, int nodeCount) {
    chain =
        EngineChain.createFenced(
            TestNetwork.createModelled(IntStream.generate(() -> 1).limit(nodeCount).toArray()),
            rulesVersion);
    chain.openProposals(
        Stream.generate(() -> chain.createPlainProposal(60_000))
            .limit(8)
            .toArray(SignedProposal[]::new));
  }

  /** Commits a fence, and signs a no under it. */
  private Evidence.OfRecords contradictRecord(RangeRecord first, Block block) {
    if (chain.getState().voters().getVoter(0).fenceHeight() <= first.anchor().height()) {
      chain.commitFences(0);
    }
    RangeRecord second = chain.signRecord(0, "n", 0);
    var anchor = chain.getHeader(second.anchor().height());
    chain.commitEmptyBlock();
    return new Evidence.OfRecords(
        chain.getSnapshot().epoch(),
        0,
        0,
        new EpochRecord(0, first),
        new EpochRecord(chain.getSnapshot().epoch(), second),
        Optional.of(
            RecordEvidence.proveAncestry(
                chain.getHeader(first.anchor().height()), anchor, chain.getHeaderLog())),
        RecordEvidence.proveInclusion(block, first, anchor, chain.getHeaderLog()));
  }

  private Evidence.OfRecords contradictCountedBallot() {
    RangeRecord first = chain.signRecord(0, "y", 0, 1);
    return contradictRecord(first, chain.commitRecords(first).block());
  }

  private boolean isValid(Evidence.OfRecords evidence) {
    return RecordEvidence.verify(chain.network().scheme(), evidence, chain.engine()::findEpoch);
  }

  private void assertOffense(Evidence.OfRecords evidence) {
    assertTrue(chain.getState().isBlameless(evidence.withoutInclusion()));
    BlockOutcome outcome = chain.commitBlock(block -> assertTrue(block.addEvidence(evidence)));
    Entry.Offense offense =
        assertInstanceOf(
            Entry.Offense.class, Iterables.getOnlyElement(outcome.entries()).content());
    assertEquals(
        Optional.of(evidence.withoutInclusion()),
        ArchivedBlock.create(outcome, Optional.empty()).findEvidence(offense.evidenceHash()));
    assertFalse(chain.getState().isNewEvidence(evidence));
    assertEquals(
        chain.store().listEntries().size() - chain.getSnapshot().epoch(),
        EngineProofs.verifyAll(chain));
  }

  @Test
  void aFenceAndADeadlineExcuseNoChoiceAgainstACountedBallot() {
    startChain(RulesVersion.FIFTH, 4);
    Evidence.OfRecords evidence = contradictCountedBallot();
    chain.advanceTime(100_000);
    chain.commitQueuedWork();
    assertOffense(evidence);
  }

  @Test
  void theBlockOfTheRecordCanHoldTheFence() {
    startChain(RulesVersion.FIFTH, 4);
    RangeRecord first = chain.signRecord(0, "y", 0);
    BlockOutcome outcome =
        chain.commitBlock(
            block ->
                assertTrue(block.addFence(chain.signFence(0)) && block.addRecord(first).isEmpty()));
    assertOffense(contradictRecord(first, outcome.block()));
  }

  @Test
  void aKeyChangeStillExcusesIt() {
    startChain(RulesVersion.FIFTH, 4);
    RangeRecord first = chain.signRecord(0, "y", 0);
    Block block = chain.commitRecords(first).block();
    chain.applyGovernance(chain.createKeyChange(TestNetwork.getNodeId(0), "rotated"));
    Evidence.OfRecords evidence = contradictRecord(first, block);
    assertTrue(isValid(evidence) && evidence.inclusion().isPresent());
    assertTrue(chain.getState().isBlameless(evidence));
  }

  @Test
  void rulesVersion4RefusesAnInclusion() {
    startChain(RulesVersion.FOURTH, 4);
    Evidence.OfRecords evidence = contradictCountedBallot();
    assertFalse(chain.startBlock().addEvidence(evidence));
    assertTrue(chain.startBlock().addEvidence(evidence.withoutInclusion()));
  }

  /** The node has lost a record that no final block holds, so its second choice is honest. */
  @Test
  void noForgedInclusionAccusesANode() {
    startChain(RulesVersion.FIFTH, 4);
    RangeRecord lost = chain.signRecord(0, "y", 0);
    BlockExecutor executor = chain.startBlock();
    assertEquals(Optional.empty(), executor.addRecord(lost));
    Block abandoned = executor.build(chain.getState().view() + 1, 0).block();
    RangeRecord other = chain.signRecord(0, "y", 1);
    Block real = chain.commitRecords(other).block();

    Evidence.OfRecords evidence = contradictRecord(lost, abandoned);
    assertTrue(isValid(evidence.withoutInclusion()));
    Inclusion forged = evidence.inclusion().orElseThrow();
    Inclusion genuine = contradictRecord(other, real).inclusion().orElseThrow();
    ByteBuffer garbage = ByteBuffer.wrap(new byte[] {1});
    List<Digest> hashes = genuine.partHashes();
    for (Inclusion inclusion :
        List.of(
            forged,
            genuine,
            new Inclusion(forged.header(), forged.partHashes(), forged.part(), Optional.empty()),
            new Inclusion(genuine.header(), forged.partHashes(), forged.part(), genuine.ancestry()),
            new Inclusion(genuine.header(), hashes, forged.part(), genuine.ancestry()),
            new Inclusion(garbage, hashes, genuine.part(), genuine.ancestry()))) {
      assertFalse(isValid(evidence.withInclusion(Optional.of(inclusion))));
    }
  }

  /** A leader could otherwise hide its own record in a part that exceeds any evidence. */
  @ParameterizedTest(name = "rulesVersion={0}")
  @ValueSource(ints = {4, 5})
  void eachPartOfRecordsFitsAnInclusion(int rulesVersion) throws InvalidBlockException {
    startChain(rulesVersion, 400);
    List<RangeRecord> records =
        IntStream.range(0, 1_200)
            .mapToObj(index -> chain.signRecord(index / 400, "y", index % 400))
            .toList();
    BodyPart whole = new BodyPart.Records(records);
    if (rulesVersion < RulesVersion.FIFTH) {
      chain.startBlock().addPart(whole);
    } else {
      assertThrows(InvalidBlockException.class, () -> chain.startBlock().addPart(whole));
    }

    Block block = chain.commitRecords(records.toArray(RangeRecord[]::new)).block();
    Evidence.OfRecords evidence = contradictRecord(records.getFirst(), block);
    assertEquals(rulesVersion >= RulesVersion.FIFTH, evidence.inclusion().isPresent());
    assertEquals(rulesVersion < RulesVersion.FIFTH ? 1 : 3, block.getParts().size());
    assertTrue(isValid(evidence));
  }
}
