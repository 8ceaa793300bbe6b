package coop.cirrane.consensus.casting;

import static java.util.Objects.requireNonNull;

import coop.cirrane.consensus.host.LeaderTargets;
import coop.cirrane.consensus.host.ReplicaContext;
import coop.cirrane.consensus.protocol.SubmittedRecord;
import coop.cirrane.core.block.BlockHeader;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.range.RangeChoices;
import coop.cirrane.core.range.RangeRecord;
import coop.cirrane.core.vote.Views;
import coop.cirrane.ledger.engine.EngineState;
import coop.cirrane.ledger.engine.RecordAssessment;
import coop.cirrane.ledger.engine.RecordBudget;
import coop.cirrane.ledger.engine.RecordRefusal;
import coop.cirrane.ledger.engine.TokenBucket;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * This node's records from their signing request until the final tally has their choices. It sends
 * them to each new leader, and gives back the choices of a record that can no longer count.
 */
final class PendingRecords {
  private static final long RESEND_INTERVAL_MS = 1_000;

  /** A leader waits for up to 1.75 s before it makes a block for a late record. */
  private static final long LATE_RESEND_INTERVAL_MS = 2_500;

  /** Older records give way to waiting choices, and theirs are merged into later records. */
  private static final long MAX_BLOCKING_AGE_MS = 10_000;

  /** A lagging node also holds the records in the blocks that it has yet to replay. */
  private static final int LAGGING_CAPACITY_FACTOR = 16;

  /** Which window of {@link RecordSigner} a record fills until a block holds it. */
  enum Window {
    /** The record covers one page, and is a candidate for an aggregate or on a new opening. */
    SINGLE_PAGE,
    MERGED
  }

  /** One record. It counts toward the limit of its bucket while the signer has it. */
  static final class PendingRecord {
    final TokenBucket bucket;
    final Window window;
    final RangeChoices choices;
    final List<PageChoices> pages;
    private @Nullable SubmittedRecord signed;
    private long signedMs;
    private long sentMs;
    private long sentWindow;

    /** The finalized view at the last send. No block up to it can hold that copy. */
    private long sentView;

    /** The last window whose leader got the record when it was signed. */
    private long firstWindow;

    /** The block whose state {@link #isUnrecorded} describes. */
    private Digest checkedHash = Digest.ZERO;

    private boolean isUnrecorded = true;

    PendingRecord(
        TokenBucket bucket, Window window, RangeChoices choices, List<PageChoices> pages) {
      this.bucket = bucket;
      this.window = window;
      this.choices = choices;
      this.pages = pages;
    }

    private void markSent(CastingEpoch epoch, LeaderTargets targets) {
      sentMs = epoch.context().getNowMs();
      sentWindow = targets.lastWindow();
      sentView = epoch.certificates().getFinalizedView();
    }

    private boolean isUnrecordedIn(EngineState tip) {
      if (signed != null && !checkedHash.equals(tip.blockHash())) {
        checkedHash = tip.blockHash();
        isUnrecorded = tip.checkRecord(signed.record(), 0).isEmpty();
      }
      return isUnrecorded;
    }

    private boolean isSettled() {
      return signed != null && pages.stream().noneMatch(page -> page.holdsAnyOf(choices));
    }
  }

  private final OwnChoices choices;
  private final Set<PendingRecord> records = new LinkedHashSet<>();

  /** The last window that began with an unrecorded ballot, and whether the one before did too. */
  private long missedWindow = Long.MIN_VALUE;

  private boolean hasMissedTwice;

  /** When this node last lagged. No leader answers for what it sent until then. */
  private long laggingMs = ReplicaContext.NEVER_MS;

  PendingRecords(OwnChoices choices) {
    this.choices = choices;
  }

  /** With one more record of up to 16 KiB per bucket, the sum is what a leader holds per signer. */
  boolean hasCapacity(CastingEpoch epoch, TokenBucket bucket) {
    int byteCount = 0;
    for (PendingRecord record : records) {
      byteCount +=
          record.bucket == bucket ? SubmittedRecord.estimateMemoryBytes(record.choices) : 0;
    }
    return byteCount / (epoch.isLagging() ? LAGGING_CAPACITY_FACTOR : 1)
        < SubmittedRecord.MAX_BYTES_PER_SIGNER / (bucket == TokenBucket.PROMPT ? 3 : 12);
  }

  /** Returns whether fewer than {@code size} records of the window await a child of {@code tip}. */
  boolean isWindowOpen(TokenBucket bucket, Window window, int size, EngineState tip) {
    List<PendingRecord> members =
        records.stream()
            .filter(record -> record.bucket == bucket && record.window == window)
            .toList();
    return members.size() < size
        || members.stream().filter(record -> record.isUnrecordedIn(tip)).count() < size;
  }

  void addRecord(PendingRecord record) {
    record.pages.forEach(page -> page.setSigned(record.choices, true));
    records.add(record);
  }

  void onSigned(CastingEpoch epoch, PendingRecord record, SubmittedRecord signed) {
    LeaderTargets targets = epoch.context().getTargets();
    record.signed = signed;
    record.signedMs = epoch.context().getNowMs();
    record.markSent(epoch, targets);
    record.firstWindow = record.sentWindow;
    if (epoch.isLagging()) {
      sendWhileLagging(epoch, List.of(signed), targets);
    } else {
      epoch.sender().sendRecords(List.of(signed), targets);
    }
  }

  /** A lagging node can lack the finalizations that have continued the last leader's term. */
  private static void sendWhileLagging(
      CastingEpoch epoch, List<SubmittedRecord> signed, LeaderTargets targets) {
    IntStream leaderIndexes =
        IntStream.concat(
            targets.streamLeadersAfter(-1, epoch.context().schedule),
            epoch.getFinalizedState().findHeader().stream()
                .filter(header -> !header.closesEpoch())
                .mapToInt(BlockHeader::leaderIndex));
    epoch.sender().sendMessages(leaderIndexes, false, signed);
  }

