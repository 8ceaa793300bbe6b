package coop.cirrane.ledger;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import coop.cirrane.core.block.Block;
import coop.cirrane.core.block.BlockHeader;
import coop.cirrane.crypto.ModelledSignatureScheme;
import coop.cirrane.ledger.execution.StateMachine;
import java.io.IOException;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Replays chains that earlier builds wrote. Never change the fixture of a released version. */
class RecordedChainTest {
  private static final int RESTART_INTERVAL_BLOCK_COUNT = 37;

  @ParameterizedTest(name = "{0}")
  @CsvSource({
    "rules-1-2-3, 99501677e053a15eea0f2e20d8917193d2fd3b849f17576635bdfaf3cbd9beb6",
    "rules-2, cbeafb9d787fccc016f2e8b61c681d77c39377d21dfe36a18b8f76e2188beb8d",
    "rules-3, b9455e22b9a406289fdb2191903d04e2304184104379c476c51ce31cf156db84",
    "rules-4, fccb8adae4688e8275e1012d5682a8e771a09327721a502dd7db0e0ceea3cef7",
  })
  void reproducesEveryRecordedHeader(String name, String expectedStateHash)
      throws IOException, InvalidBlockException {
    RecordedChain chain = RecordedChain.load(name);
    LedgerStore store = new InMemoryLedgerStore();
    Ledger ledger = new StateMachine(chain.genesis(), ModelledSignatureScheme.INSTANCE, store);
    for (RecordedChain.Commit commit : chain.commits()) {
      Block block = commit.block();
      // Execution throws unless it reproduces the header, with its state hash and ledger root.
      ExecutedBlock executed = ledger.execute(ledger.getFinalizedState(), block);
      assertTrue(ledger.verifySignatures(executed.epoch(), block), block::toString);
      commit
          .head()
          .ifPresent(
              head -> assertTrue(head.verify(ModelledSignatureScheme.INSTANCE, executed.epoch())));
      ledger.commit(executed, commit.head());
      if (block.header().height() % RESTART_INTERVAL_BLOCK_COUNT == 0) {
        ledger = new StateMachine(chain.genesis(), ModelledSignatureScheme.INSTANCE, store);
      }
    }
    BlockHeader lastHeader = store.findLatestHead().orElseThrow().header();
    assertEquals(expectedStateHash, lastHeader.stateHash().toString());
  }
}
