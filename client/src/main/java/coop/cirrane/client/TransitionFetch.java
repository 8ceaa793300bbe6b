package coop.cirrane.client;

import static coop.cirrane.core.api.TransitionPages.getClosedEpoch;
import static coop.cirrane.core.receipt.VerificationException.check;

import coop.cirrane.core.api.EpochResponse;
import coop.cirrane.core.api.TransitionPages;
import coop.cirrane.core.block.EpochTransition;
import coop.cirrane.core.epoch.Epoch;
import coop.cirrane.core.json.Json;
import coop.cirrane.core.receipt.ReceiptVerifier;
import coop.cirrane.crypto.NativeSignatureScheme;
import java.io.Serializable;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * Fetches the transitions that a node has left out of an answer, in {@link TransitionPages} from
 * the same node. It verifies each page before the next, so a node cannot fill the heap.
 */
final class TransitionFetch {
  private static final ScopedValue<List<EpochTransition>> FETCHED = ScopedValue.newInstance();

  private final ReceiptVerifier verifier;
  private final Function<String, CompletableFuture<byte[]>> fetchBody;
  private final long firstEpoch;
  private final long endEpoch;
  private final List<EpochTransition> transitions = new ArrayList<>();

  /**
   * The transitions that close the epochs from {@code firstEpoch} up to, but not including, {@code
   * endEpoch}.
   */
  record EpochRange(long firstEpoch, long endEpoch) implements Serializable {}

  /** Interrupts the verification of an answer whose list is abridged. */
  private static final class AbridgedException extends RuntimeException {
    private static final long serialVersionUID = 1;

    final EpochRange range;

    AbridgedException(List<EpochTransition> transitions) {
      super("the transitions are abridged");
      range =
          new EpochRange(
              getClosedEpoch(transitions.getFirst()), getClosedEpoch(transitions.getLast()) + 1);
    }
  }

  private TransitionFetch(
      ReceiptVerifier known,
      Function<String, CompletableFuture<byte[]>> fetchBody,
      EpochRange range) {
    Epoch start =
        known.findEpoch(range.firstEpoch).orElseGet(() -> Epoch.createFirst(known.genesis()));
    verifier = new ReceiptVerifier(NativeSignatureScheme.INSTANCE, start);
    this.fetchBody = fetchBody;
    firstEpoch = range.firstEpoch;
    endEpoch = range.endEpoch;
  }

  /** Parses an answer with all its transitions. Only for use within {@link #verifyAnswer}. */
  static <R> R parseAnswer(byte[] body, Class<R> type) {
    return completeAnswer(Json.parse(body, type), type);
  }

  /** Returns {@code answer} with all its transitions. Only for use within {@link #verifyAnswer}. */
  static <R> R completeAnswer(R answer, Class<R> type) {
    return type.cast(
        TransitionPages.editTransitions(
            answer,
            list ->
                TransitionPages.isAbridged(list)
                    ? FETCHED.orElseThrow(() -> new AbridgedException(list))
                    : list));
  }

  /** Runs {@code verify}, and again with the fetched transitions if its answer is abridged. */
  static <T> CompletableFuture<T> verifyAnswer(
      Supplier<T> verify,
      Function<EpochRange, CompletableFuture<List<EpochTransition>>> fetchRange) {
    try {
      return CompletableFuture.completedFuture(verify.get());
    } catch (AbridgedException e) {
      return fetchRange
          .apply(e.range)
          .thenApply(fetched -> ScopedValue.where(FETCHED, fetched).call(verify::get));
    }
  }

  /**
   * @param fetchBody gets a target from the node of the abridged answer, and completes on a
   *     verifier thread
   */
  static CompletableFuture<List<EpochTransition>> fetchRange(
      ReceiptVerifier known,
      Function<String, CompletableFuture<byte[]>> fetchBody,
      EpochRange range) {
    return new TransitionFetch(known, fetchBody, range).fetchRemainingPages();
  }

  private CompletableFuture<List<EpochTransition>> fetchRemainingPages() {
    long knownEpoch = verifier.getLatestEpoch().number();
    if (knownEpoch >= endEpoch) {
      return CompletableFuture.completedFuture(transitions);
    }
    return fetchBody
        .apply("/v1/epochs/" + endEpoch + "?known_epoch=" + knownEpoch)
        .thenCompose(
            body -> {
              addPage(Json.parse(body, EpochResponse.class).transitions(), knownEpoch);
              return fetchRemainingPages();
            });
  }

  private void addPage(List<EpochTransition> list, long knownEpoch) {
    List<EpochTransition> page =
        TransitionPages.isAbridged(list) ? list.subList(0, list.size() - 1) : list;
    check(
        !page.isEmpty() && getClosedEpoch(page.getFirst()) == knownEpoch,
        "the page of transitions does not start in epoch %s",
        knownEpoch);
    verifier.verifyTransitions(page);
    page.stream().filter(item -> getClosedEpoch(item) >= firstEpoch).forEach(transitions::add);
  }
}
