package coop.cirrane.client;

import static com.google.common.base.Preconditions.checkArgument;
import static coop.cirrane.core.receipt.VerificationException.check;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.Throwables;
import coop.cirrane.core.api.ApiError;
import coop.cirrane.core.api.ApiException;
import coop.cirrane.core.api.ClusterStatus;
import coop.cirrane.core.api.DryRunResult;
import coop.cirrane.core.api.EntryList;
import coop.cirrane.core.api.EpochResponse;
import coop.cirrane.core.api.ErrorCode;
import coop.cirrane.core.api.EvidencePreview;
import coop.cirrane.core.api.HeadResponse;
import coop.cirrane.core.api.KeyHistory;
import coop.cirrane.core.api.KeyList;
import coop.cirrane.core.api.KeySchedule;
import coop.cirrane.core.api.MerklePath;
import coop.cirrane.core.api.NodeDiagnostics;
import coop.cirrane.core.api.OpenProposalList;
import coop.cirrane.core.api.SubmissionResult;
import coop.cirrane.core.api.Tally;
import coop.cirrane.core.api.TimeRange;
import coop.cirrane.core.api.Urls;
import coop.cirrane.core.block.BlockHeader;
import coop.cirrane.core.block.ChainSegment;
import coop.cirrane.core.block.EpochTransition;
import coop.cirrane.core.block.Head;
import coop.cirrane.core.block.ReadPoint;
import coop.cirrane.core.block.SegmentVerifier;
import coop.cirrane.core.board.InstructionResults;
import coop.cirrane.core.board.VoteInstruction;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.entry.Entry;
import coop.cirrane.core.epoch.Epoch;
import coop.cirrane.core.evidence.Evidence;
import coop.cirrane.core.json.Json;
import coop.cirrane.core.proposal.Proposal;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.core.proposal.Withdrawal;
import coop.cirrane.core.reads.HistoryItem;
import coop.cirrane.core.reads.KeySelection;
import coop.cirrane.core.reads.ValueResult;
import coop.cirrane.core.receipt.ConflictProof;
import coop.cirrane.core.receipt.LateBallot;
import coop.cirrane.core.receipt.PinnedSnapshot;
import coop.cirrane.core.receipt.ProofBase;
import coop.cirrane.core.receipt.RangeReceipt;
import coop.cirrane.core.receipt.Receipt;
import coop.cirrane.core.receipt.ReceiptVerifier;
import coop.cirrane.core.receipt.VerifiedReceipt;
import coop.cirrane.crypto.NativeSignatureScheme;
import io.netty.channel.EventLoop;
import java.net.URI;
import java.time.Duration;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * An asynchronous, thread-safe client that verifies what it returns against the genesis, and that
 * fails over and retries until the timeout of a call. No signature proves that a head is the
 * newest, so it asks all nodes for one. {@link HeightReader} describes the answers that a proof
 * does not cover in full.
 *
 * <p>A future fails with {@link ApiException}. It completes on an I/O thread, so its callbacks must
 * not block.
 */
public final class CirraneClient implements AutoCloseable {

  /** How long a node waits for the answers of its peers. */
  private static final Duration PROBE_TIME = Duration.ofSeconds(1);

  private static final long MIN_HEAD_INTERVAL_NS = 1_000_000_000L;

  /** A refusal follows a node's present state and time, so honest nodes can differ for a moment. */
  private static final int MAX_DRY_RUN_COUNT = 3;

  private final ClientContext context;
  private final List<URI> distinctNodes;
  private final ReceiptTracker tracker;
  private final RequestExecutor requests;
  private final SegmentVerifier segmentVerifier =
      new SegmentVerifier(NativeSignatureScheme.INSTANCE);
  private final AnswerVerifier answers;
  private final ValueReads values;

  /** Callers repeat withdrawals and evidence, and a node can acknowledge and drop them. */
  private final AtomicInteger nextNodeOffset = new AtomicInteger();

  private volatile MemberKeys memberKeys;
  private CompletableFuture<?> headRefresh = CompletableFuture.completedFuture(null);
  private long headRefreshTimeNs = System.nanoTime() - MIN_HEAD_INTERVAL_NS;

  /**
   * @param nodes API URLs in order of preference; the client connects to one when it needs it
   */
  public CirraneClient(ClientContext context, List<URI> nodes) {
    checkArgument(!nodes.isEmpty(), "nodes must not be empty");
    nodes.forEach(node -> Urls.checkServerUrl("a node's URL", node));
    this.context = context;
    EventLoop eventLoop = context.selectEventLoop();
    distinctNodes = nodes.stream().distinct().toList();

    requests = new RequestExecutor(context, eventLoop, distinctNodes);
    answers = new AnswerVerifier(context);
    values = new ValueReads(context, requests, this::getTransitions, false);
    tracker =
        new ReceiptTracker(
            context,
            eventLoop,
            distinctNodes,
            new OutcomePoller(requests, context, answers, eventLoop));
    memberKeys = MemberKeys.collectKeys(context.getVerifier().genesis(), List.of());
  }

