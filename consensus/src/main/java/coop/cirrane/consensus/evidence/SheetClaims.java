package coop.cirrane.consensus.evidence;

import static java.util.Objects.requireNonNullElseGet;

import coop.cirrane.consensus.host.EpochContext;
import coop.cirrane.consensus.protocol.Message;
import coop.cirrane.core.ballot.BallotRecord;
import coop.cirrane.core.ballot.BatchBallots;
import coop.cirrane.core.ballot.ChoiceVector;
import coop.cirrane.core.ballot.Sheet;
import coop.cirrane.core.block.Block;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.epoch.Attestation;
import coop.cirrane.core.evidence.SignedClaim;
import coop.cirrane.core.evidence.SignedClaim.OfSheet;
import coop.cirrane.ledger.Batch;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;

/**
 * Holds every sheet that this node has received, until a final block records its choices or the
 * retention period ends, and reports those that conflict with each other or with the chain. Sheets
 * are held and forwarded unverified, and checked only when they conflict.
 */
public final class SheetClaims {
  /** All of them fit into a recovery reply, beside one vote. */
  private static final int MAX_SHEETS_PER_SIGNER = Message.MAX_CLAIM_COUNT - 1;

  /** An open epoch usually records a sheet sooner. */
  private static final long FORWARD_AFTER_MS = 3_000;

  /** Both limits are per sweep. */
  private static final int MAX_FORWARDED_SHEET_COUNT = 4 * Message.MAX_CLAIM_COUNT;

  private static final int MAX_READ_BATCH_COUNT = 4;

  /** The node from which a sheet came. Any but the signer may have forged or replayed it. */
  private enum Source {
    SIGNER,
    RELAY,
    /** It forwards the sheet again itself, so this node does not. */
    OTHER_HOLDER
  }

  private static final class HeldSheet {
    final Sheet sheet;
    final Attestation.Single single;
    final long retentionStartMs;
    long forwardDueMs = Long.MAX_VALUE;

    /** Whether it has been compared with the records that were final when it arrived. */
    boolean isCompared;

    boolean isChecked;
    boolean isValid;

    HeldSheet(Sheet sheet, Attestation.Single single, long retentionStartMs) {
      this.sheet = sheet;
      this.single = single;
      this.retentionStartMs = retentionStartMs;
    }

    SignedClaim toClaim() {
      return new OfSheet(sheet, single);
    }

    boolean isCoveredBy(ChoiceVector recorded) {
      ChoiceVector choices = sheet.choices();
      return recorded.size() == choices.size()
          && !choices.fillsBlankOf(recorded)
          && !choices.conflictsWith(recorded);
    }
  }

  /** The sheets of one batch, with bounds that let a sweep skip them. */
  private static final class BatchSheets {
    final Map<Integer, List<HeldSheet>> sheetsBySigner = new LinkedHashMap<>();
    int sheetCount;
    boolean hasUncomparedSheets;
    long minRetentionStartMs = Long.MAX_VALUE;
    long minForwardDueMs = Long.MAX_VALUE;

    List<HeldSheet> getSheets(int signerIndex) {
      return sheetsBySigner.getOrDefault(signerIndex, List.of());
    }

    Stream<HeldSheet> streamSheets() {
      return sheetsBySigner.values().stream().flatMap(List::stream);
    }

    long computeMin(ToLongFunction<HeldSheet> getTimeMs) {
      return streamSheets().mapToLong(getTimeMs).min().orElse(Long.MAX_VALUE);
    }
  }

  private final EpochContext context;
  private final EquivocationDetector detector;
  private final RetentionClock clock;
  private final RecordedSheets recordedSheets;
  private final Map<Digest, BatchSheets> batches = new LinkedHashMap<>();
  private final int[] sheetCounts;

  public SheetClaims(EpochContext context, EquivocationDetector detector, RetentionClock clock) {
    this.context = context;
    this.detector = detector;
    this.clock = clock;
    recordedSheets = new RecordedSheets(context.replica.ledger(), clock);
    sheetCounts = new int[context.getNodeCount()];
  }

  public void onSheet(int senderIndex, Message.SheetVote vote) {
    add(vote.sheet(), new Attestation.Single(senderIndex, vote.ed25519Signature()), Source.SIGNER);
  }

