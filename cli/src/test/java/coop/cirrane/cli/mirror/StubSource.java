package coop.cirrane.cli.mirror;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import coop.cirrane.core.api.HeadResponse;
import coop.cirrane.core.block.ChainSegment;
import coop.cirrane.core.block.Head;
import coop.cirrane.core.codec.ByteWriter;
import coop.cirrane.core.codec.Domain;
import coop.cirrane.core.json.Json;
import coop.cirrane.ledger.LedgerStore;
import io.netty.handler.codec.http.QueryStringDecoder;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.LongStream;

/** Serves the heads and the blocks of a test chain, and misbehaves on demand. */
final class StubSource implements AutoCloseable {
  enum Behavior {
    HONEST,
    LACKS_QUORUM,
    WITHHOLDS_BLOCKS,
    HANGS,
    SENDS_ONE_BLOCK,
    FORGES_HEAD,
    WITHHOLDS_LAST_BLOCK,
    CORRUPTS_BYTES
  }

  private final HttpServer server = HttpServer.create(new InetSocketAddress("127.0.0.1", 0), 0);
  private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
  final AtomicInteger blockRequestCount = new AtomicInteger();
  volatile LedgerStore store;
  volatile Behavior behavior;
  volatile boolean isDown;
  volatile Map<String, Object> health = Map.of("phase", "ready");

  StubSource(LedgerStore store, Behavior behavior) throws IOException {
    this.store = store;
    this.behavior = behavior;
    server.setExecutor(threads);
    server.createContext("/v1/head", this::sendHead);
    server.createContext("/v1/health", exchange -> sendBody(exchange, Json.toBytes(health)));
    server.createContext("/v1/blocks", this::sendBlocks);
    server.start();
  }

  URI getUrl() {
    return URI.create("http://127.0.0.1:" + server.getAddress().getPort());
  }

  private void sendHead(HttpExchange exchange) throws IOException {
    if (isDown
        || (behavior == Behavior.LACKS_QUORUM
            && !exchange.getRequestURI().getQuery().contains("allow_stale"))) {
      exchange.sendResponseHeaders(503, -1);
      exchange.close();
      return;
    }
    LedgerStore current = store;
    long knownEpoch = getParameter(exchange, "known_epoch");
    sendBody(
        exchange,
        Json.toBytes(
            current
                .findLatestHead()
                .map(
                    head ->
                        HeadResponse.create(
                            head,
                            LongStream.range(knownEpoch, head.header().epoch())
                                .mapToObj(epoch -> current.findTransition(epoch).orElseThrow())
                                .toList()))
                .orElse(HeadResponse.EMPTY)));
  }

  private void sendBlocks(HttpExchange exchange) throws IOException {
    blockRequestCount.incrementAndGet();
    if (behavior == Behavior.HANGS) {
      return;
    }
    ChainSegment segment =
        store
            .readChain(
                getParameter(exchange, "from_height"),
                behavior == Behavior.SENDS_ONE_BLOCK ? 0 : 2 << 20)
            .orElse(null);
    if (segment == null || behavior == Behavior.WITHHOLDS_BLOCKS) {
      exchange.sendResponseHeaders(204, -1);
      exchange.close();
      return;
    }
    if (behavior == Behavior.WITHHOLDS_LAST_BLOCK && segment.blocks().size() > 1) {
      segment =
          new ChainSegment(
              segment.blocks().subList(0, segment.blocks().size() - 1),
              List.of(segment.blocks().getLast().header()),
              segment.head());
    }
    if (behavior == Behavior.FORGES_HEAD) {
      Head head = segment.head();
      segment =
          new ChainSegment(
              segment.blocks(),
              segment.laterHeaders(),
              new Head(
                  head.header(),
                  head.signers(),
                  store.readChain(1, 0).orElseThrow().head().signature()));
    }
    byte[] body = new ByteWriter().writeByte(Domain.FORMAT_VERSION).write(segment).toBytes();
    if (behavior == Behavior.CORRUPTS_BYTES) {
      body[body.length / 2] ^= 1;
    }
    sendBody(exchange, body);
  }

  private static long getParameter(HttpExchange exchange, String name) {
    return Long.parseLong(
        new QueryStringDecoder(exchange.getRequestURI()).parameters().get(name).getFirst());
  }

  private static void sendBody(HttpExchange exchange, byte[] body) throws IOException {
    try (exchange) {
      exchange.sendResponseHeaders(200, body.length);
      exchange.getResponseBody().write(body);
    }
  }

  @Override
  public void close() {
    server.stop(0);
    threads.shutdownNow();
  }
}
