package coop.cirrane.ledger;

import static coop.cirrane.core.epoch.ProposalType.DISPATCH_RULE;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.common.collect.Maps;
import coop.cirrane.core.ballot.BallotSet;
import coop.cirrane.core.block.Block;
import coop.cirrane.core.block.BlockBody;
import coop.cirrane.core.block.BlockHeader;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.entry.Entry;
import coop.cirrane.core.entry.Outcome;
import coop.cirrane.core.epoch.RulesVersion;
import coop.cirrane.core.proposal.KeyChange;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.core.proposal.Withdrawal;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The bounds on work of rules version 3, each beside the behavior that version 2 keeps. */
class Version3RulesTest {
  private TestChain chain = createChain(RulesVersion.THIRD);
  private int proposalCount;

  private static TestChain createChain(int rulesVersion) {
    return new TestChain(
        TestNetwork.createModelled(20, 20, 20, 20, 20).withRulesVersion(rulesVersion));
  }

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

  @ParameterizedTest(name = "rulesVersion={0}")
  @ValueSource(ints = {2, 3})
  void aLeaderRefusesOnlyTheBallotsThatWouldDecideTooMuch(int rulesVersion) {
    chain = createChain(rulesVersion);
    List<Digest> hashes = openBacklog();
    LegacyBlockBuilder builder = chain.startBlock(chain.getState());
    for (Digest hash : hashes.subList(0, 8)) {
      assertTrue(builder.addBallots(hash, chain.signSheet(hash, "y", 3)));
    }
    Digest last = hashes.getLast();
    assertFalse(builder.addBallots(last, chain.signSheet(last, "y", 3, 4)));
    assertFalse(builder.addBallots(last, chain.signSheet(last, "n", 3, 4)));
    assertFalse(builder.addBallotSet(chain.signSet(3, Map.of(last, "y"))));
    assertTrue(builder.addBallots(hashes.get(1), chain.signSheet(hashes.get(1), "y", 4)));
    assertTrue(builder.addBallotSet(chain.signSet(4, Map.of(hashes.getFirst(), "y", last, "n"))));
    assertEquals(8, chain.commit(builder.build()).entries().size());
    assertEquals(Outcome.PASSED, getOutcome(chain.recordSets(chain.signSet(3, Map.of(last, "y")))));
  }

  @ParameterizedTest(name = "rulesVersion={0}")
  @ValueSource(ints = {2, 3})
  void aFollowerRefusesTooMuchWorkFromVersion3On(int rulesVersion) {
    chain = createChain(rulesVersion);
    List<BallotSet> sets =
        openBacklog().stream().map(hash -> chain.signSet(3, Map.of(hash, "y"))).toList();
    String message =
        getRefusalMessage(
            chain,
            new BlockBody(
                0, List.of(), List.of(), List.of(), List.of(), List.of(), sets, List.of()));

    // Version 2 executes the body, and only then finds that the header does not match.
    assertTrue(
        message.contains(rulesVersion == 3 ? "MAX_EXTRA_WORK_PER_BLOCK" : "expected "), message);
  }

  /** Returns why a follower refuses {@code body} under a header with false results. */
  private static String getRefusalMessage(TestChain chain, BlockBody body) {
    BlockHeader empty = chain.startBlock(chain.getState()).build().block().header();
    Block block =
        Block.create(
            body,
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

    return String.valueOf(
        assertThrows(
                InvalidBlockException.class, () -> chain.ledger().execute(chain.getState(), block))
            .getMessage());
  }

  /** Returns the withdrawals of {@code count} overdue batches. */
  private List<Withdrawal> openOverdueBatches(int count) {
    List<Withdrawal> withdrawals = chain.openWithdrawableBatches(count);
    chain.advanceTime(60_001);
    return withdrawals;
  }

  @ParameterizedTest(name = "rulesVersion={0}, batchCount={1}")
  @CsvSource({"3, 64", "3, 65", "2, 65"})
  void historyMayExceedTheExpiryLimitOfALeader(int rulesVersion, int batchCount)
      throws InvalidBlockException {
    chain = createChain(rulesVersion);
    List<Withdrawal> withdrawals = openOverdueBatches(batchCount);
    LegacyBlockBuilder builder = chain.startBlock(chain.getState());
    TestChain.liftLeaderLimits(builder);
    withdrawals.forEach(withdrawal -> assertTrue(builder.addWithdrawal(withdrawal)));
    ExecutedBlock built = builder.build();

    assertEquals(
        built.entries(), chain.ledger().execute(chain.getState(), built.block()).entries());
  }

  @Test
  void theExpiryLimitDelaysNoWithdrawalUntilTheDeadlineHasPassed() {
    List<Withdrawal> withdrawals = chain.openWithdrawableBatches(65);
    chain.advanceTime(60_000);
    LegacyBlockBuilder builder = chain.startBlock(chain.getState());
    assertTrue(withdrawals.stream().allMatch(builder::addWithdrawal));
  }

  @Test
  void aBlockWithdrawsTwoMebibytesOfLargeProposalsAndAnySmallOnes() {
    List<Withdrawal> withdrawals = new ArrayList<>();
    for (int index = 0; index < 130; index++) {
      int byteCount = index < 129 ? 16 << 10 : 8 << 10;
      int minByteCount = LedgerLimits.getByteCount(chain.createProposal(DISPATCH_RULE, "key", "1"));
      SignedProposal signed =
          chain.createProposal(DISPATCH_RULE, "key", "1".repeat(1 + byteCount - minByteCount));
      chain.openBatch(signed);
      withdrawals.add(chain.network().createWithdrawal(signed));
    }
    LegacyBlockBuilder builder = chain.startBlock(chain.getState());
    assertEquals(
        List.of(withdrawals.get(128)),
        withdrawals.stream().filter(withdrawal -> !builder.addWithdrawal(withdrawal)).toList());
  }

  @Test
  void aRefusedSetLeavesNoWorkForTheNextSet() {
    List<Digest> hashes = openBacklog();
    LegacyBlockBuilder builder = chain.startBlock(chain.getState());
    assertFalse(builder.addBallotSet(chain.signSet(3, Maps.toMap(hashes, _ -> "y"))));
    assertTrue(builder.addBallotSet(chain.signSet(4, Map.of(hashes.getFirst(), "y"))));
  }

  /** Releases before 0.3.0 sign such a set. */
  @ParameterizedTest(name = "rulesVersion={0}")
  @ValueSource(ints = {2, 3})
  void aLeaderOfVersion2RecordsOneSetBeyondTheBound(int rulesVersion) {
    chain = createChain(rulesVersion);
    BallotSet first = signWholeBacklog();
    BallotSet second = signWholeBacklog();
    LegacyBlockBuilder builder = chain.startBlock(chain.getState());

    assertEquals(rulesVersion == 2, builder.addBallotSet(first));
    assertFalse(builder.addBallotSet(second));
  }

  private BallotSet signWholeBacklog() {
    return chain.signSet(3, Maps.toMap(openBacklog(), _ -> "y"));
  }
}
