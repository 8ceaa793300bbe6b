package coop.cirrane.client;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import coop.cirrane.core.api.ApiError;
import coop.cirrane.core.api.ApiException;
import coop.cirrane.core.api.DecisionCounts;
import coop.cirrane.core.api.DryRunResult;
import coop.cirrane.core.api.EntryList;
import coop.cirrane.core.api.ErrorCode;
import coop.cirrane.core.api.HeadProof;
import coop.cirrane.core.api.HeadResponse;
import coop.cirrane.core.api.OpenProposalList;
import coop.cirrane.core.api.ProvenEntry;
import coop.cirrane.core.api.Provenance;
import coop.cirrane.core.api.Tally;
import coop.cirrane.core.api.TallyResponse;
import coop.cirrane.core.api.TimeRange;
import coop.cirrane.core.block.Block;
import coop.cirrane.core.block.BlockHeader;
import coop.cirrane.core.block.Head;
import coop.cirrane.core.block.ReadPoint;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.json.Json;
import coop.cirrane.core.proposal.Proposal;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Reads the ledger at one height: that of the newest head that any node shows after its read
 * barrier, and that satisfies the context's {@link Freshness}. The first call that needs the height
 * selects it, so the reader reflects every commit before its creation.
 *
 * <p>An answer that a proof does not cover in full comes from all nodes. A proof decides any
 * difference between them, or else the call fails with UNAVAILABLE. So an answer is right if it is
 * proved, or if one honest node is among those that its {@link Provenance} names. Thread-safe.
 */
public final class HeightReader {
  private final CirraneClient client;
  private final ClientContext context;
  private final RequestExecutor requests;
  private final AnswerVerifier answers;
  private final Digest ledgerId;
  private @Nullable CompletableFuture<Pin> pin;

  private record Pin(
      HeadResponse head, BlockHeader header, ReadPoint point, EntryFetcher entries) {}

  HeightReader(CirraneClient client, ClientContext context, RequestExecutor requests) {
    this.client = client;
    this.context = context;
    this.requests = requests;
    answers = new AnswerVerifier(context);
    ledgerId = context.getVerifier().genesis().ledgerId();
  }

  /** Returns the head at which this reader reads. */
  public CompletableFuture<HeadResponse> getHead(Duration timeout) {
    return getHead(TimeRange.ALL, timeout);
  }

  /** If this call selects the head and {@code period} has ended, the head covers all of it. */
  public CompletableFuture<HeadResponse> getHead(TimeRange period, Duration timeout) {
    return readPinned(
        period, timeout, (pinned, _) -> CompletableFuture.completedFuture(pinned.head));
  }

  private synchronized boolean isPinned() {
    return pin != null && !pin.isCompletedExceptionally();
  }

  private synchronized CompletableFuture<Pin> pinHead(
      TimeRange period, Supplier<Duration> remainingTime) {
    if (pin == null || pin.isCompletedExceptionally()) {
      long knownEpoch = context.getKnownEpoch();
      pin =
          client
              .getHead(period, remainingTime.get())
              .thenCompose(response -> createPin(response, knownEpoch, remainingTime.get()));
    }
    return pin;
  }

  /** Pages carry the head's transitions from {@code knownEpoch}, which a retry has omitted. */
  private CompletableFuture<Pin> createPin(
      HeadResponse response, long knownEpoch, Duration timeout) {
    Head head = response.head();
    if (head == null) {
      throw new ApiException(
          ErrorCode.UNAVAILABLE, "the nodes report no block, and no signature proves that");
    }
    BlockHeader header = head.header();
    return (response.transitions().size() >= header.epoch() - knownEpoch
            ? CompletableFuture.completedFuture(response.transitions())
            : client.getTransitions(knownEpoch, header.epoch(), timeout))
        .thenApply(
            transitions ->
                new Pin(
                    HeadResponse.create(head, transitions),
                    header,
                    ReadPoint.create(header),
                    new EntryFetcher(requests, ledgerId, new HeadProof(head, transitions))));
  }

  private <T> CompletableFuture<T> readPinned(
      Duration timeout, BiFunction<Pin, Supplier<Duration>, CompletableFuture<T>> read) {
    return readPinned(TimeRange.ALL, timeout, read);
  }

  private <T> CompletableFuture<T> readPinned(
      TimeRange period,
      Duration timeout,
      BiFunction<Pin, Supplier<Duration>, CompletableFuture<T>> read) {
    Supplier<Duration> remainingTime = context.getClock().startCountdown(timeout);
    return CirraneClient.unwrapFailure(
        pinHead(period, remainingTime).thenCompose(pinned -> read.apply(pinned, remainingTime)));
  }

