package coop.cirrane.node.api;

import coop.cirrane.core.Limits;
import coop.cirrane.core.api.ApiLimits;
import coop.cirrane.ledger.LedgerState;
import java.util.function.Function;
import java.util.function.Supplier;

/** The read routes' access to the state, which the thread that executes blocks owns. */
public abstract class LedgerGateway {
  private static final ScopedValue<ApiRequest> REQUEST = ScopedValue.newInstance();

  private final QueryExecutor queries = new QueryExecutor();

  /** Runs {@code handler}, during which this thread's barriers belong to {@code request}. */
  static ApiResponse handleRequest(Router.Handler handler, ApiRequest request)
      throws InterruptedException {
    return ScopedValue.where(REQUEST, request).call(() -> handler.handle(request));
  }

  /** Returns the age of a head that the request of this thread accepts without a barrier, or 0. */
  protected static long getAcceptedAgeMs() {
    String text = REQUEST.isBound() ? REQUEST.get().headers().get(ApiLimits.MAX_AGE_HEADER) : null;
    return text == null
        ? 0
        : ApiRequest.parseInteger(ApiLimits.MAX_AGE_HEADER, text, 0, Limits.MAX_JSON_INTEGER);
  }

  QueryExecutor getQueries() {
    return queries;
  }

  /**
   * Runs {@code query}, which loads history and builds a response, within the budget of all
   * readers. It must not wait for a barrier or for the replica.
   */
  public <T> T runQuery(ApiRequest request, Supplier<T> query) throws InterruptedException {
    return queries.runOrRefuse(request, query);
  }

  /** Reads the finalized state between two blocks. The caller decides on a barrier. */
  public abstract <T> T readState(Function<LedgerState, T> read);

  /** The ledger's time and the clock fault are current only after a barrier. */
  public abstract PresentTime readPresentTime();

  /** Blocks until the ledger is current, or throws an exception that a route reports as 503. */
  public abstract void awaitBarrier();

  /** Like {@link #awaitBarrier}, whatever age the request accepts from a mirror. */
  public void confirmCurrent() {
    awaitBarrier();
  }

  /** Asks an idle ledger for a block, without waiting for it. */
  public abstract void requestEmptyBlock();
}