  public void onBundle(Message.SheetBundle bundle) {
    for (Message.SheetBundle.Item item : bundle.items()) {
      if (item.signerIndex() < context.getNodeCount()) {
        add(
            new Sheet(bundle.openingHash(), item.choices()),
            new Attestation.Single(item.signerIndex(), item.ed25519Signature()),
            Source.RELAY);
      }
    }
  }

  void onForwardedSheet(int senderIndex, Sheet sheet, Attestation.Single single) {
    add(sheet, single, senderIndex == single.signerIndex() ? Source.SIGNER : Source.OTHER_HOLDER);
  }

  private void add(Sheet sheet, Attestation.Single single, Source source) {
    int signerIndex = single.signerIndex();
    HeldSheet held = new HeldSheet(sheet, single, clock.getTimeMs());
    BatchSheets sheets = requireNonNullElseGet(batches.get(sheet.openingHash()), BatchSheets::new);
    for (HeldSheet earlier : List.copyOf(sheets.getSheets(signerIndex))) {
      if (earlier.sheet.equals(sheet) && earlier.single.equals(single)) {
        scheduleForwarding(sheets, earlier, source);
        return;
      }
      if (earlier.sheet.conflictsWith(sheet)) {
        if (!isValid(held)) {
          return;
        }
        if (isValid(earlier)) {
          detector.reportConflict(earlier.toClaim(), held.toClaim());
          return;
        }
        removeSheets(sheets, signerIndex, earlier::equals);
      }
    }
    // Forged and replayed sheets must leave room for the signer's own.
    if (sheetCounts[signerIndex] < MAX_SHEETS_PER_SIGNER / (source == Source.SIGNER ? 1 : 2)) {
      sheetCounts[signerIndex]++;
      batches.put(sheet.openingHash(), sheets);
      sheets.sheetsBySigner.computeIfAbsent(signerIndex, _ -> new ArrayList<>(1)).add(held);
      sheets.sheetCount++;
      sheets.hasUncomparedSheets = true;
      sheets.minRetentionStartMs = Math.min(sheets.minRetentionStartMs, held.retentionStartMs);
      scheduleForwarding(sheets, held, source);
    }
  }

  private void scheduleForwarding(BatchSheets sheets, HeldSheet held, Source source) {
    if (source != Source.OTHER_HOLDER && held.forwardDueMs == Long.MAX_VALUE) {
      held.forwardDueMs = context.getNowMs() + FORWARD_AFTER_MS;
      sheets.minForwardDueMs = Math.min(sheets.minForwardDueMs, held.forwardDueMs);
    }
  }

  public void onCommitted(Block block) {
    recordedSheets.onCommitted(block);
    for (BatchBallots ballots : block.getBody().ballots()) {
      compareWithRecords(ballots.openingHash(), ballots.records());
    }
  }

  /** Drops the sheets that {@code records} cover or contradict, and reports the latter. */
  private void compareWithRecords(Digest openingHash, List<BallotRecord> records) {
    BatchSheets sheets = batches.get(openingHash);
    if (sheets == null) {
      return;
    }
    for (BallotRecord record : records) {
      record
          .attestation()
          .streamSigners()
          .forEach(
              signerIndex ->
                  removeSheets(
                      sheets,
                      signerIndex,
                      held -> reportConflict(held, record) || held.isCoveredBy(record.choices())));
    }
  }

  /** Returns whether there is a conflict. */
  private boolean reportConflict(HeldSheet held, BallotRecord record) {
    boolean isConflict = record.choices().conflictsWith(held.sheet.choices());
    if (isConflict) {
      // The held sheet comes first: if it is forged, the costlier aggregate is not verified.
      detector.reportConflict(
          held.toClaim(),
          new OfSheet(new Sheet(held.sheet.openingHash(), record.choices()), record.attestation()));
    }
    return isConflict;
  }