  /**
   * Returns a page of entries, each with its proof. Without a filter and ballots the page is proved
   * complete; if it also has no period and ends before the ledger does, it needs no quorum.
   */
  public CompletableFuture<EntryList> listEntries(EntryQuery query, Duration timeout) {
    if (isPinned() || !query.isPlain() || query.fromIndex() == EntryQuery.END_INDEX) {
      return readPinned(
          query.period(),
          timeout,
          (pinned, remainingTime) -> readEntries(pinned, query, remainingTime));
    }
    Supplier<Duration> remainingTime = context.getClock().startCountdown(timeout);
    EntryFollower follower = new EntryFollower(requests, context);
    if (!query.isBackward()) {
      return CirraneClient.unwrapFailure(
          follower
              .fetchPage(query, Duration.ZERO, timeout)
              .thenCompose(page -> confirmEnd(query, page, remainingTime.get())));
    }
    // An entry proves that the ledger reaches the first index, and unlike a head it needs no
    // quorum.
    CompletableFuture<?> sizeProof =
        query.fromIndex() <= context.getVerifiedLedgerSize()
            ? CompletableFuture.completedFuture(null)
            : follower.fetchPage(
                EntryQuery.forRange(query.fromIndex() - 1, 1), Duration.ZERO, timeout);
    return CirraneClient.unwrapFailure(
        sizeProof.thenCompose(
            _ ->
                query.fromIndex() > 0 && query.fromIndex() <= context.getVerifiedLedgerSize()
                    ? follower.fetchPage(query, Duration.ZERO, remainingTime.get())
                    : readPinned(
                        remainingTime.get(),
                        (pinned, _) -> readEntries(pinned, query, remainingTime))));
  }

  /** Compares the end of a forward page of {@link EntryFollower} with this reader's head. */
  CompletableFuture<EntryList> confirmEnd(EntryQuery query, EntryList page, Duration timeout) {
    if (page.nextIndex() != null) {
      return CompletableFuture.completedFuture(page);
    }
    return readPinned(
        timeout,
        (pinned, remainingTime) ->
            query.fromIndex() + page.entries().size() < pinned.point.ledgerSize()
                ? readEntries(pinned, query, remainingTime)
                : CompletableFuture.completedFuture(
                    new EntryList(
                        page.entries(),
                        null,
                        page.proof(),
                        Provenance.createProved(pinned.header))));
  }

  private CompletableFuture<EntryList> readEntries(
      Pin pinned, EntryQuery query, Supplier<Duration> remainingTime) {
    return pinned
        .entries
        .readPage(query, proposalId -> getTally(proposalId, remainingTime.get()), remainingTime)
        .thenCompose(page -> proveLastEntry(page, remainingTime.get()));
  }

  /** A page that was cut to its size limit can end with an entry that only its successor proved. */
  private CompletableFuture<EntryList> proveLastEntry(EntryList page, Duration timeout) {
    if (page.entries().isEmpty() || page.entries().getLast().inclusionPath() != null) {
      return CompletableFuture.completedFuture(page);
    }
    List<ProvenEntry> entries = new ArrayList<>(page.entries());
    ProvenEntry last = entries.removeLast();
    return client
        .getInclusionProof(last.entry(), requireNonNull(page.proof()).head(), timeout)
        .thenApply(
            path -> {
              entries.add(
                  new ProvenEntry(
                      last.entry(), last.proposal(), last.evidence(), path, last.ballots()));
              return new EntryList(entries, page.nextIndex(), page.proof(), page.provenance());
            });
  }

  /** A mirror's counts, which no proof covers. */
  public record ReportedCounts(DecisionCounts counts, Provenance provenance) {}

  /**
   * Returns the counts of the decisions of {@code period} from {@code fromIndex} on, or empty if no
   * node is a mirror. It fails with UNAVAILABLE if mirrors differ.
   */
  public CompletableFuture<Optional<ReportedCounts>> findCounts(
      long fromIndex, TimeRange period, Duration timeout) {
    return readPinned(
        timeout,
        (pinned, remainingTime) -> {
          long height = pinned.point.height();
          RequestTarget target =
              new RequestTarget("/v1/report")
                  .add("from", fromIndex)
                  .add("since_ms", period.sinceMs())
                  .add("until_ms", period.untilMs() == Long.MAX_VALUE ? null : period.untilMs())
                  .add("at_height", height);
          return requests
              .pollNodes(
                  new Query<>(
                      target.toGet(),
                      Duration.ZERO,
                      body -> Json.parse(body, DecisionCounts.class)),
                  remainingTime.get())
              .thenApply(
                  replies -> {
                    if (replies.answersByNode().values().stream().distinct().count() > 1) {
                      throw replies.createContradiction(Function.identity());
                    }
                    List<URI> nodes = List.copyOf(replies.answersByNode().keySet());
                    return replies.answersByNode().values().stream()
                        .findFirst()
                        .map(
                            counts ->
                                new ReportedCounts(
                                    counts,
                                    new Provenance(
                                        pinned.header,
                                        "the counts from ledger index "
                                            + fromIndex
                                            + " on, and the late ballots",
                                        nodes)));
                  });
        });
  }

