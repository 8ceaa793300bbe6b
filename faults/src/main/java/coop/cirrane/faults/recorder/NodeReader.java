package coop.cirrane.faults.recorder;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import coop.cirrane.core.api.ApiError;
import coop.cirrane.core.api.EntryList;
import coop.cirrane.core.api.EpochResponse;
import coop.cirrane.core.api.ErrorCode;
import coop.cirrane.core.api.HeadResponse;
import coop.cirrane.core.api.MerklePath;
import coop.cirrane.core.api.OpenProposalList;
import coop.cirrane.core.api.Tally;
import coop.cirrane.core.api.TallyResponse;
import coop.cirrane.core.api.ValueResponse;
import coop.cirrane.core.ballot.ChoiceVector;
import coop.cirrane.core.block.Head;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.json.Json;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.core.receipt.Receipt;
import coop.cirrane.core.receipt.ReceiptVerifier;
import coop.cirrane.core.receipt.VerificationException;
import coop.cirrane.core.receipt.VerifiedReceipt;
import coop.cirrane.faults.history.Answer;
import coop.cirrane.faults.history.Event;
import coop.cirrane.faults.history.HistoryWriter;
import coop.cirrane.testbed.devnet.DevnetNode;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Sends reads to single nodes and records the answers. It uses plain HTTP, because the product's
 * client would hide a stale or invalid answer by asking another node. Thread-safe.
 */
final class NodeReader implements AutoCloseable {
  private static final Duration TIMEOUT = Duration.ofSeconds(6);
  private static final int OPEN_PAGE_SIZE = 16;

