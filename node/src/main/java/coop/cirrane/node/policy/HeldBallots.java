package coop.cirrane.node.policy;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import coop.cirrane.core.Limits;
import coop.cirrane.core.codec.ByteReader;
import coop.cirrane.core.codec.ByteWriter;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.ledger.table.StateChange;
import coop.cirrane.node.policy.rules.Action;
import coop.cirrane.node.policy.rules.LedgerView;
import coop.cirrane.node.policy.rules.RuleBudget;
import coop.cirrane.node.policy.rules.RuleSet;
import coop.cirrane.node.policy.rules.Verdict;
import coop.cirrane.node.storage.database.DurableRows;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/**
 * Remembers which ballots have awaited the operator or the board, so that no later policy casts
 * them before a release. One row per page is on disk until its last deadline. The policy thread
 * owns it.
 */
final class HeldBallots implements AutoCloseable {
  static final String DIRECTORY_NAME = "held-ballots.db";

  private static final int PAGE_KEY_TAG = 0;
  private static final byte[] BOARD_KEY = {1};
  private static final long CLEANUP_INTERVAL_MS = 60_000;
  private static final int MAX_DELETIONS_PER_STEP = 4_096;

  private final DurableRows rows;
  private final ProposalLocator locator;
  private final PolicyHistory history;
  private final Set<AwaitingPage> changedPages = new LinkedHashSet<>();
  private long cleanedUntilMs;

  HeldBallots(Path dataDirectory, ProposalLocator locator, PolicyHistory history)
      throws IOException {
    this.locator = locator;
    this.history = history;
    rows =
        new DurableRows(
            dataDirectory.resolve(DIRECTORY_NAME),
            "restore the policy under which the open proposals were deferred, delete it and start the node");
  }

  private static byte[] toKey(long lastDeadlineMs, long firstNumber) {
    return new ByteWriter()
        .writeByte(PAGE_KEY_TAG)
        .writeLong(lastDeadlineMs)
        .writeLong(firstNumber)
        .toBytes();
  }

  /** Restores the holds of a page that enters the index, unless they are those of a predecessor. */
  void loadHolds(AwaitingPage page) {
    byte[] row = rows.findRow(toKey(page.lastDeadlineMs, page.firstNumber));
    if (row != null) {
      ByteReader reader = new ByteReader(row);
      DurableRows.checkVersion(reader);
      BitSet heldPositions = BitSet.valueOf(reader.readBytes(Limits.MAX_BATCH_SIZE));
      BitSet boardPositions = BitSet.valueOf(reader.readBytes(Limits.MAX_BATCH_SIZE));
      // The rows of earlier releases end here.
      if (reader.hasRemaining() && reader.readInt() != locator.getVoterNumber()) {
        return;
      }
      page.heldPositions.or(heldPositions);
      page.boardPositions.or(boardPositions);
      if (reader.hasRemaining()) {
        page.releasedPositions.or(BitSet.valueOf(reader.readBytes(Limits.MAX_BATCH_SIZE)));
      }
    }
  }

  /** Takes a verdict that defers a ballot to the operator or the board. */
  void addHold(AwaitingPage page, int position, Verdict verdict) {
    boolean isBoard = verdict.action() == Action.BOARD;
    if (verdict.awaitsValidFile()
        || (isBoard ? page.boardPositions : page.heldPositions).get(position)) {
      return;
    }
    if (isBoard) {
      page.boardPositions.set(position);
    }
    page.heldPositions.set(position);
    changedPages.add(page);
  }

