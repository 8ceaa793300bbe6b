package coop.cirrane.client;

import coop.cirrane.core.api.EntryBallots;
import coop.cirrane.core.api.ProvenEntry;
import coop.cirrane.core.api.Tally;
import coop.cirrane.core.ballot.ChoiceVector;
import coop.cirrane.core.codec.Digest;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;

/** Compares pages of entries. */
final class EntryArbiter extends ListingArbiter<ProvenEntry> {
  private final Function<Digest, CompletableFuture<Tally>> readTally;

  /** {@code readTally} reads at the height of {@code listing}. */
  EntryArbiter(EntryListing listing, Function<Digest, CompletableFuture<Tally>> readTally) {
    super(listing, true);
    this.readTally = readTally;
  }

  @Override
  Object getItemContent(ProvenEntry item) {
    return Arrays.asList(item.entry().index(), item.ballots());
  }

  /**
   * An entry has its proof, so it refutes each page that lacks it. Late ballots have the tally's.
   */
  @Override
  CompletableFuture<Predicate<Optional<ProvenEntry>>> createItemTest(
      ProvenEntry first, List<ProvenEntry> items) {
    long index = listing.getIndex(first);
    if (first.proposal() == null
        || items.stream()
            .filter(item -> listing.getIndex(item) == index)
            .allMatch(item -> Objects.equals(item.ballots(), first.ballots()))) {
      return CompletableFuture.completedFuture(
          item -> item.isPresent() && listing.getIndex(item.get()) == index);
    }
    return readTally
        .apply(first.proposal().id())
        .thenApply(
            tally -> {
              List<Tally.Vote> votes = tally.votes();
              EntryBallots expected =
                  EntryBallots.create(
                      ChoiceVector.create(votes.size(), nodeIndex -> votes.get(nodeIndex).choice()),
                      ChoiceVector.create(
                          votes.size(), nodeIndex -> votes.get(nodeIndex).findRecordedChoice()));
              return item ->
                  item.isPresent()
                      && listing.getIndex(item.get()) == index
                      && expected.equals(item.get().ballots());
            });
  }
}
