package coop.cirrane.node.storage;

import static org.junit.jupiter.api.Assertions.assertEquals;

import coop.cirrane.core.ballot.Choice;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.epoch.Epoch;
import coop.cirrane.core.epoch.ProposalType;
import coop.cirrane.core.epoch.RulesVersion;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.ledger.TestChain;
import coop.cirrane.ledger.UnrecordedChoices;
import coop.cirrane.ledger.UnrecordedChoices.Comparison;
import coop.cirrane.ledger.UnrecordedChoices.Status;
import coop.cirrane.ledger.checkpoint.HistoryBackfill;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A late no contradicts a recorded yes, in a block that the searching node lacks. */
class MissingHistorySearchTest {
  @TempDir private Path directory;

  private final SampleLedger sample = SampleLedger.createNative(RulesVersion.THIRD);
  private UnrecordedChoices lateNo;
  private Digest openingHash;
  private long decisionHeight;
  private Manifest.Position ballotPosition;

  @BeforeEach
  void recordBallotAfterDecision() {
    TestChain chain = sample.chain();
    SignedProposal proposal = chain.createProposal(ProposalType.DISPATCH_RULE, "key", "1");
    openingHash = chain.openBatch(proposal);
    chain.vote(openingHash, "y", 0, 1, 2, 3, 6);
    decisionHeight = sample.getHeight();
    ballotPosition = Manifest.Position.of(chain.vote(openingHash, "y", 4).block().header());
    chain.commitEmptyBlock();
    Epoch epoch = chain.getState().epoch();
    lateNo =
        new UnrecordedChoices.OfLateRecord(
            epoch.number(), chain.network().signLateBallots(epoch, 4, 0, proposal.id(), Choice.NO));
  }

  private Comparison compareLateNo(LedgerStorage storage) {
    return storage
        .getLedger()
        .compareWithChain(lateNo, new UnrecordedChoices.Rivals(List.of(), List.of()));
  }

  private LedgerStorage openStorageWithGap() throws Exception {
    try (LedgerStorage storage = sample.openStorage(directory)) {
      sample.copyTo(storage.getLedger(), decisionHeight);
      sample.importCheckpoint(storage);
    }
    closeBatch();
    return sample.openFilledStorage(directory);
  }

  /** The last ballot makes a search of the batch continue beyond the missing block. */
  private void closeBatch() {
    TestChain chain = sample.chain();
    chain.vote(openingHash, "y", 5);
    chain.advanceTime(20_000);
    chain.commitEmptyBlock();
    chain.commitEmptyBlock();
  }

  @Test
  void aComparisonDuringABackfillIsNotFinal() throws Exception {
    try (LedgerStorage storage = openStorageWithGap()) {
      assertEquals(Status.AWAITS_BACKFILL, compareLateNo(storage).status());
    }
  }

  @Test
  void aRepeatedComparisonReadsTheBackfilledBlocks() throws Exception {
    try (LedgerStorage storage = openStorageWithGap()) {
      assertEquals(List.of(), compareLateNo(storage).evidence());
      HistoryBackfill backfill =
          HistoryBackfill.open(storage.getLedger(), storage.getStore()::backfill).orElseThrow();
      sample.backfillTo(backfill, backfill.getEndHeight());

      Comparison comparison = compareLateNo(storage);
      assertEquals(1, comparison.evidence().size());
      assertEquals(Status.COMPARED, comparison.status());
    }
  }

  @Test
  void aComparisonStaysIncompleteWithoutAPrunedBallot() throws Exception {
    closeBatch();
    try (LedgerStorage storage = sample.openFilledStorage(directory)) {
      assertEquals(1, compareLateNo(storage).evidence().size());
      storage
          .getStore()
          .writeIndex(new ArrayList<>(), manifest -> manifest.withPruned(ballotPosition));
      assertEquals(List.of(), compareLateNo(storage).evidence());
      assertEquals(Status.INCOMPLETE, compareLateNo(storage).status());
    }
  }
}
