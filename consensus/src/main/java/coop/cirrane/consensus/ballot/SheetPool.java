package coop.cirrane.consensus.ballot;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Streams;
import coop.cirrane.consensus.host.EpochContext;
import coop.cirrane.consensus.pacing.LeaderTargets;
import coop.cirrane.consensus.protocol.Message;
import coop.cirrane.consensus.safety.BlockTree;
import coop.cirrane.core.ballot.ChoiceVector;
import coop.cirrane.core.ballot.Sheet;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.epoch.Attestation;
import coop.cirrane.ledger.Batch;
import coop.cirrane.ledger.BlockBuilder;
import coop.cirrane.ledger.LedgerState;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/** The sheets that wait for this node's blocks. A leader turns them into ballot records. */
public final class SheetPool {

  private static final int MAX_SHEETS_PER_SIGNER = 64;

  /** Lower, so that forged sheets cannot use up a signer's share. */
  private static final int MAX_RELAYED_SHEETS_PER_SIGNER = 16;

  private static final long OPEN_BATCH_HOLD_MS = 150;
  private static final long DECIDED_BATCH_HOLD_MS = 250;
  private static final long RETENTION_MS = 5_000;

  /** Spreads a returning node's backlog over many blocks, which then stay quick to execute. */
  private static final int MAX_BATCHES_PER_BLOCK = 10;

  private static final int NEW_BATCHES_PER_BLOCK = 4;
  private static final int OPEN_BATCHES_PER_BLOCK = 4;

  private static final class BatchSheets {
    final Map<Integer, PooledSheet> sheetsBySigner = new LinkedHashMap<>();
    final Set<ChoiceVector> seenChoices = new HashSet<>();
    final long createdMs;

    BatchSheets(long createdMs) {
      this.createdMs = createdMs;
    }
  }

  private final EpochContext context;
  private final BlockTree tree;
  private final Map<Digest, BatchSheets> batches = new LinkedHashMap<>();
  private final List<PooledSheet> unverifiedSheets = new ArrayList<>();
  private final int[] sheetCounts;
  private boolean isProposing;

  public SheetPool(EpochContext context, BlockTree tree) {
    this.context = context;
    this.tree = tree;
    sheetCounts = new int[context.getNodeCount()];
  }

  /**
   * Returns when the next block should record sheets, or {@link Long#MAX_VALUE} if there are none.
   */
  public long getDueMs(LedgerState tip) {
    return streamBatches(tip)
        .mapToLong(batch -> batch.hasOpenProposals() ? getDueMs(batch) : getHoldEndMs(batch))
        .min()
        .orElse(Long.MAX_VALUE);
  }

  /**
   * Each group costs every node a pairing check, so sheets wait for each other unless they can
   * decide a proposal now. See journal/ballot-certificates.md.
   */
  private long getDueMs(Batch batch) {
    BatchSheets sheets = requireNonNull(batches.get(batch.openingHash()));
    long holdEndMs = getHoldEndMs(batch);
    if (holdEndMs <= context.getNowMs()) {
      return holdEndMs;
    }
    long silentWeight = 0;
    for (int nodeIndex = 0; nodeIndex < context.getNodeCount(); nodeIndex++) {
      if (!batch.hasSheet(nodeIndex) && !sheets.sheetsBySigner.containsKey(nodeIndex)) {
        silentWeight += context.getWeight(nodeIndex);
      }
    }
    if (silentWeight == 0
        || (batch.hasOpenProposals()
            && 3 * silentWeight < context.epoch.snapshot().totalWeight())) {
      return sheets.createdMs;
    }
    return holdEndMs;
  }

  private long getHoldEndMs(Batch batch) {
    return requireNonNull(batches.get(batch.openingHash())).createdMs
        + (batch.hasOpenProposals() ? OPEN_BATCH_HOLD_MS : DECIDED_BATCH_HOLD_MS);
  }

  /** Adds the sender's own sheet. */
  public void onSheet(int senderIndex, Message.SheetVote vote) {
    PooledSheet held =
        new PooledSheet(
            vote.sheet(),
            vote.blsSignature(),
            new Attestation.Single(senderIndex, vote.ed25519Signature()),
            context.getNowMs());
    addUnverified(held);
  }

  public void onBundle(Message.SheetBundle bundle) {
    for (Message.SheetBundle.Item item : bundle.items()) {
      if (item.signerIndex() < context.getNodeCount()
          && sheetCounts[item.signerIndex()] < MAX_RELAYED_SHEETS_PER_SIGNER) {
        PooledSheet held =
            new PooledSheet(
                new Sheet(bundle.openingHash(), item.choices()),
                item.blsSignature(),
                new Attestation.Single(item.signerIndex(), item.ed25519Signature()),
                context.getNowMs());
        held.isRelayed = true;
        addUnverified(held);
      }
    }
  }

  /** A leader checks an unshared sheet now, rather than while it builds a block. */
  private void addUnverified(PooledSheet held) {
    if (add(held) && isProposing) {
      verifyIfUnshared(held);
    }
  }

