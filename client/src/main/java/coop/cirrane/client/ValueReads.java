package coop.cirrane.client;

import static com.google.common.base.Preconditions.checkArgument;
import static coop.cirrane.core.receipt.VerificationException.check;
import static java.util.Objects.requireNonNull;

import coop.cirrane.core.api.ApiException;
import coop.cirrane.core.api.ApiLimits;
import coop.cirrane.core.api.ErrorCode;
import coop.cirrane.core.api.KeySchedule;
import coop.cirrane.core.api.ScheduleProofs;
import coop.cirrane.core.block.BlockHeader;
import coop.cirrane.core.block.EpochTransition;
import coop.cirrane.core.block.Head;
import coop.cirrane.core.epoch.Epoch;
import coop.cirrane.core.json.Json;
import coop.cirrane.core.reads.HistoryItem;
import coop.cirrane.core.reads.KeySelection;
import coop.cirrane.core.reads.KeyTable;
import coop.cirrane.core.reads.ReadRequest;
import coop.cirrane.core.reads.SavedRead;
import coop.cirrane.core.reads.ValueReader;
import coop.cirrane.core.reads.ValueResult;
import coop.cirrane.core.reads.VerifyingSource;
import coop.cirrane.core.values.KeyLeaf;
import coop.cirrane.core.values.ValueKey;
import coop.cirrane.core.values.ValueProof;
import coop.cirrane.core.values.ValueQuery;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Reads values, lists of keys and histories, each proved by one untrusted node under a head that
 * satisfies the context's {@link Freshness}. Of several nodes' answers, the newest counts. Futures
 * behave like those of {@link CirraneClient}.
 */
public final class ValueReads {
  private static final Executor READER_THREADS =
      task -> Thread.ofVirtual().name("cirrane-value-reader").start(task);

  private final ClientContext context;
  private final RequestExecutor requests;
  private final BiFunction<Long, Duration, CompletableFuture<List<EpochTransition>>> getTransitions;
  private final boolean keepsProofs;

  ValueReads(
      ClientContext context,
      RequestExecutor requests,
      BiFunction<Long, Duration, CompletableFuture<List<EpochTransition>>> getTransitions,
      boolean keepsProofs) {
    this.context = context;
    this.requests = requests;
    this.getTransitions = getTransitions;
    this.keepsProofs = keepsProofs;
  }

  /** Returns reads whose results have {@link ProvedRead#saved} if {@code newKeepsProofs}. */
  public ValueReads keepProofs(boolean newKeepsProofs) {
    return new ValueReads(context, requests, getTransitions, newKeepsProofs);
  }

  /** Returns the version in force at {@code atMs} or else now, or the proof that there is none. */
  public CompletableFuture<ProvedRead<ValueResult>> readValue(
      String type, String key, OptionalLong atMs, Duration timeout) {
    ValueKey valueKey = new ValueKey(type, key);
    Call call = new Call(ReadRequest.Kind.VALUE, type, key, atMs, timeout);
    return call.start(
        ValueReader.createValueQuery(valueKey, atMs, call.minTimeMs),
        attempt -> {
          ValueResult result = attempt.reader.readValue(valueKey, atMs);
          attempt.endProofs();
          try {
            return attempt.reader.addDecision(result);
          } catch (CompletionException _) {
            return result; // The node has pruned the entry.
          }
        });
  }

  /** Returns the first {@code limit} keys of {@code selection}, all under one head. */
  public CompletableFuture<ProvedRead<KeyTable>> readKeys(
      KeySelection selection, int limit, Duration timeout) {
    checkArgument(limit >= 1, "limit must be >= 1, got %s", limit);
    Call call =
        new Call(
            ReadRequest.Kind.KEYS,
            selection.type(),
            selection.prefix(),
            OptionalLong.empty(),
            timeout);
    return call.start(
        selection.createFirstQuery(limit, call.minTimeMs),
        attempt -> attempt.reader.readKeys(selection, limit));
  }

