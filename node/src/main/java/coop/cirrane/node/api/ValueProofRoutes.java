package coop.cirrane.node.api;

import static com.google.common.base.Preconditions.checkArgument;

import coop.cirrane.core.api.ApiException;
import coop.cirrane.core.api.ApiLimits;
import coop.cirrane.core.api.ErrorCode;
import coop.cirrane.core.api.HeadResponse;
import coop.cirrane.core.api.ScheduleProofs;
import coop.cirrane.core.reads.KeySelection;
import coop.cirrane.core.reads.ValueReader;
import coop.cirrane.core.values.KeyLeaf;
import coop.cirrane.core.values.ValueAnswer;
import coop.cirrane.core.values.ValueKey;
import coop.cirrane.core.values.ValueProof;
import coop.cirrane.core.values.ValueQuery;
import coop.cirrane.ledger.archive.LedgerArchive;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Function;

/**
 * The routes that return the head, and the proofs of values, lists of keys and histories under it.
 */
final class ValueProofRoutes {

  private final LedgerArchive archive;
  private final LedgerGateway gateway;
  private final RecentHeads heads;
  private final PinnedViews views = new PinnedViews();

  /** A response, and the states of its keys at the head's time or at the requested one. */
  private record Proved(Object body, List<ValueAnswer.KeyState> states) {}

  ValueProofRoutes(LedgerArchive archive, LedgerGateway gateway, LedgerMonitor monitor) {
    this.archive = archive;
    this.gateway = gateway;
    heads = new RecentHeads(archive, gateway, monitor);
  }

  void register(Router router) {
    String maxAge = RecentHeads.MAX_AGE;
    String allowStale = RecentHeads.ALLOW_STALE;
    router.addPublicRoute("GET", "/v1/head", this::getHead, maxAge, allowStale, "known_epoch");
    router.addPublicRoute(
        "GET",
        "/v1/proofs/value",
        this::proveValue,
        "type",
        "key",
        "time_ms",
        maxAge,
        allowStale,
        "known_epoch");
    router.addPublicRoute(
        "GET",
        "/v1/proofs/keys",
        this::proveKeys,
        "type",
        "prefix",
        "from",
        "limit",
        "time_ms",
        "schedules",
        "height",
        maxAge,
        allowStale,
        "known_epoch");
    router.addPublicRoute(
        "GET",
        "/v1/proofs/history",
        this::proveHistory,
        "type",
        "key",
        "before_version",
        "before_index",
        "limit",
        maxAge,
        allowStale,
        "known_epoch");
    router.addPublicRoute(
        "POST",
        "/v1/proofs/schedules",
        this::proveSchedules,
        "time_ms",
        maxAge,
        allowStale,
        "known_epoch");
  }

  private ApiResponse getHead(ApiRequest request) throws InterruptedException {
    long knownEpoch = request.getKnownEpoch();
    heads.prepareHead(request);
    HeadResponse response =
        archive
            .findLatestHead()
            .map(
                head ->
                    HeadResponse.create(
                        head,
                        LedgerRoutes.readTransitions(archive, knownEpoch, head.header().epoch())))
            .orElse(HeadResponse.EMPTY);
    return LedgerRoutes.createProofResponse(
        gateway, request, response, !response.transitions().isEmpty());
  }

  private ApiResponse proveValue(ApiRequest request) throws InterruptedException {
    ValueQuery query = new ValueQuery.Value(parseKey(request), findNumber(request, "time_ms"));
    return proveAtPresent(request, false, prover -> proveStates(request, prover, query));
  }

  private ApiResponse proveKeys(ApiRequest request) throws InterruptedException {
    Optional<String> prefix = request.findText("prefix");
    checkArgument(prefix.isEmpty() || request.findText("type").isPresent(), "prefix requires type");
    ValueQuery query =
        new ValueQuery.Keys(
            request.findText("type").map(type -> new ValueKey(type, prefix.orElse(""))),
            KeySelection.parse(null, "", request.findText("from").orElse(null)).from(),
            request.getPageSize(),
            findNumber(request, "time_ms"),
            request.getBoolean("schedules"));
    OptionalLong height = findNumber(request, "height");
    if (height.isEmpty()) {
      return proveAtPresent(request, true, prover -> proveStates(request, prover, query));
    }
    try (PinnedViews.Pin pin =
        views
            .findView(height.getAsLong())
            .orElseGet(
                () ->
                    views.wrapView(archive.openValues(), gateway.readPresentTime().wallTimeMs()))) {
      if (pin.view.head().header().height() != height.getAsLong()) {
        throw new ApiException(
            ErrorCode.UNAVAILABLE,
            "this node does not hold the keys at height "
                + height.getAsLong()
                + "; start the list again");
      }
      ViewProver prover = new ViewProver(archive, pin.view);
      Proved proved = gateway.runQuery(request, () -> proveStates(request, prover, query));
      // A later page can hold the first key whose version was due before the list started.
      long dueMs = findDueTime(request, proved.states).orElse(Long.MAX_VALUE);
      if (dueMs <= pin.requestTimeMs) {
        views.endList(pin);
        var _ = heads.awaitBlockTime(pin.requestTimeMs);
        throw new ApiException(
            ErrorCode.UNAVAILABLE,
            "a scheduled value has come into force since the height "
                + height.getAsLong()
                + "; start the list again");
      }
      if (proved.states.size() < request.getPageSize()) {
        views.endList(pin);
      }
      return createResponse(request, proved, pin);
    }
  }

