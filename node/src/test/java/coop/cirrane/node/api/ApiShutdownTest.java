package coop.cirrane.node.api;

import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;

import coop.cirrane.consensus.host.ReplicaListener;
import coop.cirrane.core.block.Head;
import coop.cirrane.ledger.ExecutedBlock;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ApiShutdownTest {
  /** A node closes its API before its replica. */
  @Test
  void aCommitAfterTheApiHasClosedIsNoFailure(@TempDir Path directory) throws IOException {
    try (ApiCluster cluster = new ApiCluster(directory)) {
      var node = cluster.getNode(0);
      var decidingBlock = new CompletableFuture<ExecutedBlock>();
      node.addListener(
          new ReplicaListener() {
            @Override
            public void onCommitted(ExecutedBlock block, Optional<Head> head) {
              if (!block.entries().isEmpty()) {
                decidingBlock.complete(block);
              }
            }
          });
      cluster
          .createClient(cluster.getUrl(0))
          .propose(cluster.createProposal("key", "1"), ApiCluster.TIMEOUT)
          .join();
      node.getReplicaThread().close();
      node.getApi().close();

      // Entries that do not match the ledger's growth start a search, as after a restart.
      for (ReplicaListener listener : node.getApi().getListeners()) {
        assertDoesNotThrow(
            () -> listener.onCommitted(decidingBlock.join(), node.getArchive().findLatestHead()));
      }
    }
  }
}