  /**
   * Returns the versions of a key that {@code range} selects, highest first. It reads all versions
   * above them too, since those decide when they are in force.
   */
  public CompletableFuture<ProvedRead<List<HistoryItem>>> readHistory(
      String type, String key, HistoryRange range, Duration timeout) {
    ValueKey valueKey = new ValueKey(type, key);
    int pageSize = keepsProofs ? ValueQuery.MAX_LIMIT : range.getPageSize();
    Call call = new Call(ReadRequest.Kind.HISTORY, type, key, OptionalLong.empty(), timeout);
    call.minHeadTimeMs = call.freshness.getMinHeadTimeMs(range.period());
    return call.start(
        ValueReader.createHistoryQuery(valueKey, pageSize),
        attempt -> {
          Deque<HistoryItem> items = new ArrayDeque<>();
          attempt.reader.readHistory(
              valueKey, pageSize, item -> range.collectItem(item, items) || keepsProofs);
          return List.copyOf(items);
        });
  }

  /** Returns the schedules of the first keys, from the first node that proves them. */
  CompletableFuture<KeySchedule.Page> readSchedules(List<KeySchedule.Key> keys, Duration timeout) {
    List<ValueKey> valueKeys =
        keys.stream().map(key -> new ValueKey(key.type(), key.key())).toList();
    Call call = new Call(ReadRequest.Kind.KEYS, null, "", OptionalLong.empty(), timeout);
    Supplier<RequestTarget> createTarget =
        () ->
            new RequestTarget("/v1/proofs/schedules")
                .add("time_ms", ReadRequest.toNullable(call.minTimeMs));
    return CirraneClient.unwrapFailure(
        call.<KeySchedule.Page>execute(
                () ->
                    HttpTransport.Request.createPost(
                        call.completeTarget(createTarget.get()).toGet().target(), keys, false),
                body -> TransitionFetch.parseAnswer(body, ScheduleProofs.class).proofs(),
                (query, callTimeout) ->
                    requests.execute(
                        query.withDemotion(answer -> isShort(answer.firstProofs, keys.size())),
                        callTimeout),
                attempt ->
                    new KeySchedule.Page(
                        valueKeys.stream()
                            .limit(attempt.received.size())
                            .map(attempt.reader::readSchedule)
                            .toList()))
            .thenApply(ProvedRead::answer));
  }

  /** Returns whether an honest node would have proved the schedules of further keys. */
  private static boolean isShort(List<ValueProof> proofs, int keyCount) {
    return proofs.size() < keyCount
        && proofs.stream()
                .flatMap(proof -> proof.witness().leaves().stream())
                .mapToLong(KeyLeaf::countValueBytes)
                .sum()
            < ApiLimits.MAX_SCHEDULE_BYTES;
  }

  private static RequestTarget createTarget(ValueQuery query) {
    return switch (query) {
      case ValueQuery.Value(ValueKey key, OptionalLong timeMs) ->
          new RequestTarget("/v1/proofs/value")
              .add("type", key.type())
              .add("key", key.key())
              .add("time_ms", ReadRequest.toNullable(timeMs));
      case ValueQuery.Keys keys ->
          new RequestTarget("/v1/proofs/keys")
              .add("type", keys.prefix().map(ValueKey::type).orElse(null))
              .add("prefix", keys.prefix().map(ValueKey::key).orElse(null))
              .add("from", keys.from().map(KeySelection::formatCursor).orElse(null))
              .add("limit", keys.limit())
              .add("time_ms", ReadRequest.toNullable(keys.timeMs()))
              .add("schedules", keys.hasSchedules());
      case ValueQuery.History(ValueKey key, OptionalLong beforeVersion, int limit) ->
          new RequestTarget("/v1/proofs/history")
              .add("type", key.type())
              .add("key", key.key())
              .add("before_version", ReadRequest.toNullable(beforeVersion))
              .add("limit", limit);
    };
  }

