package coop.cirrane.node.storage;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Throwables;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.function.Supplier;

/** Runs the independent reads of one query. Only a mirror gives them threads of their own. */
record ParallelReads(Executor executor) {
  static final ParallelReads SEQUENTIAL = new ParallelReads(Runnable::run);

  <T> CompletableFuture<T> startRead(Supplier<T> read) {
    return CompletableFuture.supplyAsync(read, executor);
  }

  /** Returns the result of {@code read}, or throws its exception. */
  static <T> T awaitRead(CompletableFuture<T> read) {
    try {
      return read.join();
    } catch (CompletionException e) {
      Throwables.throwIfUnchecked(requireNonNull(e.getCause()));
      throw e;
    }
  }

  /**
   * Returns the results in the order of {@code keys}. It starts no read after it has seen one fail.
   */
  <K, T> List<T> readAll(List<K> keys, Function<K, T> read) {
    List<CompletableFuture<T>> reads = new ArrayList<>();
    for (K key : keys) {
      reads.add(startRead(() -> read.apply(key)));
      if (reads.getLast().isCompletedExceptionally()) {
        break;
      }
    }
    return reads.stream().map(ParallelReads::awaitRead).toList();
  }
}
