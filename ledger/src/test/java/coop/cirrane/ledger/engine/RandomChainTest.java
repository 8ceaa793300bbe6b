package coop.cirrane.ledger.engine;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.common.collect.Lists;
import coop.cirrane.core.ballot.Choice;
import coop.cirrane.core.block.NumberedWithdrawal;
import coop.cirrane.core.entry.Entry;
import coop.cirrane.core.entry.Outcome;
import coop.cirrane.core.epoch.ProposalType;
import coop.cirrane.core.epoch.RulesVersion;
import coop.cirrane.core.epoch.Snapshot;
import coop.cirrane.core.proposal.Proposal;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.core.proposal.Withdrawal;
import coop.cirrane.core.range.Anchor;
import coop.cirrane.core.range.RangeChoices;
import coop.cirrane.core.range.RangeRecord;
import coop.cirrane.ledger.DecidedProposal;
import coop.cirrane.ledger.InMemoryLedgerStore;
import coop.cirrane.ledger.InvalidBlockException;
import coop.cirrane.ledger.MemoryLimits;
import coop.cirrane.ledger.TestNetwork;
import coop.cirrane.ledger.page.PageEdits;
import coop.cirrane.ledger.page.PageView;
import coop.cirrane.ledger.state.StateContext;
import coop.cirrane.ledger.table.EngineKeys;
import coop.cirrane.ledger.table.StateTable;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Compares the engine with {@link ReferenceRules} on random inputs. The leader restarts, executes
 * abandoned blocks and has tiny caches, and the follower of {@link EngineChain} checks its hashes.
 */
class RandomChainTest {
  private static final MemoryLimits TINY_LIMITS =
      new MemoryLimits(4, 64 << 10, 4 << 10, 4 << 10, 32 << 10, 5, 200);

  private Random random;
  private EngineChain chain;
  private ReferenceRules reference;
  private int keyCount;
  private int backlogCount;

  @ParameterizedTest(name = "seed={0} rulesVersion={1}")
  @CsvSource({"1, 4", "2, 4", "3, 4", "4, 4", "1, 5", "4, 5"})
  void decidesEachProposalAtOnce(long seed, int rulesVersion) throws InvalidBlockException {
    runChain(seed, rulesVersion, WorkLimits.RULES);
    assertEquals(0, backlogCount);
  }

  @ParameterizedTest(name = "seed={0} rulesVersion={1}")
  @CsvSource({"6, 4", "7, 4", "8, 4", "9, 4", "10, 4", "5, 5", "6, 5", "7, 5", "8, 5"})
  void aBacklogChangesAndLosesNoOutcome(long seed, int rulesVersion) throws InvalidBlockException {
    runChain(seed, rulesVersion, new WorkLimits(17, 60, 40, 40));
    assertTrue(backlogCount > 50, "blocks with a backlog: " + backlogCount);
  }

  /** Release 0.4.0 computed this hash, which covers each entry and state of the chain. */
  @Test
  void aBacklogUnderRulesVersion4HasTheReleasedHash() throws InvalidBlockException {
    aBacklogChangesAndLosesNoOutcome(5, RulesVersion.FOURTH);
    assertEquals(
        "8c3a8d31e3d1d90e743966c3e299c015c02710fd5848b67b560ecbc7c1cf35e9",
        chain.getState().blockHash().toHex());
  }