  /** Opens the stream to the first node ahead of its use. The result is whether it answered. */
  public CompletableFuture<Boolean> connect() {
    return tracker.connect();
  }

  /**
   * Submits a proposal and waits for its outcome. Concurrent calls share frames and bundles. The
   * receipt omits the transitions to epochs that the verifier knows; see {@link #getReceipt}.
   */
  public CompletableFuture<VerifiedReceipt> propose(SignedProposal proposal, Duration timeout) {
    return tracker.track(proposal.id(), proposal, timeout);
  }

  /** Waits for the outcome of a proposal that was, or will be, submitted. */
  public CompletableFuture<VerifiedReceipt> awaitOutcome(Digest proposalId, Duration timeout) {
    return tracker.track(proposalId, null, timeout);
  }

  /**
   * Submits a proposal until a node reports that a final block has opened it. That is no outcome.
   */
  public CompletableFuture<SubmissionResult> submit(SignedProposal proposal, Duration timeout) {
    return requests.execute(Query.createSubmission(proposal), timeout);
  }

  /** Hands a withdrawal to one node. The proposal's outcome shows whether it came in time. */
  public CompletableFuture<SubmissionResult> submitWithdrawal(
      Withdrawal withdrawal, Duration timeout) {
    return submitToNextNode(
        Query.createSubmission("/v1/withdrawals", withdrawal, withdrawal.proposalId()), timeout);
  }

  /** Hands evidence to one node. */
  public CompletableFuture<SubmissionResult> submitEvidence(Evidence evidence, Duration timeout) {
    return submitToNextNode(Query.createSubmission("/v1/evidence", evidence, null), timeout);
  }

  /** Has a node check the evidence or build it from two records. It submits nothing. */
  public CompletableFuture<EvidencePreview> previewEvidence(
      EvidencePreview.Request request, Duration timeout) {
    return requests.execute(
        new Query<>(
            HttpTransport.Request.createPost("/v1/evidence/preview", request, true),
            Duration.ZERO,
            bytes -> {
              EvidencePreview preview = Json.parse(bytes, EvidencePreview.class);
              check(
                  request.isAnsweredBy(preview.evidence()),
                  "the preview holds other signatures than the request");
              return preview;
            }),
        timeout,
        nextNodeOffset.getAndIncrement(),
        new Deliveries());
  }

  /** Returns the proof of an offense entry or a conflict entry of rules version 4. */
  public CompletableFuture<ConflictProof> getConflictProof(long ledgerIndex, Duration timeout) {
    long trustedEpoch = context.getVerifier().getTrustedEpochNumber();
    return get(
        new RequestTarget("/v1/evidence/" + ledgerIndex + "/proof")
            .add("known_epoch", trustedEpoch == 0 ? null : trustedEpoch),
        ConflictProof.class,
        timeout,
        proof -> {
          check(
              proof.entry().index() == ledgerIndex,
              "the proof is not that of entry %s",
              ledgerIndex);
          context.getVerifier().verify(proof);
          return proof;
        },
        selectRefusalRule(ledgerIndex < context.getVerifiedLedgerSize()));
  }

  private CompletableFuture<SubmissionResult> submitToNextNode(
      Query<SubmissionResult> query, Duration timeout) {
    return requests.execute(query, timeout, nextNodeOffset.getAndIncrement(), new Deliveries());
  }

  /**
   * Returns a receipt that holds all transitions since the genesis or the verifier's trusted epoch,
   * or fails with NOT_FOUND. Its head is of the entry's epoch, or of a later trusted one.
   */
  public CompletableFuture<VerifiedReceipt> getReceipt(Digest proposalId, Duration timeout) {
    return requestReceipt(proposalId, false, false, timeout);
  }

  /**
   * Like {@link #getReceipt}, against the node's latest head, and with the records of the ballots
   * after the outcome. For rules versions 1 to 3, {@link #getLateBallots} returns those.
   */
  public CompletableFuture<VerifiedReceipt> getReceiptWithLateBallots(
      Digest proposalId, Duration timeout) {
    return requestReceipt(proposalId, true, false, timeout);
  }

