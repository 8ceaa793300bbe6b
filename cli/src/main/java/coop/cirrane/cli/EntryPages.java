package coop.cirrane.cli;

import static java.util.Objects.requireNonNull;

import coop.cirrane.client.CirraneClient;
import coop.cirrane.client.EntryQuery;
import coop.cirrane.core.api.ApiLimits;
import coop.cirrane.core.api.EntryList;
import coop.cirrane.core.api.ProvenEntry;
import coop.cirrane.core.block.EpochTransition;
import coop.cirrane.core.epoch.Epoch;
import coop.cirrane.core.epoch.SnapshotChange;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;

/** Reads all verified entries of a query from a node. */
public final class EntryPages {
  private EntryPages() {}

  /**
   * Passes each match of a forward query before {@code endIndex} to {@code visitor}, with the epoch
   * of its entry. The next page is in flight meanwhile, and {@code timeout} applies to each
   * request.
   */
  public static void visitEntries(
      CirraneClient client,
      EntryQuery query,
      long endIndex,
      Duration timeout,
      BiConsumer<ProvenEntry, Epoch> visitor) {
    Epoch epoch = ClientSession.await(client.getEpoch(0, timeout));
    List<EpochTransition> transitions = List.of();
    EntryQuery nextQuery = query;
    CompletableFuture<EntryList> request =
        client.listEntries(query.withRange(query.fromIndex(), ApiLimits.MAX_PAGE_SIZE), timeout);
    while (request != null) {
      EntryList page = ClientSession.await(request);
      Long nextIndex = page.nextIndex();
      if (!page.entries().isEmpty()) {
        nextQuery = query.withoutFirstBound();
      }
      request =
          nextIndex == null || nextIndex >= endIndex
              ? null
              : client.listEntries(
                  nextQuery.withRange(nextIndex, ApiLimits.MAX_PAGE_SIZE), timeout);
      for (ProvenEntry item : page.entries()) {
        if (item.entry().index() >= endIndex) {
          return;
        }
        if (transitions.size() < item.entry().epoch()) {
          long headEpoch = requireNonNull(page.proof()).head().header().epoch();
          transitions = ClientSession.await(client.getTransitions(headEpoch, timeout));
        }
        while (epoch.number() < item.entry().epoch()) {
          List<SnapshotChange> changes = transitions.get(Math.toIntExact(epoch.number())).changes();
          epoch =
              new Epoch(
                  epoch.genesis(),
                  SnapshotChange.applyAll(epoch.snapshot(), epoch.number() + 1, changes));
        }
        visitor.accept(item, epoch);
      }
    }
  }
}
