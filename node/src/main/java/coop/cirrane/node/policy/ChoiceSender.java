package coop.cirrane.node.policy;

import static com.google.common.base.Preconditions.checkState;

import coop.cirrane.core.ballot.Choice;
import coop.cirrane.core.range.ChoiceWords;
import coop.cirrane.core.range.RangeChoices;
import coop.cirrane.node.policy.AwaitingPage.State;
import coop.cirrane.node.policy.rules.LedgerView;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;

/**
 * Passes the choices of the policy thread to the replica. A choice stays in its page until the
 * replica has accepted it, so a refusal loses none and takes no further memory.
 */
final class ChoiceSender {
  static final long RETRY_DELAY_MS = 50;
  private static final int MAX_PAGES_PER_CALL = 64;

  private final PolicyThread thread;
  private final ReplicaAccess replica;
  private final LedgerView ledger;
  private final AwaitingIndex index;

  /** The pages with a choice that no call holds. */
  private final SequencedSet<AwaitingPage> pages = new LinkedHashSet<>();

  /** Whether a call is running, or waits for its retry. */
  private boolean isBusy;

  private record PageChoices(AwaitingPage page, RangeChoices choices) {}

  ChoiceSender(PolicyThread thread, ReplicaAccess replica, LedgerView ledger, AwaitingIndex index) {
    this.ledger = ledger;
    this.thread = thread;
    this.replica = replica;
    this.index = index;
  }

  /** Requires that the position needs a choice. The caller then calls {@link #sendChoices}. */
  void addChoice(AwaitingPage page, int position, Choice choice) {
    index.setState(page, position, State.fromChoice(choice));
    if (page.decidedPositions.get(position) && !page.hasNearDeadline(ledger.getTimeMs())) {
      pages.add(page);
    } else {
      pages.addFirst(page);
    }
  }

  void sendChoices() {
    List<PageChoices> call = new ArrayList<>();
    while (!isBusy && !pages.isEmpty() && call.size() < MAX_PAGES_PER_CALL) {
      AwaitingPage page = pages.removeFirst();
      if (page.hasUnsentChoice()) {
        call.add(new PageChoices(page, collectChoices(page)));
      }
    }
    if (!call.isEmpty()) {
      isBusy = true;
      replica.replicaThread().execute(() -> castChoices(call));
    }
  }

  private static RangeChoices collectChoices(AwaitingPage page) {
    var builder = new RangeChoices.Builder();
    long word = 0;
    for (int position = 0; position < page.size(); position++) {
      long number = page.firstNumber + position;
      word |= ChoiceWords.createWord(number, page.getState(position).choice);
      if ((number + 1) % ChoiceWords.NUMBERS_PER_WORD == 0 || position == page.size() - 1) {
        checkState(builder.tryAddWord(ChoiceWords.getWordIndex(number), word));
        word = 0;
      }
    }
    return builder.build();
  }

  /** Runs on the replica thread. */
  private void castChoices(List<PageChoices> call) {
    int count = 0;
    while (count < call.size() && replica.castChoices().test(call.get(count).choices)) {
      count++;
    }
    int acceptedCount = count;
    thread.execute(() -> onResult(call, acceptedCount));
  }

  private void onResult(List<PageChoices> call, int acceptedCount) {
    call.subList(0, acceptedCount).forEach(this::onAccepted);
    if (acceptedCount == call.size()) {
      resumeSending();
    } else {
      call.subList(acceptedCount, call.size())
          .reversed()
          .forEach(each -> pages.addFirst(each.page));
      thread.schedule(this::resumeSending, RETRY_DELAY_MS);
    }
  }

  private void onAccepted(PageChoices accepted) {
    for (int listIndex = 0; listIndex < accepted.choices.wordCount(); listIndex++) {
      long marks = ChoiceWords.markBallots(accepted.choices.getWord(listIndex));
      for (; marks != 0; marks &= marks - 1) {
        long number = ChoiceWords.getFirstNumber(accepted.choices.getWordIndex(listIndex), marks);
        index.setState(accepted.page, (int) (number - accepted.page.firstNumber), State.NONE);
      }
    }
  }

  private void resumeSending() {
    isBusy = false;
    sendChoices();
  }
}
