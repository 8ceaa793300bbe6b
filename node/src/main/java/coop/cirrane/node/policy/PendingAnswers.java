package coop.cirrane.node.policy;

import coop.cirrane.core.ballot.Choice;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.node.policy.AwaitingPage.State;
import coop.cirrane.node.policy.PendingBallot.Item;
import coop.cirrane.node.policy.rules.Action;
import coop.cirrane.node.policy.rules.Verdict;
import coop.cirrane.node.policy.rules.WebhookEndpoint;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.SequencedMap;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.ObjLongConsumer;

/**
 * The pending ballots that the webhook has been asked about, and the choices that its answers give.
 * A ballot counts as promised unless the node has seen every request for it omitted, because a
 * response can be lost, and an earlier process can have asked. Any response can carry its answer.
 */
final class PendingAnswers {
  static final long SHORT_REPEAT_DELAY_MS = 4_000;
  private static final long LONG_REPEAT_DELAY_MS = 60_000;

  /** The highest {@code wait_ms} of any policy. */
  private static final long MAX_POLL_WAIT_MS = WebhookEndpoint.MAX_TIMEOUT_MS / 2;

  private static final int MAX_ITEM_COUNT = 65_536;

  private final PolicyThread thread;
  private final AwaitingIndex index;
  private final ChoiceSender sender;

  /** The unanswered items, in the order of their latest requests. */
  private final SequencedMap<Digest, Item> itemsById = new LinkedHashMap<>();

  /**
   * The answers that have completed no ballot, oldest first: those to some changes of a proposal,
   * and those that precede this object's request. The webhook need not give an answer twice.
   */
  private final SequencedMap<Digest, Verdict> unusedAnswers = new LinkedHashMap<>();

  /** The pending ballots that a response has left unanswered, until they are repeated. */
  private final Queue<PendingBallot> polledBallots = new ArrayDeque<>();

  /** Until when the webhook may write answers to a poll that this node no longer reads. */
  private long abortedPollEndMs;

  PendingAnswers(PolicyThread thread, AwaitingIndex index, ChoiceSender sender) {
    this.sender = sender;
    this.thread = thread;
    this.index = index;
    abortedPollEndMs = thread.getElapsedMs() + MAX_POLL_WAIT_MS; // Of an earlier policy or process.
  }

  void addBallot(PendingBallot ballot) {
    index.setState(ballot.page, ballot.position, State.ANSWER);
    ballot.page.unpromisedPositions.clear(ballot.position);
    for (Item item = ballot.firstItem; item != null; item = item.next()) {
      itemsById.putLast(item.id(), item);
    }
    finishIfAnswered(ballot);
  }

  /**
   * Takes the response to a request with {@code ballots}. Kept answers fill the items that it
   * leaves unanswered, but {@code later} revokes a kept yes. No ballot ends before all of {@code
   * answers} are known.
   */
  void addAnswers(Map<Digest, Action> answers, Set<Digest> laterIds, List<PendingBallot> ballots) {
    List<PendingBallot> answeredBallots = new ArrayList<>(ballots);
    answers.forEach(
        (itemId, action) -> {
          Item item = itemsById.get(itemId);
          Verdict verdict = PendingBallot.createVerdict(action);
          if (item == null) {
            unusedAnswers.merge(itemId, verdict, Verdict::combine);
          } else {
            answerItem(item, verdict);
            answeredBallots.add(item.ballot());
          }
        });
    for (PendingBallot ballot : ballots) {
      for (Item item = ballot.firstItem; item != null; item = item.next()) {
        Verdict kept = unusedAnswers.get(item.id());
        Item unanswered = itemsById.get(item.id());
        if (kept == null || unanswered == null || unanswered.ballot() != ballot) {
          continue;
        }
        if (kept.action() == Action.YES && laterIds.contains(item.id())) {
          unusedAnswers.remove(item.id());
          ballot.hasRevokedYes = true;
        } else {
          answerItem(item, kept);
        }
      }
    }
    answeredBallots.forEach(this::finishIfAnswered);
    while (unusedAnswers.size() > MAX_ITEM_COUNT) {
      unusedAnswers.pollFirstEntry();
    }
  }

