package coop.cirrane.node.storage;

import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import coop.cirrane.core.ballot.Choice;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.epoch.ProposalType;
import coop.cirrane.core.epoch.RulesVersion;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.ledger.ChoiceConflictTest;
import coop.cirrane.ledger.Ledger;
import coop.cirrane.ledger.LedgerStore;
import coop.cirrane.ledger.TestChain;
import coop.cirrane.ledger.TestNetwork;
import coop.cirrane.ledger.archive.HistoryUnavailableException;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs the cases on the indexes of the disk store. */
class DiskChoiceConflictTest extends ChoiceConflictTest {
  @TempDir private Path directory;
  private final List<LedgerStorage> storages = new ArrayList<>();

  @Override
  protected LedgerStore createStore(TestNetwork network) {
    Path dataDirectory = directory.resolve("data-" + storages.size());
    storages.add(assertDoesNotThrow(() -> openStorage(dataDirectory, network)));
    return storages.getLast().getStore();
  }

  /** The blocks hold the opening, the ballot, the decision and the late record. */
  @ParameterizedTest(name = "damagedHeight={0}")
  @ValueSource(ints = {1, 2, 3, 5})
  void aSearchFailsUntilADamagedBlockIsRepaired(int damagedHeight) throws IOException {
    TestNetwork network =
        TestNetwork.createModelled(20, 20, 20, 20, 10, 10).withRulesVersion(RulesVersion.THIRD);
    Path dataDirectory = directory.resolve("damaged");
    try (LedgerStorage storage = openStorage(dataDirectory, network)) {
      TestChain chain = new TestChain(network, storage.getStore());
      chain.setCommitListener(_ -> storage.getStore().sealSegments());
      SignedProposal proposal = chain.createProposal(ProposalType.DISPATCH_RULE, "key", "1");
      Digest openingHash = chain.openBatch(proposal);
      chain.vote(openingHash, "y", 4);
      chain.vote(openingHash, "y", 0, 1, 2);
      chain.advanceTime(20_000);
      chain.commitEmptyBlock();
      chain.commitBlock(
          builder -> builder.addLateBallots(signRecord(chain, proposal.id(), Choice.NO)));
      chain.commitEmptyBlock();
    }
    Path file = TestFiles.listSegments(dataDirectory).get(damagedHeight - 1);

    try (LedgerStorage storage = openStorage(dataDirectory, network)) {
      Ledger ledger = storage.getLedger();
      TestFiles.flipBit(file, 40);
      assertThrows(HistoryUnavailableException.class, () -> ledger.findRecordConflicts(5, 4));
      TestFiles.flipBit(file, 40);
      assertEquals(1, ledger.findRecordConflicts(5, 4).size());
    }
  }

  private static LedgerStorage openStorage(Path dataDirectory, TestNetwork network)
      throws IOException {
    return LedgerStorage.open(dataDirectory, network.genesis(), network.scheme(), _ -> {});
  }

  @AfterEach
  void closeStorages() throws IOException {
    for (LedgerStorage storage : storages) {
      storage.close();
    }
  }
}