  /** Returns the ballots on an open or decided proposal, or fails with NOT_FOUND. */
  public CompletableFuture<Tally> getTally(Digest proposalId, Duration timeout) {
    return CirraneClient.unwrapFailure(
        getTallyResponse(proposalId, timeout).thenApply(TallyResponse::tally));
  }

  CompletableFuture<TallyResponse> getTallyResponse(Digest proposalId, Duration timeout) {
    return readPinned(
        timeout,
        (pinned, remainingTime) -> {
          ReadPoint point = pinned.point;
          Query<TallyResponse> query =
              new Query<>(
                  new RequestTarget("/v1/proposals/" + proposalId + "/tally")
                      .add("known_epoch", context.getKnownEpoch())
                      .add("at_height", point.height())
                      .toGet(),
                  Duration.ZERO,
                  body ->
                      answers.verifyTally(
                          TransitionFetch.parseAnswer(body, TallyResponse.class),
                          proposalId,
                          point));
          return requests
              .pollNodes(query, remainingTime.get())
              .thenCompose(
                  new TallyArbiter(point, height -> fetchBlock(pinned, height, remainingTime))
                      ::resolveReplies)
              .thenApply(agreed -> addProvenance(agreed.answer(), pinned.header, agreed.nodes()));
        });
  }

  private static TallyResponse addProvenance(
      TallyResponse answer, BlockHeader head, List<URI> nodes) {
    Provenance provenance =
        new Provenance(head, TallyArbiter.describeUnproved(answer.tally()), nodes);
    return new TallyResponse(
        answer.tally().withProvenance(provenance),
        answer.receipt(),
        answer.openBallots(),
        answer.lateBallots(),
        answer.recordHeights(),
        answer.height());
  }

  private CompletableFuture<Block> fetchBlock(
      Pin pinned, long height, Supplier<Duration> remainingTime) {
    return client
        .getTransitions(pinned.head.epoch(), remainingTime.get())
        .thenCompose(
            transitions ->
                client.getEpoch(
                    transitions.stream()
                        .filter(transition -> transition.closingHead().header().height() < height)
                        .count(),
                    remainingTime.get()))
        .thenCompose(
            epoch -> client.getBlocks(height, epoch, pinned.point.height(), remainingTime.get()))
        .thenApply(segment -> segment.blocks().getFirst());
  }

  /**
   * Lists open proposals, with verified signatures and keys. A node answers while this reader's
   * height is at most 65,536 entries old.
   */
  public CompletableFuture<OpenProposalList> listOpenProposals(EntryQuery query, Duration timeout) {
    return readPinned(
        timeout,
        (pinned, remainingTime) -> {
          long height = pinned.point.height();
          OpenListing listing = new OpenListing(query, ledgerId, height);
          Query.PageCheck<Listing.Page<OpenProposalList.Item>> verifyKeys =
              (page, _) ->
                  client
                      .verifyMemberKeys(
                          Lists.transform(page.items(), item -> item.proposal().proposal()),
                          pinned.point.epoch(),
                          remainingTime.get())
                      .thenApply(_ -> page);
          return requests
              .pollNodes(listing.createQuery(verifyKeys), remainingTime.get())
              .thenCompose(
                  new OpenListArbiter(
                          listing, proposalId -> getTallyResponse(proposalId, remainingTime.get()))
                      ::resolveReplies)
              .thenApply(
                  agreed ->
                      new OpenProposalList(
                          agreed.answer().items(),
                          agreed.answer().next(),
                          height,
                          new Provenance(
                              pinned.header, "which signed proposals are open", agreed.nodes())));
        });
  }

  /** See {@link CirraneClient#previewProposal(Proposal, Predicate, Duration)}. */
  CompletableFuture<DryRunResult> previewProposal(
      Proposal proposal, Predicate<ApiError> isFalseRefusal, Duration timeout) {
    return readPinned(
        timeout,
        (pinned, remainingTime) ->
            client
                .getEpoch(pinned.point.epoch(), remainingTime.get())
                .thenApply(
                    epoch ->
                        new DryRunArbiter(
                            proposal,
                            pinned.point.height(),
                            epoch,
                            isFalseRefusal,
                            query -> readEntries(pinned, query, remainingTime)))
                .thenCompose(
                    arbiter ->
                        requests
                            .pollNodes(arbiter.createQuery(), remainingTime.get())
                            .thenCompose(arbiter::resolveReplies))
                .thenApply(
                    agreed ->
                        agreed
                            .answer()
                            .withProvenance(
                                new Provenance(
                                    pinned.header,
                                    "the forecast, except for its weights",
                                    agreed.nodes()))));
  }
}
