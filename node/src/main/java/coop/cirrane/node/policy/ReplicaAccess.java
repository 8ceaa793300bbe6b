package coop.cirrane.node.policy;

import coop.cirrane.core.epoch.Epoch;
import coop.cirrane.core.epoch.ProposalType;
import coop.cirrane.core.range.RangeChoices;
import coop.cirrane.ledger.LedgerState;
import coop.cirrane.ledger.archive.LedgerArchive;
import coop.cirrane.ledger.engine.EngineState;
import coop.cirrane.ledger.page.PageView;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * What the policy needs from the running node. The tasks of each thread run in the order of their
 * submission, so the policy thread learns of the replica's results in their order.
 *
 * @param finalizedState other threads than the replica's read no row through it
 * @param castChoices see {@code Replica.castChoices}; only on the replica thread
 * @param findBlankPositions see {@code Replica.findBlankPositions}; only on the replica thread
 * @param hasCurrentKeys whether the finalized snapshot holds this node's keys; thread-safe
 * @param hasHistoryGap whether blocks await the backfill; thread-safe
 * @param onFailure stops the node; thread-safe
 */
public record ReplicaAccess(
    Supplier<LedgerState> finalizedState,
    LedgerArchive archive,
    Executor replicaThread,
    Predicate<RangeChoices> castChoices,
    BiConsumer<Long, Consumer<Optional<BitSet>>> findBlankPositions,
    BooleanSupplier hasCurrentKeys,
    BooleanSupplier hasHistoryGap,
    Consumer<Throwable> onFailure) {

  Epoch getEpoch() {
    return finalizedState.get().epoch();
  }

  List<String> listTypeNames() {
    return getEpoch().types().stream().map(ProposalType::name).toList();
  }

  /** Returns empty until the ledger has been upgraded to pages. Requires the replica thread. */
  Optional<EngineState> findEngineState() {
    return finalizedState.get() instanceof EngineState state
        ? Optional.of(state)
        : Optional.empty();
  }

  /** Returns the final page that holds {@code number}, or else the next one. */
  Optional<PageView> findPageFrom(long number) {
    return findEngineState().flatMap(state -> state.findPage(number));
  }

  Optional<PageView> findPage(long number) {
    return findPageFrom(number).filter(page -> page.layout().firstNumber() <= number);
  }
}