  private final HistoryWriter history;
  private final ReceiptVerifier verifier;
  private final HttpClient http =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).connectTimeout(TIMEOUT).build();

  NodeReader(HistoryWriter history, ReceiptVerifier verifier) {
    this.history = history;
    this.verifier = verifier;
  }

  static Answer.Decided describeReceipt(VerifiedReceipt receipt, HistoryWriter history) {
    return new Answer.Decided(
        receipt.proposalId(),
        receipt.entry().index(),
        receipt.entry().computeHash(),
        receipt.choicesByNode().toString(),
        history.addHead(receipt.head()));
  }

  @CanIgnoreReturnValue
  Answer readHead(DevnetNode node) {
    return readAnswer(
        node,
        "/v1/head?",
        HeadResponse.class,
        null,
        response -> {
          Head head = response.head();
          checkArgument(
              response.equals(
                  head == null
                      ? HeadResponse.EMPTY
                      : HeadResponse.create(head, response.transitions())),
              "the fields of the response differ from its head");
          return new Answer.LatestHead(
              response.ledgerSize(),
              response.ledgerRoot(),
              head == null ? null : history.addHead(head));
        });
  }

  void readReceipt(DevnetNode node, Digest proposalId) {
    readAnswer(
        node,
        "/v1/proposals/" + proposalId + "/receipt?",
        Receipt.class,
        new Answer.Undecided(proposalId),
        receipt -> {
          checkArgument(
              receipt.proposal().id().equals(proposalId), "the receipt is of another proposal");
          return describeReceipt(verifier.verify(receipt), history);
        });
  }

  void readTally(DevnetNode node, Digest proposalId) {
    readAnswer(
        node,
        "/v1/proposals/" + proposalId + "/tally?",
        TallyResponse.class,
        new Answer.Undecided(proposalId),
        response -> {
          if (response.receipt() == null) {
            return new Answer.Undecided(proposalId);
          }
          VerifiedReceipt receipt = verifier.verify(response.receipt());
          Tally tally = response.tally();
          checkArgument(
              receipt.proposalId().equals(proposalId)
                  && tally.outcome() == receipt.outcome()
                  && ChoiceVector.create(
                          tally.votes().size(), index -> tally.votes().get(index).choice())
                      .equals(receipt.choicesByNode()),
              "the tally differs from its receipt");
          return describeReceipt(receipt, history);
        });
  }

  void readOpenProposals(DevnetNode node, String type, String key) {
    readAnswer(
        node,
        "/v1/proposals/open?type=" + type + "&key=" + key + "&limit=" + OPEN_PAGE_SIZE + "&",
        OpenProposalList.class,
        null,
        list ->
            new Answer.OpenProposals(
                list.proposals().stream().map(OpenProposalList.Item::proposalId).toList()));
  }

  /** Submits a proposal again. The product's client would hide one node's wrong refusal. */
  void resubmitProposal(DevnetNode node, SignedProposal signed) {
    String target = "/v1/proposals";
    recordExchange(
        node,
        target,
        HttpRequest.newBuilder(node.apiUrl().resolve(target))
            .header("Content-Type", "application/json")
            .POST(HttpRequest.BodyPublishers.ofByteArray(Json.toBytes(signed)))
            .build(),
        response -> {
          if (response.statusCode() == 400
              && Json.parse(response.body(), ApiError.class).code() == ErrorCode.DEADLINE_PASSED) {
            return new Answer.DeadlinePassed(signed.id());
          }
          return response.statusCode() < 300
              ? new Answer.Received(signed.id())
              : describeError(target, response);
        });
  }

  void readValue(DevnetNode node, String type, String key) {
    readAnswer(
        node,
        "/v1/values?type=" + type + "&key=" + key + "&",
        ValueResponse.class,
        new Answer.CurrentValue(type, key, -1, ""),
        response -> new Answer.CurrentValue(type, key, response.ledgerIndex(), response.value()));
  }

  void readEpoch(DevnetNode node) {
    readAnswer(
        node,
        "/v1/epochs/current?",
        EpochResponse.class,
        null,
        response ->
            new Answer.CurrentEpoch(response.snapshot().epoch(), response.snapshot().hash()));
  }

  void readInclusion(DevnetNode node, long index, long size) {
    readAnswer(
        node,
        "/v1/proofs/inclusion?index=" + index + "&size=" + size + "&",
        MerklePath.class,
        new Answer.SizeNotReached(size),
        proof -> new Answer.Inclusion(index, size, proof.path()));
  }

  void readConsistency(DevnetNode node, long oldSize, long newSize) {
    readAnswer(
        node,
        "/v1/proofs/consistency?old_size=" + oldSize + "&new_size=" + newSize + "&",
        MerklePath.class,
        new Answer.SizeNotReached(newSize),
        proof -> new Answer.Consistency(oldSize, newSize, proof.path()));
  }

  /** Passes the entries of a successful read to {@code onEntries}. */
  @CanIgnoreReturnValue
  Answer readPage(
      DevnetNode node, long fromIndex, int pageSize, Consumer<List<Event.FinalEntry>> onEntries) {
    return readAnswer(
        node,
        "/v1/entries?from=" + fromIndex + "&limit=" + pageSize + "&",
        EntryList.class,
        null,
        list -> {
          List<Event.FinalEntry> items =
              list.entries().stream().map(Event.FinalEntry::create).toList();
          if (list.proof() != null) {
            history.addHead(list.proof().head());
          }
          onEntries.accept(items);
          return new Answer.Page(
              fromIndex, items.size(), Event.FinalEntry.hashAll(items), list.nextIndex() == null);
        });
  }

  /** {@code target} ends with "?" or "&amp;". {@code absence} is the meaning of the status 404. */
  @CanIgnoreReturnValue
  private <T> Answer readAnswer(
      DevnetNode node,
      String target,
      Class<T> type,
      @Nullable Answer absence,
      Function<T, Answer> describe) {
    // An old receipt can be of an epoch that the verifier no longer holds.
    long knownEpoch =
        type.equals(Receipt.class) || type.equals(TallyResponse.class)
            ? 0
            : verifier.getLatestEpoch().number();
    HttpRequest request =
        HttpRequest.newBuilder(node.apiUrl().resolve(target + "known_epoch=" + knownEpoch)).build();
    return recordExchange(
        node,
        target,
        request,
        response -> {
          if (response.statusCode() == 200) {
            return describe.apply(Json.parse(response.body(), type));
          }
          return response.statusCode() == 404 && absence != null
              ? absence
              : describeError(target, response);
        });
  }

  private static Answer describeError(String target, HttpResponse<byte[]> response) {
    int status = response.statusCode();
    String reason = status + " " + new String(response.body(), StandardCharsets.UTF_8);
    return status == 429 || status >= 500
        ? new Answer.Unavailable(target, reason)
        : new Answer.Invalid(target, reason);
  }

  @CanIgnoreReturnValue
  private Answer recordExchange(
      DevnetNode node,
      String target,
      HttpRequest request,
      Function<HttpResponse<byte[]>, Answer> describe) {
    long startNs = history.getTimeNs();
    CompletableFuture<HttpResponse<byte[]>> exchange =
        http.sendAsync(request, HttpResponse.BodyHandlers.ofByteArray());
    HttpResponse<byte[]> response;
    try {
      // The timeout of an HttpRequest does not cover a node that pauses in the middle of a body.
      response = exchange.copy().orTimeout(TIMEOUT.toMillis(), TimeUnit.MILLISECONDS).join();
    } catch (CompletionException e) {
      exchange.cancel(true);
      return recordReply(
          startNs,
          history.getTimeNs(),
          node,
          new Answer.Unavailable(target, String.valueOf(e.getCause())));
    }
    long endNs = history.getTimeNs();
    Answer answer;
    try {
      answer = describe.apply(response);
    } catch (IllegalArgumentException | VerificationException e) {
      answer = new Answer.Invalid(target, String.valueOf(e.getMessage()));
    }
    return recordReply(startNs, endNs, node, answer);
  }

  private Answer recordReply(long startNs, long endNs, DevnetNode node, Answer answer) {
    history.append(new Event.Reply(startNs, endNs, node.nodeId(), answer));
    return answer;
  }

  @Override
  public void close() {
    http.shutdownNow();
  }
}