  private CompletableFuture<VerifiedReceipt> requestReceipt(
      Digest proposalId, boolean addsLateBallots, boolean isProvedToExist, Duration timeout) {
    long trustedEpoch = context.getVerifier().getTrustedEpochNumber();
    return get(
        new RequestTarget("/v1/proposals/" + proposalId + "/receipt")
            .add("known_epoch", trustedEpoch == 0 ? null : trustedEpoch)
            .add("late_ballots", addsLateBallots ? true : null),
        Receipt.class,
        timeout,
        receipt -> {
          check(
              receipt.getFirstEpoch() <= trustedEpoch,
              "the receipt's transitions start after epoch %s",
              trustedEpoch);
          return answers.verifyReceipt(receipt, proposalId);
        },
        selectRefusalRule(isProvedToExist));
  }

  /**
   * Proves {@code receipt} against {@code head}, with all transitions since the genesis. A receipt
   * of rules version 4 that starts at the verifier's trusted epoch still starts there. Fails with
   * {@link coop.cirrane.core.receipt.VerificationException} if the head is not authentic.
   */
  public CompletableFuture<VerifiedReceipt> proveAgainstHead(
      Receipt receipt, Head head, Duration timeout) {
    BlockHeader header = head.header();
    long ledgerIndex = receipt.entry().index();
    checkArgument(
        ledgerIndex < header.ledgerSize(),
        "the head has ledger_size %s, so it does not cover ledger index %s",
        header.ledgerSize(),
        ledgerIndex);
    long trustedEpoch = context.getVerifier().getTrustedEpochNumber();
    long firstEpoch =
        receipt instanceof RangeReceipt && receipt.getFirstEpoch() >= trustedEpoch
            ? Math.min(trustedEpoch, header.epoch())
            : 0;
    // A node of an earlier release lacks the route for pinned snapshots.
    return moveReceipt(receipt, head, firstEpoch, timeout)
        .exceptionallyCompose(
            failure ->
                firstEpoch > 0
                        && Throwables.getRootCause(failure) instanceof ApiException error
                        && error.getError().code() == ErrorCode.NOT_FOUND
                    ? moveReceipt(receipt, head, 0, timeout)
                        .exceptionallyCompose(CirraneClient::explainMissingSnapshots)
                    : CompletableFuture.failedFuture(failure));
  }

  private static CompletableFuture<VerifiedReceipt> explainMissingSnapshots(Throwable failure) {
    return CompletableFuture.failedFuture(
        Throwables.getRootCause(failure) instanceof IllegalArgumentException cause
            ? new ApiException(
                ErrorCode.UNAVAILABLE,
                "no node serves /v1/proofs/header, which this receipt needs; ask an upgraded node: "
                    + cause.getMessage())
            : failure);
  }

  /** Returns the receipt against {@code head}, with the transitions from {@code firstEpoch}. */
  private CompletableFuture<VerifiedReceipt> moveReceipt(
      Receipt receipt, Head head, long firstEpoch, Duration timeout) {
    BlockHeader header = head.header();
    return getTransitions(firstEpoch, header.epoch(), timeout)
        .thenComposeAsync(
            transitions -> {
              context.getVerifier().verifyHead(head, transitions);
              return getInclusionProof(receipt.entry(), head, timeout)
                  .thenCombineAsync(
                      pinSnapshots(receipt, firstEpoch, header, timeout),
                      (path, snapshots) -> {
                        Receipt moved = receipt.withHead(head, path, transitions);
                        return context
                            .getVerifier()
                            .verify(
                                moved instanceof RangeReceipt range
                                    ? range.withBase(new ProofBase(head, transitions, snapshots))
                                    : moved);
                      },
                      context.getVerifierThreads());
            },
            context.getVerifierThreads());
  }

  /** Proves the receipt's snapshots before {@code endEpoch} against the log of another head. */
  private CompletableFuture<List<PinnedSnapshot>> pinSnapshots(
      Receipt receipt, long endEpoch, BlockHeader head, Duration timeout) {
    List<CompletableFuture<PinnedSnapshot>> snapshots =
        (receipt instanceof RangeReceipt range
                ? range.base().snapshots()
                : List.<PinnedSnapshot>of())
            .stream()
                .filter(pinned -> pinned.snapshot().epoch() < endEpoch)
                .map(
                    pinned ->
                        get(
                            new RequestTarget("/v1/proofs/header")
                                .add(
                                    "index",
                                    pinned.header().extension().orElseThrow().headerCount())
                                .add("size", head.extension().orElseThrow().headerCount()),
                            MerklePath.class,
                            timeout,
                            proof -> {
                              var moved =
                                  new PinnedSnapshot(
                                      pinned.snapshot(), pinned.header(), proof.path());
                              check(moved.isInLogOf(head), "the path does not lead to header_root");
                              return moved;
                            }))
                .toList();
    return CompletableFuture.allOf(snapshots.toArray(CompletableFuture<?>[]::new))
        .thenApply(_ -> snapshots.stream().map(CompletableFuture::join).toList());
  }