  private void runChain(long seed, int rulesVersion, WorkLimits workLimits)
      throws InvalidBlockException {
    random = new Random(seed);
    TestNetwork network =
        TestNetwork.createModelled(random.ints(seed % 4 == 0 ? 40 : 7, 10, 20).toArray())
            .withRulesVersion(rulesVersion);
    chain = new EngineChain(network, new InMemoryLedgerStore(TINY_LIMITS), workLimits);
    reference = new ReferenceRules(chain.getState().epoch());
    Set<Object> seen = new HashSet<>();
    for (int count = 0; count < 700; count++) {
      chain.advanceTime(random.nextInt(100) == 0 ? random.nextInt(9_000) : random.nextInt(200));
      if (random.nextInt(40) == 0) {
        chain.restart();
      }
      if (random.nextInt(5) == 0) {
        executeAbandonedBlocks();
      }
      for (Entry entry : commitRandomBlock(count % 100 < 75 ? random.nextInt(12) : 0).entries()) {
        seen.add(
            entry.content() instanceof Entry.Decision decision
                ? decision.outcome()
                : entry.content().getClass());
      }
      if (count % 25 == 0) {
        assertEqualState();
      }
    }
    chain.advanceTime(100_000);
    while (chain.getState().findPage(0).isPresent() || chain.getState().hasQueuedWork()) {
      chain.advanceTime(1);
      commitRandomBlock(0);
      assertTrue(chain.getState().height() < 2_000, "the pages do not leave the state");
    }
    StateTable table = StateTable.openActive(chain.store());
    assertEquals(
        List.of(),
        EngineKeys.listKeys(
            table, EngineKeys.PAGE_STATUS.createKey(), EngineKeys.HOT_PAGES.createKey(), 1));
    assertEquals(
        List.of(),
        EngineKeys.listKeys(
            table, EngineKeys.DECISION_QUEUE.createKey(0), EngineKeys.VOTER.createKey(), 1));
    assertTrue(
        seen.containsAll(
            List.of(
                Outcome.PASSED,
                Outcome.REJECTED,
                Outcome.EXPIRED,
                Outcome.WITHDRAWN,
                Entry.Offense.class,
                Entry.EpochChange.class)),
        "the run reached only " + seen);
    assertEquals(
        chain.store().listEntries().size() - chain.getState().epoch().number(),
        EngineProofs.verifyAll(chain));
    replayWithPendingBlocks(workLimits);
  }

  /** Executes each block above several that are not final, and again after a restart. */
  private void replayWithPendingBlocks(WorkLimits workLimits) throws InvalidBlockException {
    InMemoryLedgerStore store = new InMemoryLedgerStore(TINY_LIMITS);
    List<BlockOutcome> expected = chain.listOutcomes();
    while (store.findBlock(expected.size()).isEmpty()) {
      LedgerEngine engine =
          new LedgerEngine(
              new StateContext(
                  chain.network().genesis(), chain.network().scheme(), store, RulesVersion.LATEST),
              workLimits);
      Deque<BlockOutcome> pending = new ArrayDeque<>();
      EngineState state = engine.getFinalizedState();
      for (int count = random.nextInt(100); count > 0; count--) {
        if (state.height() < expected.size()) {
          pending.add(engine.execute(state, expected.get((int) state.height()).block()));
          state = pending.getLast().state();
        }
        for (int depth = random.nextInt(12); pending.size() > depth; ) {
          BlockOutcome outcome = pending.remove();
          engine.commit(
              outcome, Optional.of(chain.signHead(outcome.epoch(), outcome.block().header())));
        }
      }
    }
    assertEquals(chain.store().listEntries(), store.listEntries());
  }

  private void executeAbandonedBlocks() {
    EngineState state = chain.getState();
    for (int depth = 0; depth < 2 && state.epoch().equals(chain.getState().epoch()); depth++) {
      BlockExecutor block = chain.engine().startBlock(state, chain.getTimeMs() + 20_000L * depth);
      for (int count = 0; count < 4; count++) {
        createRecord().ifPresent(block::addRecord);
        block.addProposal(createProposal());
      }
      state = block.build(state.view() + 1, 1).state();
    }
  }

