package coop.cirrane.faults.checker;

import static java.util.Objects.requireNonNull;

import coop.cirrane.core.block.BlockHeader;
import coop.cirrane.core.block.Head;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.entry.Entry;
import coop.cirrane.core.epoch.Epoch;
import coop.cirrane.core.merkle.MerkleProofs;
import coop.cirrane.crypto.NativeSignatureScheme;
import coop.cirrane.faults.history.Answer;
import coop.cirrane.faults.history.Event;
import coop.cirrane.faults.history.History;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Checks that every head is certified, and that every answer is part of the final ledger. */
record ChainCheck(History history, FinalLedger ledger, Violations violations) {
  void checkAll(Collection<Head> heads) {
    checkLinks();
    heads.parallelStream().forEach(this::checkHead);
    checkConflicts(heads);
    for (Event.Reply reply : history.listEvents(Event.Reply.class)) {
      violations.check(
          !(reply.answer() instanceof Answer.Invalid), Promise.CERTIFIED_COMMITS, "%s", reply);
      violations.check(
          isInLedger(reply.answer()), Promise.ONE_CHAIN, "the final ledger contradicts %s", reply);
    }
  }

  private void checkLinks() {
    Digest previousHash = ledger.genesis.ledgerId();
    for (int index = 0; index < ledger.items.size(); index++) {
      Event.FinalEntry item = ledger.getItem(index);
      Entry entry = item.entry();
      violations.check(
          entry.index() == index && entry.previousHash().equals(previousHash),
          Promise.ONE_CHAIN,
          "entry %s does not follow its predecessor",
          index);
      violations.check(
          !(entry.content() instanceof Entry.Decision decision)
              || (item.proposal() != null
                  && item.proposal().computeId().equals(decision.proposalId())),
          Promise.ONE_CHAIN,
          "entry %s was served without its proposal",
          index);
      previousHash = entry.computeHash();
    }
  }

  private void checkHead(Head head) {
    BlockHeader header = head.header();
    violations.check(
        ledger.findEpoch(header.epoch()).filter(epoch -> isCertified(head, epoch)).isPresent(),
        Promise.CERTIFIED_COMMITS,
        "the head at %s has no valid certificate",
        header.epochView());
    violations.check(
        ledger.hasPrefix(header.ledgerSize(), header.ledgerRoot()),
        Promise.ONE_CHAIN,
        "the head at %s with ledger_size %s is no prefix of the final ledger",
        header.epochView(),
        header.ledgerSize());
  }

  /** Repeats the quorum arithmetic, so that a mistake in the product's does not hide itself. */
  private static boolean isCertified(Head head, Epoch epoch) {
    return head.verify(NativeSignatureScheme.INSTANCE, epoch)
        && 3 * head.signers().stream().mapToLong(epoch.snapshot()::getWeight).sum()
            > 2 * epoch.snapshot().totalWeight();
  }

  private void checkConflicts(Collection<Head> heads) {
    Map<Long, Digest> blockHashes = new HashMap<>();
    for (Head head : heads) {
      Digest hash = head.header().computeChainHash();
      violations.check(
          hash.equals(blockHashes.computeIfAbsent(head.header().height(), _ -> hash)),
          Promise.CERTIFIED_COMMITS,
          "two finalized blocks have height %s",
          head.header().height());
    }
    Map<Long, Digest> entryHashes = new HashMap<>();
    history.forEachAnswer(
        Answer.Decided.class,
        (_, decided) ->
            violations.check(
                decided
                    .entryHash()
                    .equals(
                        entryHashes.computeIfAbsent(
                            decided.ledgerIndex(), _ -> decided.entryHash())),
                Promise.CERTIFIED_COMMITS,
                "two receipts conflict at ledger index %s",
                decided.ledgerIndex()));
  }

  private boolean isInLedger(Answer answer) {
    return switch (answer) {
      case Answer.Decided decided ->
          ledger.hasEntry(decided.ledgerIndex(), decided.entryHash())
              && ledger.getItem(decided.ledgerIndex()).entry().content()
                  instanceof Entry.Decision decision
              && decision.proposalId().equals(decided.proposalId());
      case Answer.Accusation(Entry entry) -> ledger.hasEntry(entry.index(), entry.computeHash());
      case Answer.LatestHead head -> ledger.hasPrefix(head.ledgerSize(), head.ledgerRoot());
      case Answer.CurrentValue(String type, String key, long index, String value) ->
          index < 0
              || (ledger.getNextWriteIndex(type, key, index - 1) == index
                  && requireNonNull(ledger.getItem(index).proposal()).changes().stream()
                      .anyMatch(
                          change -> change.matches(type, key) && change.value().equals(value)));
      case Answer.CurrentEpoch(long number, Digest hash) ->
          ledger
              .findEpoch(number)
              .filter(epoch -> epoch.snapshot().hash().equals(hash))
              .isPresent();
      case Answer.Page(long fromIndex, int count, Digest hash, boolean _) ->
          count == 0
              || (ledger.contains(fromIndex + count - 1)
                  && Event.FinalEntry.hashAll(
                          ledger.items.subList((int) fromIndex, (int) fromIndex + count))
                      .equals(hash));
      case Answer.Inclusion(long index, long size, List<Digest> path) ->
          ledger.contains(size - 1)
              && MerkleProofs.verifyInclusion(
                  ledger.tree.getNode(0, index), index, size, path, ledger.tree.computeRoot(size));
      case Answer.Consistency(long oldSize, long newSize, List<Digest> path) ->
          ledger.contains(newSize - 1)
              && MerkleProofs.verifyConsistency(
                  oldSize,
                  ledger.tree.computeRoot(oldSize),
                  newSize,
                  ledger.tree.computeRoot(newSize),
                  path);
      case Answer.DeadlinePassed(Digest proposalId) ->
          ledger.getDecisionIndex(proposalId) == FinalLedger.ABSENT;
      case Answer.Overloaded(Digest proposalId, boolean isFinal) ->
          !isFinal || ledger.getDecisionIndex(proposalId) == FinalLedger.ABSENT;
      case Answer.Undecided _,
          Answer.OpenProposals _,
          Answer.SizeNotReached _,
          Answer.Received _,
          Answer.Invalid _,
          Answer.Unavailable _ ->
          true;
    };
  }
}
