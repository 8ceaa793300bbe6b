package coop.cirrane.ledger;

import static coop.cirrane.core.epoch.ProposalType.DISPATCH_RULE;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;

import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.proposal.KeyChange;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.ledger.table.StateKeys;
import coop.cirrane.ledger.table.StateTable;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;

/** Releases before 0.3.0 stored the terms of an open batch without the numbers of changes. */
class LegacyTermsTest {
  @Test
  void theFirstStartRebuildsTheStoredTermsOfAnOpenBatch() {
    TestChain chain = new TestChain(TestNetwork.createModelled(20, 20, 20, 20, 20));
    SignedProposal proposal =
        chain
            .network()
            .createProposal(
                List.of(
                    new KeyChange(DISPATCH_RULE, "a", "1"), new KeyChange(DISPATCH_RULE, "b", "1")),
                "",
                OptionalLong.empty(),
                chain.getTimeMs() + 60_000);
    Digest openingHash = chain.openBatch(proposal);
    long height = chain.getState().height();
    for (int age = 0; age < InMemoryLedgerStore.DEFAULT_LIMITS.unindexedBlockCount(); age++) {
      chain.commitEmptyBlock();
    }
    StateTable table = StateTable.openActive(chain.store());
    byte[] expectedRow = Objects.requireNonNull(table.getState(StateKeys.forTerms(height)));
    // The legacy row is undecodable, so the start fails if it reads the row.
    chain
        .store()
        .writeState(
            List.of(
                table.createDelete(StateKeys.forTerms(height)),
                table.createPut(StateKeys.forLegacyTerms(height), new byte[] {-1})));

    chain.restart();

    assertArrayEquals(expectedRow, table.getState(StateKeys.forTerms(height)));
    assertNull(table.getState(StateKeys.forLegacyTerms(height)));
    assertEquals(1, chain.getState().findBatch(openingHash).orElseThrow().getExtraWork(0));
    assertEquals(1, chain.approveBatch(openingHash).entries().size());
    assertNull(table.getState(StateKeys.forOpenProposal(proposal.id())));
  }
}