  /**
   * Returns the newest head, which satisfies the context's {@link Freshness}. Unless that allows
   * stale heads, it is never older than one that the context had verified.
   */
  public CompletableFuture<HeadResponse> getHead(Duration timeout) {
    return getHead(TimeRange.ALL, timeout);
  }

  /**
   * Like {@link #getHead(Duration)}, and not before the end of {@code period}, if that has passed.
   * Every read of the present that is no proved value starts here.
   */
  CompletableFuture<HeadResponse> getHead(TimeRange period, Duration timeout) {
    Freshness freshness = context.getFreshness();
    long minLedgerSize = freshness.allowsStale() ? 0 : context.getVerifiedLedgerSize();
    long minTimeMs = freshness.getMinHeadTimeMs(period);
    return pollHead(
        () -> freshness.addParameters(createTarget("/v1/head"), minTimeMs),
        response -> freshness.checkResponse(answers.verifyHead(response, minLedgerSize), minTimeMs),
        timeout);
  }

  /**
   * {@code createTarget} runs for each attempt, so that a retry can omit the verified transitions.
   */
  private CompletableFuture<HeadResponse> pollHead(
      Supplier<RequestTarget> createTarget, UnaryOperator<HeadResponse> verify, Duration timeout) {
    return requests.pollNewest(
        new Query<>(
            _ -> createTarget.get().toGet(),
            Duration.ZERO,
            body -> verify.apply(TransitionFetch.parseAnswer(body, HeadResponse.class)),
            RefusalRule.REJECT),
        Comparator.comparingLong(
            response -> response.head() == null ? 0 : response.head().header().height()),
        timeout);
  }

  /**
   * Returns a head that {@code verifier} accepts, even if it is older than, or conflicts with, what
   * the context has verified. It serves to detect forks; {@link #getHead} serves all other readers.
   * It fails at the first failure of a node.
   */
  public CompletableFuture<HeadResponse> getHeadOfAnyBranch(
      ReceiptVerifier verifier, Duration timeout) {
    return get(
        new RequestTarget("/v1/head").add("known_epoch", verifier.getLatestEpoch().number()),
        HeadResponse.class,
        timeout,
        response -> AnswerVerifier.verifyFinalization(response, verifier),
        RefusalRule.SINGLE_ATTEMPT);
  }

  /** Returns a reader for several calls that must see one state, such as the pages of a list. */
  public HeightReader createReader() {
    return new HeightReader(this, context, requests);
  }

  /** See {@link HeightReader#listEntries}. */
  public CompletableFuture<EntryList> listEntries(EntryQuery query, Duration timeout) {
    return createReader().listEntries(query, timeout);
  }

  /**
   * Lets the node wait up to {@code wait} for the ledger to reach the query's first index. With a
   * positive {@code wait}, an unfiltered page that has entries has a next index.
   */
  public CompletableFuture<EntryList> listEntries(
      EntryQuery query, Duration wait, Duration timeout) {
    if (!wait.isPositive() || query.isBackward()) {
      return listEntries(query, timeout);
    }
    refreshHead(timeout);
    Supplier<Duration> remainingTime = context.getClock().startCountdown(timeout);
    EntryQuery range =
        EntryQuery.forRange(query.fromIndex(), query.isPlain() ? query.pageSize() : 1);
    return unwrapFailure(
        new EntryFollower(requests, context)
            .fetchPage(range, wait, timeout)
            .thenCompose(
                page -> {
                  if (!query.isPlain()) {
                    return listEntries(query, remainingTime.get());
                  }
                  return (page.entries().isEmpty()
                          ? createReader().confirmEnd(query, page, remainingTime.get())
                          : CompletableFuture.completedFuture(page))
                      .thenApply(confirmed -> removeEnd(confirmed, query));
                }));
  }

  private static EntryList removeEnd(EntryList page, EntryQuery query) {
    return page.entries().isEmpty()
        ? page
        : new EntryList(
            page.entries(),
            query.fromIndex() + page.entries().size(),
            page.proof(),
            page.provenance());
  }

