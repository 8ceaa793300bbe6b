package coop.cirrane.node.storage;

import static org.junit.jupiter.api.Assertions.assertEquals;

import coop.cirrane.core.ballot.Choice;
import coop.cirrane.core.epoch.ProposalType;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.core.receipt.ReceiptVerifier;
import coop.cirrane.ledger.archive.LedgerArchive;
import coop.cirrane.ledger.engine.EngineChain;
import coop.cirrane.ledger.page.PartialVote;
import java.io.IOException;
import java.nio.file.Path;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A voter that spreads its ballots on a page over many blocks does not enlarge other receipts. */
class SpreadBallotsTest {
  private static final int PAGE_SIZE = 100;

  @Test
  void aReceiptReadsOnlyTheLateBlocksThatVotedOnItsProposal(@TempDir Path directory)
      throws IOException {
    EngineChain chain = EngineChain.createFenced(10, 30, 30, 30);
    chain.openProposals(chain.createPlainProposal(3_600_000));
    long firstNumber =
        chain.openProposals(
            IntStream.range(0, PAGE_SIZE)
                .mapToObj(
                    index ->
                        chain
                            .network()
                            .createProposal(
                                ProposalType.DISPATCH_RULE,
                                "k" + index,
                                "1",
                                chain.getTimeMs() + 3_600_000))
                .toArray(SignedProposal[]::new));
    IntStream.range(0, PartialVote.MIN_AGE_BLOCK_COUNT).forEach(_ -> chain.commitEmptyBlock());
    for (int count = 1; count <= PAGE_SIZE; count++) {
      chain.advanceTime(200);
      chain.vote(firstNumber, "n".repeat(count), 0); // Each record repeats the earlier choices.
    }
    chain.advanceTime(200);
    chain.vote(firstNumber, "y".repeat(PAGE_SIZE), 1, 2, 3);

    try (LedgerStorage storage = RandomLedger.wrapChain(chain).openFilledStorage(directory)) {
      LedgerArchive archive = storage.getArchive();
      var verifier = new ReceiptVerifier(chain.network().scheme(), chain.network().genesis());
      verifier.verify(archive.createReceipt(40, 0));
      // The opening, the spreading voter's ballot and the others' ballots.
      assertEquals(3, storage.getStore().getDecodedBlocks().getBodyReadCount());

      for (long ledgerIndex = 0; ledgerIndex < PAGE_SIZE; ledgerIndex++) {
        verifier.verify(archive.createReceipt(ledgerIndex, 0));
        assertEquals(Choice.NO, archive.readRecordedChoices(ledgerIndex).get(0));
      }
    }
  }
}
