package coop.cirrane.node.api;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertThrows;

import coop.cirrane.core.api.ApiException;
import coop.cirrane.core.api.ApiLimits;
import coop.cirrane.core.api.ErrorCode;
import coop.cirrane.core.json.Json;
import io.netty.handler.codec.http.EmptyHttpHeaders;
import java.net.InetAddress;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BatchLimitTest {
  @Test
  void refusedItemsOfWaitingBatchesCountAgainstALimit(@TempDir Path directory) throws Exception {
    try (ApiCluster cluster = new ApiCluster(directory)) {
      NodeAccess node = cluster.getNode(0).createNodeAccess();
      ReplicaGateway gateway = new ReplicaGateway(node);
      Subscriptions subscriptions = new Subscriptions(node.archive(), Runnable::run);
      List<Object> items = new ArrayList<>(Collections.nCopies(ApiLimits.MAX_ITEMS_PER_REQUEST, 0));
      items.set(0, cluster.createProposal("key", "1"));
      ApiRequest request =
          new ApiRequest(
              InetAddress.getLoopbackAddress(),
              EmptyHttpHeaders.INSTANCE,
              Map.of(),
              Map.of(),
              Json.toBytes(items),
              new Cancellation());
      try (ProposalIntake intake =
              new ProposalIntake(
                  node,
                  gateway,
                  new NodeMonitor(node, gateway),
                  subscriptions,
                  new ApiMetrics(node.meterRegistry()));
          ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
        Router router = new Router();
        new ProposalRoutes(node, gateway, intake, subscriptions, new OpeningWatcher(node, gateway))
            .register(router);
        Router.Handler handler = router.match("POST", "/v1/proposals/batch").route().handler();
        var responses = new ExecutorCompletionService<ApiResponse>(threads);
        // Each batch waits for its one valid proposal, since the intake has not started.
        int allowedCount = 128;
        for (int count = 0; count <= allowedCount; count++) {
          var _ = responses.submit(() -> handler.handle(request));
        }
        Throwable failure =
            assertThrows(ExecutionException.class, responses.take()::get).getCause();
        assertEquals(
            ErrorCode.OVERLOADED, assertInstanceOf(ApiException.class, failure).getError().code());
        intake.start();
        for (int count = 0; count < allowedCount; count++) {
          responses.take().get();
        }
        assertEquals(202, ((ApiResponse.Content) handler.handle(request)).status());
      }
    }
  }
}
