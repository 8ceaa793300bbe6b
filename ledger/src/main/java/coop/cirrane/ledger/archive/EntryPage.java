package coop.cirrane.ledger.archive;

import java.util.List;
import java.util.OptionalLong;

/**
 * One page of a listing. The work per page is bounded, so a page can be short, or even empty,
 * before the end of the ledger.
 *
 * @param nextIndex the {@code fromIndex} of the next page; empty if the search reached the end
 */
public record EntryPage(List<EntryDetails> entries, OptionalLong nextIndex) {}
