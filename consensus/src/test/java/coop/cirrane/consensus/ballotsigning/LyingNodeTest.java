package coop.cirrane.consensus.ballotsigning;

import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.HashMultimap;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Iterables;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multiset;
import com.google.common.collect.SetMultimap;
import coop.cirrane.core.ballot.Choice;
import coop.cirrane.core.ballot.ChoiceVector;
import coop.cirrane.core.block.BlockHeader;
import coop.cirrane.core.block.BodyPart;
import coop.cirrane.core.block.EpochTransition;
import coop.cirrane.core.range.RangeChoices;
import coop.cirrane.ledger.TestBlock;
import coop.cirrane.ledger.TestNetwork;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A node forks the chain, forges and withholds headers, and asks for random choices, while the
 * signer crashes in its writes. No two signed records may be an offense.
 */
class LyingNodeTest {
  private static final int STEP_COUNT = 3_000;

  private record ProposalKey(TestBlock opening, long number) {}

  private record Ballot(TestBlock anchor, Choice choice) {}

  private final BallotSignerFixture fixture = BallotSignerFixture.createFenced();
  private final Random random = new Random(0);
  private final List<TestBlock> blocks = new ArrayList<>(fixture.head.listBranch());
  private final List<EpochTransition> transitions = new ArrayList<>();
  private final NavigableSet<Long> fenceHeights = new TreeSet<>(Set.of(fixture.head.height()));
  private final ListMultimap<ProposalKey, Ballot> ballots = ArrayListMultimap.create();
  private final List<Map.Entry<ProposalKey, Ballot>> signedBallots = new ArrayList<>();
  private final SetMultimap<ProposalKey, Choice> requestedChoices = HashMultimap.create();
  private final Multiset<String> resultCounts = HashMultiset.create();
  private MemoryDisk backup = new MemoryDisk();
  private boolean losesData;

