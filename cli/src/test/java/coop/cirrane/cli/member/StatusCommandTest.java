package coop.cirrane.cli.member;

import static org.junit.jupiter.api.Assertions.assertEquals;

import com.sun.net.httpserver.HttpServer;
import coop.cirrane.cli.CommandResult;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;

class StatusCommandTest {
  @Test
  void readsTheStatusOfANodeWithoutBallotHealth() throws IOException {
    byte[] body =
        """
        {"explanation":"ok","node_id":"a","phase":"ready","epoch":0,"leader_id":"a","finalized_height":1,
         "pending_proposal_count":0,"open_proposal_count":0,"reachable_weight":4,"total_weight":4,
         "thresholds":[],"missing_nodes":[]}
        """
            .getBytes(StandardCharsets.UTF_8);
    HttpServer server =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext(
        "/v1/status",
        exchange -> {
          try (exchange) {
            exchange.sendResponseHeaders(200, body.length);
            exchange.getResponseBody().write(body);
          }
        });
    server.start();
    try {
      Path genesisFile =
          Path.of(System.getProperty("cirrane.root"), "test-vectors", "genesis.json");
      CommandResult result =
          CommandResult.runCommand(
              "status",
              "--genesis",
              genesisFile,
              "--node",
              "http://127.0.0.1:" + server.getAddress().getPort());
      assertEquals("ok", result.getJson().get("explanation").asText());
    } finally {
      server.stop(0);
    }
  }
}
