package coop.cirrane.consensus.safety;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import coop.cirrane.core.block.Block;
import coop.cirrane.core.block.Head;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.vote.Certificate;
import coop.cirrane.core.vote.Statement;
import coop.cirrane.core.vote.VoteKind;
import coop.cirrane.ledger.ExecutedBlock;
import coop.cirrane.ledger.LedgerState;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class CommitRuleTest {
  private final SafetyFixture fixture = new SafetyFixture();

  @Test
  void aNotarizationCommitsNothing() {
    ExecutedBlock block = fixture.buildBlock(0);
    fixture.addBlock(block);
    fixture.addNotarization(block.block());

    assertEquals(List.of(), findCommits());
  }

  @Test
  void aFinalizationCommitsItsBlockAndTheAncestorsEachWithItsOwnHead() {
    List<Block> chain = addChain(4);
    Certificate second = fixture.addFinalization(chain.get(1));
    Certificate third = fixture.addFinalization(chain.get(2));

    List<CommitRule.Commit> commits = findCommits();

    assertEquals(
        chain.subList(0, 3), commits.stream().map(commit -> commit.executed().block()).toList());
    assertEquals(
        List.of(
            Optional.empty(),
            Optional.of(Head.create(chain.get(1).header(), second)),
            Optional.of(Head.create(chain.get(2).header(), third))),
        commits.stream().map(CommitRule.Commit::head).toList());
  }

  @Test
  void aFinalizationOfAnotherBlockIsNoHead() {
    List<Block> chain = addChain(2);
    fixture.addFinalization(fixture.buildBlock(0).block());
    fixture.addFinalization(chain.get(1));

    assertEquals(Optional.empty(), findCommits().getFirst().head());
  }

  @Test
  void aFinalizationOfAMissingBlockDoesNotDelayALowerOne() {
    Block held = addChain(1).getFirst();
    fixture.addFinalization(held);
    fixture.addFinalization(fixture.forgeBlock(2, 1, Digest.ZERO, 0));

    assertEquals(
        List.of(held), findCommits().stream().map(commit -> commit.signed().block()).toList());
  }

  @Test
  void theFinalizationOfATailBlockIsTheHeadOfItsBoundaryBlock() {
    Block boundary = fixture.buildBoundaryBlock().block();
    Block tail = TailBlocks.create(boundary.header(), 32, fixture.getLeader(32));
    fixture.addBlock(boundary);
    fixture.addBlock(tail);
    Certificate finalization = fixture.addFinalization(tail);

    CommitRule.Commit commit = findCommits().getFirst();

    assertEquals(boundary, commit.executed().block());
    assertEquals(Optional.of(Head.create(tail.header(), finalization)), commit.head());
  }

  @Test
  void aPathWithAGapFailsAnAssertion() {
    List<Block> chain = addChain(2);
    fixture.addFinalization(chain.get(1));
    fixture.tree.evict(fixture.tree.find(chain.getFirst().hash()));

    assertThrows(IllegalStateException.class, this::findCommits);
  }

  @Test
  void onlyAFinalizationOfAnotherBlockAtTheSameViewIsARival() {
    Certificate known = fixture.addFinalization(fixture.buildBlock(0).block());
    Digest otherHash = fixture.buildBlock(0).block().hash();

    assertEquals(Optional.of(known), findRival(new Statement(VoteKind.FINALIZE, 0, otherHash)));
    assertEquals(Optional.empty(), findRival(known.statement()));
    assertEquals(Optional.empty(), findRival(new Statement(VoteKind.NOTARIZE, 0, otherHash)));
    assertEquals(Optional.empty(), findRival(new Statement(VoteKind.FINALIZE, 1, otherHash)));
  }

  private Optional<Certificate> findRival(Statement statement) {
    return CommitRule.findConflictingFinalization(
        fixture.createCertificate(statement), fixture.certificates);
  }

  private List<CommitRule.Commit> findCommits() {
    return CommitRule.findCommits(fixture.certificates, fixture.tree);
  }

  private List<Block> addChain(int blockCount) {
    List<Block> chain = new ArrayList<>();
    LedgerState parent = fixture.chain.getState();
    for (int view = 0; view < blockCount; view++) {
      ExecutedBlock executed = fixture.buildBlock(parent, view, _ -> {});
      chain.add(fixture.addBlock(executed).block());
      parent = executed.state();
    }
    return chain;
  }
}