  /**
   * A follower takes each answer without a confirmation of its end. This verifies the newest head
   * in the background, so that a later answer with a stale end counts against its node.
   */
  private synchronized void refreshHead(Duration timeout) {
    if (requests.hasSeveralNodes()
        && headRefresh.isDone()
        && System.nanoTime() - headRefreshTimeNs >= MIN_HEAD_INTERVAL_NS) {
      headRefreshTimeNs = System.nanoTime();
      long minLedgerSize = context.getVerifiedLedgerSize();
      headRefresh =
          pollHead(
              () -> createTarget("/v1/head"),
              response -> answers.verifyHead(response, minLedgerSize),
              timeout);
    }
  }

  /** Returns the path from {@code entry} to the ledger root of {@code head}. */
  public CompletableFuture<List<Digest>> getInclusionProof(
      Entry entry, Head head, Duration timeout) {
    BlockHeader header = head.header();
    return get(
        new RequestTarget("/v1/proofs/inclusion")
            .add("index", entry.index())
            .add("size", header.ledgerSize()),
        MerklePath.class,
        timeout,
        proof -> AnswerVerifier.verifyInclusion(proof, entry, head.header()),
        selectRefusalRule(header.ledgerSize() <= context.getVerifiedLedgerSize()));
  }

  /** Returns the proof that the non-empty ledger of {@code older} is a prefix of the newer one. */
  public CompletableFuture<List<Digest>> getConsistencyProof(
      Head older, Head newer, Duration timeout) {
    BlockHeader first = older.header();
    BlockHeader second = newer.header();
    return get(
        new RequestTarget("/v1/proofs/consistency")
            .add("old_size", first.ledgerSize())
            .add("new_size", second.ledgerSize()),
        MerklePath.class,
        timeout,
        proof -> AnswerVerifier.verifyConsistency(proof, first, second),
        selectRefusalRule(second.ledgerSize() <= context.getVerifiedLedgerSize()));
  }

  /** Returns the epoch of the block after the head that {@link #getHead} returns. */
  public CompletableFuture<Epoch> getCurrentEpoch(Duration timeout) {
    Supplier<Duration> remainingTime = context.getClock().startCountdown(timeout);
    return unwrapFailure(
        getHead(timeout).thenCompose(head -> getEpochAfter(head, remainingTime.get())));
  }

  /** Returns the epoch of the block after a verified head, or a later one that is verified. */
  public CompletableFuture<Epoch> getEpochAfter(HeadResponse response, Duration timeout) {
    Head head = response.head();
    long number = head == null ? 0 : ReadPoint.create(head.header()).epoch();
    return getEpoch(Math.max(number, getKnownEpoch()), timeout);
  }

  public CompletableFuture<Epoch> getEpoch(long number, Duration timeout) {
    return context
        .getVerifier()
        .findEpoch(number)
        .map(CompletableFuture::completedFuture)
        .orElseGet(
            () ->
                getEpochResponse(
                    number,
                    number > getKnownEpoch() ? getKnownEpoch() : 0,
                    timeout,
                    (_, epoch) -> epoch));
  }

  /** Returns the transitions from genesis to the epoch {@code number}. */
  public CompletableFuture<List<EpochTransition>> getTransitions(long number, Duration timeout) {
    return getTransitions(0, number, timeout);
  }

  /** Returns the transitions from {@code firstNumber}, an epoch that the verifier knows. */
  public CompletableFuture<List<EpochTransition>> getTransitions(
      long firstNumber, long number, Duration timeout) {
    return number == firstNumber
        ? CompletableFuture.completedFuture(List.of())
        : getEpochResponse(number, firstNumber, timeout, (response, _) -> response.transitions());
  }

  private <T> CompletableFuture<T> getEpochResponse(
      long number, long knownEpoch, Duration timeout, BiFunction<EpochResponse, Epoch, T> select) {
    return get(
        new RequestTarget("/v1/epochs/" + number).add("known_epoch", knownEpoch),
        EpochResponse.class,
        timeout,
        response ->
            select.apply(response, answers.verifyNumberedEpoch(response, number, knownEpoch)),
        selectRefusalRule(number <= getKnownEpoch()));
  }

  /**
   * Returns finalized blocks from {@code fromHeight} on, or fails with NOT_FOUND at the end of the
   * chain. It checks that they are final, and does not execute them.
   *
   * @param epoch the epoch of the block at {@code fromHeight}
   */
  public CompletableFuture<ChainSegment> getBlocks(long fromHeight, Epoch epoch, Duration timeout) {
    CompletableFuture<ChainSegment> result = getBlocks(fromHeight, epoch, 0, timeout);
    // Only a head shows whether a short segment is the end of the chain.
    var _ =
        result.thenAccept(
            segment -> {
              if (SegmentFetch.isShort(segment.blocks())) {
                refreshHead(timeout);
              }
            });
    return result;
  }

