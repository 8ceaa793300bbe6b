package coop.cirrane.client;

import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Checks and compares the pages of one query whose rows have no proof. */
interface ListRules<T> {
  /** Throws if no honest node gives {@code page}. */
  void checkPage(T page);

  /** Fails if {@code page} holds a signature of a key that its member has never had. */
  default CompletableFuture<?> verifySigners(T page) {
    return CompletableFuture.completedFuture(null);
  }

  /** Returns whether {@code first} is not full, and ends before {@code second}. */
  boolean isShortened(T first, T second);

  /**
   * Returns the rows of the range that both pages cover. It is empty if they differ in a row that
   * {@code changes} does not explain.
   */
  Optional<T> mergePages(T first, T second, RecentChanges changes);

  default Confirmation<T> createConfirmation(RecentChanges changes) {
    return new Confirmation<T>(
            _ -> true,
            (first, second) -> mergePages(first, second, changes),
            _ -> false,
            Confirmation.RefusalRule.CONFIRM)
        .withDemotion(this::isShortened);
  }
}
