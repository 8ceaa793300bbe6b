package coop.cirrane.node.api;

import java.util.function.Supplier;

/** Runs work that reads blocks or history, on a thread that may do so. */
public interface QueryRunner {
  /** For a thread that nothing interrupts. */
  QueryRunner DIRECT =
      new QueryRunner() {
        @Override
        public <T> T runQuery(Supplier<T> query) {
          return query.get();
        }
      };

  <T> T runQuery(Supplier<T> query) throws InterruptedException;

  /** Each query takes a turn of the request's address, and can be refused. */
  static QueryRunner forRequest(LedgerGateway gateway, ApiRequest request) {
    return new QueryRunner() {
      @Override
      public <T> T runQuery(Supplier<T> query) throws InterruptedException {
        return gateway.runQuery(request, query);
      }
    };
  }
}