  /** Starts checking the sheets that arrived before this node became the leader. */
  public void verifyEarlySheets() {
    boolean wasProposing = isProposing;
    isProposing = LeaderTargets.isNextBlockOwn(context, tree);
    if (wasProposing || !isProposing) {
      return;
    }
    LedgerState tip = tree.getTipState();
    batches.forEach(
        (openingHash, sheets) ->
            tip.findBatch(openingHash)
                .ifPresent(
                    batch ->
                        sheets.sheetsBySigner.values().stream()
                            .filter(held -> !batch.hasSheet(held.signerIndex))
                            .forEach(this::verifyIfUnshared)));
  }

  private void verifyIfUnshared(PooledSheet held) {
    if (!held.isSingleVerified) {
      Set<ChoiceVector> seenChoices =
          requireNonNull(batches.get(held.sheet.openingHash())).seenChoices;
      if (seenChoices.size() < context.getNodeCount() && seenChoices.add(held.sheet.choices())) {
        held.isVerifying = true;
        if (unverifiedSheets.isEmpty()) {
          context.runLater(0, this::verifyOnWorker);
        }
        unverifiedSheets.add(held);
      }
    }
  }

  /** A sheet that fails is checked again, with the consequences, when a block would take it. */
  private void verifyOnWorker() {
    List<PooledSheet> chunk = List.copyOf(unverifiedSheets);
    unverifiedSheets.clear();
    context.offload(
        () -> chunk.stream().filter(held -> held.hasValidSingle(context)).toList(),
        validSheets -> {
          chunk.forEach(held -> held.isVerifying = false);
          validSheets.forEach(held -> held.isSingleVerified = true);
        });
  }

  private boolean add(PooledSheet held) {
    if (sheetCounts[held.signerIndex] >= MAX_SHEETS_PER_SIGNER) {
      return false;
    }
    Map<Integer, PooledSheet> sheetsBySigner =
        batches.computeIfAbsent(held.sheet.openingHash(), _ -> new BatchSheets(held.receivedMs))
            .sheetsBySigner;
    PooledSheet earlier = sheetsBySigner.get(held.signerIndex);
    if (earlier == null) {
      sheetCounts[held.signerIndex]++;
    } else if (earlier.sheet.equals(held.sheet) && earlier.single.equals(held.single)) {
      return false;
    } else if (isForged(held)) {
      return false;
    } else if (isForged(earlier)) {
      sheetsBySigner.remove(held.signerIndex);
    } else if (earlier.sheet.conflictsWith(held.sheet)) {
      return false;
    } else if (earlier.sheet.choices().countBallots() >= held.sheet.choices().countBallots()) {
      return false; // An honest node's later sheet repeats its earlier choices.
    }
    sheetsBySigner.put(held.signerIndex, held);
    return true;
  }

  /**
   * Moves the sheets that are due by {@code dueMs} into a block, and returns whether it took any.
   */
  public boolean takeSheets(BlockBuilder builder, LedgerState tip, long dueMs) {
    RecordBuilder records = new RecordBuilder(context);
    for (Batch batch : selectBatches(tip, dueMs)) {
      Map<Integer, PooledSheet> sheetsBySigner =
          requireNonNull(batches.get(batch.openingHash())).sheetsBySigner;
      for (Iterator<PooledSheet> sheets = sheetsBySigner.values().iterator(); sheets.hasNext(); ) {
        PooledSheet held = sheets.next();
        if (!held.isVerifying) {
          sheets.remove();
          sheetCounts[held.signerIndex]--;
          if (held.addsBallots(batch)) {
            records.addSheet(held);
          }
        }
      }
      if (sheetsBySigner.isEmpty()) {
        batches.remove(batch.openingHash());
      }
    }
    return records.addRecordsTo(builder);
  }

  /** Returns the newest due batches, then by waiting time some open ones, and then any. */
  private List<Batch> selectBatches(LedgerState tip, long dueMs) {
    List<Batch> dueBatches = streamBatches(tip).filter(batch -> getDueMs(batch) <= dueMs).toList();
    Stream<Batch> newestBatches =
        dueBatches.stream()
            .sorted(Comparator.comparingLong(batch -> -batch.openingHeader().view()))
            .limit(NEW_BATCHES_PER_BLOCK);
    Stream<Batch> openBatches =
        dueBatches.stream().filter(Batch::hasOpenProposals).limit(OPEN_BATCHES_PER_BLOCK);
    return Streams.concat(newestBatches, openBatches, dueBatches.stream())
        .distinct()
        .limit(MAX_BATCHES_PER_BLOCK)
        .toList();
  }

  private Stream<Batch> streamBatches(LedgerState tip) {
    return batches.keySet().stream().flatMap(hash -> tip.findBatch(hash).stream());
  }

  /** Drops what the chain has recorded or cannot record, and what no block has taken in time. */
  public void prune(LedgerState finalized) {
    batches.forEach(
        (openingHash, sheets) -> {
          Optional<Batch> batch = finalized.findBatch(openingHash);
          sheets
              .sheetsBySigner
              .values()
              .removeIf(
                  held -> {
                    boolean isObsolete =
                        (batch.isPresent() && !held.addsBallots(batch.get()))
                            || context.getNowMs() - held.receivedMs > RETENTION_MS;
                    sheetCounts[held.signerIndex] -= isObsolete ? 1 : 0;
                    return isObsolete;
                  });
        });
    batches.values().removeIf(sheets -> sheets.sheetsBySigner.isEmpty());
  }

  private boolean isForged(PooledSheet held) {
    return held.isRelayed && !held.verifySingle(context);
  }
}
