package coop.cirrane.core.api;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One page of entries in ledger order.
 *
 * @param nextIndex the {@code from} of the next page; null if the page reaches the end of the
 *     ledger, which a read barrier has then confirmed
 * @param proof null if there are no entries
 */
public record EntryList(
    List<ProvenEntry> entries, @Nullable Long nextIndex, @Nullable HeadProof proof) {}
