package coop.cirrane.node.api;

import static org.junit.jupiter.api.Assertions.assertFalse;

import com.google.common.io.MoreFiles;
import coop.cirrane.node.TestSupport;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RestoredStatusTest {
  @Test
  void aClusterThatHasLostItsFinalBlocksDoesNotReportHealth(@TempDir Path directory)
      throws IOException {
    try (ApiCluster cluster = new ApiCluster(directory)) {
      cluster
          .createClient(cluster.getUrl(0))
          .propose(cluster.createProposal("key", "1"), ApiCluster.TIMEOUT)
          .join();
      int[] indexes = IntStream.range(0, 5).toArray();
      for (int index : indexes) {
        cluster.stopNode(index);
        for (String name : List.of("segments", "index", "blocks")) {
          MoreFiles.deleteRecursively(directory.resolve("data-" + index, name));
        }
      }
      cluster.launchNodes(indexes);

      TestSupport.waitUntil(
          "status names the missing blocks",
          () -> {
            String body = cluster.get(0, "/v1/status").body();
            assertFalse(body.contains("can pass every type"), body);
            return body.contains("start a node that has those blocks");
          });
    }
  }
}
