package coop.cirrane.node.policy;

import coop.cirrane.consensus.signing.DeferredChoice;
import coop.cirrane.core.ballot.Choice;
import coop.cirrane.core.block.BlockHeader;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.epoch.Epoch;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.ledger.ChainHistory;
import coop.cirrane.ledger.Ledger;
import coop.cirrane.ledger.LedgerState;
import coop.cirrane.ledger.LedgerStore;
import coop.cirrane.ledger.PackedBatch;
import coop.cirrane.ledger.SignerBallots;
import coop.cirrane.ledger.archive.HistoryUnavailableException;
import coop.cirrane.ledger.table.BatchProposals;
import coop.cirrane.ledger.table.KeyValue;
import coop.cirrane.ledger.table.Namespaces;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongFunction;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * What the policy needs from the running node.
 *
 * @param finalizedState other threads than the replica's read no row through it
 * @param findEpoch returns the current epoch or an earlier one; thread-safe
 * @param findValue reads the finalized state by type and key; thread-safe
 * @param readProposals returns the batch that the final block at a height opened; thread-safe
 * @param findOpeningHeader looks up a stored final block by its batch's opening hash; thread-safe
 * @param isBatchClosed whether the block at a height is final and its batch has left the state;
 *     thread-safe
 * @param readBallots returns the first page of {@link Ledger#readBallots} in an epoch; thread-safe
 * @param hasLateRecord whether a stored block has any late record on a proposal; thread-safe
 * @param isBackfilling whether the store lacks blocks that a checkpoint skipped; thread-safe
 * @param castBallots passes choices to the replica; thread-safe
 * @param hasChoice whether the replica holds any choice on that proposal, after the earlier calls
 *     of {@code castBallots}; waits for the replica thread
 * @param getKnownChoice like {@code hasChoice}, and returns that choice or a blank
 * @param selectRecordedBatches calls back, on the replica thread, with those opening hashes on
 *     which no choice of {@code castBallots} awaits a block
 * @param hasCurrentKeys whether the finalized snapshot holds this node's keys; thread-safe
 * @param onFailure stops the node; thread-safe
 */
public record ReplicaAccess(
    Supplier<LedgerState> finalizedState,
    LongFunction<Optional<Epoch>> findEpoch,
    BiFunction<String, String, Optional<KeyValue>> findValue,
    EarlierValues earlierValues,
    LongFunction<List<SignedProposal>> readProposals,
    Function<Digest, Optional<BlockHeader>> findOpeningHeader,
    LongPredicate isBatchClosed,
    BiFunction<Long, SignerBallots, SignerBallots.Page> readBallots,
    Predicate<Digest> hasLateRecord,
    BooleanSupplier isBackfilling,
    Consumer<List<DeferredChoice>> castBallots,
    Predicate<DeferredChoice> hasChoice,
    Function<DeferredChoice, Choice> getKnownChoice,
    BiConsumer<Set<Digest>, Consumer<Set<Digest>>> selectRecordedBatches,
    BooleanSupplier hasCurrentKeys,
    Consumer<Throwable> onFailure) {

  public static ReplicaAccess create(
      Ledger ledger,
      LedgerStore store,
      EarlierValues earlierValues,
      Consumer<List<DeferredChoice>> castBallots,
      Predicate<DeferredChoice> hasChoice,
      Function<DeferredChoice, Choice> getKnownChoice,
      BiConsumer<Set<Digest>, Consumer<Set<Digest>>> selectRecordedBatches,
      BooleanSupplier hasCurrentKeys,
      Consumer<Throwable> onFailure) {
    return new ReplicaAccess(
        ledger::getFinalizedState,
        ledger::findEpoch,
        (type, key) -> KeyValue.find(store, type, key),
        earlierValues,
        height ->
            ledger
                .findPackedBatch(height)
                .map(PackedBatch::proposals)
                .or(
                    () ->
                        store
                            .openHistory()
                            .flatMap(history -> history.findBlock(height))
                            .flatMap(stored -> BatchProposals.read(store, stored.block())))
                .orElseThrow(
                    () ->
                        new HistoryUnavailableException(
                            "this node lacks the batch at height " + height)),
        openingHash ->
            ledger
                .findPackedBatch(openingHash)
                .map(PackedBatch::openingHeader)
                .or(
                    () ->
                        store
                            .openHistory()
                            .flatMap(history -> history.findOpening(openingHash))
                            .map(ChainHistory.Opening::header)),
        height ->
            height <= ledger.getFinalizedState().height()
                && ledger.findPackedBatch(height).isEmpty(),
        (epochNumber, selection) -> ledger.readBallots(epochNumber, selection, 0),
        proposalId ->
            store
                .openHistory()
                .flatMap(
                    history -> history.findLateRow(proposalId, new ChainHistory.LateRow(0, 0, 0)))
                .isPresent(),
        () -> Namespaces.read(store).backfill() != 0,
        castBallots,
        hasChoice,
        getKnownChoice,
        selectRecordedBatches,
        hasCurrentKeys,
        onFailure);
  }
}