  @ParameterizedTest(name = "seed={0}")
  @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8})
  void anIntactSignerNeverSignsASecondChoice(long seed) {
    runSteps(seed);
    recoverHonestly();
    List<TestBlock> chain = fixture.head.listBranch();
    String held = fixture.readChoices(fixture.head, 0, (int) fixture.head.endNumber());
    ChoiceVector heldChoices = TestNetwork.parseChoices(held);
    for (int number = 0; number < held.length(); number++) {
      ProposalKey key = findProposal(chain, number);
      Choice choice = heldChoices.get(number);
      ballots.get(key).forEach(ballot -> assertEquals(ballot.choice(), choice));
      assertTrue(choice == Choice.BLANK || requestedChoices.containsEntry(key, choice));
    }
    fixture.expectSigned(fixture.head, 0, held.replace('-', 'y'));
  }

  @ParameterizedTest(name = "seed={0}")
  @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8})
  void aRestoredSignerSignsASecondChoiceOnlyAboveAFence(long seed) {
    losesData = true;
    runSteps(seed);
    assertTrue(resultCounts.contains("second choice"), resultCounts::toString);
  }

  private void runSteps(long seed) {
    random.setSeed(seed);
    for (int step = 0; step < STEP_COUNT; step++) {
      try {
        takeStep();
      } catch (MemoryDisk.CrashException _) {
        resultCounts.add("crash");
        fixture.restart();
      }
    }
    fixture.disk.stepsUntilCrash = -1;
    assertTrue(
        resultCounts.containsAll(
            List.of("SignedRecord", "Contradiction", "UNRESOLVED_OPENING", "NO_FENCE", "crash")),
        resultCounts::toString);
  }

  private void takeStep() {
    int action = random.nextInt(200);
    if (action < 40) {
      TestBlock child = fixture.createChild(pickBlock(), random.nextInt(20), random.nextLong());
      blocks.add(child);
      sendOrWithhold(new BallotRequest.AddHeader(child.header()));
    } else if (action < 50) {
      finalizeDescendant();
    } else if (action < 55) {
      addForgedHeader();
    } else if (action < 70) {
      TestBlock block = pickBlock();
      long leafIndex = Math.min(block.leafIndex(), fixture.head.leafIndex() - 1);
      fixture.process(new BallotRequest.AddHeader(block.header()));
      fixture.process(
          new BallotRequest.AddFinalHeader(block.header(), fixture.head.proveLeaf(leafIndex)));
      fixture.process(new BallotRequest.ConfirmFence(block.block()));
    } else if (action < 75) {
      commitFence();
    } else if (action == 75) {
      transitions.add(fixture.createTransition());
      blocks.add(fixture.head);
      sendOrWithhold(new BallotRequest.CloseEpoch(transitions.getLast()));
    } else if (action == 76) {
      fixture.disk.stepsUntilCrash = random.nextInt(4);
    } else if (action < 79) {
      fixture.disk.isCompactionDue = true;
    } else if (action == 79) {
      backup = fixture.disk.copy();
    } else if (action == 80) {
      if (losesData) {
        fixture.disk = random.nextBoolean() ? backup.copy() : new MemoryDisk();
      }
      fixture.restart();
    } else if (action < 90) {
      contradictEarlierBallot();
    } else {
      requestRecord();
    }
  }

  private TestBlock pickBlock() {
    int count = Math.min(blocks.size(), random.nextInt(10) == 0 ? 60 : 5);
    return random.nextInt(5) == 0 ? fixture.head : blocks.reversed().get(random.nextInt(count));
  }

  private void sendOrWithhold(BallotRequest request) {
    if (random.nextInt(8) > 0) {
      fixture.process(request);
    }
  }

  private void finalizeDescendant() {
    TestBlock block = pickBlock();
    if (block.epoch().equals(fixture.epoch) && block.listBranch().contains(fixture.head)) {
      fixture.head = block;
      sendOrWithhold(new BallotRequest.Finalize(fixture.signHead(block), block.peaks()));
    }
  }

  /** Offers a child with the numbers or the header log of another block. */
  private void addForgedHeader() {
    TestBlock parent = pickBlock();
    TestBlock other = pickBlock();
    BlockHeader valid = fixture.createChild(parent, 5, random.nextLong()).header();
    BlockHeader forged =
        valid.withExtension(
            Optional.of(
                random.nextBoolean()
                    ? TestBlock.createExtension(other.endNumber(), parent.log())
                    : TestBlock.createExtension(parent.endNumber(), other.log())));
    if (!forged.equals(valid)) {
      assertInstanceOf(
          BallotResult.Refusal.class, fixture.process(new BallotRequest.AddHeader(forged)));
    }
  }

  private void commitFence() {
    transitions.forEach(transition -> fixture.expectDone(new BallotRequest.CloseEpoch(transition)));
    TestBlock parent = pickBlock();
    if (!parent.listBranch().contains(fixture.head)) {
      parent = fixture.head;
    }
    TestBlock block =
        fixture.createChild(parent, 0, 0, new BodyPart.Fences(List.of(fixture.signFence())));
    blocks.add(block);
    fenceHeights.add(block.height());
    fixture.finalizeBlock(block);
    fixture.expectDone(new BallotRequest.ConfirmFence(block.block()));
  }

  private void recoverHonestly() {
    fixture.restart();
    commitFence();
    List<TestBlock> chain = fixture.head.listBranch();
    for (long height : fixture.getStatus().unresolvedHeights()) {
      fixture.expectDone(fixture.proveFinal(chain.get((int) (height - chain.getFirst().height()))));
    }
  }

  private void requestRecord() {
    TestBlock anchor = pickBlock();
    Map<Long, Choice> choices = new HashMap<>();
    for (int count = 1 + random.nextInt(3); count > 0; count--) {
      long number =
          Math.max(0, anchor.endNumber() - random.nextInt(random.nextBoolean() ? 15 : 90));
      choices.put(number, Choice.values()[1 + random.nextInt(3)]);
    }
    sendRecord(anchor, choices);
  }

  /** Proves the anchor of a signed ballot again, and asks for another choice under it. */
  private void contradictEarlierBallot() {
    if (!signedBallots.isEmpty()) {
      Map.Entry<ProposalKey, Ballot> earlier =
          signedBallots.get(random.nextInt(signedBallots.size()));
      TestBlock anchor = earlier.getValue().anchor();
      if (anchor.height() < fixture.head.height()) {
        fixture.process(fixture.proveFinal(anchor));
      }
      Choice choice = earlier.getValue().choice() == Choice.YES ? Choice.NO : Choice.YES;
      sendRecord(anchor, Map.of(earlier.getKey().number(), choice));
    }
  }

  private void sendRecord(TestBlock anchor, Map<Long, Choice> choices) {
    List<TestBlock> branch = anchor.listBranch();
    choices.forEach(
        (number, choice) -> {
          if (number < anchor.endNumber()) {
            requestedChoices.put(findProposal(branch, number), choice);
          }
        });
    BallotResult result =
        fixture.process(
            new BallotRequest.SignRecord(anchor.anchor(), RangeChoices.of(choices), false));
    resultCounts.add(
        result instanceof BallotResult.Refusal refusal
            ? refusal.reason().name()
            : result.getClass().getSimpleName());
    if (result instanceof BallotResult.SignedRecord) {
      choices.forEach(
          (number, choice) -> addBallot(findProposal(branch, number), new Ballot(anchor, choice)));
    }
  }

  private void addBallot(ProposalKey key, Ballot ballot) {
    for (Ballot earlier : ballots.get(key)) {
      if (earlier.choice() != ballot.choice()) {
        resultCounts.add("second choice");
        assertTrue(losesData, "an intact signer signed a second choice on " + key);
        // An anchor that is no ancestor of the other forms no evidence.
        if (ballot.anchor().listBranch().contains(earlier.anchor())) {
          assertTrue(
              requireNonNull(fenceHeights.floor(ballot.anchor().height()))
                  > earlier.anchor().height());
        }
        assertFalse(earlier.anchor().listBranch().contains(ballot.anchor()));
      }
    }
    ballots.put(key, ballot);
    signedBallots.add(Map.entry(key, ballot));
  }

  /** Throws if no block of {@code branch} opened {@code number}. */
  private static ProposalKey findProposal(List<TestBlock> branch, long number) {
    return new ProposalKey(Iterables.find(branch, block -> number < block.endNumber()), number);
  }
}
