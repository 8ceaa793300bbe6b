package coop.cirrane.ledger;

import static coop.cirrane.core.epoch.ProposalType.DISPATCH_RULE;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import coop.cirrane.core.ballot.BallotSet;
import coop.cirrane.core.block.Block;
import coop.cirrane.core.block.BlockBody;
import coop.cirrane.core.block.BlockHeader;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.entry.Entry;
import coop.cirrane.core.entry.Outcome;
import coop.cirrane.core.proposal.KeyChange;
import coop.cirrane.core.proposal.SignedProposal;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The bound on what one block decides. */
class DecisionWorkTest {

  private final TestChain chain = new TestChain(TestNetwork.createModelled(20, 20, 20, 20, 20));
  private int proposalCount;

  private SignedProposal createProposal(KeyChange... changes) {
    return chain
        .network()
        .createProposal(
            List.of(changes),
            "r" + proposalCount++,
            OptionalLong.empty(),
            chain.getTimeMs() + 60_000);
  }

  private static Outcome getOutcome(ExecutedBlock block) {
    return ((Entry.Decision) block.entries().getFirst().content()).outcome();
  }

  /** Opens nine proposals of 2,048 changes, which the yes of node 3 would pass. */
  private List<Digest> openBacklog() {
    KeyChange[] changes =
        IntStream.range(0, 2_048)
            .mapToObj(index -> new KeyChange(DISPATCH_RULE, "k" + index, "1"))
            .toArray(KeyChange[]::new);
    List<Digest> hashes =
        IntStream.range(0, 9).mapToObj(_ -> chain.openBatch(createProposal(changes))).toList();
    hashes.forEach(hash -> chain.vote(hash, "y", 0, 1, 2));
    return hashes;
  }

  @Test
  void aLeaderRefusesOnlyTheBallotsThatWouldDecideTooMuch() {
    List<Digest> hashes = openBacklog();
    BlockBuilder builder = chain.startBlock(chain.getState());
    for (Digest hash : hashes.subList(0, 8)) {
      assertTrue(builder.addBallots(hash, chain.signSheet(hash, "y", 3)));
    }
    Digest last = hashes.getLast();
    assertFalse(builder.addBallots(last, chain.signSheet(last, "y", 3, 4)));
    assertFalse(builder.addBallots(last, chain.signSheet(last, "n", 3, 4)));
    assertFalse(builder.addBallotSet(chain.signSet(3, Map.of(last, "y"))));
    assertTrue(builder.addBallotSet(chain.signSet(4, Map.of(hashes.getFirst(), "y", last, "n"))));
    assertEquals(8, chain.commit(builder.build()).entries().size());
    assertEquals(Outcome.PASSED, getOutcome(chain.recordSets(chain.signSet(3, Map.of(last, "y")))));
  }

  @Test
  void aFollowerExecutesABlockBeyondTheBound() {
    List<BallotSet> sets =
        openBacklog().stream().map(hash -> chain.signSet(3, Map.of(hash, "y"))).toList();
    BlockHeader empty = chain.startBlock(chain.getState()).build().block().header();
    Block block =
        Block.create(
            new BlockBody(
                0, List.of(), List.of(), List.of(), List.of(), List.of(), sets, List.of()),
            bodyHash ->
                new BlockHeader(
                    empty.epoch(),
                    empty.snapshotHash(),
                    empty.view(),
                    empty.height(),
                    chain.getState().view(),
                    chain.getState().blockHash(),
                    0,
                    empty.timestampMs(),
                    bodyHash,
                    0,
                    empty.batchRoot(),
                    empty.ledgerSize(),
                    empty.ledgerRoot(),
                    Digest.ZERO,
                    Digest.ZERO,
                    Digest.ZERO));

    String message =
        String.valueOf(
            assertThrows(
                    InvalidBlockException.class,
                    () -> chain.ledger().execute(chain.getState(), block))
                .getMessage());

    // It executes the body, and only then finds that the header does not match.
    assertTrue(message.contains("expected "), message);
  }
}
