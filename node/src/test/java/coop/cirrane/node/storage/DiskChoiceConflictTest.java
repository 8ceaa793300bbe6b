package coop.cirrane.node.storage;

import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;

import coop.cirrane.ledger.ChoiceConflictTest;
import coop.cirrane.ledger.LedgerStore;
import coop.cirrane.ledger.TestNetwork;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.io.TempDir;

/** Runs the cases on the indexes of the disk store. */
class DiskChoiceConflictTest extends ChoiceConflictTest {
  @TempDir private Path directory;
  private final List<LedgerStorage> storages = new ArrayList<>();

  @Override
  protected LedgerStore createStore(TestNetwork network) {
    Path dataDirectory = directory.resolve("data-" + storages.size());
    storages.add(
        assertDoesNotThrow(
            () -> LedgerStorage.open(dataDirectory, network.genesis(), network.scheme(), _ -> {})));
    return storages.getLast().getStore();
  }

  @AfterEach
  void closeStorages() throws IOException {
    for (LedgerStorage storage : storages) {
      storage.close();
    }
  }
}