  /**
   * The lost response to a request with {@code ballots} can have revoked any of their yes answers.
   */
  void onResponseLost(List<PendingBallot> ballots) {
    for (PendingBallot ballot : ballots) {
      for (Item item = ballot.firstItem; item != null; item = item.next()) {
        unusedAnswers.computeIfPresent(
            item.id(), (_, kept) -> kept.action() == Action.YES ? null : kept);
      }
    }
  }

  private void answerItem(Item item, Verdict answer) {
    itemsById.remove(item.id());
    Verdict verdict = item.applyObstacle(answer);
    item.ballot().addAnswer(verdict);
    unusedAnswers.putLast(item.id(), verdict);
  }

  private void finishIfAnswered(PendingBallot ballot) {
    if (ballot.unansweredCount > 0 || !ballot.isAwaitingAnswer()) {
      return;
    }
    for (Item item = ballot.firstItem; item != null; item = item.next()) {
      Verdict kept = unusedAnswers.remove(item.id());
      if (kept != null) {
        ballot.verdict = ballot.verdict.combine(kept);
      }
    }
    Choice choice = ballot.verdict.action().toChoice();
    if (choice == Choice.BLANK) {
      index.defer(ballot.page, ballot.position, ballot.verdict);
    } else {
      sender.addChoice(ballot.page, ballot.position, choice);
    }
  }

  /** Polls for the answers that a response lacks. Returns false if none can have been promised. */
  boolean startPolling(PendingBallot ballot, Set<Digest> laterIds) {
    boolean isPromised = !ballot.wasUnpromised;
    boolean isOmitted = false;
    for (Item item = ballot.firstItem; item != null; item = item.next()) {
      isOmitted |= !laterIds.contains(item.id()) && itemsById.containsKey(item.id());
      isPromised |= laterIds.contains(item.id());
    }
    if (!isPromised) {
      ballot.page.unpromisedPositions.set(ballot.position);
      for (Item item = ballot.firstItem; item != null; item = item.next()) {
        itemsById.remove(item.id());
      }
      return false;
    }
    long nowMs = thread.getElapsedMs();
    // A webhook that has revoked one yes would revoke the others at an early repeat.
    boolean isUrgent =
        (isOmitted && !ballot.wasDecided) || (nowMs < abortedPollEndMs && !ballot.hasRevokedYes);
    ballot.repeatMs = nowMs + (isUrgent ? SHORT_REPEAT_DELAY_MS : LONG_REPEAT_DELAY_MS);
    polledBallots.add(ballot);
    return true;
  }

  boolean needsPoll() {
    while (!polledBallots.isEmpty() && !polledBallots.element().isAwaitingAnswer()) {
      polledBallots.remove();
    }
    return !polledBallots.isEmpty();
  }

  /** Passes on all polled ballots, since the lost response may have held any of the answers. */
  void onPollFailed(Consumer<PendingBallot> repeatBallot) {
    abortedPollEndMs = thread.getElapsedMs() + MAX_POLL_WAIT_MS;
    while (needsPoll()) {
      repeatBallot.accept(polledBallots.remove());
    }
  }

  /** Passes on the polled ballots that are due or evicted, each with its delay in ms. */
  void repeatDueBallots(ObjLongConsumer<PendingBallot> repeatBallot) {
    itemsById.values().removeIf(item -> !item.ballot().isAwaitingAnswer());
    while (itemsById.size() > MAX_ITEM_COUNT) {
      itemsById.pollFirstEntry().getValue().ballot().isEvicted = true;
    }
    long nowMs = thread.getElapsedMs();
    for (int count = polledBallots.size(); count > 0; count--) {
      PendingBallot ballot = polledBallots.remove();
      if (ballot.repeatMs <= nowMs || ballot.isEvicted) {
        repeatBallot.accept(ballot, Math.clamp(ballot.repeatMs - nowMs, 0, SHORT_REPEAT_DELAY_MS));
      } else if (ballot.isAwaitingAnswer()) {
        polledBallots.add(ballot);
      }
    }
  }
}