  /**
   * One node's answer.
   *
   * @param read null until the node has proved all pages
   * @param typeError set if the ledger lacks the requested type
   */
  private record NodeAnswer<T>(
      List<ValueProof> firstProofs, @Nullable ProvedRead<T> read, @Nullable String typeError) {
    /** Of two proofs of a value, this prefers the one whose node has not pruned the decision. */
    boolean hasDecision() {
      return read != null
          && read.answer() instanceof ValueResult result
          && result.decision().isPresent();
    }

    BlockHeader getHeader() {
      return firstProofs.getFirst().head().header();
    }
  }

  /** One read, at all the nodes that it asks. */
  private final class Call {
    private final Freshness freshness = context.getFreshness();
    private final long minLedgerSize =
        freshness.allowsStale() ? 0 : context.getVerifiedLedgerSize();

    /** Without a quorum no block passes the effective times, so this client's clock does. */
    private final OptionalLong minTimeMs =
        freshness.allowsStale()
            ? OptionalLong.of(System.currentTimeMillis())
            : OptionalLong.empty();

    private final ReadRequest request;
    private final Supplier<Duration> remainingTime;

    /** Set before the first request; see {@link Freshness#getMinHeadTimeMs}. */
    private long minHeadTimeMs;

    Call(
        ReadRequest.Kind kind,
        @Nullable String type,
        String key,
        OptionalLong atMs,
        Duration timeout) {
      request =
          new ReadRequest(
              kind,
              type,
              key,
              ReadRequest.toNullable(atMs),
              atMs.isPresent() ? null : ReadRequest.toNullable(minTimeMs));
      remainingTime = context.getClock().startCountdown(timeout);
    }

    RequestTarget completeTarget(RequestTarget target) {
      return freshness.addParameters(
          target.add("known_epoch", context.getKnownEpoch()), minHeadTimeMs);
    }

    <T> CompletableFuture<ProvedRead<T>> start(ValueQuery firstQuery, Function<Attempt, T> read) {
      return execute(
          () -> completeTarget(createTarget(firstQuery)).toGet(),
          body -> List.of(TransitionFetch.parseAnswer(body, ValueProof.class)),
          (query, timeout) ->
              requests.pollNewest(
                  query,
                  Comparator.<NodeAnswer<T>>comparingLong(answer -> answer.getHeader().height())
                      .thenComparing(NodeAnswer::hasDecision),
                  timeout),
          read);
    }

    /**
     * {@code createFirstRequest} runs for each attempt, so that a retry omits the verified
     * transitions.
     */
    <T> CompletableFuture<ProvedRead<T>> execute(
        Supplier<HttpTransport.Request> createFirstRequest,
        Function<byte[], List<ValueProof>> parse,
        BiFunction<Query<NodeAnswer<T>>, Duration, CompletableFuture<NodeAnswer<T>>> sendQuery,
        Function<Attempt, T> read) {
      Query<NodeAnswer<T>> query =
          new Query<NodeAnswer<T>>(
                  _ -> createFirstRequest.get(),
                  Duration.ZERO,
                  body -> new NodeAnswer<>(checkHead(parse.apply(body)), null, null),
                  RefusalRule.REJECT)
              .withPageCheck(
                  () ->
                      (first, fetchBody) ->
                          CompletableFuture.supplyAsync(
                              () -> completeAnswer(first.firstProofs, fetchBody, read),
                              READER_THREADS));
      return CirraneClient.unwrapFailure(
          sendQuery
              .apply(query, remainingTime.get())
              .thenApply(
                  answer -> {
                    if (answer.typeError != null) {
                      throw new ApiException(ErrorCode.BAD_REQUEST, answer.typeError);
                    }
                    return requireNonNull(answer.read);
                  }));
    }