  private ApiResponse proveHistory(ApiRequest request) throws InterruptedException {
    ValueKey key = parseKey(request);
    ValueQuery.History query =
        new ValueQuery.History(key, findNumber(request, "before_version"), request.getPageSize());
    OptionalLong beforeIndex = findNumber(request, "before_index");
    checkArgument(
        beforeIndex.isPresent() == query.beforeVersion().isPresent(),
        "before_version and before_index require each other");
    return proveAtPresent(
        request,
        false,
        prover ->
            new Proved(
                addTransitions(request, prover.proveQuery(query, beforeIndex)),
                proveStates(request, prover, new ValueQuery.Value(key, OptionalLong.empty()))
                    .states));
  }

  private ApiResponse proveSchedules(ApiRequest request) throws InterruptedException {
    List<ValueKey> keys = ValueRoutes.parseKeys(request);
    OptionalLong timeMs = findNumber(request, "time_ms");
    return proveAtPresent(
        request,
        false,
        prover -> {
          List<ValueProof> proofs = new ArrayList<>();
          List<ValueAnswer.KeyState> states = new ArrayList<>();
          for (long byteCount = 0;
              proofs.size() < keys.size() && byteCount < ApiLimits.MAX_SCHEDULE_BYTES; ) {
            ValueProof proof =
                prover.proveQuery(
                    ValueReader.createScheduleQuery(keys.get(proofs.size()), timeMs),
                    OptionalLong.empty());
            states.addAll(listStates(prover.deriveAnswer(proof)));
            proofs.add(proofs.isEmpty() ? addTransitions(request, proof) : proof);
            byteCount +=
                proof.witness().leaves().stream().mapToLong(KeyLeaf::countValueBytes).sum();
          }
          return new Proved(new ScheduleProofs(proofs), states);
        });
  }

  /**
   * A proof holds at its head's time. If a scheduled version of the answer has come due since, the
   * answer waits for a block that is past it.
   */
  private ApiResponse proveAtPresent(
      ApiRequest request, boolean keepsView, Function<ViewProver, Proved> prove)
      throws InterruptedException {
    heads.prepareHead(request);
    long startMs =
        request.getBoolean(RecentHeads.ALLOW_STALE) ? 0 : gateway.readPresentTime().wallTimeMs();
    while (true) {
      long dueMs;
      try (PinnedViews.Pin pin = views.wrapView(archive.openValues(), startMs)) {
        Proved proved =
            gateway.runQuery(request, () -> prove.apply(new ViewProver(archive, pin.view)));
        dueMs = findDueTime(request, proved.states).orElse(Long.MAX_VALUE);
        if (dueMs > startMs) {
          if (keepsView) {
            views.keepView(pin);
          }
          return createResponse(request, proved, pin);
        }
      }
      if (!heads.awaitBlockTime(dueMs)) {
        throw new ApiException(
            ErrorCode.UNAVAILABLE,
            "no block has passed the effective time "
                + Instant.ofEpochMilli(dueMs)
                + " of a scheduled value yet");
      }
    }
  }

  private ApiResponse createResponse(ApiRequest request, Proved proved, PinnedViews.Pin pin)
      throws InterruptedException {
    return LedgerRoutes.createProofResponse(
        gateway, request, proved.body, request.getKnownEpoch() < pin.view.head().header().epoch());
  }

  /** Returns the earliest start of a version that only this node's clock has passed. */
  private OptionalLong findDueTime(ApiRequest request, List<ValueAnswer.KeyState> states) {
    if (request.getBoolean(RecentHeads.ALLOW_STALE) || request.findText("time_ms").isPresent()) {
      return OptionalLong.empty();
    }
    PresentTime present = gateway.readPresentTime();
    states.forEach(present::checkSelection);
    return states.stream()
        .flatMapToLong(state -> state.nextStartMs().stream())
        .filter(startMs -> startMs <= present.wallTimeMs())
        .min();
  }

  private Proved proveStates(ApiRequest request, ViewProver prover, ValueQuery query) {
    ValueProof proof = prover.proveQuery(query, OptionalLong.empty());
    return new Proved(addTransitions(request, proof), listStates(prover.deriveAnswer(proof)));
  }

  static List<ValueAnswer.KeyState> listStates(ValueAnswer answer) {
    return switch (answer) {
      case ValueAnswer.Value value -> value.key().stream().toList();
      case ValueAnswer.Keys keys -> keys.keys();
      case ValueAnswer.History _ -> List.of();
    };
  }

  private ValueProof addTransitions(ApiRequest request, ValueProof proof) {
    return proof.withTransitions(
        LedgerRoutes.readTransitions(
            archive, request.getKnownEpoch(), proof.head().header().epoch()));
  }

  private static ValueKey parseKey(ApiRequest request) {
    return new ValueKey(request.getText("type"), request.getText("key"));
  }

  private static OptionalLong findNumber(ApiRequest request, String name) {
    return request.findText(name).isPresent()
        ? OptionalLong.of(request.getIndex(name, 0))
        : OptionalLong.empty();
  }
}
