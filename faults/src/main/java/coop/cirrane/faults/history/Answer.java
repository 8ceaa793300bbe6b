package coop.cirrane.faults.history;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.entry.Entry;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What a node told a client. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, property = "kind")
public sealed interface Answer {
  /**
   * A receipt whose ballot signatures were valid.
   *
   * @param choices one of {@code -yna} for each node index
   */
  record Decided(
      Digest proposalId, long ledgerIndex, Digest entryHash, String choices, Digest headId)
      implements Answer {}

  /** A node accepted a repeated submission, which promises nothing. */
  record Received(Digest proposalId) implements Answer {}

  /** The proposal has no outcome. */
  record Undecided(Digest proposalId) implements Answer {}

  /** A final refusal: no block has opened the proposal by its deadline, so none ever will. */
  record DeadlinePassed(Digest proposalId) implements Answer {}

  /**
   * The client stopped retrying in overload, after half of the time to the deadline.
   *
   * @param isFinal whether no node can have accepted the proposal, which then gets no outcome
   */
  record Overloaded(Digest proposalId, boolean isFinal) implements Answer {}

  /** The newest head. {@code headId} is null before the first block. */
  record LatestHead(long ledgerSize, Digest ledgerRoot, @Nullable Digest headId)
      implements Answer {}

  /** The current value of a key. If it was never set, {@code ledgerIndex} is -1. */
  record CurrentValue(String type, String key, long ledgerIndex, String value) implements Answer {}

  /** The current epoch. */
  record CurrentEpoch(long epoch, Digest snapshotHash) implements Answer {}

  /** Consecutive entries. {@code isLedgerEnd} claims that none follows them. */
  record Page(long fromIndex, int entryCount, Digest contentHash, boolean isLedgerEnd)
      implements Answer {}

  /** The path from an entry to the root of the first {@code ledgerSize} entries. */
  record Inclusion(long ledgerIndex, long ledgerSize, List<Digest> path) implements Answer {}

  /** The path from the root of {@code oldSize} entries to the root of {@code newSize} entries. */
  record Consistency(long oldSize, long newSize, List<Digest> path) implements Answer {}

  /** None of these proposals has an outcome. */
  record OpenProposals(List<Digest> proposalIds) implements Answer {}

  /** The ledger has fewer than {@code ledgerSize} entries. */
  record SizeNotReached(long ledgerSize) implements Answer {}

  /** An entry that records evidence. */
  record Accusation(Entry entry) implements Answer {}

  /** A successful response that is malformed or fails verification. */
  record Invalid(String request, String reason) implements Answer {}

  /** A refusal, a timeout or a lost connection, which says nothing about the ledger. */
  record Unavailable(String request, String reason) implements Answer {}
}