    private List<ValueProof> checkHead(List<ValueProof> proofs) {
      check(!proofs.isEmpty(), "the answer has no proof");
      Head head = proofs.getFirst().head();
      context.getVerifier().verifyHead(head, proofs.getFirst().transitions());
      context.recordVerifiedHead(head);
      check(
          head.header().ledgerSize() >= minLedgerSize,
          "ledger_size %s is below the size %s that this client has verified",
          head.header().ledgerSize(),
          minLedgerSize);
      freshness.checkHead(head.header());
      Freshness.checkPeriodEnd(head.header().timestampMs(), minHeadTimeMs);
      return proofs;
    }

    private <T> NodeAnswer<T> completeAnswer(
        List<ValueProof> firstProofs,
        Function<String, CompletableFuture<byte[]>> fetchBody,
        Function<Attempt, T> read) {
      Attempt attempt = new Attempt(this, firstProofs, fetchBody);
      T answer = read.apply(attempt);
      ProvedRead<T> proved =
          new ProvedRead<>(
              answer,
              attempt.head,
              keepsProofs ? Optional.of(attempt.createSavedRead()) : Optional.empty());
      return new NodeAnswer<>(firstProofs, proved, findTypeError(attempt.reader));
    }

    private @Nullable String findTypeError(ValueReader reader) {
      String type = request.type();
      if (type == null || context.getVerifier().genesis().findType(type).isPresent()) {
        return null;
      }
      Epoch epoch = reader.getCurrentEpoch();
      try {
        var _ = epoch.getType(type);
        return null;
      } catch (IllegalArgumentException e) {
        return e.getMessage();
      }
    }
  }

  /** One read at one node. It blocks, and so runs on a virtual thread. */
  private final class Attempt implements VerifyingSource.ProofSupplier {
    private final Call call;
    private final Head head;
    private final Deque<ValueProof> received;
    private final Function<String, CompletableFuture<byte[]>> fetchBody;
    private final VerifyingSource source;
    private final ValueReader reader;
    private final List<ValueProof> keptProofs = new ArrayList<>();
    private boolean isKeeping = keepsProofs;

    Attempt(
        Call call,
        List<ValueProof> firstProofs,
        Function<String, CompletableFuture<byte[]>> fetchBody) {
      this.call = call;
      this.fetchBody = fetchBody;
      head = firstProofs.getFirst().head();
      received = new ArrayDeque<>(firstProofs);
      source = new VerifyingSource(context.getVerifier(), head.header(), this, this::keepProof);
      reader = new ValueReader(source, ReadRequest.toOptional(call.request.minTimeMs()));
    }

    @Override
    public ValueProof fetchProof(ValueQuery query, OptionalLong height, OptionalLong beforeIndex) {
      if (height.isPresent() && !received.isEmpty()) {
        return received.removeFirst();
      }
      // The first page has run the barrier.
      RequestTarget target =
          createTarget(query)
              .add("height", ReadRequest.toNullable(height))
              .add("before_index", ReadRequest.toNullable(beforeIndex))
              .add("known_epoch", head.header().epoch())
              .add("allow_stale", height.isEmpty() || call.freshness.allowsStale());
      return Json.parse(fetchBody.apply(target.toGet().target()).join(), ValueProof.class);
    }

    @Override
    public List<EpochTransition> fetchTransitions(long epochNumber) {
      return getTransitions.apply(epochNumber, call.remainingTime.get()).join();
    }

    private void keepProof(ValueProof proof) {
      if (isKeeping) {
        keptProofs.add(proof.withTransitions(List.of()));
      }
    }

    /** The proofs that follow are no part of the saved answer. */
    void endProofs() {
      isKeeping = false;
    }

    SavedRead createSavedRead() {
      long lastEpoch =
          keptProofs.stream().mapToLong(proof -> proof.head().header().epoch()).max().orElseThrow();
      return new SavedRead(
          SavedRead.FORMAT_VERSION,
          call.request,
          keptProofs,
          fetchTransitions(Math.max(lastEpoch, source.getTransitionCount())));
    }
  }
}
