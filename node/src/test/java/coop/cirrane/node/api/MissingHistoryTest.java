package coop.cirrane.node.api;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import com.google.common.reflect.Reflection;
import coop.cirrane.core.api.ErrorCode;
import coop.cirrane.core.block.ReadPoint;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.values.ValueKey;
import coop.cirrane.core.values.ValueQuery;
import coop.cirrane.ledger.LedgerState;
import coop.cirrane.ledger.archive.HistoryUnavailableException;
import coop.cirrane.ledger.archive.LedgerArchive;
import coop.cirrane.ledger.values.ValueView;
import coop.cirrane.node.storage.LedgerStorage;
import coop.cirrane.node.storage.RandomLedger;
import io.netty.handler.codec.http.EmptyHttpHeaders;
import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.net.InetAddress;
import java.nio.file.Path;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.BiFunction;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.function.Executable;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A lookup that misses while the held history changes is no proof of absence. */
class MissingHistoryTest {
  private long firstHeldIndex;
  private boolean hasPassedBarrier;

  /** The lookup after the barrier misses, and then the first held index changes. */
  private LedgerArchive createArchive(long laterFirstHeldIndex) {
    return Reflection.newProxy(
        LedgerArchive.class,
        (proxy, method, arguments) ->
            switch (method.getName()) {
              case "getFirstHeldIndex" -> firstHeldIndex;
              case "findDecisionIndex" -> {
                firstHeldIndex = hasPassedBarrier ? laterFirstHeldIndex : firstHeldIndex;
                yield OptionalLong.empty();
              }
              default -> InvocationHandler.invokeDefault(proxy, method, arguments);
            });
  }

  private LedgerGateway createGateway() {
    return new LedgerGateway() {
      @Override
      public <T> T readState(Function<LedgerState, T> read) {
        throw new UnsupportedOperationException();
      }

      @Override
      public PresentTime readPresentTime() {
        throw new UnsupportedOperationException();
      }

      @Override
      public void awaitBarrier() {
        hasPassedBarrier = true;
      }

      @Override
      public void requestEmptyBlock() {}
    };
  }

  @Test
  void aLaterPageOfAHistoryIsUnavailableBeforeItsEntry(@TempDir Path directory) throws IOException {
    try (LedgerStorage storage = RandomLedger.create(1, 20).openFilledStorage(directory);
        ValueView view = storage.getArchive().openValues()) {
      ViewProver prover = new ViewProver(storage.getArchive(), view);
      var query =
          new ValueQuery.History(new ValueKey("dispatch_rule", "key-1"), OptionalLong.of(99), 1);
      long ledgerSize = storage.getArchive().getLedgerSize();
      assertThrows(
          HistoryUnavailableException.class,
          () -> prover.proveQuery(query, OptionalLong.of(ledgerSize)));
      assertThrows(
          IllegalArgumentException.class,
          () -> prover.proveQuery(query, OptionalLong.of(ledgerSize - 1)));
    }
  }

  private static ErrorCode getErrorCode(Executable read) {
    return ApiErrors.fromNodeFailure(assertThrows(RuntimeException.class, read)).code();
  }

  @ParameterizedTest(name = "the first held index changes from {0} to {1}")
  @CsvSource({"0, 0, NOT_FOUND", "9, 0, UNAVAILABLE", "0, 9, UNAVAILABLE", "9, 9, UNAVAILABLE"})
  void deniesAProposalOnlyWithTheWholeHistory(
      long firstIndex, long laterIndex, ErrorCode expected) {
    LedgerArchive archive = createArchive(laterIndex);
    BiFunction<Digest, Long, Optional<?>> fetchNothing = (_, _) -> Optional.empty();
    LedgerAccess node =
        Reflection.newProxy(
            LedgerAccess.class,
            (_, method, _) -> method.getName().equals("archive") ? archive : fetchNothing);
    Router router = new Router();
    new ReceiptRoute(node, createGateway(), new Subscriptions(archive, Runnable::run))
        .register(router);
    ApiRequest request =
        new ApiRequest(
            InetAddress.getLoopbackAddress(),
            EmptyHttpHeaders.INSTANCE,
            Map.of("proposal_id", Digest.ZERO.toHex()),
            Map.of(),
            new byte[0],
            new Cancellation());
    firstHeldIndex = firstIndex;
    assertEquals(
        expected, getErrorCode(() -> router.getRoutes().getFirst().handler().handle(request)));

    firstHeldIndex = firstIndex;
    TallyRoute tallies = new TallyRoute(archive, createGateway());
    assertEquals(
        expected,
        getErrorCode(
            () -> tallies.createTally(Digest.ZERO, Optional.empty(), ReadPoint.GENESIS, 0)));
  }
}
