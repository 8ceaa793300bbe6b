package coop.cirrane.faults.checker;

import coop.cirrane.core.block.EpochTransition;
import coop.cirrane.core.block.HeaderExtension;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.entry.Entry;
import coop.cirrane.core.entry.Outcome;
import coop.cirrane.core.epoch.Epoch;
import coop.cirrane.core.epoch.Genesis;
import coop.cirrane.core.epoch.RulesVersion;
import coop.cirrane.core.merkle.MerkleTree;
import coop.cirrane.core.proposal.KeyChange;
import coop.cirrane.core.proposal.Proposal;
import coop.cirrane.crypto.NativeSignatureScheme;
import coop.cirrane.faults.history.Event;
import coop.cirrane.faults.history.History;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeSet;

/** The ledger at the end of a history, with the indexes that the checks need. */
final class FinalLedger {
  /** The index of something that the ledger lacks. */
  static final long ABSENT = Long.MAX_VALUE;

  private record TypedKey(String type, String key) {}

  final Genesis genesis;
  final List<Event.FinalEntry> items;
  final List<Epoch> epochs = new ArrayList<>();
  final MerkleTree tree;
  private final Map<Digest, Long> decisionIndexes = new HashMap<>();
  private final Map<TypedKey, NavigableSet<Long>> writeIndexes = new HashMap<>();
  private final Map<Long, Digest> proposalIdsByNumber = new HashMap<>();

  /** For each closed epoch, the first proposal number of the next one. */
  private final List<Long> endNumbers = new ArrayList<>();

  private final List<Long> boundaryIndexes = new ArrayList<>();

  FinalLedger(History history, Violations violations) {
    genesis = history.listEvents(Event.Start.class).getFirst().genesis();
    items = history.listEvents(Event.FinalEntry.class);
    tree = new MerkleTree(items.stream().map(Event.FinalEntry::entry).toList());
    epochs.add(Epoch.createFirst(genesis));
    try {
      for (EpochTransition transition :
          history.listEvents(Event.End.class).getFirst().transitions()) {
        epochs.add(transition.verifyAndApply(NativeSignatureScheme.INSTANCE, epochs.getLast()));
        endNumbers.add(
            transition
                .closingHead()
                .header()
                .extension()
                .map(HeaderExtension::firstProposalNumber)
                .orElse(0L));
      }
    } catch (IllegalArgumentException e) {
      violations.check(false, Promise.CERTIFIED_COMMITS, "invalid transition: %s", e.getMessage());
    }
    for (int index = 0; index < items.size(); index++) {
      indexEntry(index, violations);
    }
  }

  private void indexEntry(long index, Violations violations) {
    Event.FinalEntry item = getItem(index);
    if (item.entry().content() instanceof Entry.EpochChange) {
      boundaryIndexes.add(index);
    } else if (item.entry().content() instanceof Entry.Decision decision) {
      Long earlierIndex = decisionIndexes.putIfAbsent(decision.proposalId(), index);
      violations.check(
          earlierIndex == null,
          Promise.DECIDED_ONCE,
          "entries %s and %s both decide proposal %s",
          earlierIndex,
          index,
          decision.proposalId());
      decision
          .count()
          .ifPresent(
              count -> proposalIdsByNumber.put(count.proposalNumber(), decision.proposalId()));
      Proposal proposal = item.proposal();
      if (decision.outcome() == Outcome.PASSED && proposal != null) {
        for (KeyChange change : proposal.changes()) {
          writeIndexes
              .computeIfAbsent(new TypedKey(change.type(), change.key()), _ -> new TreeSet<>())
              .add(index);
        }
      }
    }
  }

  boolean contains(long index) {
    return index >= 0 && index < items.size();
  }

  Event.FinalEntry getItem(long index) {
    return items.get(Math.toIntExact(index));
  }

  boolean hasEntry(long index, Digest entryHash) {
    return contains(index) && tree.getNode(0, index).equals(entryHash);
  }

  boolean hasPrefix(long size, Digest root) {
    return size <= items.size() && tree.computeRoot(size).equals(root);
  }

  Optional<Epoch> findEpoch(long number) {
    return number < epochs.size() ? Optional.of(epochs.get((int) number)) : Optional.empty();
  }

  /** Returns the epoch in force at the earlier of a decision's entry and its deadline. */
  long getWeightEpoch(Event.FinalEntry item) {
    long number = item.entry().epoch();
    Proposal proposal = item.proposal();
    while (proposal != null
        && number > 0
        && contains(getBoundaryIndex(number - 1))
        && getItem(getBoundaryIndex(number - 1)).entry().timestampMs() > proposal.deadlineMs()
        && findEpoch(number - 1)
            .filter(epoch -> epoch.rulesVersion() >= RulesVersion.FOURTH)
            .isPresent()) {
      number--;
    }
    return number;
  }

  /** Returns empty unless the proposal is decided. */
  Optional<Digest> findProposalId(long proposalNumber) {
    return Optional.ofNullable(proposalIdsByNumber.get(proposalNumber));
  }

  long getOpeningEpoch(long proposalNumber) {
    return endNumbers.stream().filter(endNumber -> endNumber <= proposalNumber).count();
  }

  long getDecisionIndex(Digest proposalId) {
    return decisionIndexes.getOrDefault(proposalId, ABSENT);
  }

  /** Returns the first entry above {@code index} that sets the key. */
  long getNextWriteIndex(String type, String key, long index) {
    return Objects.requireNonNullElse(
        writeIndexes
            .getOrDefault(new TypedKey(type, key), Collections.emptyNavigableSet())
            .higher(index),
        ABSENT);
  }

  /** Returns the entry that ends {@code epoch}. */
  long getBoundaryIndex(long epoch) {
    return epoch < boundaryIndexes.size() ? boundaryIndexes.get((int) epoch) : ABSENT;
  }
}
