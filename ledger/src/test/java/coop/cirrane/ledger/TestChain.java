package coop.cirrane.ledger;

import static com.google.common.base.Preconditions.checkState;

import coop.cirrane.core.ballot.BallotRecord;
import coop.cirrane.core.ballot.BallotSet;
import coop.cirrane.core.block.Block;
import coop.cirrane.core.block.BlockBody;
import coop.cirrane.core.block.BlockHeader;
import coop.cirrane.core.block.ChainSegment;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.epoch.Epoch;
import coop.cirrane.core.epoch.ProposalType;
import coop.cirrane.core.epoch.RulesVersion;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.core.proposal.Withdrawal;
import coop.cirrane.ledger.checkpoint.HistoryBackfill;
import coop.cirrane.ledger.execution.StateMachine;
import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Builds and finalizes a validly signed chain on any store, without consensus. */
public final class TestChain implements ProposalChain {
  public static final long START_TIME_MS = 1_800_000_000_000L;

  private final TestNetwork network;
  private final LedgerStore store;
  private StateMachine ledger;
  private int latestRulesVersion = RulesVersion.LATEST;
  private long timeMs;
  private int leaderIndex;
  private Consumer<ExecutedBlock> onCommitted = _ -> {};

  public TestChain(TestNetwork network) {
    this(network, new InMemoryLedgerStore());
  }

  public TestChain(TestNetwork network, LedgerStore store) {
    this.network = network;
    this.store = store;
    ledger = new StateMachine(network.genesis(), network.scheme(), store);
    timeMs = Math.max(START_TIME_MS, getState().timestampMs());
  }

  /** Returns a chain that builds blocks as the last release of rules version 1 did. */
  public static TestChain createVersion1(TestNetwork network) {
    TestChain chain = new TestChain(network.withVersion1Genesis());
    chain.installRelease(RulesVersion.FIRST);
    return chain;
  }

  /** Restarts as the release whose highest rules version is {@code rulesVersion}. */
  public void installRelease(int rulesVersion) {
    latestRulesVersion = rulesVersion;
    restart();
  }

  @Override
  public TestNetwork network() {
    return network;
  }

  public LedgerStore store() {
    return store;
  }

  public Ledger ledger() {
    return ledger;
  }

  @Override
  public LedgerState getState() {
    return ledger.getFinalizedState();
  }

  @Override
  public long getTimeMs() {
    return timeMs;
  }

  @Override
  public void advanceTime(long intervalMs) {
    timeMs += intervalMs;
  }

  public void setLeader(int index) {
    leaderIndex = index;
  }

  public void setCommitListener(Consumer<ExecutedBlock> listener) {
    onCommitted = listener;
  }

  /** Discards all memory of the state machine and loads it from the store. */
  @Override
  public void restart() {
    ledger = new StateMachine(network.genesis(), network.scheme(), store, latestRulesVersion);
  }

  public LegacyBlockBuilder startBlock(LedgerState parent) {
    return (LegacyBlockBuilder) startAnyBlock(parent);
  }

  /** Unlike {@link #startBlock}, it also works under rules version 4. */
  public BlockBuilder startAnyBlock(LedgerState parent) {
    return ledger.startBlock(parent, parent.view() + 1, leaderIndex, timeMs);
  }

  /** Returns whether a block of {@code epoch} with this body has only valid signatures. */
  public boolean verifyBody(Epoch epoch, BlockBody body) {
    BlockHeader header = startBlock(getState()).build().block().header();
    return ledger.verifySignatures(epoch, Block.create(body, _ -> header));
  }

  /** Makes {@code builder} accept all that a valid block may hold, as a faulty leader can. */
  public static void liftLeaderLimits(LegacyBlockBuilder builder) {
    try {
      Field field = builder.getClass().getDeclaredField("ballots");
      Method method = field.getType().getDeclaredMethod("liftLeaderLimits");
      field.setAccessible(true);
      method.setAccessible(true);
      method.invoke(field.get(builder));
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("builder has no ballots.liftLeaderLimits()", e);
    }
  }

  /** Opens {@code count} batches of one proposal with a deadline in 60 s, and signs withdrawals. */
  public List<Withdrawal> openWithdrawableBatches(int count) {
    List<Withdrawal> withdrawals = new ArrayList<>();
    while (withdrawals.size() < count) {
      SignedProposal signed = createProposal(ProposalType.DISPATCH_RULE, "key", "1");
      openBatch(signed);
      withdrawals.add(network.createWithdrawal(signed));
    }
    return withdrawals;
  }

