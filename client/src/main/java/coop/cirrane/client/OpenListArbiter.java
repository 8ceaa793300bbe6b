package coop.cirrane.client;

import com.google.common.base.Throwables;
import coop.cirrane.core.Limits;
import coop.cirrane.core.api.ApiException;
import coop.cirrane.core.api.ErrorCode;
import coop.cirrane.core.api.OpenProposalList;
import coop.cirrane.core.api.TallyResponse;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.receipt.OpenBallots;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;

/** Compares pages of open proposals. */
final class OpenListArbiter extends ListingArbiter<OpenProposalList.Item> {
  private final Function<Digest, CompletableFuture<TallyResponse>> readTally;

  /** {@code readTally} reads at the height of {@code listing}. */
  OpenListArbiter(
      OpenListing listing, Function<Digest, CompletableFuture<TallyResponse>> readTally) {
    super(listing, false);
    this.readTally = readTally;
  }

  @Override
  Object getItemContent(OpenProposalList.Item item) {
    return List.of(item.proposalId(), listing.getIndex(item));
  }

  /** A tally proves where the chain opened a proposal, or that it has an outcome. */
  @Override
  CompletableFuture<Predicate<Optional<OpenProposalList.Item>>> createItemTest(
      OpenProposalList.Item first, List<OpenProposalList.Item> items) {
    return readTally
        .apply(first.proposalId())
        .thenApply(tally -> isOpenAt(tally, listing.getIndex(first)))
        .exceptionallyCompose(
            failure ->
                Throwables.getRootCause(failure) instanceof ApiException refusal
                        && refusal.getError().code() == ErrorCode.NOT_FOUND
                    ? CompletableFuture.completedFuture(false)
                    : CompletableFuture.failedFuture(failure))
        .thenApply(
            isOpen ->
                item ->
                    isOpen
                        == item.map(this::getItemContent)
                            .equals(Optional.of(getItemContent(first))));
  }

  private static boolean isOpenAt(TallyResponse tally, long cursor) {
    OpenBallots open = tally.openBallots();
    return tally.receipt() == null
        && open != null
        && cursor == open.openingHeader().height() * Limits.MAX_BATCH_SIZE + open.position();
  }
}
