package coop.cirrane.ledger;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import coop.cirrane.core.Limits;
import coop.cirrane.core.block.Block;
import coop.cirrane.core.block.BlockBody;
import coop.cirrane.core.block.Rejoin;
import coop.cirrane.core.codec.ByteReader;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.epoch.ProposalType;
import coop.cirrane.core.proposal.SignedProposal;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.BiPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Fills a block to each limit, and checks that it takes no more and that a peer accepts it. */
class BlockLimitsTest {
  private final TestChain chain =
      new TestChain(
          TestNetwork.createModelled(
              IntStream.generate(() -> 1).limit(Limits.MAX_NODE_COUNT).toArray()));

  private SignedProposal createProposal() {
    return chain.createProposal(ProposalType.DISPATCH_RULE, "key", "1");
  }

  private List<Digest> openBatches(int batchCount, int batchSize) {
    return IntStream.range(0, batchCount)
        .mapToObj(
            _ ->
                chain.openBatch(
                    Stream.generate(this::createProposal)
                        .limit(batchSize)
                        .toArray(SignedProposal[]::new)))
        .toList();
  }

  private boolean addSheet(LegacyBlockBuilder builder, Digest batch, int batchSize, int nodeIndex) {
    return builder.addBallots(batch, chain.signSheet(batch, "y".repeat(batchSize), nodeIndex));
  }

  /** Returns the number of inputs that the block took before it refused one. */
  private int fillBlock(BiPredicate<LegacyBlockBuilder, Integer> addInput)
      throws InvalidBlockException {
    LegacyBlockBuilder builder = chain.startBlock(chain.getState());
    int count = 0;
    while (addInput.test(builder, count)) {
      count++;
    }
    Block block = ByteReader.decode(builder.build().block().encode(), Block::read);
    assertTrue(chain.ledger().verifySignatures(chain.getState().epoch(), block));
    chain.commit(chain.ledger().execute(chain.getState(), block));
    return count;
  }

  @Test
  void limitsProposalsAndWithdrawals() throws InvalidBlockException {
    List<SignedProposal> proposals =
        Stream.generate(this::createProposal).limit(Limits.MAX_BATCH_SIZE + 1).toList();
    assertEquals(
        Limits.MAX_BATCH_SIZE,
        fillBlock((builder, index) -> builder.addProposal(proposals.get(index))));
    assertEquals(
        Limits.MAX_WITHDRAWALS_PER_BLOCK,
        fillBlock(
            (builder, index) ->
                builder.addWithdrawal(chain.network().createWithdrawal(proposals.get(index)))));
    assertEquals(
        LedgerLimits.MAX_GOVERNANCE_PROPOSALS_PER_BLOCK,
        fillBlock(
            (builder, _) ->
                builder.addProposal(
                    chain.createProposal(
                        ProposalType.WEIGHT_CHANGE, TestNetwork.getNodeId(0), "2"))));
  }

  @Test
  void limitsRejoins() throws InvalidBlockException {
    byte[] message = Rejoin.toSignedBytes(chain.getState().epoch().id(), Digest.ZERO);
    assertEquals(
        Limits.MAX_REJOINS_PER_BLOCK,
        fillBlock(
            (builder, index) ->
                builder.addRejoin(
                    new Rejoin(
                        index,
                        Digest.ZERO,
                        chain
                            .network()
                            .getEd25519Signer(TestNetwork.getNodeId(index))
                            .sign(message)))));
  }

  @Test
  void limitsVotedAndExpiredBatches() throws InvalidBlockException {
    List<Digest> batches = openBatches(BallotLimits.MAX_BATCHES_PER_BLOCK + 1, 1);
    assertEquals(
        BallotLimits.MAX_BATCHES_PER_BLOCK,
        fillBlock((builder, index) -> addSheet(builder, batches.get(index), 1, 0)));

    chain.advanceTime(61_000);
    List<Integer> expiredCounts = new ArrayList<>();
    for (int blockIndex = 0; blockIndex < 10; blockIndex++) {
      expiredCounts.add(chain.commitEmptyBlock().entries().size());
    }
    int limit = LedgerLimits.MAX_LOADED_BATCHES_PER_BLOCK;
    assertEquals(Collections.nCopies(8, limit), expiredCounts.subList(0, 8));
    assertEquals(List.of(1, 0), expiredCounts.subList(8, 10));
  }

  @Test
  void limitsTheLoadOfVotedBatches() throws InvalidBlockException {
    int size = Limits.MAX_BATCH_SIZE;
    List<Digest> batches = openBatches(BallotLimits.MAX_LOAD_PER_BLOCK / size, size);
    Digest single = chain.openBatch(createProposal());
    assertEquals(
        batches.size(),
        fillBlock(
            (builder, index) ->
                index < batches.size()
                    ? addSheet(builder, batches.get(index), size, 0)
                    : addSheet(builder, single, 1, 0)));
  }

  @Test
  void theLargestBatchAndTheMostBallotBytesFitInOneBody() throws InvalidBlockException {
    int size = Limits.MAX_BATCH_SIZE;
    Digest batch = openBatches(1, size).getFirst();
    String value = "1".repeat(Limits.MAX_VALUE_BYTES);
    fillBlock(
        (builder, index) ->
            addSheet(builder, batch, size, index)
                || builder.addProposal(
                    chain.createProposal(ProposalType.DISPATCH_RULE, "key", value)));

    BlockBody body = chain.store().findBlock(chain.getState().height()).orElseThrow().getBody();
    int spareByteCount = LedgerLimits.MAX_BALLOT_BYTES - body.ballots().getFirst().encode().length;
    assertTrue(
        spareByteCount >= 0 && spareByteCount < LedgerLimits.MAX_BALLOT_BYTES / 20,
        "spare bytes: " + spareByteCount);
    assertFalse(body.proposals().isEmpty());
  }
}
