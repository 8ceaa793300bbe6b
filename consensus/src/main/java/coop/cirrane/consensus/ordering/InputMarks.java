package coop.cirrane.consensus.ordering;

import coop.cirrane.consensus.host.EpochContext;
import coop.cirrane.consensus.host.Tuning;
import coop.cirrane.consensus.protocol.Inputs;
import coop.cirrane.consensus.protocol.Message;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;

/**
 * This node's oldest overdue record and proposal, which it asks the leader to take first. With one
 * of each per node, that duty does not grow with a backlog. See journal/marked-inputs.md.
 */
final class InputMarks {
  private static final class Mark {
    final Inputs input;
    final long markedMs;
    long sentMs;

    Mark(Inputs input, long markedMs) {
      this.input = input;
      this.markedMs = markedMs;
      sentMs = markedMs;
    }
  }

  private final EpochContext context;
  private final Predicate<Inputs> needsBlock;
  private final List<Mark> marks = new ArrayList<>();

  InputMarks(EpochContext context, Predicate<Inputs> needsBlock) {
    this.context = context;
    this.needsBlock = needsBlock;
  }

  /** Takes all overdue inputs, oldest first. A mark lasts while its input is among them. */
  void updateMarks(List<Inputs> overdue, int leaderIndex) {
    long nowMs = context.getNowMs();
    Predicate<Mark> isResendDue = mark -> nowMs - mark.sentMs >= Tuning.SUBMISSION_RESEND_MS;
    marks.removeIf(
        mark ->
            !overdue.contains(mark.input)
                || (isResendDue.test(mark) && !needsBlock.test(mark.input)));
    marks.stream().filter(isResendDue).forEach(mark -> sendMark(mark, leaderIndex));
    addMark(overdue, input -> !input.records().isEmpty(), leaderIndex);
    addMark(overdue, input -> !input.proposals().isEmpty(), leaderIndex);
  }

  private void addMark(List<Inputs> overdue, Predicate<Inputs> isOfKind, int leaderIndex) {
    if (marks.stream().noneMatch(mark -> isOfKind.test(mark.input))) {
      overdue.stream()
          .filter(isOfKind.and(needsBlock))
          .findFirst()
          .ifPresent(
              input -> {
                marks.add(new Mark(input, context.getNowMs()));
                sendMark(marks.getLast(), leaderIndex);
              });
    }
  }

  private void sendMark(Mark mark, int leaderIndex) {
    mark.sentMs = context.getNowMs();
    context.send(leaderIndex, new Message.InputEscalation(context.getEpochNumber(), mark.input));
  }

  boolean isMarkedBefore(Inputs input, long timeMs) {
    return findMarkedMs(input).filter(markedMs -> markedMs < timeMs).isPresent();
  }

  Optional<Long> findMarkedMs(Inputs input) {
    return marks.stream()
        .filter(mark -> mark.input.equals(input))
        .map(mark -> mark.markedMs)
        .findFirst();
  }

  /** The next leader has seen no mark. */
  void clear() {
    marks.clear();
  }
}
