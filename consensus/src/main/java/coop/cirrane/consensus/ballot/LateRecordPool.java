package coop.cirrane.consensus.ballot;

import coop.cirrane.consensus.host.EpochContext;
import coop.cirrane.core.ballot.LateBallots;
import coop.cirrane.ledger.BlockBuilder;
import coop.cirrane.ledger.ExecutedBlock;
import coop.cirrane.ledger.LedgerState;
import coop.cirrane.ledger.archive.HistoryUnavailableException;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * The late records that wait for this node's blocks, one per signer. The ledger checks none of
 * their proposal IDs, so a record is a reason for a block only if it names a real proposal, and
 * while its signer has credit. Each decision gives every signer one credit, since an honest node
 * needs at most one record per decision. Any other record joins a block that is built anyway.
 */
final class LateRecordPool {
  private static final int MAX_RECORDS_PER_BLOCK = 4;

  /** For the decisions before this epoch or process. */
  private static final int INITIAL_CREDIT = 16;

  private static final long CREDIT_INTERVAL_MS = 60_000;

  /** Enough for all the choices that a node queues. */
  private static final int MAX_CREDIT = 256;

  private final EpochContext context;
  private final long startMs;
  private final Map<Integer, LateBallots> recordsBySigner = new LinkedHashMap<>();

  /** The signers whose last offered record names no proposal of the chain. */
  private final BitSet signersWithoutProposal = new BitSet();

  /** By signer, its committed records and the credit that it has lost to the cap. */
  private final long[] spentCredits;

  private long decisionCount;

  LateRecordPool(EpochContext context) {
    this.context = context;
    startMs = context.getNowMs();
    spentCredits = new long[context.getNodeCount()];
    Arrays.fill(spentCredits, -INITIAL_CREDIT);
  }

  void addRecord(int senderIndex, LateBallots record) {
    if (record.signerIndex() == senderIndex) {
      putRecord(record);
    }
  }

  private void putRecord(LateBallots record) {
    recordsBySigner.put(record.signerIndex(), record);
    signersWithoutProposal.set(record.signerIndex(), !namesProposal(record, true));
  }

  /** {@code resultWithoutHistory} applies to an ID that a missing block may hold. */
  private boolean namesProposal(LateBallots record, boolean resultWithoutHistory) {
    return record.items().stream()
        .anyMatch(
            item -> {
              try {
                return context.replica.ledger().hasProposal(item.proposalId());
              } catch (HistoryUnavailableException e) {
                return resultWithoutHistory;
              }
            });
  }

  /** Also takes a record that another node forwards. That node answers for its signature. */
  void addEscalatedRecord(int senderIndex, LateBallots record, LedgerState tip) {
    if (record.signerIndex() == senderIndex) {
      addRecord(senderIndex, record);
    } else if (isUseful(record, tip) && !holdsNextRecord(record.signerIndex(), tip)) {
      if (record.verify(context.replica.scheme(), context.epoch)) {
        putRecord(record);
      } else {
        context.ignoreNode(senderIndex, "invalid signature on escalated late ballots");
      }
    }
  }

  private boolean holdsNextRecord(int signerIndex, LedgerState tip) {
    LateBallots held = recordsBySigner.get(signerIndex);
    return held != null
        && !signersWithoutProposal.get(signerIndex)
        && held.sequence() == tip.getLateBallotSequence(signerIndex);
  }

  /** Returns whether {@code record} is a reason for a block, whatever history the leader holds. */
  boolean isUseful(LateBallots record, LedgerState tip) {
    return record.signerIndex() < spentCredits.length
        && tip.epoch().number() == context.getEpochNumber()
        && record.sequence() == tip.getLateBallotSequence(record.signerIndex())
        && hasCredit(record)
        && namesProposal(record, false);
  }

  boolean needsBlock() {
    return !recordsBySigner.isEmpty()
        && recordsBySigner.values().stream().anyMatch(this::requiresBlock);
  }

  private boolean requiresBlock(LateBallots held) {
    return hasCredit(held) && !signersWithoutProposal.get(held.signerIndex());
  }

  private boolean hasCredit(LateBallots record) {
    return spentCredits[record.signerIndex()] < getEarnedCredit();
  }

  private long getEarnedCredit() {
    return decisionCount + (context.getNowMs() - startMs) / CREDIT_INTERVAL_MS;
  }

  /** Returns whether the block holds a record that requires it. */
  boolean takeRecords(BlockBuilder builder, LedgerState tip) {
    boolean needsBlock = false;
    for (LateBallots record :
        recordsBySigner.values().stream()
            .sorted(Comparator.comparing(record -> !requiresBlock(record)))
            .limit(MAX_RECORDS_PER_BLOCK)
            .toList()) {
      recordsBySigner.remove(record.signerIndex());
      if (record.sequence() != tip.getLateBallotSequence(record.signerIndex())) {
        continue;
      }
      if (record.verify(context.replica.scheme(), context.epoch)) {
        needsBlock |= builder.addLateBallots(record) && requiresBlock(record);
      } else {
        context.ignoreNode(record.signerIndex(), "invalid signature on late ballots");
      }
    }
    return needsBlock;
  }

  void onCommitted(ExecutedBlock executed) {
    decisionCount += executed.decisions().size();
    long earnedCredit = getEarnedCredit();
    for (LateBallots record : executed.block().getBody().lateBallots()) {
      spentCredits[record.signerIndex()] =
          Math.clamp(
              spentCredits[record.signerIndex()] + 1, earnedCredit - MAX_CREDIT + 1, earnedCredit);
    }
  }

  void clear() {
    recordsBySigner.clear();
  }
}