  /** Builds a child of the finalized state and commits it with a head. */
  public ExecutedBlock commitBlock(Consumer<LegacyBlockBuilder> addInputs) {
    LegacyBlockBuilder builder = startBlock(getState());
    addInputs.accept(builder);
    return commit(builder.build());
  }

  /** Like {@link #commitBlock}, for any rules version. */
  public ExecutedBlock commitAnyBlock(Consumer<BlockBuilder> addInputs) {
    BlockBuilder builder = startAnyBlock(getState());
    addInputs.accept(builder);
    return commit(builder.build());
  }

  public ExecutedBlock commit(ExecutedBlock block) {
    ledger.commit(block, Optional.of(network.signHead(block.epoch(), block.block().header())));
    onCommitted.accept(block);
    return block;
  }

  @Override
  public ExecutedBlock commitEmptyBlock() {
    return commitAnyBlock(_ -> {});
  }

  /**
   * Commits more empty blocks without a head than two chain segments span, then one with a head.
   */
  public void commitLongRunWithoutHeads() {
    for (int count = 0;
        count < 2 * (ChainSegment.MAX_HEADER_COUNT + ChainSegment.MAX_BLOCK_COUNT);
        count++) {
      ExecutedBlock block = startBlock(getState()).build();
      ledger.commit(block, Optional.empty());
      onCommitted.accept(block);
    }
    commitEmptyBlock();
  }

  /** Gives {@code backfill} the headers that it needs before its next segment. */
  public void supplyHeaders(HistoryBackfill backfill) {
    while (backfill.countMissingHeaders() > 0) {
      Block block = ledger.findBlock(backfill.getNextHeaderHeight()).orElseThrow();
      checkState(backfill.applyHeaders(List.of(block.header())));
    }
  }

  /** Returns a proposal of member 0 with a deadline in 60 s. */
  public SignedProposal createProposal(String type, String key, String value) {
    return network.createProposal(type, key, value, timeMs + 60_000);
  }

  /** Commits a block that opens {@code proposals}, and returns its batch's opening hash. */
  @Override
  public Digest openBatch(SignedProposal... proposals) {
    return commitAnyBlock(
            builder -> {
              for (SignedProposal proposal : proposals) {
                checkState(
                    builder.addProposal(proposal),
                    "proposal refused: %s",
                    getState().checkProposal(proposal, timeMs));
              }
            })
        .block()
        .hash();
  }

  /** See {@link TestNetwork#parseChoices}. */
  public BallotRecord signSheet(Digest openingHash, String choices, int... nodeIndexes) {
    return network.signSheet(
        getState().epoch(), openingHash, TestNetwork.parseChoices(choices), nodeIndexes);
  }

  public BallotSet signSet(int nodeIndex, Map<Digest, String> choicesByBatch) {
    return network.signSet(getState().epoch(), nodeIndex, choicesByBatch);
  }

  /** Commits a block with these ballot sets. */
  public ExecutedBlock recordSets(BallotSet... sets) {
    return commitBlock(
        builder ->
            Arrays.stream(sets)
                .forEach(set -> checkState(builder.addBallotSet(set), "set refused")));
  }

  /** Commits a block with one ballot record. */
  @Override
  public ExecutedBlock vote(Digest openingHash, String choices, int... nodeIndexes) {
    BallotRecord record = signSheet(openingHash, choices, nodeIndexes);
    return commitBlock(
        builder -> checkState(builder.addBallots(openingHash, record), "record refused"));
  }

  /** Commits a block in which all nodes vote yes on the whole batch. */
  @Override
  public ExecutedBlock approveBatch(Digest openingHash) {
    return vote(
        openingHash,
        "y".repeat(getState().findBatch(openingHash).orElseThrow().size()),
        IntStream.range(0, getState().epoch().snapshot().nodeCount()).toArray());
  }

  /** Opens and approves {@code proposals} in two blocks, and returns the second. */
  @Override
  public ExecutedBlock approveProposals(SignedProposal... proposals) {
    return approveBatch(openBatch(proposals));
  }

  @Override
  public int openUntilRefused(Stream<SignedProposal> proposals) {
    LegacyBlockBuilder builder = startBlock(getState());
    long count = proposals.takeWhile(builder::addProposal).count();
    commit(builder.build());
    return (int) count;
  }

  @Override
  public boolean acceptsProposal(SignedProposal signed) {
    return startBlock(getState()).addProposal(signed);
  }

  @Override
  public boolean acceptsWithdrawal(Withdrawal withdrawal) {
    return startBlock(getState()).addWithdrawal(withdrawal);
  }
}