  /**
   * {@code verifiedHeight} is that of a verified head. No node's refusal up to it ends the call.
   */
  public CompletableFuture<ChainSegment> getBlocks(
      long fromHeight, Epoch epoch, long verifiedHeight, Duration timeout) {
    return requests.execute(
        new SegmentFetch(segmentVerifier, fromHeight, epoch)
            .createQuery(Math.max(verifiedHeight, context.getVerifiedHeight()))
            .withRefusalRule(selectRefusalRule(fromHeight > 0 && fromHeight <= verifiedHeight)),
        timeout);
  }

  /** Returns the proved reads of values, which the following methods abbreviate. */
  public ValueReads getValueReads() {
    return values;
  }

  /**
   * Returns the self-contained receipt of the decision whose value for a key is proved to be in
   * force now, or fails with NOT_FOUND. {@link Proposal#findChange} gives the value. {@link
   * ValueReads#readValue} needs no receipt, and so also works at a node that has pruned it.
   */
  public CompletableFuture<VerifiedReceipt> getValue(String type, String key, Duration timeout) {
    return requestValue(type, key, OptionalLong.empty(), timeout);
  }

  /** Returns what {@link #getValue} returns, for the value that is in force at {@code time}. */
  public CompletableFuture<VerifiedReceipt> getValueAt(
      String type, String key, Instant time, Duration timeout) {
    return requestValue(type, key, OptionalLong.of(time.toEpochMilli()), timeout);
  }

  private CompletableFuture<VerifiedReceipt> requestValue(
      String type, String key, OptionalLong atMs, Duration timeout) {
    Supplier<Duration> remainingTime = context.getClock().startCountdown(timeout);
    return unwrapFailure(
        values
            .readValue(type, key, atMs, timeout)
            .thenCompose(read -> getValueReceipt(read.answer(), remainingTime.get())));
  }

  /** Returns the self-contained receipt that set a proved value, or fails with NOT_FOUND. */
  public CompletableFuture<VerifiedReceipt> getValueReceipt(ValueResult result, Duration timeout) {
    Optional<String> absence = result.explainAbsence();
    if (absence.isPresent()) {
      return CompletableFuture.failedFuture(new ApiException(ErrorCode.NOT_FOUND, absence.get()));
    }
    Supplier<Duration> remainingTime = context.getClock().startCountdown(timeout);
    long ledgerIndex = result.value().orElseThrow().version().ledgerIndex();
    CompletableFuture<Digest> proposalId =
        result
            .decision()
            .map(decision -> CompletableFuture.completedFuture(decision.proposalId()))
            .orElseGet(
                () ->
                    listEntries(
                            new EntryQuery(ledgerIndex, 1, false, null, null, null, null), timeout)
                        .thenApply(
                            list ->
                                ((Entry.Decision) list.entries().getFirst().entry().content())
                                    .proposalId()));
    return unwrapFailure(
        proposalId
            .thenCompose(id -> requestReceipt(id, false, true, remainingTime.get()))
            .thenApply(
                receipt -> {
                  check(
                      receipt.entry().index() == ledgerIndex,
                      "the receipt is not of entry %s",
                      ledgerIndex);
                  return receipt;
                }));
  }

  /**
   * Returns a proved and complete page of keys. Each page has its own head; {@link
   * ValueReads#readKeys} reads a longer list under one.
   *
   * @param cursor the next cursor of the previous page, or null for the first
   */
  public CompletableFuture<KeyList> listKeys(
      @Nullable String type,
      String prefix,
      @Nullable String cursor,
      int pageSize,
      Duration timeout) {
    return unwrapFailure(
        values
            .readKeys(KeySelection.parse(type, prefix, cursor), pageSize, timeout)
            .thenApply(read -> read.answer().list()));
  }

  /** Returns the proved schedules of the first keys. */
  public CompletableFuture<KeySchedule.Page> getSchedules(
      List<KeySchedule.Key> keys, Duration timeout) {
    return values.readSchedules(List.copyOf(keys), timeout);
  }

  /** Returns the proved versions before {@code endIndex}, and when each is in force. */
  public CompletableFuture<KeyHistory> getHistory(
      String type, String key, long endIndex, int pageSize, Duration timeout) {
    return unwrapFailure(
        values
            .readHistory(
                type, key, new HistoryRange(0, endIndex, TimeRange.ALL, pageSize, true), timeout)
            .thenApply(
                read -> {
                  List<KeyHistory.Version> versions =
                      read.answer().stream().map(HistoryItem::version).toList();
                  boolean isLastPage = versions.isEmpty() || versions.getLast().version() == 1;
                  return new KeyHistory(
                      versions, isLastPage ? null : versions.getLast().ledgerIndex());
                }));
  }

