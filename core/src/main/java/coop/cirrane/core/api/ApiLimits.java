package coop.cirrane.core.api;

/** The limits of the HTTP API that clients must observe. */
public final class ApiLimits {
  /** A request body or a stream frame from a client. */
  public static final int MAX_REQUEST_BYTES = 1 << 20;

  /** A response body or a stream frame from a node. */
  public static final int MAX_RESPONSE_BYTES = 64 << 20;

  /** JSON tokens in a request body. The largest batch has about 40,000. */
  public static final int MAX_REQUEST_TOKENS = 1 << 16;

  public static final int MAX_RESPONSE_TOKENS = 1 << 22;

  /** Proposals or proposal IDs in one request or frame. */
  public static final int MAX_ITEMS_PER_REQUEST = 1_024;

  /** Items in one page of a list. */
  public static final int MAX_PAGE_SIZE = 1_000;

  /** A page ends with the item at which its proposals' values reach this size. */
  public static final int MAX_PAGE_VALUE_BYTES = 2 << 20;

  /** A response of schedules omits keys only once it has this many bytes of values. */
  public static final int MAX_SCHEDULE_BYTES = 1 << 20;

  /**
   * A page of entries covers at least this many ledger indexes, unless it reaches its limit, {@link
   * #MAX_PAGE_VALUE_BYTES}, the end of the list, or history that the node lacks.
   */
  public static final int MIN_PAGE_INDEX_COUNT = 250;

  /** The longest time for which one HTTP request waits for an outcome. */
  public static final int MAX_WAIT_MS = 60_000;

  /** An optional request header with the ledger ID that the client expects, in hex. */
  public static final String LEDGER_ID_HEADER = "cirrane-ledger-id";

  /** The greatest age of the head as of which a mirror that is not current may answer. */
  public static final String MAX_AGE_HEADER = "cirrane-max-age-ms";

  public static final String STREAM_PATH = "/v1/stream";

  /** The WebSocket subprotocol, which names the version of {@link StreamFrame}. */
  public static final String STREAM_SUBPROTOCOL = "cirrane.v3";

  private ApiLimits() {}
}
