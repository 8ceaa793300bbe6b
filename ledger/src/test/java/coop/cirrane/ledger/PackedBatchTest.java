package coop.cirrane.ledger;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.epoch.ProposalType;
import coop.cirrane.core.merkle.MerkleHashes;
import coop.cirrane.core.merkle.MerkleProofs;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.ledger.execution.StateMachine;
import coop.cirrane.ledger.table.StateKeys;
import coop.cirrane.ledger.table.StateTable;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class PackedBatchTest {
  private static final int PROPOSAL_BYTE_LIMIT = 100_000;
  private static final int UNINDEXED_POSITION_COUNT = 50;

  private final Random random = new Random(1);
  private final InMemoryLedgerStore store =
      new InMemoryLedgerStore(
          new MemoryLimits(16, 0, PROPOSAL_BYTE_LIMIT, 4_000, 0, 8, UNINDEXED_POSITION_COUNT));
  private final TestChain chain = new TestChain(TestNetwork.createModelled(1, 1, 1, 1), store);

  private SignedProposal[] createProposals(int count) {
    return Stream.generate(
            () ->
                chain.createProposal(
                    ProposalType.DISPATCH_RULE, "key", "1".repeat(1 + random.nextInt(6_000))))
        .limit(count)
        .toArray(SignedProposal[]::new);
  }

  private long getPageByteCount() {
    return ((StateMachine) chain.ledger()).getContext().batchCache.getProposalByteCount();
  }

  @Test
  void returnsTheSameProposalsBeforeAndAfterTheCommitTheEvictionAndTheRemoval() {
    List<PackedBatch> batches = new ArrayList<>();
    List<List<SignedProposal>> expected = new ArrayList<>();
    for (int size = 1; size <= 20; size++) {
      expected.add(List.of(createProposals(size)));
      BlockBuilder builder = chain.startBlock(chain.getState());
      expected.getLast().forEach(signed -> assertTrue(builder.addProposal(signed)));
      ExecutedBlock block = builder.build();
      batches.add(block.openedBatch().orElseThrow().packed());
      checkBatch(expected.getLast(), batches.getLast());
      chain.commit(block);
      checkBatch(expected.getLast(), chain.ledger().findPackedBatch(size).orElseThrow());
      int earlier = random.nextInt(size);
      checkBatch(expected.get(earlier), batches.get(earlier));
      assertTrue(getPageByteCount() < PROPOSAL_BYTE_LIMIT + 4_096);
    }
    batches.forEach(batch -> chain.approveBatch(batch.openingHash()));
    chain.advanceTime(LedgerLimits.LATE_SHEET_INTERVAL_MS + 1);
    chain.commitEmptyBlock();
    assertEquals(0, getPageByteCount());
    for (int index = 0; index < batches.size(); index++) {
      assertEquals(
          Optional.empty(), chain.ledger().findPackedBatch(batches.get(index).openingHash()));
      checkBatch(expected.get(index), batches.get(index));
    }
  }

  @Test
  void freesThePagesOfABatchThatStaysOpen() {
    chain.openBatch(createProposals(3));
    chain.advanceTime(40_000);
    chain.commitEmptyBlock();
    assertTrue(getPageByteCount() > 0);
    chain.advanceTime(10_000);
    chain.commitEmptyBlock();
    assertEquals(0, getPageByteCount());
  }

  @Test
  void indexesABatchOnlyAtItsAgeLimitOrBeyondThePositionLimit() {
    SignedProposal[] first = createProposals(UNINDEXED_POSITION_COUNT - 1);
    SignedProposal[] second = createProposals(1);
    chain.openBatch(first);
    chain.openBatch(second);
    assertNull(findIndexRow(first[0].id()));
    chain.openBatch(createProposals(1));
    assertNotNull(findIndexRow(first[0].id()));
    chain.restart();
    while (chain.getState().height() < 2 + 8) {
      assertNull(findIndexRow(second[0].id()));
      assertTrue(chain.getState().findOpenPosition(second[0].id()).isPresent());
      chain.commitEmptyBlock();
    }
    assertNotNull(findIndexRow(second[0].id()));
  }

  private byte[] findIndexRow(Digest proposalId) {
    return StateTable.openActive(store).getState(StateKeys.forOpenProposal(proposalId));
  }

  private static void checkBatch(List<SignedProposal> expected, PackedBatch batch) {
    assertEquals(expected, batch.proposals());
    for (int position = 0; position < expected.size(); position++) {
      SignedProposal signed = expected.get(position);
      assertEquals(signed.proposal(), batch.getProposal(position).proposal());
      assertEquals(signed.id(), batch.getId(position));
      assertEquals(signed.proposal().deadlineMs(), batch.getDeadlineMs(position));
      assertTrue(
          MerkleProofs.verifyInclusion(
              MerkleHashes.hashLeaf(signed.id()),
              position,
              expected.size(),
              batch.proveInclusion(position),
              batch.openingHeader().batchRoot()));
    }
  }
}
