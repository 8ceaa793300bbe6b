package coop.cirrane.cli;

import com.google.common.base.Suppliers;
import coop.cirrane.client.CirraneClient;
import coop.cirrane.client.EntryQuery;
import coop.cirrane.client.HeightReader;
import coop.cirrane.core.api.ApiLimits;
import coop.cirrane.core.api.EntryList;
import coop.cirrane.core.api.HeadResponse;
import coop.cirrane.core.api.ProvenEntry;
import coop.cirrane.core.block.EpochTransition;
import coop.cirrane.core.entry.Entry;
import coop.cirrane.core.epoch.Epoch;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.BiPredicate;
import java.util.function.Supplier;

/** Reads all verified entries of a query at one height. */
public final class EntryPages {
  /** The head at which the entries were read, and how far they are proved complete. */
  public record Result(HeadResponse head, Provenances provenances) {}

  private EntryPages() {}

  /**
   * Passes each match of a forward query before {@code endIndex} to {@code visitor}, with its
   * {@link Entry#getWeightEpoch weight epoch}. The next page is in flight meanwhile, and {@code
   * timeout} applies to each page.
   */
  public static Result visitEntries(
      CirraneClient client,
      EntryQuery query,
      long endIndex,
      Duration timeout,
      BiConsumer<ProvenEntry, Epoch> visitor) {
    return visitEntries(client, query, endIndex, timeout, visitor, (_, _) -> false);
  }

  /** Ends early if {@code endsAt} accepts the reader and the first index of the next page. */
  public static Result visitEntries(
      CirraneClient client,
      EntryQuery query,
      long endIndex,
      Duration timeout,
      BiConsumer<ProvenEntry, Epoch> visitor,
      BiPredicate<HeightReader, Long> endsAt) {
    HeightReader reader = client.createReader();
    Result result =
        new Result(ClientSession.await(reader.getHead(query.period(), timeout)), new Provenances());
    Supplier<List<EpochTransition>> transitions =
        Suppliers.memoize(
            () -> ClientSession.await(client.getTransitions(result.head.epoch(), timeout)));
    WeightEpochs epochs =
        new WeightEpochs(
            ClientSession.await(client.getEpoch(0, timeout)),
            number -> transitions.get().get(number).changes());
    CompletableFuture<EntryList> request =
        reader.listEntries(query.withRange(query.fromIndex(), ApiLimits.MAX_PAGE_SIZE), timeout);
    while (request != null) {
      EntryList page = ClientSession.await(request);
      result.provenances.addAnswer(page.provenance());
      Long nextIndex = page.nextIndex();
      request =
          nextIndex == null || nextIndex >= endIndex
              ? null
              : reader.listEntries(query.withRange(nextIndex, ApiLimits.MAX_PAGE_SIZE), timeout);
      for (ProvenEntry item : page.entries()) {
        if (item.entry().index() < endIndex) {
          visitor.accept(item, epochs.getEpoch(item.entry()));
        }
      }
      if (request != null && endsAt.test(reader, nextIndex)) {
        break;
      }
    }
    return result;
  }
}