  /** Compares the new sheets with the chain, and drops those whose retention period has ended. */
  public void sweep() {
    int readBatchCount = 0;
    batches.values().removeIf(sheets -> sheets.sheetCount == 0);
    for (Map.Entry<Digest, BatchSheets> entry : batches.entrySet()) {
      Digest openingHash = entry.getKey();
      BatchSheets sheets = entry.getValue();
      if (clock.hasExpired(sheets.minRetentionStartMs)) {
        removeSheets(sheets, held -> clock.hasExpired(held.retentionStartMs));
        sheets.minRetentionStartMs = sheets.computeMin(held -> held.retentionStartMs);
      }
      if (sheets.hasUncomparedSheets) {
        context
            .replica
            .getFinalizedState()
            .findBatch(openingHash)
            .ifPresent(
                batch ->
                    removeSheets(
                        sheets, held -> !held.isCompared && compareWithBatch(held, batch)));
        sheets.hasUncomparedSheets = sheets.streamSheets().anyMatch(held -> !held.isCompared);
      }
      if (sheets.hasUncomparedSheets
          && (!recordedSheets.mayHaveRecords(openingHash)
              || readBatchCount++ < MAX_READ_BATCH_COUNT)) {
        compareWithRecords(openingHash, recordedSheets.readRecords(openingHash));
        sheets.streamSheets().forEach(held -> held.isCompared = true);
        sheets.hasUncomparedSheets = false;
      }
    }
    recordedSheets.prune();
  }

  /**
   * Returns whether the batch covers the sheet. It spares reading the records unless they conflict.
   */
  private static boolean compareWithBatch(HeldSheet held, Batch batch) {
    ChoiceVector recorded = batch.getRecordedChoices(held.single.signerIndex());
    held.isCompared = !recorded.conflictsWith(held.sheet.choices());
    return held.isCoveredBy(recorded);
  }

  /** Returns the sheets to forward now, those that have waited longest first. */
  List<SignedClaim> takeDueSheets(long forwardIntervalMs) {
    long nowMs = context.getNowMs();
    // A closed epoch records nothing more, so there is no reason to wait.
    long dueMs = context.isOpen() ? nowMs : nowMs + FORWARD_AFTER_MS;
    List<SignedClaim> claims = new ArrayList<>();
    Iterator<BatchSheets> dueBatches =
        batches.values().stream()
            .filter(sheets -> sheets.minForwardDueMs <= dueMs)
            .sorted(Comparator.comparingLong(sheets -> sheets.minForwardDueMs))
            .iterator();
    while (claims.size() < MAX_FORWARDED_SHEET_COUNT && dueBatches.hasNext()) {
      BatchSheets sheets = dueBatches.next();
      for (HeldSheet held :
          sheets
              .streamSheets()
              .filter(sheet -> sheet.forwardDueMs <= dueMs)
              .limit(MAX_FORWARDED_SHEET_COUNT - claims.size())
              .toList()) {
        held.forwardDueMs = dueMs + forwardIntervalMs;
        claims.add(held.toClaim());
      }
      sheets.minForwardDueMs = sheets.computeMin(held -> held.forwardDueMs);
    }
    return claims;
  }

  /** Returns the verified sheets of one node that this node holds. */
  public List<SignedClaim> findSheets(int signerIndex) {
    return batches.values().stream()
        .flatMap(sheets -> sheets.getSheets(signerIndex).stream())
        .filter(this::isValid)
        .map(HeldSheet::toClaim)
        .toList();
  }

  private boolean isValid(HeldSheet held) {
    if (!held.isChecked) {
      held.isChecked = true;
      held.isValid = detector.verify(held.toClaim()).isPresent();
    }
    return held.isValid;
  }

  private void removeSheets(BatchSheets sheets, Predicate<HeldSheet> isRemoved) {
    sheets
        .sheetsBySigner
        .keySet()
        .forEach(signerIndex -> removeSheets(sheets, signerIndex, isRemoved));
  }

  private void removeSheets(BatchSheets sheets, int signerIndex, Predicate<HeldSheet> isRemoved) {
    List<HeldSheet> signerSheets = sheets.getSheets(signerIndex);
    for (int index = signerSheets.size() - 1; index >= 0; index--) {
      if (isRemoved.test(signerSheets.get(index))) {
        signerSheets.remove(index);
        sheets.sheetCount--;
        sheetCounts[signerIndex]--;
      }
    }
  }
}