  /** See {@link HeightReader#getTally}. */
  public CompletableFuture<Tally> getTally(Digest proposalId, Duration timeout) {
    return createReader().getTally(proposalId, timeout);
  }

  /** Fails with the cause itself, where a dependent future fails with a wrapper. */
  static <T> CompletableFuture<T> unwrapFailure(CompletableFuture<T> dependent) {
    CompletableFuture<T> result = new CompletableFuture<>();
    dependent
        .thenApply(result::complete)
        .exceptionally(failure -> result.completeExceptionally(Throwables.getRootCause(failure)));
    return result;
  }

  /**
   * Returns the signed ballots that the nodes report after an outcome of rules versions 1 to 3.
   * {@link #getReceiptWithLateBallots} returns those of later versions.
   */
  public CompletableFuture<List<LateBallot>> getLateBallots(Digest proposalId, Duration timeout) {
    return unwrapFailure(
        createReader()
            .getTallyResponse(proposalId, timeout)
            .thenApply(
                response -> response.receipt() == null ? List.of() : response.lateBallots()));
  }

  /** See {@link HeightReader#listOpenProposals}. */
  public CompletableFuture<OpenProposalList> listOpenProposals(EntryQuery query, Duration timeout) {
    return createReader().listOpenProposals(query, timeout);
  }

  /** Fails if a proposal has a key that its member has not had up to {@code epoch}. */
  CompletableFuture<?> verifyMemberKeys(List<Proposal> proposals, long epoch, Duration timeout) {
    return proposals.stream().allMatch(memberKeys::hasKey)
        ? CompletableFuture.completedFuture(null)
        : fetchMemberKeys(epoch, timeout).thenAccept(keys -> proposals.forEach(keys::checkKey));
  }

  /** Like {@link #verifyMemberKeys}, up to the current epoch. */
  CompletableFuture<?> verifyCurrentMemberKeys(List<Proposal> proposals, Duration timeout) {
    return proposals.stream().allMatch(memberKeys::hasKey)
        ? CompletableFuture.completedFuture(null)
        : getCurrentEpoch(timeout)
            .thenCompose(epoch -> verifyMemberKeys(proposals, epoch.number(), timeout));
  }

  /** Returns the reads of what awaits a member, and of notifications. */
  public PendingReads createPendingReads() {
    return new PendingReads(this, context, requests);
  }

  private CompletableFuture<MemberKeys> fetchMemberKeys(long epoch, Duration timeout) {
    MemberKeys cached = memberKeys;
    return cached.epoch() >= epoch
        ? CompletableFuture.completedFuture(cached)
        : getTransitions(epoch, timeout)
            .thenApply(
                transitions -> {
                  MemberKeys keys =
                      MemberKeys.collectKeys(context.getVerifier().genesis(), transitions);
                  memberKeys = keys;
                  return keys;
                });
  }

  /**
   * Returns the nodes' forecast for an unsigned proposal, compared as by a {@link HeightReader}.
   */
  public CompletableFuture<DryRunResult> previewProposal(Proposal proposal, Duration timeout) {
    return previewProposal(proposal, _ -> false, timeout);
  }

  /** {@code isFalseRefusal} lets a caller that has the ledger's rules overrule a node's refusal. */
  public CompletableFuture<DryRunResult> previewProposal(
      Proposal proposal, Predicate<ApiError> isFalseRefusal, Duration timeout) {
    Supplier<Duration> remainingTime = context.getClock().startCountdown(timeout);
    CompletableFuture<DryRunResult> result =
        createReader().previewProposal(proposal, isFalseRefusal, timeout);
    for (int count = 1; count < MAX_DRY_RUN_COUNT; count++) {
      result =
          result.exceptionallyCompose(
              failure ->
                  Throwables.getRootCause(failure) instanceof ApiException error
                          && error.getError().code().isRetryable()
                          && remainingTime.get().compareTo(timeout.dividedBy(4)) > 0
                      ? createReader()
                          .previewProposal(proposal, isFalseRefusal, remainingTime.get())
                      : CompletableFuture.failedFuture(failure));
    }
    return unwrapFailure(result);
  }

  /** Returns a node's report on the nodes that it reaches, which cannot be verified. */
  public CompletableFuture<ClusterStatus> getStatus(Duration timeout) {
    return unwrapFailure(getReportedStatus(timeout).thenApply(Reported::answer));
  }

  /** Like {@link #getStatus}, with the URL of the node that answered. */
  public CompletableFuture<Reported<ClusterStatus>> getReportedStatus(Duration timeout) {
    return requests.executeReported(
        new Query<>(
            new RequestTarget("/v1/status").toGet(),
            PROBE_TIME,
            body -> Json.parse(body, ClusterStatus.class)),
        timeout);
  }