  /**
   * Holds a position that the policy at its opening left to people, as this node would have if it
   * had judged it then. Holds nothing if {@code isRepeated} says, after the evaluation, that the
   * caller will judge the position again. Returns whether that policy was evaluated, and left it to
   * the board.
   */
  @CanIgnoreReturnValue
  boolean holdByOpeningPolicy(
      AwaitingPage page,
      int position,
      SignedProposal proposal,
      LedgerView view,
      Supplier<RuleBudget> getBudget,
      BooleanSupplier isRepeated) {
    if (page.heldPositions.get(position) || page.releasedPositions.get(position)) {
      return false;
    }
    List<RuleSet> candidates =
        history.listReplacedRules(page.openedMs, locator.replica()::listTypeNames);
    if (candidates.isEmpty() || !locator.wasVoterAtOpening(page.batch)) {
      return false;
    }
    List<Verdict> verdicts =
        candidates.stream()
            .map(rules -> rules.evaluate(proposal.proposal(), proposal.id(), view, getBudget.get()))
            .filter(
                verdict -> verdict.action() == Action.MANUAL || verdict.action() == Action.BOARD)
            .toList();
    if (!isRepeated.getAsBoolean()) {
      verdicts.forEach(verdict -> addHold(page, position, verdict));
    }
    return verdicts.stream().anyMatch(verdict -> verdict.action() == Action.BOARD);
  }

  /** Returns what becomes of the rules' verdict on a position that can be held. */
  static Verdict applyHold(AwaitingPage page, int position, Verdict verdict) {
    if (!page.heldPositions.get(position)) {
      page.boardPositions.clear(position);
      return verdict;
    }
    Action holder = page.boardPositions.get(position) ? Action.BOARD : Action.MANUAL;
    return verdict.action() == holder || verdict.action() == Action.BOARD
        ? verdict
        : new Verdict(
            holder,
            "held until `ballots release`; the policy now gives %s (%s)"
                .formatted(verdict.action(), verdict.reason()),
            false);
  }

  void removeHold(AwaitingPage page, int position) {
    page.heldPositions.clear(position);
    page.boardPositions.clear(position);
    page.releasedPositions.set(position);
    changedPages.add(page);
  }

  /** Returns whether the last valid policy, also of an earlier process, had a board. */
  boolean hasBoard() {
    return rows.findRow(BOARD_KEY) != null;
  }

  void onRulesLoaded(RuleSet rules) {
    if (rules.findLoadError().isEmpty() && rules.findBoard().isPresent() != hasBoard()) {
      writeChanges(
          List.of(
              hasBoard()
                  ? new StateChange.Delete(BOARD_KEY)
                  : new StateChange.Put(BOARD_KEY, new byte[] {DurableRows.ROW_VERSION})));
    }
  }

  /** Returns when all holds are durable. */
  void writeHolds() {
    writeChanges(changedPages.stream().map(this::toPut).toList());
    changedPages.clear();
  }

  private StateChange toPut(AwaitingPage page) {
    return new StateChange.Put(
        toKey(page.lastDeadlineMs, page.firstNumber),
        new ByteWriter()
            .writeByte(DurableRows.ROW_VERSION)
            .writeBytes(page.heldPositions.toByteArray())
            .writeBytes(page.boardPositions.toByteArray())
            .writeInt(locator.getVoterNumber())
            .writeBytes(page.releasedPositions.toByteArray())
            .toBytes());
  }

  private void writeChanges(List<StateChange> changes) {
    try {
      rows.writeChanges(changes);
    } catch (IOException e) {
      throw new UncheckedIOException("cannot write the held ballots: " + e.getMessage(), e);
    }
  }

  void removeExpiredRows(long ledgerTimeMs) {
    if (ledgerTimeMs - cleanedUntilMs >= CLEANUP_INTERVAL_MS) {
      List<StateChange> deletions = new ArrayList<>();
      rows.scanRows(
          toKey(cleanedUntilMs, 0),
          toKey(ledgerTimeMs, 0),
          (key, _) ->
              deletions.add(new StateChange.Delete(key))
                  && deletions.size() < MAX_DELETIONS_PER_STEP);
      rows.writeUnsyncedChanges(deletions);
      if (deletions.size() < MAX_DELETIONS_PER_STEP) {
        cleanedUntilMs = ledgerTimeMs;
      }
    }
  }

  @Override
  public void close() {
    try (rows) {
      writeHolds();
    }
  }
}