  /** Queues the record's unsettled choices again. */
  void releaseRecord(CastingEpoch epoch, PendingRecord record) {
    records.remove(record);
    for (PageChoices page : record.pages) {
      page.setSigned(record.choices, false);
      choices.settlePage(page, epoch.getFinalizedState(), epoch.getSelfIndex());
    }
    epoch.context().requestAdvance();
  }

  boolean containsRecord(PendingRecord record) {
    return records.contains(record);
  }

  void clear() {
    records.clear();
  }

  void removeSettledRecords() {
    records.removeIf(PendingRecord::isSettled);
  }

  /** The next epoch has other leaders. The records stay valid. */
  void onEpochStarted() {
    for (PendingRecord record : records) {
      record.sentWindow = -1;
      record.sentView = Views.BASE_VIEW;
    }
  }

  /** A lagging node resends a record only once the replay has passed the blocks that omit it. */
  void resendRecords(CastingEpoch epoch, LeaderTargets targets) {
    boolean isLagging = epoch.isLagging();
    long nowMs = epoch.context().getNowMs();
    laggingMs = isLagging ? nowMs : laggingMs;
    Map<Long, List<SubmittedRecord>> dueBySentWindow = new TreeMap<>();
    for (PendingRecord record : List.copyOf(records)) {
      if (isLagging && epoch.certificates().getCommittedView() < record.sentView) {
        record.sentMs = nowMs;
      }
      boolean isOverdue =
          nowMs - record.sentMs
              >= (record.bucket == TokenBucket.LATE ? LATE_RESEND_INTERVAL_MS : RESEND_INTERVAL_MS);
      SubmittedRecord signed = record.signed;
      if (signed == null
          || (!isOverdue && (isLagging || !targets.hasLeaderAfter(record.sentWindow)))) {
        continue;
      }
      RecordAssessment assessment = epoch.getTipState().assessRecord(signed.record(), 0);
      RecordRefusal refusal =
          assessment
              .refusal()
              .orElse(
                  assessment.coldLoad() > RecordBudget.MAX_SAFE_LOAD
                      ? RecordRefusal.TOO_LARGE
                      : null);
      if (refusal == null && isBlockingOpenChoices(record, assessment, nowMs)) {
        releaseRecord(epoch, record);
      } else if (refusal == null) {
        if (!isLagging) {
          checkArrival(record, targets);
        }
        dueBySentWindow
            .computeIfAbsent(isOverdue ? -1 : record.sentWindow, _ -> new ArrayList<>())
            .add(signed);
        record.markSent(epoch, targets);
      } else if (refusal != RecordRefusal.NOTHING_NEW) {
        releaseRecord(epoch, record); // Its anchor is void, or its pages have become cold.
      }
    }
    if (isLagging) {
      dueBySentWindow.values().forEach(due -> sendWhileLagging(epoch, due, targets));
    } else {
      dueBySentWindow.forEach((window, due) -> epoch.sender().sendDirectly(due, targets, window));
    }
  }

  /**
   * Leaders serve a record last once its proposals are decided. It must then leave the window of
   * the choices that can still decide one, and its own choices join a late record.
   */
  private boolean isBlockingOpenChoices(
      PendingRecord record, RecordAssessment assessment, long nowMs) {
    return record.bucket != TokenBucket.LATE
        && assessment.bucket() == TokenBucket.LATE
        && nowMs - record.signedMs >= RESEND_INTERVAL_MS
        && !choices.getQueue(record.bucket).isEmpty();
  }

  /** A leader may keep a late record beyond its window, so that one shows no delay. */
  private void checkArrival(PendingRecord record, LeaderTargets targets) {
    long window = targets.currentWindow();
    if (record.bucket != TokenBucket.LATE
        && targets.getArrivalWindow(record.firstWindow) < window
        && missedWindow != window) {
      hasMissedTwice = missedWindow == window - 1;
      missedWindow = window;
    }
  }

  boolean isMissingWindows(LeaderTargets targets) {
    return hasMissedTwice && !records.isEmpty() && missedWindow == targets.currentWindow();
  }

  /** Drops the choices that have expired in old records, which no commit reports. */
  void runMaintenance(CastingEpoch epoch) {
    long nowMs = epoch.context().getNowMs();
    for (PendingRecord record : List.copyOf(records)) {
      long ageMs = record.signed == null ? 0 : nowMs - record.signedMs;
      if (ageMs >= MAX_BLOCKING_AGE_MS
          && !choices.getQueue(record.bucket).isEmpty()
          && !hasCapacity(epoch, record.bucket)) {
        releaseRecord(epoch, record);
      } else if (ageMs >= RESEND_INTERVAL_MS) {
        record.pages.forEach(
            page -> choices.settlePage(page, epoch.getFinalizedState(), epoch.getSelfIndex()));
      }
    }
    removeSettledRecords();
  }

  /** Returns the records from before {@code signedBeforeMs} that a new block could hold. */
  Stream<RangeRecord> streamOverdueRecords(CastingEpoch epoch, long signedBeforeMs) {
    if (laggingMs + RESEND_INTERVAL_MS >= signedBeforeMs) {
      return Stream.empty();
    }
    EngineState tip = epoch.getTipState();
    long blockTimeMs = epoch.context().replica.getBlockTimeMs(tip);
    return List.copyOf(records).stream()
        .filter(record -> record.signed != null && record.signedMs < signedBeforeMs)
        .map(record -> requireNonNull(record.signed).record())
        .filter(record -> tip.checkRecord(record, blockTimeMs).isEmpty());
  }
}