  private BlockOutcome commitRandomBlock(int inputCount) {
    List<String> offenders = new ArrayList<>();
    long timeMs = chain.getTimeMs();
    BlockOutcome outcome =
        chain.commitBlock(
            block -> {
              for (int count = inputCount; count > 0; count--) {
                addRandomInput(block, timeMs, offenders);
              }
            });
    Map<Long, ReferenceRules.Result> actual = new TreeMap<>();
    for (DecidedProposal decided : outcome.decisions()) {
      Entry.Decision decision = decided.decision();
      assertEquals(decision.proposalId(), decided.proposal().id());
      assertNull(
          actual.put(
              decision.count().orElseThrow().proposalNumber(),
              new ReferenceRules.Result(
                  decision.outcome() == Outcome.SUPERSEDED ? Outcome.PASSED : decision.outcome(),
                  decision.count().orElseThrow().weightEpoch(),
                  List.of(decision.yesWeight(), decision.noWeight(), decision.abstainWeight()),
                  decision.ballotsHash())));
    }
    Map<Long, ReferenceRules.Result> decidable = reference.listDecidable(timeMs);
    actual.forEach(
        (number, result) -> {
          assertEquals(decidable.remove(number), result);
          reference.items.get(number.intValue()).isDecided = true;
        });
    if (!decidable.isEmpty()) {
      backlogCount++;
      assertTrue(
          outcome.state().hasQueuedWork() || outcome.state().hasDueExpiry(timeMs),
          "no turn will decide " + decidable);
    }
    assertEquals(
        offenders,
        outcome.entries().stream()
            .flatMap(
                entry ->
                    entry.content() instanceof Entry.Offense offense
                        ? Stream.of(offense.nodeId())
                        : Stream.empty())
            .toList());
    reference.endBlock(outcome);
    return outcome;
  }

  private void addRandomInput(BlockExecutor block, long timeMs, List<String> offenders) {
    int nodeIndex = random.nextInt(chain.getSnapshot().nodeCount());
    int kind = random.nextInt(40);
    if (kind == 0 || !chain.getState().voters().getVoter(nodeIndex).hasSignedFence()) {
      block.addFence(chain.signFence(nodeIndex));
    } else if (kind < 5) {
      for (int count = 1 + random.nextInt(1 + 10 * kind); count > 0; count--) {
        block.addProposal(createProposal());
      }
    } else if (kind == 5 && !reference.items.isEmpty()) {
      int number = drawNumber();
      ReferenceRules.Item item = reference.items.get(number);
      boolean isValid =
          !item.isDecided && !item.isWithdrawn && item.signed.proposal().deadlineMs() >= timeMs;
      Withdrawal withdrawal = chain.network().createWithdrawal(item.signed);
      assertEquals(
          isValid, block.addWithdrawal(new NumberedWithdrawal(number, withdrawal)).isEmpty());
      item.isWithdrawn |= isValid;
    } else {
      createRecord()
          .ifPresent(
              record -> {
                Optional<RecordRefusal> refusal = block.addRecord(record);
                assertEquals(
                    reference.addRecord(record, timeMs, offenders),
                    refusal.isEmpty(),
                    "" + refusal);
              });
    }
  }

  private SignedProposal createProposal() {
    Snapshot snapshot = chain.getSnapshot();
    String nodeId = snapshot.getNode(random.nextInt(snapshot.nodeCount())).nodeId();
    String newId = "node-" + random.nextInt(10) + "x" + keyCount++;
    return switch (random.nextInt(300)) {
      case 0, 1 ->
          chain.createProposal(ProposalType.WEIGHT_CHANGE, nodeId, "" + random.nextInt(5, 25));
      case 2, 3 -> chain.createKeyChange(nodeId, newId);
      case 4 -> chain.createProposal(ProposalType.NODE_BAN, nodeId, "\"x\"");
      case 5 ->
          chain.createProposal(
              ProposalType.MEMBERSHIP_CHANGE,
              "a" + newId,
              TestNetwork.formatNodeAddition(chain.createNode(newId, newId, 15)));
      default ->
          chain
              .network()
              .createProposal(
                  TestNetwork.getMemberId(
                      snapshot.rulesVersion() < RulesVersion.FIFTH ? 0 : random.nextInt(3)),
                  random.nextBoolean() ? ProposalType.DISPATCH_RULE : TestNetwork.CHARTER_TYPE,
                  "key-" + random.nextInt(50),
                  "1",
                  chain.getTimeMs() + random.nextInt(random.nextBoolean() ? 3_000 : 25_000),
                  Proposal.ANY_VERSION);
    };
  }