  /** Returns a node's report on its own process, which cannot be verified. */
  public CompletableFuture<NodeDiagnostics> getDiagnostics(Duration timeout) {
    return get(
        new RequestTarget("/v1/diagnostics"), NodeDiagnostics.class, timeout, Function.identity());
  }

  /** Sends officers' instructions to a node of their member. Its answer cannot be verified. */
  public CompletableFuture<InstructionResults> submitInstructions(
      List<VoteInstruction> instructions, Duration timeout) {
    var body = new VoteInstruction.Document(Json.FORMAT_VERSION, instructions);
    return requests.execute(
        new Query<>(
            HttpTransport.Request.createPost("/v1/instructions", body, false),
            Duration.ZERO,
            bytes -> checkResults(Json.parse(bytes, InstructionResults.class), instructions)),
        timeout);
  }

  /** Fails with the refusal that {@link #submitInstructions} would get, and stores nothing. */
  public CompletableFuture<JsonNode> checkInstructions(
      List<VoteInstruction> instructions, Duration timeout) {
    var body = new VoteInstruction.Document(Json.FORMAT_VERSION, instructions);
    return requests.execute(
        new Query<>(
            HttpTransport.Request.createPost("/v1/instructions/dry-run", body, false),
            Duration.ZERO,
            bytes -> Json.parse(bytes, JsonNode.class)),
        timeout);
  }

  private static InstructionResults checkResults(
      InstructionResults answer, List<VoteInstruction> instructions) {
    check(
        answer.results() != null
            && answer.results().stream()
                .allMatch(item -> item != null && item.status() != null && item.message() != null)
            && answer.results().stream()
                .map(InstructionResults.Item::proposalId)
                .collect(Collectors.toSet())
                .equals(
                    instructions.stream()
                        .map(VoteInstruction::proposalId)
                        .collect(Collectors.toSet())),
        "the results are not those of the submitted instructions");
    return answer;
  }

  /**
   * Calls an operator route, with POST if there is a {@code body}. A token is valid at one node, so
   * use a client of that node alone.
   */
  public CompletableFuture<JsonNode> callOperatorRoute(
      String target, @Nullable Object body, String operatorToken, Duration timeout) {
    return callOperatorRoute(target, body, operatorToken, timeout, _ -> {});
  }

  /**
   * {@code onConnectFailure} runs on an I/O thread whenever no connection could be opened. The
   * retries continue until the timeout, or until the caller completes the result.
   */
  public CompletableFuture<JsonNode> callOperatorRoute(
      String target,
      @Nullable Object body,
      String operatorToken,
      Duration timeout,
      Consumer<ApiError> onConnectFailure) {
    distinctNodes.forEach(
        node -> Urls.checkConfidential("a URL that gets the operator token", node));
    return requests.execute(
        new Query<>(
                new HttpTransport.Request(
                    target, body == null ? null : Json.toBytes(body), operatorToken, false),
                Duration.ZERO,
                bytes -> Json.parse(bytes, JsonNode.class))
            .withConnectFailureListener(onConnectFailure),
        timeout);
  }

  private long getKnownEpoch() {
    return context.getKnownEpoch();
  }

  private RequestTarget createTarget(String path) {
    return new RequestTarget(path).add("known_epoch", getKnownEpoch());
  }

  private <R, T> CompletableFuture<T> get(
      RequestTarget target, Class<R> responseType, Duration timeout, Function<R, T> verify) {
    return get(target, responseType, timeout, verify, selectRefusalRule(false));
  }

  private <R, T> CompletableFuture<T> get(
      RequestTarget target,
      Class<R> responseType,
      Duration timeout,
      Function<R, T> verify,
      RefusalRule refusalRule) {
    return requests.execute(createQuery(target, responseType, verify, refusalRule), timeout);
  }

  private static <R, T> Query<T> createQuery(
      RequestTarget target, Class<R> responseType, Function<R, T> verify, RefusalRule refusalRule) {
    return new Query<>(
        _ -> target.toGet(),
        Duration.ZERO,
        body -> verify.apply(TransitionFetch.parseAnswer(body, responseType)),
        refusalRule);
  }

  private static RefusalRule selectRefusalRule(boolean isProvedToExist) {
    return isProvedToExist ? RefusalRule.REJECT : RefusalRule.CONFIRM;
  }

  /** Fails the pending calls and closes the connections. The context stays open. */
  @Override
  public void close() {
    tracker.close();
    requests.close();
  }
}
