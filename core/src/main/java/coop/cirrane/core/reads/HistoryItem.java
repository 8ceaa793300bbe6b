package coop.cirrane.core.reads;

import coop.cirrane.core.api.KeyHistory;
import coop.cirrane.core.entry.Entry;
import java.util.OptionalLong;

/** One version of a key with its entry, and the number of changes of its proposal. */
public record HistoryItem(
    KeyHistory.Version version, Entry entry, OptionalLong effectiveMs, int changeCount) {}