  private int drawNumber() {
    int size = reference.items.size();
    return size - 1 - random.nextInt(Math.min(size, random.nextBoolean() ? 100 : 3_000));
  }

  /** Most choices follow from the number and the voter, so that few records are offenses. */
  private Optional<RangeRecord> createRecord() {
    if (reference.items.isEmpty()) {
      return Optional.empty();
    }
    int lastNumber = drawNumber();
    ReferenceRules.Item last = reference.items.get(lastNumber);
    if (last.signed.proposal().deadlineMs() + PageEdits.RETENTION_MS < chain.getTimeMs()) {
      return Optional.empty();
    }
    int nodeCount = chain.getSnapshot().nodeCount();
    int[] nodeIndexes =
        random
            .ints(random.nextBoolean() ? 1 : nodeCount, 0, nodeCount)
            .distinct()
            .sorted()
            .toArray();
    int salt = nodeIndexes.length == 1 && random.nextInt(4) == 0 ? random.nextInt() : 0;
    int maxGap = 1 << (3 * random.nextInt(3));
    Map<Long, Choice> choices = new HashMap<>();
    for (long number = lastNumber, count = 1L + random.nextInt(150);
        number >= 0 && count > 0;
        number -= 1 + random.nextInt(maxGap), count--) {
      int draw = Math.floorMod(Long.hashCode(number * 0x9e3779b97f4a7c15L) + salt, 10);
      choices.put(number, draw < 8 ? Choice.YES : Choice.values()[draw - 6]);
    }
    Anchor anchor =
        random.nextInt(8) == 0 ? last.opening : chain.findAnchor(lastNumber, nodeIndexes);
    return Optional.of(chain.signRecord(anchor, RangeChoices.of(choices), nodeIndexes));
  }

  private void assertEqualState() {
    EngineState state = chain.getState();
    int openCount = 0;
    for (int number = 0; number < reference.items.size(); number++) {
      ReferenceRules.Item item = reference.items.get(number);
      openCount += item.isDecided ? 0 : 1;
      if (item.isDecided && item.signed.proposal().deadlineMs() < state.timestampMs()) {
        continue;
      }
      PageView page = state.findPage(number).orElseThrow();
      int position = (int) (number - page.layout().firstNumber());
      assertEquals(!item.isDecided, page.isOpen(position));
      if (number % 16 == 0) {
        assertEquals(
            item.isDecided ? OptionalLong.empty() : OptionalLong.of(number),
            state.findOpenNumber(item.signed.id()));
      }
      for (int nodeIndex : chain.listNodeIndexes()) {
        assertEquals(
            item.choicesByVoter.getOrDefault(
                chain.getSnapshot().getVoterNumber(nodeIndex), Choice.BLANK),
            page.getRecordedChoice(nodeIndex, position),
            "number " + number);
      }
    }
    assertEquals(openCount, state.getOpenProposalCount());

    NavigableSet<Long> openHeights = new TreeSet<>();
    reference.items.stream()
        .filter(item -> !item.isDecided)
        .forEach(item -> openHeights.add(item.opening.height()));
    for (boolean isBackward : new boolean[] {false, true}) {
      long height = state.height() + 2 - random.nextInt(100);
      assertEquals(
          (isBackward ? openHeights.descendingSet() : openHeights)
              .tailSet(height).stream().limit(5).toList(),
          Lists.transform(
              state.listOpenBatches(height, isBackward, 5),
              batch -> batch.openingHeader().height()));
    }
  }
}
