package coop.cirrane.node.storage;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Lists;
import com.google.common.collect.Multiset;
import com.google.common.reflect.Reflection;
import coop.cirrane.core.Limits;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.epoch.ProposalType;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.ledger.DecidedProposal;
import coop.cirrane.ledger.ExecutedBlock;
import coop.cirrane.ledger.LedgerStore;
import coop.cirrane.ledger.MemoryLimits;
import coop.cirrane.ledger.TestChain;
import coop.cirrane.ledger.TestNetwork;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Counts what the state machine reads from real storage while a backlog of large proposals is open.
 */
class BacklogTest {
  private static final int BATCH_COUNT = 40;
  private static final int BATCH_SIZE = 20;
  private static final String VALUE = "1".repeat(Limits.MAX_VALUE_BYTES);

  private final TestNetwork network = TestNetwork.createModelled(10, 10, 10, 10, 10);
  private final Multiset<String> storeCalls = HashMultiset.create();
  private final List<Digest> batches = new ArrayList<>();

  /** One proposal of each batch. */
  private final List<SignedProposal> samples = new ArrayList<>();

  private LedgerStorage storage;
  private TestChain chain;

  /** Counted from the end of a proposal's bytes; 0 leaves them intact. */
  private int corruptedOffset;

  @BeforeEach
  void openBacklog(@TempDir Path directory) throws IOException {
    storage = LedgerStorage.open(directory, network.genesis(), network.scheme(), _ -> {});
    chain =
        new TestChain(
            network,
            Reflection.newProxy(
                LedgerStore.class,
                (_, method, arguments) -> {
                  storeCalls.add(method.getName());
                  Object result = method.invoke(storage.getStore(), arguments);
                  if (corruptedOffset > 0 && method.getName().equals("findProposalBytes")) {
                    byte[] bytes = (byte[]) ((Optional<?>) result).orElseThrow();
                    bytes[bytes.length - corruptedOffset] ^= 1;
                  }
                  return result;
                }));
    for (int index = 0; index < BATCH_COUNT; index++) {
      SignedProposal[] proposals =
          Stream.generate(() -> chain.createProposal(ProposalType.DISPATCH_RULE, "key", VALUE))
              .limit(BATCH_SIZE)
              .toArray(SignedProposal[]::new);
      batches.add(chain.openBatch(proposals));
      samples.add(proposals[index % BATCH_SIZE]);
    }
    for (int count = 0; count < MemoryLimits.DEFAULT.unindexedBlockCount(); count++) {
      chain.commitEmptyBlock();
    }
    storeCalls.clear();
    chain.restart();
  }

  @AfterEach
  void closeStorage() throws IOException {
    storage.close();
  }

  private void withdrawSamples() {
    ExecutedBlock block =
        chain.commitBlock(
            builder ->
                samples.forEach(
                    sample -> assertTrue(builder.addWithdrawal(network.createWithdrawal(sample)))));
    assertEquals(samples, Lists.transform(block.decisions(), DecidedProposal::proposal));
  }

  @Test
  void startsAndCountsBallotsWithoutReadingAProposal() {
    batches.forEach(batch -> chain.vote(batch, "y".repeat(BATCH_SIZE), 0, 1, 2));
    assertEquals(BATCH_COUNT * BATCH_SIZE, chain.getState().getOpenProposalCount());
    assertEquals(0, storeCalls.count("findBlock") + storeCalls.count("findProposalBytes"));
  }

  @Test
  void checksAWithdrawalWithOneRead() {
    storeCalls.clear();
    assertEquals(
        Optional.empty(),
        chain.getState().checkWithdrawal(network.createWithdrawal(samples.getLast())));
    assertEquals(HashMultiset.create(List.of("getState")), storeCalls);
  }

  @Test
  void outcomesReadOnlyTheirOwnProposals() {
    withdrawSamples();
    assertEquals(0, storeCalls.count("findBlock"));
    assertEquals(BATCH_COUNT, storeCalls.count("findProposalBytes"));
  }

  @ParameterizedTest(name = "offset={0}")
  @ValueSource(ints = {1, 1_000})
  void readsTheCheckedBlockIfTheSignatureOrValueIsCorrupt(int offset) {
    corruptedOffset = offset;
    withdrawSamples();
    assertEquals(BATCH_COUNT, storeCalls.count("findBlock"));
  }
}
